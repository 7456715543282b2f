package engineapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// maxReorgs is how many a Follower remembers until it is asked for them.
	maxReorgs = 256
	// maxRemoved is how many removed blocks may wait to be read. The ledger would take nothing from any more.
	maxRemoved = reclaimBytes / entryBytes
)

// Reorgs tells one Proxy of the branches that a Follower's execution client may have left.
type Reorgs struct {
	mu     sync.Mutex
	tips   []ref // oldest first
	reader atomic.Pointer[Proxy]
}

// Reorgs is for ProxyConfig. Any goroutine may call it.
func (f *Follower) Reorgs() *Reorgs { return &f.left }

func (l *Reorgs) note(tip ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tips = keepLast(slices.Compact(append(l.tips, tip)), maxReorgs)
}

func keepLast[T any](list []T, count int) []T { return list[max(0, len(list)-count):] }

func (l *Reorgs) take() (tips []ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tips, l.tips = l.tips, nil
	return tips
}

func (f *Follower) noteFork(number uint64) {
	f.forks = keepLast(slices.Compact(append(f.forks, number)), maxReorgs)
}

// chooseFinal first has the proxy read the branches that a final block rules out, since geth then deletes them.
func (f *Follower) chooseFinal(ctx context.Context, final ref) error {
	isPassed := func(fork uint64) bool { return fork < final.number }
	if proxy := f.left.reader.Load(); proxy != nil && slices.ContainsFunc(f.forks, isPassed) {
		proxy.readRemoved(ctx)
	}
	f.at.final = final
	err := f.choose(ctx, f.at.head, final)
	if err == nil {
		f.forks = slices.DeleteFunc(f.forks, isPassed)
	}
	return err
}

// prepareToLeave is called before the client loses its blocks above the shared one. It returns
// the highest, which in a geth that has crashed is above its head.
func (f *Follower) prepareToLeave(ctx context.Context) (tip ref, _ error) {
	f.noteFork(f.at.shared.number)
	for tip = f.at.head; ; {
		above, err := f.Engine.blockIfAny(ctx, rpc.BlockNumber(tip.number+1))
		if above == (ref{}) {
			return tip, err
		}
		tip = above
	}
}

// readRemoved returns once the reclaimer has read all that it needs, or after callTimeout.
func (p *Proxy) readRemoved(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var failure error
	for ; ctx.Err() == nil; sleep(ctx, firstPause) {
		finished, err := p.reclaimer.run(ctx, false)
		if failure = cmp.Or(failure, err); finished {
			break
		}
	}
	if failure = cmp.Or(failure, ctx.Err()); failure != nil {
		p.warnOfLoss(failure)
	}
}

// reclaimer gives the ledger the transactions of removed blocks, until all that came before this run is final.
// An earlier run may have accepted them, and geth's pool takes none back in a reorg of over 64 blocks.
//
// The latest branch comes first, since it may have cancelled what an earlier one had.
// Of each the lowest block comes first, since later nonces wait for its own.
type reclaimer struct {
	chain  Engine
	ledger *ledger
	reorgs *Reorgs

	mu       timedLock
	retired  atomic.Bool    // so further reorgs are read only for cancelled transactions
	unread   []removedBlock // a stack
	branches int            // how many it has been told of
}

type removedBlock struct {
	ref
	branch       int
	transactions int // zero until its parent has been put on the stack

	onlyCancelled bool                 // the ledger has any other that this proxy accepted
	sought        map[common.Hash]bool // if not nil, a block is read only if it has one of these
}

func (r *reclaimer) push(b removedBlock) { r.unread = keepLast(append(r.unread, b), maxRemoved) }
func (r *reclaimer) pop()                { r.unread = r.unread[:len(r.unread)-1] }

// run reads for about one resendPeriod at most, and reports whether nothing is left for the next call.
// Retire says that no reorg after this call can remove a block from before this run.
func (r *reclaimer) run(ctx context.Context, retire bool) (finished bool, _ error) {
	period, cancel := context.WithTimeout(ctx, resendPeriod)
	defer cancel()
	if !r.mu.lockBefore(period.Done()) {
		return false, nil
	}
	defer r.mu.unlock()
	retired := r.retired.Load()
	if tips := r.reorgs.take(); !retired || r.ledger.hasCancelled() {
		var sought map[common.Hash]bool
		if retired && len(tips) == 1 && len(r.unread) == 0 { // so there is no earlier branch for it to overrule
			sought = r.ledger.sought()
		}
		for _, tip := range tips {
			r.branches++
			r.push(removedBlock{ref: tip, branch: r.branches, onlyCancelled: retired, sought: sought})
		}
	}
	r.retired.Store(retired || retire)
	for len(r.unread) > 0 && period.Err() == nil {
		b, step := r.unread[len(r.unread)-1], r.read
		if b.transactions == 0 {
			step = r.descend
		}
		if err := step(ctx, b); err != nil {
			return len(r.unread) == 0, fmt.Errorf("taking back the transactions of Ethereum block %d, which a reorg has removed: %w", b.number, err)
		}
	}
	return len(r.unread) == 0, nil
}

// descend puts the top block's parent on the stack, unless that block is on the client's chain.
func (r *reclaimer) descend(ctx context.Context, b removedBlock) error {
	own, err := r.chain.blockIfAny(ctx, rpc.BlockNumber(b.number))
	var parent ref
	if err == nil && own != b.ref {
		var hashes []common.Hash
		parent, hashes, err = r.chain.outline(ctx, b.ref)
		if b.sought == nil || slices.ContainsFunc(hashes, func(hash common.Hash) bool { return b.sought[hash] }) {
			b.transactions = len(hashes)
		}
	}
	if errors.Is(err, errUnanswered) {
		return err
	}
	if r.pop(); b.transactions > 0 {
		r.push(b)
	}
	if parent != (ref{}) {
		r.push(removedBlock{ref: parent, branch: b.branch, onlyCancelled: b.onlyCancelled, sought: b.sought})
	}
	return err
}

// read moves the top block's transactions to the ledger.
func (r *reclaimer) read(ctx context.Context, b removedBlock) error {
	calls, raws := make([]rpc.BatchElem, b.transactions), make([]hexutil.Bytes, b.transactions)
	for i := range calls {
		calls[i] = rpc.BatchElem{Method: "eth_getRawTransactionByBlockHashAndIndex", Args: []any{b.hash, hexutil.Uint(i)}, Result: &raws[i]}
	}
	for some := range slices.Chunk(calls, maxBatchCalls) {
		if err := r.chain.rpc.BatchCallContext(ctx, some); err != nil {
			return err
		}
	}
	r.pop()
	var refusal error
	for i, raw := range raws {
		refusal = cmp.Or(refusal, calls[i].Error)
		t := &transaction{raw: raw, hash: crypto.Keccak256Hash(raw), branch: b.branch}
		if !t.decode() || r.ledger.reinstate(t) || b.onlyCancelled {
			continue
		}
		if !r.ledger.reclaim(t) {
			r.unread = nil
			return errors.New("there is no room for them, or for those of later blocks")
		}
	}
	return refusal
}
