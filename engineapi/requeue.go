package engineapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/sequencer/inbox"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// clientTimedOut is geth's code for a call that has taken too long.
const clientTimedOut = -32002

var (
	// errNonceTaken begins with geth's words, which wallets know.
	errNonceTaken  = errors.New(nonceTooLow + ": a transaction that a reorg has removed has this nonce, and goes first")
	errSenderWaits = api.ErrNotLive.With("this sender's earlier transactions have yet to come back after a reorg")
)

// isRefusal reports whether an error is the client's verdict on a transaction.
func isRefusal(err error) bool {
	answer, ok := errors.AsType[rpc.Error](err)
	return ok && answer.ErrorCode() != clientTimedOut
}

// RequeueConfig says whose transactions a Requeue keeps.
type RequeueConfig struct {
	// File holds the removed transactions. Its directory must exist.
	File string
	// Client is the signer's own execution client, with the namespaces eth, txpool, debug and testing.
	// geth needs --txpool.nolocals, or it puts cancelled payments back into its pool.
	Client *rpc.Client
	// Group is nil for a lone signer. Others gives the URLs at which all its other members serve their Requeues, and Members calls those.
	Group   inbox.Group
	Others  func() []string
	Members *http.Client
	Log     *slog.Logger
}

// Requeue is the sequencer's side of what wallets are promised. It keeps an accepted transaction through
// a failover, and builds those that a reorg removes into blocks again, in their old order and before any other.
//
// A signer gives Accept to its inbox, and calls Gather after each Sequencer.Lead. It unwinds only through Unwind, calls Save
// whenever its client is to go back, tries Build before it builds from the pool, and tells Forget what is final.
// A member of a group also serves it by HTTP, to the other members alone. Signer does all that.
type Requeue struct {
	cfg         RequeueConfig
	client      Engine
	kept        kept
	toPool      batcher
	toPoolAgain batcher  // for those that are kept already, so that they hold up no new one
	toMember    sync.Map // from a URL to a *batcher

	admitting sync.RWMutex // is held by Unwind, so that no transaction enters the pool unsaved
	gathering sync.Mutex
	gathered  atomic.Pointer[journal.Lead] // the lead in which the other members were last asked

	mu      sync.Mutex
	saved   removedBlocks
	final   uint64
	waiting *backlog // nil until it has been made from saved
}

// OpenRequeue reads what an earlier run has saved.
func OpenRequeue(cfg RequeueConfig) (*Requeue, error) {
	if cfg.Group == nil {
		cfg.Others = func() []string { return nil }
	}
	file, err := readRemoved(cfg.File)
	if err != nil {
		return nil, err
	}
	q := &Requeue{cfg: cfg, client: Engine{cfg.Client}, saved: file.Blocks, final: file.Final}
	q.toPool.send, q.toPoolAgain.send = q.putInPool, q.offer
	return q, nil
}

// Accept succeeds once a majority of the members keep a transaction. A repeat succeeds too.
func (q *Requeue) Accept(ctx context.Context, raw []byte) error {
	lead := q.lead()
	if !q.hasGathered(lead) {
		return api.ErrNotLive.With("this signer has yet to hear from the others")
	} else if !q.admitting.TryRLock() {
		return api.ErrNotLive.With("the chain is being unwound")
	}
	saved, err := q.admit(ctx, raw)
	if q.admitting.RUnlock(); saved || err != nil {
		return err
	}
	return q.copyToMajority(lead.Term, raw)
}

