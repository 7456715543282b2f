package recovery

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/snapshot"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A damaged state is set aside, and a snapshot copies what is sound from those remains.
//
// If they have lost their undo they can be read only at their head. The node then waits for that
// to become final, for about as long as a download would take.
//
// A node that has all its blocks copies the remains too, and replays only if no part of them is sound.
//
// A node without a checkpoint may have to replay instead. It keeps the remains until replay
// has passed them, so that a checkpoint which is given meanwhile finishes the repair from them.

const (
	// salvageHeights bounds the search for a final block that a damaged state can be read
	// at. The first will do, unless it is on a branch that has lost.
	salvageHeights = 256
	// downloadBytesPerSecond is a guess at how fast a state would be fetched again: 100 Mbit/s.
	downloadBytesPerSecond = 12_500_000
	// A chain and a state within these are replayed in moments, and so not worth any wait.
	quickReplayBlocks = 1000
	quickReplayBytes  = 1 << 20
)

// patienceFor is how long to wait before giving up a state of so many bytes: between once and twice
// the time to fetch it again, so that it seldom changes as a snapshot grows.
func patienceFor(stateBytes int64) time.Duration {
	wait := skipTimeout
	for int64(wait/time.Second) < stateBytes/downloadBytesPerSecond {
		wait *= 2
	}
	return wait
}

// remainsPlan is what Recovery is doing about the remains of a damaged state.
type remainsPlan struct {
	awaited uint64 // the height that finality must reach, or zero
	timer   machine.Timer
	waited  bool
	futile  bool // see search

	kept     *chain.Header // see point
	keptFrom uint64        // the head's height when the disk was last seen to have room
}

func (k *remainsPlan) stopWaiting() {
	if k.timer != nil {
		k.timer.Stop()
	}
	k.awaited, k.timer = 0, nil
}

// awaitRemains holds up the next search until finality has reached the remains, or for long enough.
func (r *Recovery) awaitRemains(p point) {
	k, wait := &r.remains, patienceFor(p.remainsBytes)
	k.awaited, k.waited = p.remainsHead, true
	k.timer = r.loop.After(wait, func() { k.awaited, k.timer = 0, nil })
	r.loop.Log.Warn("the damaged state can be read only at its head, and will be copied once that is final", "height", p.remainsHead, "wait_at_most", wait)
}

// AwaitsRemains reports that the wait of awaitRemains is under way.
func (r *Recovery) AwaitsRemains() bool { return r.remains.awaited > 0 && !r.loop.Stopped() }

// tendRemains deletes the remains that were kept, once replay has passed them or needs their room.
func (r *Recovery) tendRemains() {
	k := &r.remains
	if k.kept == nil || !r.head.HasState() || r.head.Height() == k.keptFrom || r.loop.StateBusy() {
		return
	}
	k.keptFrom = r.head.Height()
	keep := k.keptFrom < k.kept.Height
	var err error
	r.loop.DoState(machine.Cost{}, func() {
		if keep {
			keep, err = r.state.KeepRemains()
		} else {
			err = r.state.DropRemains()
		}
	}, func() {
		if r.loop.Succeeded(err) && !keep {
			k.kept = nil
		}
	})
}

// DescribeRemains tells an operator what the remains of a damaged state are waiting for. It is empty if nothing.
func (r *Recovery) DescribeRemains() string {
	switch k := &r.remains; {
	case k.awaited > 0:
		return fmt.Sprintf("waiting for a certificate at height %d, at which the damaged state can be read", k.awaited)
	case k.kept != nil:
		return fmt.Sprintf("building its state again from old blocks, which it must fetch; with --checkpoint %d:%s it would finish at once from the damaged state", k.kept.Height, k.kept.Hash())
	}
	return ""
}

// useRemains has a snapshot copy from the remains of a damaged state, or keeps them for
// later, and otherwise deletes them.
func (s *search) useRemains(p *point) error {
	if p.fromStart && !s.futile {
		if spared, err := s.spareReplay(p); spared || err != nil {
			return err
		}
	}
	if p.snapshot == nil {
		return s.keepRemains(p)
	}
	remains, start := s.state.Remains(), p.snapshot
	if remains == nil {
		return s.state.DropRemains()
	}
	lowest := start.Imported.Lowest
	if s.skippedFrom != nil {
		lowest = max(lowest, *s.skippedFrom+1)
	}
	at := s.salvageBlock(remains, lowest)
	if unfinished, ok := remains.Snapshot(); ok {
		at = s.lowestBlock(unfinished, lowest)
		start.SalvageSnapshot = &unfinished
	}
	switch {
	case at == nil && !start.Rooted && !s.waited && s.onlyHeadIsReadable(remains):
		_, p.remainsHead = remains.Heights()
		p.remainsBytes = remains.LiveBytes()
		return nil
	case at == nil:
		start.SalvageSnapshot = nil
		return s.state.DropRemains()
	case !start.Rooted:
		p.root = at
		start.Rooted = true
		start.Imported = nothingImported(at)
	}
	start.SalvageAt, start.SalvageBytes = at, remains.LiveBytes()
	return nil
}

