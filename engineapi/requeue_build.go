package engineapi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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

// backlog is the saved transactions that may still need a block.
type backlog struct {
	mu     sync.Mutex
	order  []*removedTransaction // those of blocks, with one for each slot
	bySlot map[slot]*removedTransaction
	pooled []*removedTransaction     // those of pools, by nonce, in every version
	last   map[common.Address]uint64 // each sender's highest nonce in either
}

type removedTransaction struct {
	transaction
	raw hexutil.Bytes
}

// newBacklog takes each slot's version from the latest branch. It leaves out what no sender has signed,
// and blob transactions, whose blobs are in no block.
func newBacklog(saved removedBlocks) *backlog {
	b := &backlog{bySlot: map[slot]*removedTransaction{}}
	seen := map[common.Hash]bool{}
	for _, block := range saved.parentsFirst() {
		if seen[block.ID.Hash] { // which spares checking its signatures again
			continue
		}
		seen[block.ID.Hash] = true
		for _, raw := range block.Transactions {
			if t, ok := decodeTransaction(raw); !ok || b.bySlot[t.slot] != nil {
				continue
			} else if block.ID.Source == fromPool {
				b.pooled = append(b.pooled, &removedTransaction{t, raw})
			} else {
				b.bySlot[t.slot] = &removedTransaction{t, raw}
				b.order = append(b.order, b.bySlot[t.slot])
			}
		}
	}
	slices.SortStableFunc(b.pooled, func(x, y *removedTransaction) int { return cmp.Compare(x.nonce, y.nonce) })
	b.remove(func(t *removedTransaction) bool { return t.Type() == types.BlobTxType })
	return b
}

func (b *backlog) isEmpty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.last) == 0
}

func (b *backlog) lastOf(sender common.Address) (nonce uint64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	nonce, ok = b.last[sender]
	return nonce, ok
}

