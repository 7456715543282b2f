package stages

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/forkchoice"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
)

// Each chunk of a snapshot is of whichever final block its server was at, so a
// moving tip never restarts the download. The first chunk's block becomes the
// root of the tree, and the blocks above it are fetched as usual. When every
// chunk is in, their diffs roll all chunks forward to the highest: the base.

const (
	// snapshotSlack is how far below the certificate a peer's first chunk may be. It
	// bounds the blocks that a hostile server can add to the download.
	snapshotSlack = 64
	// chunkEntryBytes converts a chunk's size into writes, for its cost.
	chunkEntryBytes = 128
)

var errChunkUnwanted = errors.New("the chunk is not wanted, or its block is not known to be final")

type snapshot struct {
	state.Progress
	begun     bool           // the root is the lowest block that a chunk may be of
	anchored  bool           // a peer has supplied a chunk near the certificate
	salvage   *salvage       // peers are not asked until this is nil
	importing []proof.Prefix // verified, and on their way into the state
}

func (s *Stages) beginSnapshot(g ground) {
	s.snapshot = &snapshot{Progress: g.imported, begun: g.root != nil, anchored: g.root != nil && g.salvage == nil, salvage: g.salvage}
	s.footing.fetching, s.footing.awaits = true, 0
	if g.root == nil {
		s.snapshot.Missing = []proof.Prefix{{}}
	}
	if frozen := s.footing.frozen; frozen != nil && !frozen.found {
		s.footing.frozen = nil // there was no state, so the new run has all that there is to report
	}
}

// MissingState lists the parts of a snapshot that are neither imported nor being
// imported, and the lowest height at which a chunk will do.
func (s *Stages) MissingState() (minHeight uint64, prefixes []proof.Prefix) {
	snap := s.snapshot
	if snap == nil || snap.salvage != nil || s.stopped() || s.halt != "" {
		return 0, nil
	}
	minHeight = s.tree.Root().Height
	if !snap.anchored {
		if minHeight = s.durable.Final[0].Last; minHeight+snapshotSlack < s.finalTop().Height {
			return 0, nil
		}
	}
	prefixes = snap.Missing
	for _, coming := range snap.importing {
		var rest []proof.Prefix
		for _, p := range prefixes {
			if p.Covers(coming) {
				rest = append(rest, p.Without(coming)...)
			} else if !coming.Covers(p) {
				rest = append(rest, p)
			}
		}
		prefixes = rest
	}
	return minHeight, prefixes
}

// OfferChunk checks a chunk against a final block and imports it. An error that
// wraps chain.ErrMismatch blames the supplier; any other blames nobody.
func (s *Stages) OfferChunk(at chain.Ref, chunk *proof.Chunk, done func(error)) {
	run := s.durable.Final[0]
	var h *chain.Header
	if n := s.tree.Get(at); n != nil && n.Notes.final && at.Height <= run.Last {
		h = n.Header
	}
	s.applier.checkingBytes += len(chunk.Entries)
	finish := func(err error) {
		s.applier.checkingBytes -= len(chunk.Entries)
		done(err)
	}
	var diskErr, err error
	s.do(machine.Compute, machine.Cost{CodedBytes: len(chunk.Entries)}, func() {
		if h == nil && run.First <= at.Height && at.Height <= run.Last {
			h, diskErr = s.readFinalHeader(run, at.Height)
		}
		if h == nil || h.Ref() != at {
			err = errChunkUnwanted
		} else if chunk.Height != at.Height || chunk.Verify(h.StateRoot) != nil {
			err = fmt.Errorf("state under %s at block %s: %w", chunk.Prefix, at, chain.ErrMismatch)
		}
	}, func() {
		if s.survive(diskErr); err == nil && !s.wantsChunk(chunk) {
			err = errChunkUnwanted
		}
		if err != nil {
			finish(err)
			return
		}
		s.importChunk(h, chunk, finish)
	})
}

func (s *Stages) wantsChunk(chunk *proof.Chunk) bool {
	minHeight, missing := s.MissingState()
	if len(missing) > 0 && !s.snapshot.anchored {
		minHeight = max(minHeight-min(minHeight, snapshotSlack), s.durable.Final[0].First, s.tree.Root().Height)
	}
	return chunk.Height >= minHeight && slices.ContainsFunc(missing, func(p proof.Prefix) bool { return p.Covers(chunk.Prefix) })
}

