package snapshot

import (
	"errors"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A seed is the whole state at one block from a source that the operator has named, such as a file. Its
// chunks are checked as a peer's are. But they may be far below the certificate, and no peer is asked while it lasts, unless it is slow.

var (
	// ErrSeedUnwanted means that the node has a state, or needs one at a later block than the seed's.
	ErrSeedUnwanted = errors.New("the node has no use for the state at that block")
	// ErrOtherBlock means that another block than a chunk's is final at its height.
	ErrOtherBlock = errors.New("another block is final at that height")
)

// seedWay is what has been found of the saved blocks from above a seed up to a height.
type seedWay struct {
	last        uint64
	read, whole bool
}

// wayFromSeed has those blocks read, if they have not been. Sound parts of a state are staked on
// a seed only after that, since one lost block that no peer has would strand them all.
func (s *Syncer) wayFromSeed(last uint64) seedWay {
	first, run := s.config.Seed+1, s.saver.FinalRun()
	switch {
	case last < first:
		return seedWay{last, true, true}
	case s.way != nil && s.way.last == last:
		return *s.way
	case s.loop.StateBusy():
		return seedWay{}
	}
	way := &seedWay{last: last}
	s.way = way
	var err error
	s.loop.DoState(machine.Cost{ReadBytes: int(last-first+1) * stage.UsualBlockBytes}, func() {
		err = storage.CheckFinalBlocks(s.loop.Context(), s.store, run, first, last)
	}, func() {
		if way.read, way.whole = true, err == nil; err != nil {
			s.loop.Log.Warn("the saved blocks cannot bring the state file forward, so it is not used", "err", err)
		}
	})
	return *way
}

// SeedReplacesState reports that a seed has been vouched for, and that the saved blocks are known to lead
// from it to the last final block that was applied. The first call begins to find that out.
func (s *Syncer) SeedReplacesState() bool {
	lowest := max(1, s.finality.Checkpoint().Height, s.saver.FinalRun().First, s.history.SavedAbove())
	return s.seedIsWhole && lowest <= s.config.Seed && s.config.Seed <= s.saver.FinalRun().Last && s.wayFromSeed(s.history.Applied()).whole
}

// AwaitsPeers reports that parts of a lost or damaged state are missing, and that only peers are asked for them.
func (s *Syncer) AwaitsPeers() bool {
	d := s.download
	return d != nil && !d.unchecked && !d.replayable && d.above == 0 && len(d.Missing) > 0 && s.config.Seed == 0
}

// BeginSeed turns from the peers to a seed at a height.
func (s *Syncer) BeginSeed(height uint64) {
	s.config.Seed, s.way, s.seedIsWhole, s.seedIsSlow = height, nil, false, false
}

// ShareSeed has peers asked beside the seed, for the parts that it would reach last, and reports whether it has.
// An archive waits, since their parts are of later blocks, and it would neither check nor keep those in between.
func (s *Syncer) ShareSeed() bool {
	s.seedIsSlow = !s.history.IsArchive()
	return s.seedIsSlow
}

// VouchForSeed notes that every chunk of the seed has been verified.
func (s *Syncer) VouchForSeed() { s.seedIsWhole = true }

// EndSeed leaves what is still missing to the peers.
func (s *Syncer) EndSeed() { s.config.Seed = 0 }

// MissingOfSeed lists, in path order, the parts that are neither imported nor being imported. It
// lists none while the seed's block is not known to be final or the blocks above it are being read, nor once they have all come.
func (s *Syncer) MissingOfSeed() ([]proof.Prefix, error) {
	d, height := s.download, s.config.Seed
	switch {
	case d == nil && s.head.HasState():
		return nil, ErrSeedUnwanted
	case d == nil || d.unchecked || s.sample != nil || s.finality.Halted():
		return nil, nil
	case d.replayable || height < max(s.finality.Checkpoint().Height, s.saver.FinalRun().First, s.lowestSeed(), d.above+1):
		return nil, ErrSeedUnwanted
	case height > s.saver.FinalRun().Last:
		return nil, nil
	case s.head.Importing() && len(d.Missing) > 0:
		if way := s.wayFromSeed(d.floor); !way.read {
			return nil, nil
		} else if !way.whole {
			return nil, ErrSeedUnwanted
		}
	}
	return statedb.Without(d.toCome().Missing, d.importing...), nil
}

// lowestSeed is the snapshot's floor, unless the node has had a state there. Its saved blocks can then roll
// older parts forward, as far down as it has neither pruned nor skipped any.
func (s *Syncer) lowestSeed() uint64 {
	floor, saved := s.download.floor, s.history.SavedAbove()
	switch {
	case floor > s.history.CheckedHeight():
		return floor
	case s.head.Importing():
		return min(floor, saved)
	}
	return saved
}

func (s *Syncer) wantsOfSeed(chunk *proof.Chunk) bool {
	missing, _ := s.MissingOfSeed()
	return chunk.Height == s.config.Seed && overlaps(missing, chunk.Prefix)
}

func (s *Syncer) describeSeed() string {
	if s.config.Seed > s.saver.FinalRun().Last {
		return "waiting for peers to show that the block of its state file is final"
	}
	return "loading the state from a file"
}
