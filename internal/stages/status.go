package stages

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
)

// Status is a consistent picture of the stages.
type Status struct {
	Mode      Mode
	Reason    string // for an operator; empty when live
	Stale     bool   // the head is older than MaxHeadAge
	Head      *chain.Header
	Finalized *chain.Header
	Base      chain.Ref
	Target    chain.Ref // the best signed header known, attached or not
	Certified chain.Ref // the highest certificate's block
	// Saved is the height up to which each stage is durable without a gap, on
	// the best chain.
	Saved struct{ Headers, Bodies, Diffs uint64 }
	// Gaps is the heights up to the head whose blocks were skipped or damaged, and
	// have yet to be fetched.
	Gaps blockstore.Spans
	// HeadersMissing estimates those between the start and Target. It falls
	// while Saved.Headers stands still, as history is linked from the top down.
	HeadersMissing uint64
	// Snapshot says that the state is being fetched, and SnapshotShare how much
	// of it has been, from 0 to 1.
	Snapshot      bool
	SnapshotShare float64
	// Bytes places the stages on the best chain by its payload, from an arbitrary
	// start. Certified and Target are estimates while not all headers are in memory.
	// During a snapshot, Head is the block that it began at.
	// Replayed is Head, plus the share of a Window that is done.
	Bytes  struct{ Head, Replayed, Bodies, Diffs, Certified, Target uint64 }
	Window Window
	// FarAhead says that no more will be downloaded until the head has moved.
	FarAhead bool
	// Applying is how long the state has spent on blocks since the start. If it is
	// at work now, that leaves out the time from ApplyingSince.
	Applying      time.Duration
	ApplyingSince time.Time
	Counters      Counters
}

// Counters count since the start.
type Counters struct {
	HeadersSaved, PayloadBytesSaved, Commits         uint64
	BlocksApplied, WritesApplied, StateBytesImported uint64
	StateBytesSalvaged                               uint64 // copied from a damaged state, and so not fetched
	Reorgs, BlocksUnwound, BlocksInvalid, Damaged    uint64
	BytesScrubbed                                    uint64
}

// published is all that the View knows. It never changes.
type published struct {
	Status
	found  bool            // there is a state, at Head
	recent []*chain.Header // from Finalized to Head
	left   []*chain.Header // blocks that were on the head's chain, oldest departure first
	final  []blockstore.Run
	start  uint64
	kept   blockstore.Retention

	superseded chan struct{} // closed once there is a later one; nil if readers never wait
}

