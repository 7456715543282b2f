package stages

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// publish gives the View a new picture of all the stages.
func (s *Stages) publish() {
	durable := s.saver.Durable()
	p := &view.Picture{
		HasState: s.head.HasState(),
		Recent:   s.head.Recent(),
		Seen:     s.head.RecentSeen(),
		Final:    storage.LinkedRuns(durable),
		Unlinked: durable.Final[1:],
		Start:    s.history.Start(),
		HeldBase: s.history.HeldBase(),
		Kept:     s.history.Kept(),
	}
	heaviest := s.headers.Heaviest()
	activity := liveness.Activity{
		Snapshot:           s.snapshot.Describe(),
		Repair:             s.recovery.DescribeRepair(),
		AwaitedCertificate: s.recovery.AwaitedCertificate(),
		BelowApplied:       s.head.Height() < s.history.Applied(),
		Unjudged:           s.repairer.Unjudged() && s.head.Height() == s.history.Base().Height,
		Refetching:         s.head.Height()+1 < s.history.Kept().From,
		Spilling:           s.applier.Spilling(),
		DiskAdvice:         s.window.DiskAdvice(),
	}
	p.Mode, p.Reason = s.liveness.Decide(activity)
	p.HeldByLoss, p.Unproved = s.liveness.HeldByLoss(), s.liveness.NeedsProof()
	p.Failed = s.loop.Err() != nil
	p.Counters = s.counters()
	p.Gaps, p.Unconfirmed = s.repairer.Gaps(), storage.Unconfirmed(durable.Earlier)
	p.Base, p.BaseUnjudged = s.history.Base(), s.repairer.Unjudged()
	p.Finalized = s.head.Final()
	if !p.HasState {
		p.Finalized, p.Recent = s.genesis, []*chain.Header{s.genesis}
	}
	if !p.HasState || p.Base.Height == 0 {
		p.Base = s.genesis.Ref()
	}
	p.Head = p.Recent[len(p.Recent)-1]
	p.Heaviest, p.TopFinal = s.liveness.BestKnown(heaviest), s.finality.Top()
	p.Target = heaviest.Ref()
	if p.TopFinal.Height > p.Target.Height {
		p.Target = p.TopFinal
	}
	if c := durable.Certificate; c != nil {
		p.Certificate, p.Certified = c, c.Block
	}
	for _, run := range slices.Backward(p.Unlinked) {
		if block := (chain.Ref{Height: run.Last, Hash: run.Hash}); run.Empty() && block != durable.Checkpoint {
			p.UnseenCertified = block
		}
	}
	s.reportStages(&p.Status)
	s.view.Publish(p)
}

// HasState reports whether the head is at a state that can be used.
func (s *Stages) HasState() bool { return s.view.Latest().HasState }

// reportStages adds how far each stage has come.
func (s *Stages) reportStages(status *Status) {
	hasState := s.head.HasState()
	status.Snapshot = s.snapshot.Active()
	if status.Snapshot {
		status.SnapshotShare = s.snapshot.Share()
	}
	if hasState || status.Snapshot {
		status.Saved.Headers = s.saver.FinalRun().Last
	}
	// Until a snapshot is complete there is no base to count from. Nor is there a head
	// to show a reorg, so only final headers count: no restart or rival takes those back.
	if hasState {
		status.Saved.Headers = max(status.Saved.Headers, s.saver.Headers().Height, s.saver.DetachedHeight())
		// A start finds the whole blocks by replaying them, but a part that is saved alone only near the head.
		found := max(s.saver.WholeHeight(), s.window.Assured())
		status.Saved.Bodies = min(s.saver.Bodies().Height, found)
		status.Saved.Diffs = min(s.saver.Diffs().Height, found)
	}
	status.HeadersMissing = s.headers.CountMissing(status.Target.Height)
	if !hasState && s.finality.Lost() != nil {
		status.HeadersMissing = status.Target.Height // not even the checkpoint's has come
	}
	if !s.head.Rooted() {
		return
	}
	status.FarAhead = !status.Snapshot && s.window.Exhausted()
	applied := s.applier.Counters()
	status.Applying, status.ApplyingSince = applied.Spent, applied.Began
	status.Window = s.applier.Report()
	bytes := &status.Bytes
	bytes.Replayed = s.head.Node().ChainBytes() + uint64(status.Window.Share*float64(status.Window.Bytes))
	bytes.Bodies = s.saver.Bodies().ChainBytes()
	bytes.Diffs = s.saver.Diffs().ChainBytes()
	bytes.Target = s.chainBytesAt(status.Target.Height)
}

// chainBytesAt is the payload of the best chain up to a height. For blocks whose headers
// are not in memory it is an estimate, from the mean size of those that were evicted to
// disk or, if none has been, of those in memory.
func (s *Stages) chainBytesAt(height uint64) uint64 {
	best, root := s.tree.Best(), s.tree.Root()
	if height < best.Height {
		return cmp.Or(s.tree.BestAt(max(height, root.Height)), best).ChainBytes()
	}
	like := s.finality.Evicted()
	if like.Blocks == 0 {
		like = finality.Extent{Blocks: best.Height - root.Height, Bytes: uint64(best.BytesSince(root))}
	}
	return best.ChainBytes() + (height-best.Height)*(like.Bytes/max(like.Blocks, 1))
}

func (s *Stages) counters() view.Counters {
	saved, applied, fetched := s.saver.Counters(), s.applier.Counters(), s.snapshot.Counters()
	return view.Counters{
		HeadersSaved:       saved.Headers,
		PayloadBytesSaved:  saved.PayloadBytes,
		Commits:            saved.Commits,
		BlocksApplied:      applied.Blocks,
		WritesApplied:      applied.Writes,
		StateBytesImported: fetched.BytesImported,
		StatesSalvaged:     fetched.Salvages,
		Reorgs:             s.head.Reorgs(),
		BlocksUnwound:      s.head.BlocksUnwound(),
		BlocksInvalid:      s.headers.Rejected(),
		Damaged:            s.damageFound(),
		InvalidAtStart:     s.headers.InvalidAtStart(),
		BytesScrubbed:      s.scrubber.Bytes(),
	}
}

// reportMissingState logs the one loss that neither the store nor the state can see by itself, and says whether there is that.
func reportMissingState(p blockstore.Progress, st storage.State, log *slog.Logger) bool {
	reached := max(p.Applied, p.Checked.Height)
	missing := st.WasAbsent() && reached > 0
	if missing {
		log.Error("the state on disk is missing, and will be built again; unless it was deleted, check the disk", "reached", reached)
	}
	return missing
}

// damageFound counts the reports of damage. What the start has found counts once if nothing
// else does, as a report may be of the same.
func (s *Stages) damageFound() uint64 {
	if s.startedDamaged {
		return max(s.repairer.Reports(), 1)
	}
	return s.repairer.Reports()
}
