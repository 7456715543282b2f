package snapshot

import (
	"errors"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A seed is the whole state at one block from a source that the operator has named, such as a file. Its
// chunks are checked as a peer's are. But they may be far below the certificate, and no peer is asked while it lasts.

var (
	// ErrSeedUnwanted means that the node has a state, or needs one at a later block than the seed's.
	ErrSeedUnwanted = errors.New("the node has no use for the state at that block")
	// ErrOtherBlock means that another block than a chunk's is final at its height.
	ErrOtherBlock = errors.New("another block is final at that height")
)

// HasSource reports that the operator has named a source of seeds.
func (s *Syncer) HasSource() bool { return s.config.Seed > 0 || s.config.MaySeed }

// AwaitsPeers reports that parts of a lost or damaged state are missing, and that only peers are asked for them.
func (s *Syncer) AwaitsPeers() bool {
	d := s.download
	return d != nil && !d.unchecked && !d.replayable && d.above == 0 && len(d.Missing) > 0 && s.config.Seed == 0
}

// BeginSeed turns from the peers to a seed at a height.
func (s *Syncer) BeginSeed(height uint64) { s.config.Seed = height }

// EndSeed leaves what is still missing to the peers.
func (s *Syncer) EndSeed() { s.config.Seed = 0 }

// MissingOfSeed lists, in path order, the parts that are neither imported nor being imported. It
// lists none while the seed's block is not known to be final, nor once they have all come.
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
	}
	return statedb.Without(d.Missing, d.importing...), nil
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
