package engineapi

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
)

// maxDropped is how many transactions one block may find that it cannot execute. Each takes up to a dozen trial builds.
const maxDropped = 16

// backlog is the removed transactions that may still need a block, in order, with one for each slot.
type backlog struct {
	mu     sync.Mutex
	order  []*removedTransaction
	bySlot map[slot]*removedTransaction
}

type removedTransaction struct {
	transaction
	raw    hexutil.Bytes
	source source
}

// newBacklog takes each slot's version from the latest branch. It leaves out what no sender has signed,
// and blob transactions, whose blobs are in no block.
func newBacklog(saved removedBlocks) *backlog {
	b := &backlog{bySlot: map[slot]*removedTransaction{}}
	for _, block := range saved {
		for _, raw := range block.Transactions {
			if t, ok := decodeTransaction(raw); ok && b.bySlot[t.slot] == nil {
				b.bySlot[t.slot] = &removedTransaction{t, raw, block.ID.Source}
				b.order = append(b.order, b.bySlot[t.slot])
			}
		}
	}
	b.remove(func(t *removedTransaction) bool { return t.Type() == types.BlobTxType })
	return b
}

func (b *backlog) at(s slot) *removedTransaction {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bySlot[s]
}

func (b *backlog) remove(gone func(*removedTransaction) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.order = slices.DeleteFunc(b.order, func(t *removedTransaction) bool {
		if gone(t) {
			delete(b.bySlot, t.slot)
		}
		return b.bySlot[t.slot] == nil
	})
}

// first returns up to so many, which after the first have so many bytes at most.
func (b *backlog) first(count, bytes int) (some []*removedTransaction) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.order {
		if bytes -= len(t.raw); len(some) > 0 && (bytes < 0 || len(some) >= count) {
			break
		}
		some = append(some, t)
	}
	return some
}

// Build has the client build the next block from removed transactions, with at most so many bytes of them. It does not
// move the client's head, which must be the parent. The result is nil if none waits: then build from the pool.
//
// A block ends before a transaction that lacks room, or that bids less than the base fee. So it may be empty, which lowers that fee.
// A transaction that cannot be executed for any other reason is dropped, with its sender's later ones.
func (q *Requeue) Build(ctx context.Context, parent common.Hash, attributes engine.PayloadAttributes, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	if err := q.Gather(ctx); err != nil {
		return nil, err
	}
	waiting := q.backlog()
	if waiting.first(1, 0) == nil {
		return nil, nil
	}
	trial := trial{q.client, parent, attributes}
	built, err := trial.build(ctx, nil)
	if err != nil {
		return nil, err
	}
	for dropped := 0; dropped < maxDropped; dropped++ {
		some, err := trial.candidates(ctx, waiting, built.ExecutionPayload, maxBytes)
		if err != nil || some == nil {
			return nil, err
		}
		var refusal error
		if built, refusal, err = trial.longest(ctx, some); err != nil || refusal == nil {
			return built, err
		}
		block := built.ExecutionPayload
		next := some[len(block.Transactions)]
		lacksRoom := len(block.Transactions) > 0 && next.Gas() > block.GasLimit-block.GasUsed
		if lacksRoom || next.GasFeeCapIntCmp(block.BaseFeePerGas) < 0 {
			break
		}
		if next.source == fromBlock { // or it is still in the pool, if it is of any use
			q.cfg.Log.Warn("dropping a removed transaction, and its sender's later ones", "hash", next.Hash(), "error", refusal)
		}
		waiting.remove(func(t *removedTransaction) bool { return t.sender == next.sender && t.nonce >= next.nonce })
	}
	return built, nil
}

// trial builds blocks on one parent, of just the transactions that it is given.
type trial struct {
	client     Engine
	parent     common.Hash
	attributes engine.PayloadAttributes
}

func (t trial) build(ctx context.Context, transactions []*removedTransaction) (built *engine.ExecutionPayloadEnvelope, _ error) {
	raws := []hexutil.Bytes{} // with null, the client would use its pool
	for _, each := range transactions {
		raws = append(raws, each.raw)
	}
	err := t.client.call(ctx, &built, "testing_buildBlockV1", t.parent, t.attributes, raws, nil)
	return built, err
}

// longest builds as many of some transactions as the client will, and says why it refuses the next. The client does not say which that is.
func (t trial) longest(ctx context.Context, some []*removedTransaction) (built *engine.ExecutionPayloadEnvelope, refusal, _ error) {
	for good, bad, count := -1, len(some)+1, len(some); bad-good > 1; count = (good + bad) / 2 {
		tried, err := t.build(ctx, some[:count])
		if _, refused := errors.AsType[rpc.Error](err); refused && count > 0 {
			bad, refusal = count, err
		} else if err != nil {
			return nil, nil, err
		} else {
			good, built = count, tried
		}
	}
	return built, refusal, nil
}

// candidates returns as many of a backlog's first as might fit in a block. It removes those whose nonces the parent's
// chain has spent. It leaves to the pool those of the pool that could not go in yet, since anyone can make thousands of them.
func (t trial) candidates(ctx context.Context, waiting *backlog, block *engine.ExecutableData, maxBytes int) ([]*removedTransaction, error) {
	nonces := map[common.Address]uint64{}
	for {
		some := waiting.first(int(block.GasLimit/params.TxGas), maxBytes)
		stuck, next := map[slot]bool{}, map[common.Address]uint64{}
		isGone := func(each *removedTransaction) bool { return each.nonce < nonces[each.sender] || stuck[each.slot] }
		for _, each := range some {
			if _, known := nonces[each.sender]; !known {
				var nonce hexutil.Uint64
				if err := t.client.call(ctx, &nonce, nonceMethod, each.sender, t.parent); err != nil {
					return nil, err
				}
				nonces[each.sender] = uint64(nonce)
			}
			if each.source == fromPool && (each.nonce > max(next[each.sender], nonces[each.sender]) || each.GasFeeCapIntCmp(block.BaseFeePerGas) < 0) {
				stuck[each.slot] = true
			} else {
				next[each.sender] = each.nonce + 1
			}
		}
		if !slices.ContainsFunc(some, isGone) {
			return some, nil
		}
		waiting.remove(isGone)
	}
}
