package engineapi

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
)

// feeFloor is the base fee at which an empty block no longer lowers that, since EIP-1559 rounds down.
var feeFloor = big.NewInt(params.DefaultBaseFeeChangeDenominator - 1)

// Build has the client build the next block, with at most so many bytes of transactions. It does not move the
// client's head, which must be the parent, and which its pool should have seen. While any removed transaction waits, it takes only those.
//
// Such a block ends before one that lacks room, or that bids less than the base fee. So it may be empty, which lowers that fee.
// One that cannot be executed for any other reason is dropped, with its sender's later ones.
func (q *Requeue) Build(ctx context.Context, parent common.Hash, attributes engine.PayloadAttributes, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	return q.build(ctx, &trial{client: q.client, parent: parent, attributes: attributes}, attributes.Timestamp, maxBytes)
}

// build gives the trial another timestamp if no removed transaction waits.
func (q *Requeue) build(ctx context.Context, t *trial, otherwise uint64, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	if err := cmp.Or(q.Gather(ctx), q.shareDrops(ctx)); err != nil {
		return nil, err
	}
	waiting := q.backlog()
	for t.began = time.Now(); !waiting.isEmpty(); {
		if built, err := q.buildRemoved(ctx, t, waiting, maxBytes); built != nil || err != nil {
			return built, err
		}
	}
	if q.keepPools(waiting); !q.pool.isRemote {
		if err := q.emptyStalePool(ctx); err != nil {
			return nil, err
		}
	}
	defer q.tendSoon(waiting)
	t.attributes.Timestamp = otherwise
	return q.buildWaiting(ctx, t, maxBytes)
}

// buildRemoved returns nil if it has only taken transactions off the backlog, and none is left or there is time for more.
func (q *Requeue) buildRemoved(ctx context.Context, t *trial, waiting *backlog, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	term := q.lead().Term
	built, err := t.build(ctx, nil)
	if err != nil {
		return nil, err
	}
	empty := built.ExecutionPayload
	some, err := q.candidates(ctx, waiting, empty, maxBytes)
	if err != nil || len(some) == 0 {
		return nil, err
	}
	var drops drops
	if some, err = q.withoutFirstUnfit(ctx, some, empty.BaseFeePerGas, &drops); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(some, func(each transaction) bool { return each.GasFeeCapIntCmp(empty.BaseFeePerGas) < 0 }); i >= 0 {
		some = some[:i]
	}
	if waiting.has(bidsUnderFloor) { // so a fee that has risen would never fall back to its bid
		some = withinGas(some, empty.GasLimit/params.DefaultElasticityMultiplier)
	}
	if built, err = t.longest(ctx, some, empty.GasLimit, drops.add); err != nil {
		return nil, err
	} else if len(drops.first) == 0 {
		return built, nil
	} else if err := q.drop(ctx, term, waiting, drops); err != nil {
		return nil, err
	} else if len(built.ExecutionPayload.Transactions) == 0 && (waiting.isEmpty() || time.Since(t.began) < trialTime) {
		return nil, nil
	}
	return built, nil
}

func bidsUnderFloor(t transaction) bool { return t.GasFeeCapIntCmp(feeFloor) < 0 }

// withinGas gives the first transaction, and as many more as cannot use over so much gas together.
func withinGas(some []transaction, gas uint64) []transaction {
	sum := uint64(0)
	for i, t := range some {
		if sum += t.Gas(); i > 0 && sum > gas {
			return some[:i]
		}
	}
	return some
}

// candidates returns as many of a backlog's first as might fit in a block. It removes those whose nonces the parent's chain has spent.
func (q *Requeue) candidates(ctx context.Context, waiting *backlog, block *engine.ExecutableData, maxBytes int) ([]transaction, error) {
	for {
		some := waiting.first(int(block.GasLimit/params.TxGas), maxBytes)
		nonces, err := q.client.noncesOf(ctx, sendersOf(some))
		isSpent := func(each transaction) bool { return each.nonce < nonces[each.sender] }
		if err != nil || !slices.ContainsFunc(some, isSpent) {
			return some, err
		}
		waiting.remove(isSpent)
	}
}

// withoutFirstUnfit drops transactions from the front for as long as the parent shows that they cannot be executed. That needs no trial.
func (q *Requeue) withoutFirstUnfit(ctx context.Context, some []transaction, baseFee *big.Int, drops *drops) ([]transaction, error) {
	balances := map[common.Address]*big.Int{}
	for i, t := range some {
		if balances[t.sender] == nil {
			var err error
			if balances, err = q.client.balancesOf(ctx, sendersOf(some[i:min(len(some), 2*i+1)])); err != nil {
				return nil, err
			}
		}
		switch {
		case drops.covers(t):
		case t.Cost().Cmp(balances[t.sender]) > 0:
			drops.add(t, errLacksFunds)
		case bidsUnderFloor(t) && t.GasFeeCapIntCmp(baseFee) < 0:
			drops.add(t, errUnderFloor)
		default:
			return slices.DeleteFunc(some[i:], drops.covers), nil
		}
	}
	return nil, nil
}

// keepPools keeps again what waited at a reorg, in case the signer has restarted since.
func (q *Requeue) keepPools(waiting *backlog) {
	pools := waiting.takePools()
	if len(pools) == 0 {
		return
	}
	isDropped := q.snapshot().dropped()
	for _, pool := range pools {
		for _, raw := range pool.Transactions {
			if t, err := q.decodeUnlessKept(raw); err == nil && !isDropped(pool.ID.Hash, t.slot) {
				q.kept.add(&keptEntry{transaction: t, since: time.Now()}, found)
			}
		}
	}
}