// spareReplay has a node that could replay all its blocks copy the remains instead, or wait until it
// can. That vouches for the roots below their block, so they must be of a state that had checked them all.
func (s *search) spareReplay(p *point) (spared bool, _ error) {
	remains := s.state.Remains()
	if remains == nil || remains.Base().Height > 0 {
		return false, nil
	}
	start := snapshot.Start{Rooted: true, Replayable: true, SalvageBytes: remains.LiveBytes()}
	if p.snapshot != nil {
		start.Imported = p.snapshot.Imported
	}
	at := s.salvageBlock(remains, start.Imported.Highest)
	if at == nil {
		_, head := remains.Heights()
		quick := head <= quickReplayBlocks && remains.LiveBytes() <= quickReplayBytes
		if p.snapshot == nil && !s.waited && !quick && s.onlyHeadIsReadable(remains) {
			p.remainsHead, p.remainsBytes = head, remains.LiveBytes()
		}
		return p.remainsHead > 0, nil
	}
	if lacking, err := s.firstWithout(max(s.applied, s.progress.Applied), at.Height, isValid); lacking > 0 || err != nil {
		return false, err
	}
	if p.snapshot == nil {
		p.root, start.Imported = at, nothingImported(at)
	}
	start.SalvageAt, p.snapshot = at, &start
	return true, nil
}

// isValid reports that a saved block is whole, and that no rule has been found against it.
func isValid(e blockstore.Entry) bool {
	return e.Parts.Has(blockstore.Whole) && !e.Parts.Has(blockstore.Invalid)
}

func nothingImported(at *chain.Header) statedb.Progress {
	return statedb.Progress{Missing: []proof.Prefix{{}}, Lowest: at.Height, Highest: at.Height}
}

func (s *search) keepRemains(p *point) error {
	at := s.remainsAbove(p.at.Height)
	if at == nil {
		return s.state.DropRemains()
	}
	kept, err := s.state.KeepRemains()
	if kept {
		p.kept = at
	}
	return err
}

// remainsAbove is salvageBlock for a replay from a height that needs blocks which were pruned.
func (s *search) remainsAbove(height uint64) *chain.Header {
	if height+1 >= s.progress.Kept.From {
		return nil
	}
	return s.salvageBlock(s.state.Remains(), height+1)
}

// onlyHeadIsReadable reports that the remains have lost their way back to the final block.
func (s *search) onlyHeadIsReadable(remains *state.Remains) bool {
	final := s.progress.Final[0].Last
	oldest, head := remains.Heights()
	_, atFinal := remains.BlockAt(final)
	_, atHead := remains.BlockAt(head)
	return oldest <= final && final < head && !atFinal && atHead
}

// lowestBlock is the block from which an unfinished snapshot can be rolled forward, or nil if it
// cannot or if that is below a height.
func (s *search) lowestBlock(unfinished statedb.Progress, lowest uint64) *chain.Header {
	run := s.progress.Final[0]
	if unfinished.Lowest < max(lowest, run.First) || unfinished.Highest > run.Last || s.prunedAbove(unfinished.Lowest) {
		return nil
	}
	h, _ := s.finalHeader(unfinished.Lowest) // if it is lost, peers have it all
	return h
}

// salvageBlock is the highest final block, from a height up, at which the remains
// can be read and from which the saved blocks go on. It is nil if there is none.
func (s *search) salvageBlock(remains *state.Remains, lowest uint64) *chain.Header {
	if remains == nil {
		return nil
	}
	run := s.progress.Final[0]
	oldest, head := remains.Heights()
	highest := min(head, run.Last)
	lowest = max(lowest, oldest, run.First, 1)
	for height := highest; height >= lowest && highest-height < salvageHeights; height-- {
		h, err := s.finalHeader(height)
		if err == nil && remains.Has(h.Ref()) && !s.prunedAbove(height) {
			return h
		}
	}
	return nil
}
