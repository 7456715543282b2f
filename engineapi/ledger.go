package engineapi

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
)

const (
	// ledgerBytes holds about 100,000 transfers, since each transaction counts for entryBytes more than its size.
	ledgerBytes, entryBytes = 64 << 20, 512
	// reclaimBytes is how far removed blocks may fill the ledger. They have other providers' transactions too.
	reclaimBytes = ledgerBytes / 2
	// lifetime is how long a transaction may wait for a block, as in geth's pool.
	lifetime = 3 * time.Hour
	// maxReplaced is how many earlier versions of a transaction are kept. A block has one of the last that the sequencer accepted.
	maxReplaced = 8
)

// slot is where at most one transaction can be executed.
type slot struct {
	sender common.Address
	nonce  uint64
}

type transaction struct {
	slot
	raw     hexutil.Bytes
	hash    common.Hash
	callers string // as in X-Forwarded-For; empty if it was found in the client's pool, or in a removed block
	keptAt  time.Time
	branch  int // if it is from a removed block: which reorg removed that, counting from 1

	// These are the ledger's.
	waitingSince time.Time
	place        *list.Element
	spentBy      uint64         // a block of the client's chain by which its nonce was spent, or zero
	replaced     []*transaction // earlier versions, oldest first, which a block may have all the same

	// These are Resend's.
	resent, poolRefuses bool
	acceptedTwice       bool // when it was last sent, so the sequencer does not show what it has lost
	firstLeftOut        bool // a round sent such a sequencer all before it, and then stopped
	// unwanted says that the sequencer and the client both refused it when they were last asked.
	unwanted atomic.Bool
}

// decode finds a transaction's slot, unless it is of a type that go-ethereum does not know.
func (t *transaction) decode() bool {
	var tx types.Transaction
	if tx.UnmarshalBinary(t.raw) != nil {
		return false
	}
	var signer types.Signer = types.HomesteadSigner{}
	if id := tx.ChainId(); id.Sign() > 0 {
		signer = types.LatestSignerForChainID(id)
	}
	sender, err := types.Sender(signer, &tx)
	t.slot = slot{sender, tx.Nonce()}
	return err == nil
}

// outbids reports whether both of a transaction's prices are above another's, as those of a replacement are.
func (t *transaction) outbids(other *transaction) bool {
	var a, b types.Transaction
	return a.UnmarshalBinary(t.raw) == nil && b.UnmarshalBinary(other.raw) == nil && a.GasFeeCapCmp(&b) > 0 && a.GasTipCapCmp(&b) > 0
}

func (t *transaction) size() int {
	size := entryBytes + len(t.raw) + len(t.callers)
	for _, earlier := range t.replaced {
		size += earlier.size()
	}
	return size
}

// versions returns those that a transaction has replaced, and then a copy of itself that has replaced none.
func (t *transaction) versions() []*transaction {
	return append(slices.Clone(t.replaced), &transaction{slot: t.slot, raw: t.raw, hash: t.hash, callers: t.callers})
}

// ledger keeps the last accepted transaction of each slot in memory, until its nonce is spent in a final block.
// The client's pool is no place for that: it drops transactions in a reorg, when it is full, and when it restarts.
// A full ledger forgets the oldest, first of those that are in blocks. The zero value is empty, and it is safe for concurrent use.
type ledger struct {
	mu             sync.Mutex
	slots          map[slot]*transaction
	waiting, spent list.List // oldest first
	bytes          int
	cancelled      *lru.BasicLRU[slot, []common.Hash] // nil until there is one
}

func (l *ledger) at(s slot) *transaction {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.slots[s]
}

func (l *ledger) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.slots) == 0
}

// keep lets a transaction from the client's pool replace one from a wallet only if it outbids that.
func (l *ledger) keep(t *transaction) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.slots[t.slot]; old != nil && old.callers != "" && t.callers == "" && !t.outbids(old) {
		return
	} else if old != nil {
		l.forget(old)
		t.replaced = slices.DeleteFunc(old.versions(), func(v *transaction) bool { return v.hash == t.hash })
		t.replaced = slices.Delete(t.replaced, 0, max(0, len(t.replaced)-maxReplaced))
	}
	l.add(t)
	for l.bytes > ledgerBytes {
		l.forget(cmp.Or(l.spent.Front(), l.waiting.Front()).Value.(*transaction))
	}
}