func (b *backlog) ofPools() []*removedTransaction {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.pooled)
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
	b.pooled, b.last = slices.DeleteFunc(b.pooled, gone), map[common.Address]uint64{}
	for _, t := range slices.Concat(b.order, b.pooled) {
		b.last[t.sender] = max(b.last[t.sender], t.nonce)
	}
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
// move the client's head, which must be the parent, and which its pool must have seen. After those of blocks come
// those that were in the pool. The result is nil if none waits: then build from the pool.
//
// A block ends before a transaction that lacks room, or that bids less than the base fee. So it may be empty, which lowers that fee.
// A transaction that cannot be executed for any other reason is dropped, with its sender's later ones.
func (q *Requeue) Build(ctx context.Context, parent common.Hash, attributes engine.PayloadAttributes, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	if err := q.Gather(ctx); err != nil {
		return nil, err
	}
	waiting := q.backlog()
	if waiting.isEmpty() {
		q.tendSoon()
		return nil, nil
	}
	trial := trial{q.client, parent, attributes}
	built, err := trial.build(ctx, nil)
	if err != nil {
		return nil, err
	}
	for dropped := 0; dropped < maxDropped; dropped++ {
		some, err := trial.candidates(ctx, waiting, built.ExecutionPayload, maxBytes)
		if err != nil {
			return nil, err
		} else if some == nil {
			return q.returnToPool(ctx, waiting, trial, built.ExecutionPayload, maxBytes)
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
		q.cfg.Log.Warn("dropping a removed transaction, and its sender's later ones", "hash", next.Hash(), "error", refusal)
		waiting.remove(func(t *removedTransaction) bool { return t.sender == next.sender && t.nonce >= next.nonce })
	}
	return built, nil
}

// returnToPool leaves it to the pool to choose between versions, and to hold those that cannot go in yet.
// It builds blocks of the others until none is left. Their senders wait for that, since the standbys' pools may lack them.
func (q *Requeue) returnToPool(ctx context.Context, waiting *backlog, trial trial, block *engine.ExecutableData, maxBytes int) (*engine.ExecutionPayloadEnvelope, error) {
	pooled := waiting.ofPools()
	nonces, err := q.client.noncesOf(ctx, pooled)
	if err != nil {
		return nil, err
	}
	var raws [][]byte
	for _, t := range pooled {
		if t.nonce >= nonces[t.sender] {
			raws = append(raws, t.raw)
		}
	}
	if err := q.fillPool(ctx, raws); err != nil {
		return nil, err
	}
	held, err := q.heldInPool(ctx)
	if err != nil {
		return nil, err
	}
	var next []*removedTransaction
	for _, t := range pooled {
		if held[string(t.raw)] && t.nonce == nonces[t.sender] && t.GasFeeCapIntCmp(block.BaseFeePerGas) >= 0 && len(t.raw) <= maxBytes {
			next, nonces[t.sender], maxBytes = append(next, t), t.nonce+1, maxBytes-len(t.raw)
		}
	}
	built, _, err := trial.longest(ctx, next)
	if err != nil || len(built.ExecutionPayload.Transactions) > 0 {
		return built, err
	}
	waiting.remove(func(*removedTransaction) bool { return true })
	return nil, nil
}

// noncesOf gives the nonce that each sender has at the client's head.
func (e Engine) noncesOf(ctx context.Context, some []*removedTransaction) (map[common.Address]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	nonces := map[common.Address]uint64{}
	for _, t := range some {
		nonces[t.sender] = 0
	}
	for senders := range slices.Chunk(slices.Collect(maps.Keys(nonces)), maxBatchCount) {
		batch, answers := make([]rpc.BatchElem, len(senders)), make([]hexutil.Uint64, len(senders))
		for i, sender := range senders {
			batch[i] = rpc.BatchElem{Method: nonceMethod, Args: []any{sender, rpc.LatestBlockNumber}, Result: &answers[i]}
		}
		err := e.rpc.BatchCallContext(ctx, batch)
		for i, sender := range senders {
			nonces[sender], err = uint64(answers[i]), cmp.Or(err, batch[i].Error)
		}
		if err != nil {
			return nil, fmt.Errorf("asking the execution client for nonces: %w", err)
		}
	}
	return nonces, nil
}

// trial builds blocks on one parent, of just the transactions that it is given.
type trial struct {
	client     Engine
	parent     common.Hash
	attributes engine.PayloadAttributes
}

func (t trial) build(ctx context.Context, transactions []*removedTransaction) (*engine.ExecutionPayloadEnvelope, error) {
	raws := []hexutil.Bytes{}
	for _, each := range transactions {
		raws = append(raws, each.raw)
	}
	return t.buildOf(ctx, raws)
}

// buildOf takes the client's pool for nil.
func (t trial) buildOf(ctx context.Context, raws []hexutil.Bytes) (built *engine.ExecutionPayloadEnvelope, _ error) {
	err := t.client.call(ctx, &built, "testing_buildBlockV1", t.parent, t.attributes, raws, nil)
	return built, err
}

// longest builds as many of some transactions as the client will, and says why it refuses the next. The client does not say which that is.
func (t trial) longest(ctx context.Context, some []*removedTransaction) (built *engine.ExecutionPayloadEnvelope, refusal, _ error) {
	for good, bad, count := -1, len(some)+1, len(some); bad-good > 1; count = (good + bad) / 2 {
		tried, err := t.build(ctx, some[:count])
		if isRefusal(err) && count > 0 {
			bad, refusal = count, err
		} else if err != nil {
			return nil, nil, err
		} else {
			good, built = count, tried
		}
	}
	return built, refusal, nil
}

// candidates returns as many of a backlog's first as might fit in a block. It removes those whose nonces the parent's chain has spent.
func (t trial) candidates(ctx context.Context, waiting *backlog, block *engine.ExecutableData, maxBytes int) ([]*removedTransaction, error) {
	for {
		some := waiting.first(int(block.GasLimit/params.TxGas), maxBytes)
		nonces, err := t.client.noncesOf(ctx, some)
		isSpent := func(each *removedTransaction) bool { return each.nonce < nonces[each.sender] }
		if err != nil || !slices.ContainsFunc(some, isSpent) {
			return some, err
		}
		waiting.remove(isSpent)
	}
}
