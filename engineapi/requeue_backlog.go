package engineapi

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// backlog is the transactions of removed blocks that may still need a block.
type backlog struct {
	from     removedBlocks // what it was made of, without the records
	replaced []transaction // the versions of earlier branches

	mu      sync.Mutex
	order   []transaction // with one for each slot
	bySlot  map[slot]transaction
	last    map[common.Address]uint64 // each sender's highest nonce
	pools   removedBlocks             // that have yet to be kept again
	refused map[removedID]bool        // blocks that the chain still has
}

// newBacklog takes each slot's version from the latest branch. It leaves out what has been dropped, and what decodeTransaction refuses.
func newBacklog(saved removedBlocks) *backlog {
	b := &backlog{from: slices.DeleteFunc(slices.Clone(saved), removedBlock.isRecord), bySlot: map[slot]transaction{}, refused: map[removedID]bool{}}
	isDropped, seen := saved.dropped(), map[common.Hash]bool{}
	for _, block := range b.from.parentsFirst() {
		if seen[block.ID.Hash] { // which spares checking its signatures again
			continue
		} else if seen[block.ID.Hash] = true; block.ID.Source == fromPool {
			b.pools = append(b.pools, block)
			continue
		}
		for _, raw := range block.Transactions {
			if t, err := decodeTransaction(raw); err != nil || isDropped(block.ID.Hash, t.slot) {
				continue
			} else if first, ok := b.bySlot[t.slot]; ok && first.Hash() != t.Hash() {
				b.replaced = append(b.replaced, t)
			} else if !ok {
				b.bySlot[t.slot], b.order = t, append(b.order, t)
			}
		}
	}
	b.remove(func(transaction) bool { return false })
	return b
}

func (b *backlog) isEmpty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.order) == 0
}

func (b *backlog) lastOf(sender common.Address) (nonce uint64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	nonce, ok = b.last[sender]
	return nonce, ok
}

func (b *backlog) at(s slot) (_ transaction, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t, ok := b.bySlot[s]
	return t, ok
}

func (b *backlog) has(such func(transaction) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.order, such)
}

// inEveryVersion gives some of the transactions.
func (b *backlog) inEveryVersion(such func(transaction) bool) []transaction {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Concat(b.order, b.replaced), func(t transaction) bool { return !such(t) })
}

func (b *backlog) remove(gone func(transaction) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last = map[common.Address]uint64{}
	b.order = slices.DeleteFunc(b.order, func(t transaction) bool {
		if gone(t) {
			delete(b.bySlot, t.slot)
			return true
		}
		b.last[t.sender] = max(b.last[t.sender], t.nonce)
		return false
	})
}

// first returns up to so many, which after the first have so many bytes at most.
func (b *backlog) first(count, bytes int) (some []transaction) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.order {
		if bytes -= t.carriedBytes(); len(some) > 0 && (bytes < 0 || len(some) >= count) {
			break
		}
		some = append(some, t)
	}
	return some
}

// takePools gives the saved pools, once.
func (b *backlog) takePools() (pools removedBlocks) {
	b.mu.Lock()
	defer b.mu.Unlock()
	pools, b.pools = b.pools, nil
	return pools
}

// unmarked gives the blocks that may be done.
func (b *backlog) unmarked(final uint64) []removedID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(b.from.ids(), func(id removedID) bool { return b.refused[id] && id.Number > final })
}

func (b *backlog) markRefused(id removedID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.refused[id] = true
}