// reclaim keeps a transaction of a removed block, and is false if there is no room for it.
// It gives way to any other with its nonce, by which its sender may have cancelled it, unless that is from an earlier branch.
func (l *ledger) reclaim(t *transaction) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old := l.slots[t.slot]; old != nil && (old.branch == 0 || old.branch >= t.branch || old.spentBy != 0) {
		return true
	} else if old != nil && old.hash == t.hash {
		old.branch = t.branch
		return true
	} else if old != nil {
		l.forget(old)
		l.cancel(old.versions())
	}
	if l.bytes+t.size() > reclaimBytes {
		return false
	}
	l.add(t)
	return true
}

func (l *ledger) add(t *transaction) {
	if l.slots == nil {
		l.slots = map[slot]*transaction{}
	}
	t.keptAt, t.place = time.Now(), l.waiting.PushBack(t)
	t.waitingSince = t.keptAt
	if t.branch != 0 {
		t.keptAt = time.Time{} // it is old, so it is sent at once
	}
	l.slots[t.slot], l.bytes = t, l.bytes+t.size()
}

func (l *ledger) listOf(t *transaction) *list.List {
	if t.spentBy == 0 {
		return &l.waiting
	}
	return &l.spent
}

func (l *ledger) forget(t *transaction) {
	l.listOf(t).Remove(t.place)
	delete(l.slots, t.slot)
	l.bytes -= t.size()
}

func (l *ledger) move(t *transaction, spentBy uint64) {
	l.listOf(t).Remove(t.place)
	t.spentBy = spentBy
	t.place = l.listOf(t).PushBack(t)
}

// spend notes that some block has a version of a transaction, which then takes its place.
func (l *ledger) spend(t, version *transaction, by uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slots[t.slot] != t {
		return
	}
	if version.hash != t.hash {
		l.forget(t)
		others := slices.DeleteFunc(t.versions(), func(v *transaction) bool { return v.hash == version.hash })
		t = version
		t.replaced = others // another branch may have one of them
		l.add(t)
	}
	l.cancel(t.replaced)
	l.move(t, by)
}

// drop forgets a transaction that another has replaced.
func (l *ledger) drop(t *transaction) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.slots[t.slot] == t {
		l.forget(t)
		l.cancel(t.versions())
	}
}

// reorg has every transaction wait again, until its nonce is seen to be spent on the new branch.
func (l *ledger) reorg(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.spent.Len() > 0 {
		t := l.spent.Front().Value.(*transaction)
		t.waitingSince = now
		l.move(t, 0)
	}
}

// prune forgets what is final, and what has waited for its lifetime.
func (l *ledger) prune(final uint64, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range l.slots {
		if waits := t.spentBy == 0; (waits && now.Sub(t.waitingSince) > lifetime) || (!waits && t.spentBy <= final) {
			l.forget(t)
		}
	}
}

// queues returns each sender's waiting transactions, by nonce.
func (l *ledger) queues() map[common.Address][]*transaction {
	l.mu.Lock()
	defer l.mu.Unlock()
	queues := map[common.Address][]*transaction{}
	for e := l.waiting.Front(); e != nil; e = e.Next() {
		t := e.Value.(*transaction)
		queues[t.sender] = append(queues[t.sender], t)
	}
	for _, queue := range queues {
		slices.SortFunc(queue, func(a, b *transaction) int { return cmp.Compare(a.nonce, b.nonce) })
	}
	return queues
}

// firstFreeNonce is the first, from some nonce on, for which a sender has no transaction that may yet be executed.
func (l *ledger) firstFreeNonce(sender common.Address, nonce uint64) uint64 {
	for ; ; nonce++ {
		if t := l.at(slot{sender, nonce}); t == nil || t.unwanted.Load() {
			return nonce
		}
	}
}
