package engineapi

import (
	"cmp"
	"context"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// maxDueSenders is of how many senders one block looks for what the pool has left out.
const maxDueSenders = 1024

// buildWaiting has the pool propose a block, which is mostly right as it is. Otherwise it is built again: without what
// has been dropped or replaced, with what is kept and overdue, and within the bytes, of which the pool knows nothing.
func (q *Requeue) buildWaiting(ctx context.Context, t *trial, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	built, err := t.buildOf(ctx, nil)
	if isRefusal(err) {
		q.kept.suspectPool()
		built, err = t.build(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	block := built.ExecutionPayload
	proposed := q.vet(block.Transactions)
	isFit := len(proposed) == len(block.Transactions) && bytesOf(proposed) <= maxBytes
	if isFit && block.GasLimit-block.GasUsed < params.TxGas {
		return built, nil
	}
	more, err := q.leftOut(ctx, proposed, block.BaseFeePerGas, maxBytes)
	if err != nil {
		return nil, err
	} else if isFit && len(more) == 0 {
		return built, nil
	}
	for {
		chosen := choose(proposed, more, block, maxBytes)
		if isFit && slices.EqualFunc(chosen, proposed, func(a, b transaction) bool { return a.slot == b.slot }) {
			return built, nil
		}
		var failed drops
		isLast := t.isLate()
		amended, err := t.longest(ctx, chosen, block.GasLimit, failed.add)
		if err != nil || len(failed.first) == 0 || isLast {
			return amended, err
		}
		// Those that have failed must not keep the bytes that they have won.
		isFit = isFit && !slices.ContainsFunc(proposed, failed.covers)
		if proposed, more = slices.DeleteFunc(proposed, failed.covers), slices.DeleteFunc(more, failed.covers); t.isLate() {
			more = nil
		}
	}
}

// vet gives those of the pool's transactions that a block may have.
func (q *Requeue) vet(raws [][]byte) (fit []transaction) {
	barred := map[common.Address]bool{}
	for _, raw := range raws {
		var t transaction
		if known := q.kept.withHash(crypto.Keccak256Hash(raw)); known != nil {
			t = known.transaction
		} else if unknown, err := decodeTransaction(raw); err == nil && q.mayTakeUnkept(unknown) {
			t = unknown
		} else {
			q.kept.suspectPool()
			barred[unknown.sender] = true
			continue
		}
		if !barred[t.sender] {
			fit = append(fit, t)
		}
	}
	return fit
}

// mayTakeUnkept is true of one that is about to be kept, or has just been. Without a log, so it is of one that was sent to the client's own port.
func (q *Requeue) mayTakeUnkept(t transaction) bool {
	if q.log == nil {
		return !q.kept.rulesOut(t)
	}
	_, isEntering := q.pool.entering.Load(t.Hash())
	return isEntering || q.kept.withHash(t.Hash()) != nil
}

// leftOut gives kept transactions that could follow the proposed ones, and that their senders can pay for.
func (q *Requeue) leftOut(ctx context.Context, proposed []transaction, baseFee *big.Int, maxBytes int) (more []transaction, _ error) {
	nonces, err := q.client.noncesOf(ctx, q.kept.dueSenders(baseFee, maxDueSenders))
	for _, t := range proposed {
		if _, isDue := nonces[t.sender]; isDue {
			nonces[t.sender] = t.nonce + 1
		}
	}
	runs := map[common.Address][]*keptEntry{}
	for sender, next := range nonces {
		q.kept.setNext(slot{sender, next})
		if run := q.kept.runFrom(slot{sender, next}, baseFee, 4*maxOfferedCount/len(nonces)); len(run) > 0 {
			runs[sender] = run
		}
	}
	balances, balancesErr := q.client.balancesOf(ctx, slices.Collect(maps.Keys(runs)))
	for sender, balance := range balances {
		bytes := 0
		for _, e := range runs[sender] {
			if bytes += e.carriedBytes(); bytes > maxBytes || balance.Sub(balance, e.Cost()).Sign() < 0 {
				break
			}
			more = append(more, e.transaction)
		}
	}
	return more, cmp.Or(err, balancesErr)
}

func bytesOf(some []transaction) (bytes int) {
	for _, t := range some {
		bytes += t.carriedBytes()
	}
	return bytes
}

// choose fills a block with the proposed transactions, and with more as far as their gas limits surely fit. If bytes are scarce, they go
// to those that pay most for a byte. By the tip alone, a few large transactions would fill each block, with too little gas to raise the base fee.
func choose(proposed, more []transaction, block *engine.ExecutableData, maxBytes int) (chosen []transaction) {
	type bid struct {
		transaction
		place   int
		perByte float64
	}
	var bids []bid
	lowest := map[common.Address]float64{} // since a transaction must follow its sender's earlier ones
	for i, t := range slices.Concat(proposed, more) {
		tip, _ := t.EffectiveGasTipValue(block.BaseFeePerGas).Float64()
		leastGas := params.TxGas + params.TxCostFloorPerToken*uint64(len(t.Data()))
		perByte := (tip + 1) * float64(leastGas) / float64(len(t.raw))
		lowest[t.sender] = min(perByte, cmp.Or(lowest[t.sender], perByte))
		bids = append(bids, bid{t, min(i, len(proposed)), lowest[t.sender]})
	}
	sorted := bids[len(proposed):]
	if bytesOf(proposed)+bytesOf(more) > maxBytes {
		sorted = bids
	}
	slices.SortStableFunc(sorted, func(a, b bid) int { return cmp.Compare(b.perByte, a.perByte) })
	var won []bid
	var proposedGas, moreGas uint64
	stopped := map[common.Address]bool{}
	for _, b := range bids {
		withProposed, withMore := min(proposedGas+b.Gas(), block.GasUsed), moreGas
		if b.place == len(proposed) {
			withProposed, withMore = proposedGas, moreGas+min(b.Gas(), block.GasLimit+1)
		}
		if stopped[b.sender] || b.carriedBytes() > maxBytes || withProposed+withMore > block.GasLimit {
			stopped[b.sender] = true
			continue
		}
		won, maxBytes, proposedGas, moreGas = append(won, b), maxBytes-b.carriedBytes(), withProposed, withMore
	}
	slices.SortStableFunc(won, func(a, b bid) int { return cmp.Compare(a.place, b.place) }) // since the proposed ones are known to work in their order
	for _, b := range won {
		chosen = append(chosen, b.transaction)
	}
	return chosen
}
