package engineapi

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// A transaction that no block has taken after overdueAfter is offered again. One look offers about two blocks' worth at most.
	tendPeriod, overdueAfter         = 500 * time.Millisecond, 2 * time.Second
	maxOfferedCount, maxOfferedBytes = 4096, 2 << 20
	// poolSlots is how many transactions geth's pool holds by default.
	poolSlots = 6144
	// emptyPeriod keeps a replacement or an expiry from having the pool emptied at every block.
	emptyPeriod = 10 * time.Second
)

// poolState is what a Requeue knows of its client's pool. No block waits for the work on that, which tend does.
type poolState struct {
	writing sync.RWMutex // is held exclusively while the pool is emptied
	// isRemote says that the client is in a process of its own. Otherwise the pool is emptied only within Build:
	// that calls TxPool.Sync, as the caller may too, and of two such calls at once the first never returns.
	isRemote  bool
	emptiedAt atomic.Pointer[time.Time]
	adopted   atomic.Bool // what the pool had at the start
	isBare    atomic.Bool // it has been emptied, and lacks what no block can take yet
	entering  sync.Map    // the hashes of those that it is being given for the first time
	logFails  atomic.Bool
	tending   sync.Mutex
	tendAt    time.Time
}

// putInPool stamps and keeps those that the client takes, in the order in which it did.
func (q *Requeue) putInPool(calls []poolCall) ([]error, error) {
	for _, call := range calls {
		q.pool.entering.Store(call.entry.Hash(), nil)
	}
	defer q.pool.entering.Clear() // since only one batch is under way
	verdicts, err := q.offer(calls)
	var taken []*keptEntry
	for i, call := range calls {
		if err == nil && verdicts[i] == nil {
			call.entry.stamp, call.entry.since = q.kept.nextStamp(call.Term), time.Now()
			taken = append(taken, call.entry)
		}
	}
	_ = q.keep(accepted, taken...) // which fails only for a drop
	return verdicts, err
}

// offer gives the client's verdict on each transaction.
func (q *Requeue) offer(calls []poolCall) (verdicts []error, _ error) {
	q.pool.writing.RLock()
	defer q.pool.writing.RUnlock()
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	batch := make([]rpc.BatchElem, len(calls))
	for i, call := range calls {
		batch[i] = rpc.BatchElem{Method: sendMethod, Args: []any{hexutil.Bytes(call.Transaction)}, Result: new(common.Hash)}
	}
	err := q.cfg.Client.BatchCallContext(ctx, batch)
	for _, answered := range batch {
		if says(answered.Error, alreadyKnown) {
			answered.Error = nil
		}
		verdicts = append(verdicts, answered.Error)
	}
	return verdicts, err
}

// adoptPool keeps what only the pool has, as after a restart of the signer alone. It reads nothing but nonces, hashes
// and signed bytes, since go-ethereum cannot decode the JSON of every transaction that geth takes.
func (q *Requeue) adoptPool(ctx context.Context) error {
	var summary map[string]map[common.Address]map[uint64]string
	if err := q.client.call(ctx, &summary, "txpool_inspect"); err != nil {
		return err
	}
	unknown := map[common.Address]bool{}
	for _, part := range summary {
		for sender, byNonce := range part {
			for nonce := range byNonce {
				if q.kept.at(slot{sender, nonce}) == nil {
					unknown[sender] = true
				}
			}
		}
	}
	contents, err := callEach[map[string]map[uint64]struct{ Hash common.Hash }](ctx, q.client, "txpool_contentFrom", slices.Collect(maps.Keys(unknown)))
	if err != nil {
		return err
	}
	var hashes []common.Hash
	for _, content := range contents {
		for _, part := range content {
			for _, t := range part {
				hashes = append(hashes, t.Hash)
			}
		}
	}
	raws, err := callEach[hexutil.Bytes](ctx, q.client, "eth_getRawTransactionByHash", hashes)
	for _, raw := range raws {
		q.keepFound(raw)
	}
	return err
}

func (q *Requeue) adoptPoolOnce(ctx context.Context) error {
	if q.pool.adopted.Load() {
		return nil
	}
	err := q.adoptPool(ctx)
	if err == nil || isRefusal(err) {
		q.pool.adopted.Store(true)
		return nil
	}
	return err
}

// keepFound keeps a transaction of which it is not known when it was accepted.
func (q *Requeue) keepFound(raw []byte) {
	if t, err := q.decodeUnlessKept(raw); err == nil {
		_ = q.keep(found, &keptEntry{transaction: t, since: time.Now()}) // which fails only for a drop
	}
}

