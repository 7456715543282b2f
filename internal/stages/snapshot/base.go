package snapshot

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/internal/stages/stage"
)

// A fetched state becomes the base only once its block's payload has passed the rules, or the
// checkpoint vouches for it. A peer that lacks that payload cannot be told from a liar that hides
// an invalid one, so the snapshot waits for as long as finality stands there. Once the next block
// is final, it may end at that one instead, and package recovery begins it again if neither comes.

// payloadTimeout is how long a snapshot waits for its block's payload before the next block will do.
const payloadTimeout = time.Second

// baseWait is a snapshot's wait for the payload of the block that its chunks are of.
type baseWait struct {
	began, overdue bool
	passedOver     bool // the snapshot ends at the next block
}

// end is the height that the chunks are rolled forward to.
func (d *download) end() uint64 {
	if d.wait.passedOver {
		return d.Highest + 1
	}
	return d.Highest
}

// Height is the highest block that an active snapshot needs, or zero.
func (s *Syncer) Height() uint64 {
	switch d := s.download; {
	case d == nil:
		return 0
	case d.wait.overdue && s.saver.FinalRun().Last > d.Highest:
		return d.Highest + 1
	default:
		return d.Highest
	}
}

// wouldBeNewBase is false below the base, which is never withdrawn. The node then replays its way back up there.
func (s *Syncer) wouldBeNewBase(n *stage.Node) bool {
	base := s.history.Base()
	return s.movesBase() && base != n.Ref() && base.Height <= n.Height && !s.history.HasCheckedFromBase(n)
}

// seekPayload asks for the payload of the first chunk's block at once. By the time of the last chunk
// finality may have moved, and peers may have pruned it.
func (s *Syncer) seekPayload() {
	d, root := s.download, s.tree.Root()
	if d != nil && d.anchored && len(d.Missing) > 0 && d.Highest == root.Height && s.wouldBeNewBase(root) {
		s.history.MayEndAt(root.Header)
	}
}

// settleBase makes the last block of a complete snapshot the base, if it is to be that and has
// passed the rules. It reports whether the snapshot may end there.
func (s *Syncer) settleBase() bool {
	d := s.download
	end := s.tree.BestAt(d.end())
	if !s.wouldBeNewBase(end) {
		return true
	}
	if !s.judgeHeaders(end.Height) {
		return false
	}
	if !s.history.MayEndAt(end.Header) {
		return s.passOver() && s.settleBase()
	}
	s.history.SetBase(end.Ref(), s.view.Frozen() != nil)
	if d.wait.passedOver {
		s.history.SeekBelowBase()
	} else {
		d.wait = baseWait{}
	}
	for _, block := range d.vouchedFor {
		s.finality.NoteInvalid(block) // only now, as until here the checkpoint could be taken back with its chain
	}
	return true
}

// passOver moves the snapshot's end to the next block if it is time to, and reports whether it has.
func (s *Syncer) passOver() bool {
	d := s.download
	if d.wait.passedOver || d.Lowest < d.Highest { // the payload is saved, and is being judged
		return false
	}
	if !d.wait.began {
		d.wait.began = true
		s.loop.After(payloadTimeout, func() { d.wait.overdue = d.wait.began })
	}
	d.wait.passedOver = s.Height() > d.Highest && s.saver.WholeInMemory() > d.Highest
	return d.wait.passedOver
}

func (s *Syncer) describeWait() string {
	block := s.tree.BestAt(s.download.Highest).Ref()
	return fmt.Sprintf("it has the state at block %s, and waits for a peer with that block's payload, or for a later final block; --checkpoint %d:%s would vouch for it",
		block, block.Height, block.Hash)
}