// admit puts a transaction into the pool, unless a removed one is about to spend its nonce. It reports whether that is the same one.
// It takes none while its sender's saved ones wait, since those go first.
func (q *Requeue) admit(ctx context.Context, raw []byte) (saved bool, _ error) {
	call := poolCall{Transaction: raw}
	if t, ok := decodeTransaction(raw); ok {
		waiting := q.backlog()
		if first := waiting.at(t.slot); first != nil && first.Hash() == t.Hash() {
			return true, nil
		} else if first != nil {
			return false, errNonceTaken
		} else if last, ok := waiting.lastOf(t.sender); ok {
			if next, err := q.client.nonceOf(ctx, t.sender); err != nil || next <= last {
				return false, errSenderWaits
			}
		}
		if err := q.checkRoom(ctx, t); err != nil {
			return false, err
		}
		call.decoded = t
	}
	err := q.toPool.pass(ctx, call)
	if isRefusal(err) && slices.Contains(poolIsFull, err.Error()) {
		return false, errPoolFull
	}
	return false, err
}

func (e Engine) nonceOf(ctx context.Context, sender common.Address) (uint64, error) {
	var nonce hexutil.Uint64
	err := e.call(ctx, &nonce, nonceMethod, sender, rpc.LatestBlockNumber)
	return uint64(nonce), err
}

// putInPool keeps those that the client takes.
func (q *Requeue) putInPool(calls []poolCall) ([]error, error) {
	verdicts, err := q.offer(calls)
	for i, call := range calls {
		if err != nil || verdicts[i] != nil {
			continue
		} else if call.decoded.Transaction == nil {
			call.decoded, _ = decodeTransaction(call.Transaction)
		}
		if call.decoded.Transaction != nil {
			q.kept.add(call.decoded, call.Transaction, true, time.Now())
		}
	}
	return verdicts, err
}