func (s *Stages) importChunk(h *chain.Header, chunk *proof.Chunk, done func(error)) {
	snap := s.snapshot
	if !snap.begun {
		snap.begun = true
		s.reroot(h)
		s.log.Info("fetching the state", "at", h.Ref())
	}
	snap.anchored = true
	snap.importing = append(snap.importing, chunk.Prefix)
	var progress state.Progress
	var err error
	s.do(machine.Apply, importCost(len(chunk.Entries)), func() {
		if err = s.state.Import(chunk); err == nil {
			progress, _ = s.state.Importing()
		}
	}, func() {
		if snap.importing = snap.importing[1:]; s.survive(err) {
			snap.Progress = progress
			s.counters.StateBytesImported += uint64(len(chunk.Entries))
		}
		done(err)
	})
}

func importCost(bytes int) machine.Cost {
	return machine.Cost{SavedBytes: bytes, StateWrites: bytes / chunkEntryBytes / 16}
}

// finishSnapshot rolls a complete snapshot forward, once it has the diffs.
func (s *Stages) finishSnapshot() {
	snap := s.snapshot
	if snap == nil || len(snap.Missing) > 0 || len(snap.importing) > 0 || s.applier.busy || s.halt != "" ||
		s.durable.Final[0].Last < snap.Highest || s.wholeHeight() < snap.Highest {
		return
	}
	base := s.tree.BestAt(snap.Highest)
	if s.progress.Base != base.Ref() {
		s.setBase(base.Header)
	}
	if s.durable.Base != base.Ref() {
		return // once the import has ended, nothing else would tell a restart where it did
	}
	blocks, cost := s.source(forkchoice.Path(s.tree.BestAt(snap.Lowest), base))
	s.applier.busy = true
	h := base.Header
	var err error
	s.do(machine.Apply, cost, func() { err = s.state.FinishImport(s.ctx, blocks, h.Ref(), h.StateRoot) }, func() {
		if s.applier.busy = false; err != nil {
			s.applyFailed(err)
			return
		}
		s.reroot(h)
		s.snapshot = nil
		s.footing.found, s.footing.fetching, s.footing.frozen = true, false, nil
		s.log.Info("the state is complete", "base", h.Ref())
		if s.footing.former == nil {
			s.tellHead(HeadChange{Head: h, Added: []*chain.Header{h}})
		}
	})
}

// setBase records where the new state is. A node that has had one before keeps its
// blocks, and takes any that it has not applied for a gap until it has read them.
func (s *Stages) setBase(h *chain.Header) {
	p := &s.progress
	if p.Applied == 0 && s.footing.frozen == nil {
		p.Earlier, p.Start, p.Kept.From = nil, h.Height, max(p.Kept.From, h.Height+1)
	} else {
		s.addGap(p.Applied+1, h.Height)
	}
	p.Base, p.Applied = h.Ref(), max(p.Applied, h.Height)
	s.saver.progressed, s.saver.urgent = true, true
}

// stateShare is how much of a snapshot has been imported, from 0 to 1.
func (snap *snapshot) stateShare() float64 {
	share := 1.0
	for _, p := range snap.Missing {
		share -= 1 / float64(uint64(1)<<min(p.Len, 63))
	}
	return max(share, 0)
}

// ReadChunk passes done the state under a prefix, or its leftmost part, at the
// finalized block or at minHeight if that is higher. It passes nil if it cannot.
func (s *Stages) ReadChunk(minHeight uint64, prefix proof.Prefix, done func(chain.Ref, *proof.Chunk)) {
	var at chain.Ref
	var chunk *proof.Chunk
	s.read(machine.Cost{ReadBytes: proof.MaxChunkBytes}, func() (err error) {
		// Finality may move on while the job waits, so the block is chosen here.
		p := s.view.latest.Load()
		if height := max(minHeight, p.Finalized.Height); p.found && height <= p.Head.Height {
			at = p.recent[height-p.Finalized.Height].Ref()
			chunk, err = s.state.Export(at, prefix, proof.MaxChunkBytes)
		}
		return err
	}, func() { done(at, chunk) })
}
