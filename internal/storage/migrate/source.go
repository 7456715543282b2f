package migrate

import (
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/migrate/internal/state6"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// source is what is worth migrating in an old directory.
type source struct {
	state *state6.State // nil if it is empty, or has lost both checkpoints
	// remains are of a damaged state that was being copied into state, which is then an import. They may be nil.
	remains *state6.State
	// unusedRemains are of a later block than the state's, which a replay was to pass. They may be nil.
	unusedRemains *state6.State
	damage        error // for which there is no state
	opened        []*state6.State
}

func openSource(dir directory, genesis chain.Hash) (_ *source, err error) {
	s := new(source)
	open := func(dir directory) (state *state6.State, damage error) {
		var found bool
		if err == nil {
			found, err = dir.has(state6.IsOwnFile)
		}
		if !found {
			return nil, nil
		}
		if state, err = state6.Open(dir.fs, dir.path); errors.Is(err, statedb.ErrCorrupt) {
			damage, err = err, nil
		}
		if state == nil {
			return nil, damage
		}
		s.opened = append(s.opened, state)
		if state.Genesis != genesis && state.Genesis != (chain.Hash{}) {
			err = fmt.Errorf("%s: %w", dir.path, statedb.ErrOtherChain)
		}
		if state.IsEmpty() {
			return nil, nil
		}
		return state, nil
	}
	// A snapshot that is finished has been checked, and was replacing the state.
	if s.state, _ = open(dir.sub(incomingDir)); !s.isWhole() {
		s.state, s.damage = open(dir)
		switch remains, _ := open(dir.sub(state6.DamagedDir)); {
		case remains == nil:
		case s.state == nil:
			s.state = remains
		case s.isWhole():
			if remains.Head.Height > s.state.Head.Height {
				s.unusedRemains = remains
			}
		case highest(remains) >= s.state.Importing.Lowest: // or else the blocks to roll them forward may be gone
			s.remains = remains
		}
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// highest is the greatest height from which all of a state could be rolled forward.
func highest(s *state6.State) uint64 {
	if s.Importing != nil {
		return s.Importing.Lowest
	}
	return s.Head.Height
}

func (s *source) isWhole() bool { return s.state != nil && s.state.Importing == nil }

// id changes if the old release runs again between two runs of the migration.
func (s *source) id() uint64 {
	if s.state == nil {
		return 0
	}
	return s.state.ID
}

// neededBytes bounds the new state and the sorted diffs. See journal/state-migration.md for the factors.
func (s *source) neededBytes() int64 {
	if s.state == nil {
		return 0
	}
	live := s.state.LiveBytes
	if s.remains != nil {
		live = max(live, s.remains.LiveBytes)
	}
	return live*3/2 + s.state.UndoBytes*4
}

func (s *source) close() {
	for _, state := range s.opened {
		state.Close()
	}
}
