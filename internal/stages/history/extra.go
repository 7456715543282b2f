package history

import (
	"math"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
)

// A count of blocks is a day of one chain and an hour of another. What a returning peer needs depends on bytes: below
// some share of the state, replay is quicker than a download. So a node that was given no count keeps extra blocks
// up to that share, and gives them up as the disk fills. See journal/coming-back.md.

const (
	// The blocks may take one part in stateShare of the state's files: at least 75 GB beside 300 GB, which is 16 hours of the fast chain.
	stateShare = 4
	// They leave free one part in reserveShare of that size, for the state's growth and its undo, and at least leastReserveBytes.
	// That is above the level at which the node warns of a low disk.
	reserveShare      = 8
	leastReserveBytes = 5 << 30
	// measureBlocks pass between two measurements. They are a small part of the reserve, even if all are full.
	measureBlocks = 64
)

// OldestAffordable is the lowest height that such a node keeps for the sake of its bytes, or zero if all fit. It may wait for the disk.
func OldestAffordable(store storage.Store, st storage.State) uint64 {
	stats := st.Stats()
	bytes := stats.DiskBytes - stats.UndoBytes
	return store.OldestWithin(bytes/stateShare, max(bytes/reserveShare, leastReserveBytes))
}

// extra is the last measurement. Before the first, every block is kept.
type extra struct {
	from      uint64
	nextAt    uint64 // the head's height
	measuring bool
}

// extraFrom lowers the height from which the count would keep blocks. It does not reach across
// blocks that were skipped, since the node would then fetch those only to keep them.
func (h *History) extraFrom(counted uint64) uint64 {
	h.measureExtra()
	from := h.extra.from
	for _, gap := range h.repairer.gaps {
		if gap.First < counted && gap.Last <= h.base.Height && !h.repairer.lost.Has(gap.Last) {
			from = max(from, gap.Last+1)
		}
	}
	return min(from, counted)
}

// GiveWay gives up the extra blocks if they take the room that a skip lacks. The node would not keep them across the gap anyway.
func (h *History) GiveWay(lackingBytes int64) {
	if from := h.countedFrom(); h.config.Extra && from > h.kept.From && h.store.BytesBelow(from) >= lackingBytes {
		h.loop.Log.Warn("the blocks beyond the least history will be deleted, to make room for a new state", "first", h.kept.From, "last", from-1)
		h.extra.from = math.MaxUint64
	}
}

// measureExtra leaves out a state that is being built again, which is smaller than it will be.
func (h *History) measureExtra() {
	e := &h.extra
	if e.measuring || h.head.Height() < e.nextAt || !h.restored() {
		return
	}
	e.measuring, e.nextAt = true, h.head.Height()+measureBlocks
	var from uint64
	h.loop.Do(machine.Chore, machine.Cost{}, func() { from = OldestAffordable(h.store, h.state) }, func() {
		if e.measuring = false; h.restored() {
			e.from = from
		}
	})
}