func (s *Stages) publish() {
	p := &published{found: s.footing.found, recent: s.recent, final: linkedRuns(s.durable), start: s.progress.Start, kept: s.progress.Kept}
	if p.Mode, p.Reason = s.mode(); p.Mode == Syncing && s.liveness.stuck != "" {
		p.Reason += "; " + s.liveness.stuck
	}
	p.Base, p.Counters, p.Gaps = s.progress.Base, s.counters, s.progress.Gaps
	if !p.found {
		p.recent, p.Base = []*chain.Header{s.genesis.Header}, chain.Ref{}
	}
	if p.Base.Height == 0 {
		p.Base = s.genesis.Header.Ref()
	}
	p.Finalized, p.Head = p.recent[0], p.recent[len(p.recent)-1]
	if p.Target = s.heaviest().Ref(); s.finalTop().Height > p.Target.Height {
		p.Target = s.finalTop()
	}
	if c := s.durable.Certificate; c != nil {
		p.Certified = c.Block
	}
	to := &s.saver.savedUpTo
	if p.found || s.snapshot != nil {
		p.Saved.Headers = s.durable.Final[0].Last
	}
	// Until a snapshot is complete there is no base to count from. Nor is there a head
	// to show a reorg, so only final headers count: no restart or rival takes those back.
	if p.found {
		p.Saved.Headers = max(p.Saved.Headers, s.savedHeight(&to.headers, blockstore.Header), s.saver.savedAhead)
		p.Saved.Bodies = s.savedHeight(&to.bodies, blockstore.Body)
		p.Saved.Diffs = s.savedHeight(&to.diffs, blockstore.Diff)
	}
	if s.rooted() {
		p.FarAhead = s.farAhead(s.wholeHeight()) && s.snapshot == nil
		p.Bytes.Head, p.Bytes.Bodies, p.Bytes.Diffs = s.head.ChainBytes(), to.bodies.ChainBytes(), to.diffs.ChainBytes()
		p.Bytes.Certified, p.Bytes.Target = s.chainBytesAt(p.Certified.Height), s.chainBytesAt(p.Target.Height)
		p.Applying, p.ApplyingSince = s.applier.spent, s.applier.began
		s.reportWindow(&p.Status)
	}
	if p.HeadersMissing = s.headersMissing(p.Target.Height); !p.found && s.mending.headers != nil {
		p.HeadersMissing = p.Target.Height // not even the checkpoint's has come
	}
	if p.Snapshot = s.snapshot != nil; p.Snapshot {
		p.SnapshotShare = s.snapshot.stateShare()
	}
	if old := s.footing.frozen; old != nil {
		p.recent, p.Finalized, p.Head, p.Base, p.Saved = old.recent, old.Finalized, old.Head, old.Base, old.Saved
	}
	before := s.view.latest.Load()
	if before != nil {
		p.left = p.leftSince(before)
	}
	if s.view.patience != nil {
		p.superseded = make(chan struct{})
	}
	if s.view.latest.Store(p); before != nil && before.superseded != nil {
		close(before.superseded)
	}
}

// farAhead reports whether the block above a height is out of the download's reach.
func (s *Stages) farAhead(height uint64) bool {
	if next := s.tree.BestAt(height + 1); next != nil {
		return !s.inWindow(next, s.windowBytes())
	}
	return height >= s.horizon()
}

// maxLeft bounds the removed blocks that clients can still ask for. It is
// several reorgs as deep as the usual finality lag, in about 2 MB.
const maxLeft = 4096

// leftSince adds the blocks that p no longer has to those that had left before.
func (p *published) leftSince(before *published) []*chain.Header {
	left := slices.Clip(before.left) // readers share it
	for _, h := range slices.Backward(before.recent) {
		if now := p.recentAt(Selector{Height: &h.Height}); h.Height <= p.Finalized.Height || now != nil && now.Hash() == h.Hash() {
			break
		}
		left = append(left, h)
	}
	return left[max(0, len(left)-maxLeft):]
}

// chainBytesAt takes the blocks beyond those in memory to be like the headers
// that have passed through to the disk, or after a restart like those in memory.
func (s *Stages) chainBytesAt(target uint64) uint64 {
	best, root, like := s.tree.Best(), s.tree.Root(), s.finality.evicted
	if target < best.Height {
		return s.tree.BestAt(max(target, root.Height)).ChainBytes()
	}
	if like.blocks == 0 {
		like = extent{best.Height - root.Height, uint64(best.BytesSince(root))}
	}
	return best.ChainBytes() + (target-min(target, best.Height))*(like.bytes/max(like.blocks, 1))
}

// extent is the size of some blocks.
type extent struct{ blocks, bytes uint64 }

func (e *extent) add(h *chain.Header) {
	e.blocks, e.bytes = e.blocks+1, e.bytes+uint64(h.PayloadBytes())
}

func (e *extent) remove(h *chain.Header) {
	if bytes := uint64(h.PayloadBytes()); e.blocks > 1 && e.bytes >= bytes {
		e.blocks, e.bytes = e.blocks-1, e.bytes-bytes
	} else {
		*e = extent{}
	}
}

func (s *Stages) headersMissing(target uint64) uint64 {
	runs := s.progress.Final
	held := max(s.tree.Best().Height, runs[0].Last, s.saver.savedAhead)
	for _, run := range runs[1:] {
		held += run.Last + 1 - run.First
	}
	return target - min(target, held)
}
