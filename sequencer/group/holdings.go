package group

import (
	"fmt"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// holdings find a file that this member's journal has lost. By itself a journal cannot tell that from a gap below
// finality, or from another signer's block. But all members have had the same entries, so it is enough to compare.
//
// Such a member would take the group's own block for a thief's. So it leaves the lead to the
// others, until finality has passed the block. It still votes, since its log is sound.
type holdings struct {
	mu      sync.Mutex
	own     span
	since   uint64 // the length of the journal when own.Base last changed
	missing error
}

// span is the unbroken run of blocks that a journal holds at the end of its chain.
type span struct {
	Entries uint64    // of the journal
	Base    chain.Ref // the highest block that it does not hold
}

// measure comes before a survey, so that the answers are no older.
func (h *holdings) measure(j *journal.Journal) {
	now, own := j.State(), span{}
	if now.Base != nil {
		own.Entries = now.End.Count
		own.Base, _ = j.Path(chain.Ref{}, now.Base.Ref())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if own.Base != h.own.Base {
		h.since = own.Entries
	}
	h.own = own
}

// compare takes a survey's answers, and the settled block.
func (h *holdings) compare(heard answers, settled chain.Ref) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.missing = nil
	sure := max(settled.Height, heard.finalized().Height)
	for _, theirs := range heard {
		if s := theirs.Span; theirs.caughtUp() && s.Entries >= h.since && s.Entries > 0 && max(s.Base.Height, sure) < h.own.Base.Height {
			h.missing = fmt.Errorf("its journal has lost the file of block %d, which %s has", h.own.Base.Height, theirs.Address)
		}
	}
}

func (h *holdings) span() span {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.own
}

func (h *holdings) check() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.missing == nil {
		return nil
	}
	return fmt.Errorf("%w; wait until that is final, or %s", h.missing, rebuildAdvice)
}

// checkTip fails if a starting member's journal ends where another's does, and yet has an earlier tip, which its log will not give it again.
// Its own snapshot shows that too, unless an earlier release wrote it.
func (c *core) checkTip(heard answers) error {
	own, _ := heard.from(c.self)
	for _, theirs := range heard {
		if own.Bounded || theirs.end() != own.end() || theirs.TipEntries <= own.TipEntries {
			continue
		}
		if replayed, _ := c.replica.position(); replayed.Count >= theirs.TipEntries {
			return fmt.Errorf("the journal has lost the file of entry %d, which %s has", theirs.TipEntries-1, theirs.Address)
		}
	}
	return nil
}