// offer gives the client's verdict on each transaction.
func (q *Requeue) offer(calls []poolCall) (verdicts []error, _ error) {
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

// Unwind calls unwind once a majority has saved the transactions of the client's blocks above a number, and those of its
// pool, which may depend on them. That function commits the unwind, and returns when the client has gone back.
func (q *Requeue) Unwind(ctx context.Context, to uint64, unwind func() error) error {
	q.admitting.Lock()
	defer q.admitting.Unlock()
	if err := q.saveAtMajority(ctx, to); err != nil {
		return fmt.Errorf("not unwinding, since the transactions that would be removed are not saved: %w", err)
	}
	return unwind()
}

func (q *Requeue) saveAtMajority(ctx context.Context, to uint64) error {
	if err := q.Gather(ctx); err != nil {
		return err
	}
	head, err := q.client.blockAt(ctx, rpc.LatestBlockNumber)
	if err != nil {
		return err
	}
	blocks, err := q.readBlocks(ctx, to+1, head.number)
	if err != nil {
		return err
	}
	pool, err := q.poolAt(ctx, head.number)
	if err != nil {
		return err
	}
	if err := q.add(q.snapshot().nextBranch(append(blocks, pool...))); err != nil {
		return err
	}
	return q.withMajority(ctx, q.exchangeWith)
}

// poolAt is what waits in the pool at the client's head, as one block or none.
func (q *Requeue) poolAt(ctx context.Context, head uint64) (removedBlocks, error) {
	pool, err := q.readWaiting(ctx)
	if len(pool) == 0 {
		return nil, err
	}
	return removedBlocks{{ID: removedID{Source: fromPool, Number: head, Hash: crypto.Keccak256Hash(pool...)}, Transactions: pool}}, err
}

// Save is called before the client loses its blocks above one number, of which those up to another were committed.
// Unwind has usually saved those already, but finality removes blocks too.
func (q *Requeue) Save(ctx context.Context, to, committed uint64) error {
	blocks, err := q.readBlocks(ctx, to+1, committed)
	if err != nil {
		return err
	}
	pool, err := q.poolAt(ctx, committed)
	if err != nil {
		return err
	}
	if saved := q.snapshot(); slices.ContainsFunc(blocks, saved.lacksHash) {
		err = q.add(saved.nextBranch(append(blocks, pool...)))
	} else if len(blocks) > 0 {
		err = q.add(append(saved.belowLatest(blocks), saved.inLatestBranch(pool)...))
	}
	if err != nil {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = nil // since nonces that were spent may be free again
	return nil
}

// Forget drops what is far below a final Ethereum block.
func (q *Requeue) Forget(final uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.final = max(q.final, final)
	if kept := q.saved.keptAt(q.final); len(kept) < len(q.saved) {
		q.saved, q.waiting = kept, nil
		if err := (removedFile{q.final, kept}).write(q.cfg.File); err != nil {
			q.cfg.Log.Warn("cannot delete old removed transactions", "error", err)
		}
	}
}

// add returns once blocks are on the disk.
func (q *Requeue) add(blocks removedBlocks) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	all := q.saved.with(blocks.keptAt(q.final))
	if len(all) == len(q.saved) {
		return nil
	}
	if err := (removedFile{q.final, all}).write(q.cfg.File); err != nil {
		return fmt.Errorf("saving removed transactions: %w", err)
	}
	q.saved, q.waiting = all, nil
	return nil
}

func (q *Requeue) snapshot() removedBlocks {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.saved
}

func (q *Requeue) backlog() *backlog {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting == nil {
		q.waiting = newBacklog(q.saved)
	}
	return q.waiting
}

// readBlocks leaves out those with no transactions.
func (q *Requeue) readBlocks(ctx context.Context, from, to uint64) (blocks removedBlocks, _ error) {
	for number := from; number <= to; number++ {
		var encoded hexutil.Bytes
		if err := q.client.call(ctx, &encoded, "debug_getRawBlock", hexutil.Uint64(number)); err != nil {
			return nil, err
		}
		var parts struct {
			Header       rlp.RawValue
			Transactions []rlp.RawValue
			Rest         []rlp.RawValue `rlp:"tail"`
		}
		err := rlp.DecodeBytes(encoded, &parts)
		transactions, _, unwrapErr := unwrap(parts.Transactions)
		if err := errors.Join(err, unwrapErr); err != nil {
			return nil, fmt.Errorf("reading the execution client's block %d: %w", number, err)
		} else if len(transactions) > 0 {
			blocks = append(blocks, removedBlock{ID: removedID{Number: number, Hash: crypto.Keccak256Hash(parts.Header)}, Transactions: transactions})
		}
	}
	return blocks, nil
}

// readWaiting gives what is in the pool, and then what that has dropped. Those that a block has are left to it, also in a reorg.
func (q *Requeue) readWaiting(ctx context.Context) ([][]byte, error) {
	all, _, err := q.forgetSpent(ctx, q.kept.all())
	if err != nil {
		return nil, err
	}
	raws, err := q.readPool(ctx)
	if err != nil {
		return nil, err
	}
	pooled := setOf(raws)
	slices.SortFunc(all, func(a, b *keptTransaction) int { return cmp.Compare(a.nonce, b.nonce) })
	for _, t := range all {
		if !pooled[string(t.raw)] {
			raws = append(raws, t.raw)
		}
	}
	return raws, nil
}

func setOf(raws [][]byte) map[string]bool {
	set := map[string]bool{}
	for _, raw := range raws {
		set[string(raw)] = true
	}
	return set
}

// readPool gives each sender's transactions in the order of their nonces.
func (q *Requeue) readPool(ctx context.Context) (raws [][]byte, _ error) {
	var content struct {
		Pending, Queued map[common.Address]map[uint64]*types.Transaction
	}
	if err := q.client.call(ctx, &content, "txpool_content"); err != nil {
		return nil, err
	}
	for _, part := range []map[common.Address]map[uint64]*types.Transaction{content.Pending, content.Queued} {
		for _, byNonce := range part {
			for _, nonce := range slices.Sorted(maps.Keys(byNonce)) {
				raw, err := byNonce[nonce].MarshalBinary()
				if err != nil {
					return nil, err
				}
				raws = append(raws, raw)
			}
		}
	}
	return raws, nil
}
