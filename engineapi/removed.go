package engineapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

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

// Reorg names a branch that the execution client may have left.
type Reorg struct{ head ref }

type reorgLog struct {
	mu     sync.Mutex
	reorgs []Reorg // oldest first
}

func (l *reorgLog) note(left ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reorgs = keepLast(slices.Compact(append(l.reorgs, Reorg{left})), maxReorgs)
}

func keepLast[T any](list []T, count int) []T { return list[max(0, len(list)-count):] }

// Reorgs returns those since its last call, oldest first. It is for one Proxy, and any goroutine may call it.
func (f *Follower) Reorgs() (reorgs []Reorg) {
	f.left.mu.Lock()
	defer f.left.mu.Unlock()
	reorgs, f.left.reorgs = f.left.reorgs, nil
	return reorgs
}

// reclaimer gives the ledger the transactions of removed blocks, until all that came before this run is final.
// An earlier run may have accepted them, and geth's pool takes none back in a reorg of over 64 blocks.
//
// The latest branch comes first, since it may have cancelled what an earlier one had.
// Of each the lowest block comes first, since later nonces wait for its own.
type reclaimer struct {
	chain  Engine
	ledger *ledger
	reorgs func() []Reorg

	mu      timedLock
	retired atomic.Bool    // so further reorgs are ignored
	unread  []removedBlock // a stack
}

type removedBlock struct {
	ref
	transactions int // zero until its parent has been put on the stack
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
	if !r.retired.Load() {
		for _, reorg := range r.reorgs() {
			r.push(removedBlock{ref: reorg.head})
		}
		r.retired.Store(retire)
	}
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
		parent, b.transactions, err = r.chain.outline(ctx, b.ref)
	}
	if errors.Is(err, errUnanswered) {
		return err
	}
	if r.pop(); b.transactions > 0 {
		r.push(b)
	}
	if parent != (ref{}) {
		r.push(removedBlock{ref: parent})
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
		if t := (&transaction{raw: raw, hash: crypto.Keccak256Hash(raw)}); t.decode() && !r.ledger.reclaim(t) {
			r.unread = nil
			return errors.New("there is no room for them, or for those of later blocks")
		}
	}
	return refusal
}