// emptyPool rids the pool of what has been dropped, which geth has no other call for. Blocks are right without it.
func (q *Requeue) emptyPool(ctx context.Context) error {
	if err := q.adoptPoolOnce(ctx); err != nil {
		return err
	}
	q.pool.writing.Lock()
	defer q.pool.writing.Unlock()
	if err := q.client.call(ctx, nil, "debug_clearTxpool"); err != nil && !isRefusal(err) {
		return err
	}
	q.pool.emptiedAt.Store(new(time.Now()))
	q.pool.isBare.Store(true)
	q.kept.poolChanges(false)
	return nil
}

func (q *Requeue) emptyStalePool(ctx context.Context) error {
	if last := q.pool.emptiedAt.Load(); q.kept.suspectsPool() && (last == nil || time.Since(*last) >= emptyPeriod) {
		return q.emptyPool(ctx)
	}
	return nil
}

// look is when, and as what, a member began to look at what it keeps.
type look struct {
	now    time.Time
	term   uint64
	reorgs uint64
	done   *backlog // a leader's, which is empty; nil for a standby
}

// tendSoon starts a look, unless one is recent.
func (q *Requeue) tendSoon(done *backlog) {
	p, at := &q.pool, look{time.Now(), q.lead().Term, q.reorgs.Load(), done}
	if !p.tending.TryLock() {
		return
	} else if at.now.Before(p.tendAt) {
		p.tending.Unlock()
		return
	}
	go func() {
		defer p.tending.Unlock()
		_ = q.tend(context.Background(), at) // the signer reports a client that fails, and the next look tries again
		p.tendAt = at.now.Add(max(tendPeriod, 2*time.Since(at.now)))
	}()
}

// tend forgets what is spent or too old. A leader also offers the pool those that a block could have taken by now.
func (q *Requeue) tend(ctx context.Context, at look) error {
	if err := q.adoptPoolOnce(ctx); err != nil {
		return err
	}
	defer q.compactLog()
	overdue := at.now.Add(-overdueAfter)
	nonces, err := q.client.noncesOf(ctx, q.kept.expire(at.now, overdue))
	if err != nil || !q.isOnChain() || q.reorgs.Load() != at.reorgs {
		return err
	}
	q.kept.forgetSpent(nonces, overdue)
	if q.pool.isRemote {
		err = q.emptyStalePool(ctx)
	}
	if err != nil || at.done == nil {
		return err
	} else if err := q.offerOverdue(ctx, at, nonces); err != nil {
		return err
	}
	if q.cfg.Group == nil && q.log == nil && q.pool.isBare.Swap(false) { // since it has no other copy that outlasts its restart
		raws, verdict := q.kept.raws(), func() error { return nil }
		for _, raw := range raws[:min(len(raws), poolSlots)] {
			verdict = q.toPoolAgain.add(ctx, poolCall{Transaction: raw})
		}
		_ = verdict() // of the last, so that looks do not pile up; the pool may refuse any
	}
	return q.markDone(ctx, at)
}

func (q *Requeue) compactLog() {
	err := q.log.compact(q.kept)
	if hadFailed := q.pool.logFails.Swap(err != nil); err != nil && !hadFailed && !errors.Is(err, os.ErrClosed) {
		q.cfg.Log.Warn("cannot save the transactions that wait, so a restart would lose them", "error", err)
	}
}

func (q *Requeue) offerOverdue(ctx context.Context, at look, nonces map[common.Address]uint64) error {
	if len(nonces) == 0 {
		return nil
	}
	baseFee, err := q.client.baseFee(ctx)
	if err != nil {
		return err
	}
	var offered []*keptEntry
	var verdicts []func() error
	var doubted []transaction // may not be paid for
	bytes := 0
	for sender, next := range nonces { // in a new order each time, so none is always left out
		run := q.kept.runFrom(slot{sender, next}, baseFee, max(1, maxOfferedCount-len(offered)))
		if len(run) > 0 && at.now.Sub(run[0].since) >= overdueAfter {
			q.kept.setNext(slot{sender, next})
		}
		for _, t := range run {
			if len(offered) < maxOfferedCount && bytes < maxOfferedBytes {
				offered, bytes = append(offered, t), bytes+len(t.raw)
				verdicts = append(verdicts, q.toPoolAgain.add(ctx, poolCall{Transaction: t.raw}))
			} else if t.nonce == next {
				doubted = append(doubted, t.transaction)
			}
		}
	}
	for i, t := range offered {
		if err := verdicts[i](); says(err, lacksFunds) && t.nonce == nonces[t.sender] {
			doubted = append(doubted, t.transaction)
		}
	}
	return q.dropUnpaid(ctx, at, doubted)
}

