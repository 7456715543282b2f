package engineapi

import (
	"context"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

const (
	// Half of this room is only for transactions that the next blocks can take, since the others cost their senders nothing.
	maxKeptCount, maxKeptBytes = 1 << 16, 64 << 20
	// keptFor is how long one may wait for an earlier nonce or a lower fee. It is geth's default too.
	keptFor = 3 * time.Hour
	// A transaction that no block has taken after overdueAfter is offered again. One look offers about two blocks' worth at most.
	tendPeriod, overdueAfter         = 500 * time.Millisecond, 2 * time.Second
	maxOfferedCount, maxOfferedBytes = 4096, 2 << 20
)

var errPoolFull = api.ErrNotLive.With("the pool is full; send the transaction again later, in the order of its nonce")

// kept has each accepted transaction until its nonce is spent. A client's pool drops what it has answered for, and does not say so:
// behind a gap in a sender's nonces, for a higher bid, and to share its room. The pool still chooses what goes into a block.
type kept struct {
	mu      sync.Mutex
	bySlot  map[slot]*keptTransaction
	bytes   int
	tending bool
	tendAt  time.Time
}

type keptTransaction struct {
	removedTransaction
	since time.Time
}

// add replaces another version if the pool has just chosen this one, or if this bids more.
func (k *kept) add(t transaction, raw []byte, chosen bool, now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if old := k.bySlot[t.slot]; old != nil {
		if !chosen && t.GasFeeCapCmp(old.Transaction) <= 0 {
			return
		}
		k.bytes -= len(old.raw)
	} else if k.bySlot == nil {
		k.bySlot = map[slot]*keptTransaction{}
	}
	k.bySlot[t.slot], k.bytes = &keptTransaction{removedTransaction{t, raw}, now}, k.bytes+len(raw)
}

// remove passes over any that has been replaced.
func (k *kept) remove(some ...*keptTransaction) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, t := range some {
		if k.bySlot[t.slot] == t {
			delete(k.bySlot, t.slot)
			k.bytes -= len(t.raw)
		}
	}
}

func (k *kept) all() []*keptTransaction {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Collect(maps.Values(k.bySlot))
}

// runFrom gives a sender's transactions from a nonce on, up to a gap or one that bids under the base fee.
func (k *kept) runFrom(next slot, baseFee *big.Int) (run []*keptTransaction) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for ; k.bySlot[next] != nil && k.bySlot[next].GasFeeCapIntCmp(baseFee) >= 0; next.nonce++ {
		run = append(run, k.bySlot[next])
	}
	return run
}

// used is the share of the room that is taken.
func (k *kept) used() float64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return max(float64(len(k.bySlot))/maxKeptCount, float64(k.bytes)/maxKeptBytes)
}

// checkRoom fails unless a transaction can be kept.
func (q *Requeue) checkRoom(ctx context.Context, t transaction) error {
	if used := q.kept.used(); used < 0.5 {
		return nil
	} else if used >= 1 {
		return errPoolFull
	}
	next, err := q.client.nonceOf(ctx, t.sender)
	if err != nil {
		return errPoolFull
	}
	baseFee, err := q.client.baseFee(ctx)
	if err != nil || t.GasFeeCapIntCmp(baseFee) < 0 || t.nonce > next+uint64(len(q.kept.runFrom(slot{t.sender, next}, baseFee))) {
		return errPoolFull
	}
	return nil
}

func (e Engine) baseFee(ctx context.Context) (*big.Int, error) {
	var head struct{ BaseFeePerGas hexutil.Big }
	err := e.call(ctx, &head, "eth_getHeaderByNumber", rpc.LatestBlockNumber)
	return head.BaseFeePerGas.ToInt(), err
}

// tendSoon starts a look at the kept transactions, unless one is recent. Call it only while the client is at or near the head.
func (q *Requeue) tendSoon() {
	k, began := &q.kept, time.Now()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.tending || len(k.bySlot) == 0 || began.Before(k.tendAt) {
		return
	}
	k.tending = true
	go func() {
		_ = q.tend(context.Background(), began) // the signer reports a client that fails, and the next look tries again
		k.mu.Lock()
		defer k.mu.Unlock()
		k.tending, k.tendAt = false, began.Add(max(tendPeriod, 2*time.Since(began)))
	}()
}

// forgetSpent returns those of some kept transactions that still need a block, and their senders' nonces.
func (q *Requeue) forgetSpent(ctx context.Context, some []*keptTransaction) ([]*keptTransaction, map[common.Address]uint64, error) {
	asked := make([]*removedTransaction, len(some))
	for i, t := range some {
		asked[i] = &t.removedTransaction
	}
	nonces, err := q.client.noncesOf(ctx, asked)
	return slices.DeleteFunc(some, func(t *keptTransaction) bool {
		if t.nonce < nonces[t.sender] {
			q.kept.remove(t)
		}
		return t.nonce < nonces[t.sender]
	}), nonces, err
}

// tend forgets what is spent or too old, and offers the pool those that a block could have taken by now.
func (q *Requeue) tend(ctx context.Context, now time.Time) error {
	waiting, nonces, err := q.forgetSpent(ctx, slices.DeleteFunc(q.kept.all(), func(t *keptTransaction) bool { return now.Sub(t.since) < overdueAfter }))
	if err != nil || len(waiting) == 0 {
		return err
	}
	overdue := map[common.Address]bool{}
	for _, t := range waiting {
		if overdue[t.sender] = true; now.Sub(t.since) > keptFor {
			q.kept.remove(t)
		}
	}
	baseFee, err := q.client.baseFee(ctx)
	if err != nil {
		return err
	}
	var offered []*keptTransaction
	var verdicts []func() error
	bytes := 0
	for sender := range overdue { // in a new order each time, so none is always left out
		for _, t := range q.kept.runFrom(slot{sender, nonces[sender]}, baseFee) {
			if len(offered) >= maxOfferedCount || bytes >= maxOfferedBytes {
				break
			}
			offered, bytes = append(offered, t), bytes+len(t.raw)
			verdicts = append(verdicts, q.toPoolAgain.add(ctx, poolCall{Transaction: t.raw}))
		}
	}
	for i, t := range offered {
		if err := verdicts[i](); says(err, lacksFunds) && t.nonce == nonces[t.sender] {
			q.cfg.Log.Info("dropping a transaction that its sender can no longer pay for, and its later ones", "hash", t.Hash())
			q.kept.remove(q.kept.runFrom(t.slot, new(big.Int))...)
		}
	}
	return nil
}
