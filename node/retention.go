package node

import (
	"cmp"
	"log/slog"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// holdings is what a data directory has, as far as the settings for keeping it care.
type holdings struct {
	blockstore.Progress
	top                    uint64 // no saved block is higher, though all may be thousands lower
	stateHead, oldestState uint64
	affordable             uint64 // see stages.OldestAffordable
}

// retain sets how much history the stages keep. A setting that is absent deletes nothing: the directory's last one stands.
func (c *Config) retain(to *stages.Config, has holdings) {
	history := c.History
	if history == 0 {
		history = has.history(c.Log)
	}
	to.GivenHistory, to.History, to.ExtraHistory = &history, cmp.Or(history, DefaultHistory), history == 0
	if to.History == AllHistory {
		to.History = 0
	}
	to.StateHistory = c.StateHistory
	if c.StateHistory == 0 && !c.NoStateHistory {
		to.StateHistory = has.stateHistory()
	}
	has.tellLoss(c.Log, *to)
}

// final is the highest block that has been final and applied.
func (h holdings) final() uint64 { return max(h.Applied, h.HighWater.Final) }

// head is the highest block that has been the head, by which the node prunes.
func (h holdings) head() uint64 {
	head := max(h.final(), h.Checked.Height)
	if mark := h.HighWater.Head; mark != nil {
		head = max(head, mark.Height)
	}
	return head
}

// first is the lowest height from which no block has been pruned.
func (h holdings) first() uint64 { return max(h.Kept.From, h.Start+1) }

func (h holdings) hasPruned() bool { return h.first() > h.Start+1 }

// history is the directory's Config.History. Versions up to 28fb20fa did not record it, and nor does an import.
// Such a directory is taken to be an archive, unless it has pruned as a node with the default or less does.
func (h holdings) history(log *slog.Logger) uint64 {
	switch held := h.head() + 1 - min(h.head()+1, h.first()); {
	case h.History != nil:
		return *h.History
	case h.top <= h.Start:
		if h.stateHead > 0 {
			log.Warn("this directory has lost its blocks and its --history, so the node keeps the default; if it was an archive, restart it with --history all", "default", DefaultHistory)
		}
		return 0
	case h.hasPruned() && held <= DefaultHistory:
		return 0
	case h.hasPruned() && h.Applied <= h.first()+max(DefaultHistory, h.stateHistory()): // only finality has held it back
		return held
	}
	log.Warn("this directory does not say how many blocks it keeps, and may be an archive, so the node keeps them all; to prune, start it once with --history",
		"usual", DefaultHistory)
	return AllHistory
}

// stateHistory is the directory's Config.StateHistory or, if that was not recorded, what its state has.
func (h holdings) stateHistory() uint64 {
	if h.StateHistory != nil {
		return *h.StateHistory
	}
	final := min(h.final(), h.stateHead)
	if h.final() < h.oldestState || h.top+h.final() == 0 { // the record of finality is lost too, and any of its blocks may be final
		final = h.stateHead
	}
	return final - min(final, h.oldestState)
}

// tellLoss says how much a lower setting, or the usual one after an import, will delete, and that a higher one brings nothing back.
func (h holdings) tellLoss(log *slog.Logger, now stages.Config) {
	below := func(height, count uint64) uint64 { return height - min(height, count) }
	head, final := max(h.head(), h.stateHead), h.final()
	if len(h.Final) > 0 { // after an import, the state is ahead of the record of it
		final = max(final, min(head, h.Final[0].Last))
	}
	keptFrom := min(below(head+1, now.History), below(final, now.StateHistory))
	if now.ExtraHistory {
		keptFrom = min(keptFrom, h.affordable)
	}
	if now.History > 0 && h.top > 0 && keptFrom > h.first() {
		log.Warn("this directory has more blocks than its --history keeps, so old ones will be deleted, but for the node's slice",
			"history", now.History, "blocks", keptFrom-h.first(), "first", h.first(), "last", keptFrom-1)
	}
	if now.History == 0 && h.hasPruned() {
		log.Warn("this archive lacks the blocks that were pruned before it became one; for a whole one, start on an empty directory", "below", h.first())
	}
	if oldest := below(min(h.final(), h.stateHead), now.StateHistory); now.StateHistory < h.stateHistory() && oldest > h.oldestState {
		log.Warn("--state-history is lower than this directory's was, so old states will be deleted",
			"blocks", oldest-h.oldestState, "first", h.oldestState, "last", oldest-1)
	}
}