// dropUnpaid asks the state, since the pool may be a block behind that. It takes its stamp first, and so spares a replacement that comes meanwhile.
func (q *Requeue) dropUnpaid(ctx context.Context, at look, doubted []transaction) error {
	dropStamp := q.kept.nextStamp(at.term)
	balances, err := q.client.balancesOf(ctx, sendersOf(doubted))
	if err != nil {
		return err
	}
	nonces, err := q.client.noncesOf(ctx, sendersOf(doubted)) // after the balances, which the transaction itself may have lowered
	if err != nil || q.reorgs.Load() != at.reorgs {
		return err
	}
	doubted = slices.DeleteFunc(doubted, func(t transaction) bool {
		return t.nonce != nonces[t.sender] || t.Cost().Cmp(balances[t.sender]) <= 0 || q.kept.withHash(t.Hash()) == nil
	})
	if err := q.dropKept(dropStamp, doubted); err != nil || len(doubted) == 0 {
		return err
	}
	if q.pool.emptiedAt.Store(nil); q.pool.isRemote { // at once, since its sender will send another with that nonce
		if err := q.emptyPool(ctx); err != nil {
			return err
		}
	}
	for _, t := range doubted {
		q.cfg.Log.Info("dropping a transaction that its sender can no longer pay for, and its later ones", "hash", t.Hash())
	}
	return nil
}

// dropKept has a majority give up some transactions, with their senders' later ones.
func (q *Requeue) dropKept(at stamp, some []transaction) error {
	var drops []*keptEntry
	for _, t := range some {
		drops = append(drops, &keptEntry{transaction{slot: t.slot}, at, time.Now()})
	}
	if err := q.copyToMajority(at.Term, drops...); err != nil {
		return err
	}
	return q.keep(copiedIn, drops...)
}

func sendersOf(some []transaction) []common.Address {
	senders := map[common.Address]bool{}
	for _, t := range some {
		senders[t.sender] = true
	}
	return slices.Collect(maps.Keys(senders))
}

// callEach calls a method for each of some keys, which is its first parameter.
func callEach[Result any, Key comparable](ctx context.Context, e Engine, method string, keys []Key, more ...any) (map[Key]Result, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results := map[Key]Result{}
	for some := range slices.Chunk(keys, maxBatchCount) {
		batch, answers := make([]rpc.BatchElem, len(some)), make([]Result, len(some))
		for i, key := range some {
			batch[i] = rpc.BatchElem{Method: method, Args: append([]any{key}, more...), Result: &answers[i]}
		}
		err := e.rpc.BatchCallContext(ctx, batch)
		for i, key := range some {
			if err == nil && batch[i].Error != nil { // as when the batch's reply would be too large
				err = e.rpc.CallContext(ctx, &answers[i], method, batch[i].Args...)
			}
			results[key] = answers[i]
		}
		if err != nil {
			return nil, fmt.Errorf("calling the execution client's %s: %w", method, err)
		}
	}
	return results, nil
}

// noncesOf gives the nonce that each sender has at the client's head.
func (e Engine) noncesOf(ctx context.Context, senders []common.Address) (map[common.Address]uint64, error) {
	answers, err := callEach[hexutil.Uint64](ctx, e, nonceMethod, senders, rpc.LatestBlockNumber)
	nonces := make(map[common.Address]uint64, len(answers))
	for sender, nonce := range answers {
		nonces[sender] = uint64(nonce)
	}
	return nonces, err
}

func (e Engine) balancesOf(ctx context.Context, senders []common.Address) (map[common.Address]*big.Int, error) {
	answers, err := callEach[hexutil.Big](ctx, e, "eth_getBalance", senders, rpc.LatestBlockNumber)
	balances := make(map[common.Address]*big.Int, len(answers))
	for sender, balance := range answers {
		balances[sender] = balance.ToInt()
	}
	return balances, err
}

func (e Engine) nonceOf(ctx context.Context, sender common.Address) (uint64, error) {
	var nonce hexutil.Uint64
	err := e.call(ctx, &nonce, nonceMethod, sender, rpc.LatestBlockNumber)
	return uint64(nonce), err
}

func (e Engine) baseFee(ctx context.Context) (*big.Int, error) {
	var head struct{ BaseFeePerGas hexutil.Big }
	err := e.call(ctx, &head, "eth_getHeaderByNumber", rpc.LatestBlockNumber)
	return head.BaseFeePerGas.ToInt(), err
}
