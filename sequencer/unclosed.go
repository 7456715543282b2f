package sequencer

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// unclosedName is an empty file in the Dir of a signer with Config.Replayed. It is there from Open until Close has
// saved the state, and says that the saved state may end with blocks of which the caller has not heard.
const unclosedName = "UNCLOSED"

// markUnclosed makes that file. If it is there already, the state gives up the blocks that Close might have taken back.
func (s *Sequencer) markUnclosed() error {
	if s.cfg.Dir == "" || s.cfg.Replayed == nil {
		return nil
	}
	s.markedUnclosed = true
	path := s.cfg.FS.PathJoin(s.cfg.Dir, unclosedName)
	if _, err := s.cfg.FS.Stat(path); err == nil {
		// The caller may not have heard of those that were under way at one Lead, nor of the next. This
		// fails if the state has none of those blocks, and any other failure comes again in follow.
		_ = s.takeBackEntries(maxPending + 1)
		return nil
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	f, err := s.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), durable.SyncDir(s.cfg.FS, s.cfg.Dir))
}

// markClosed removes the file. If a power cut undoes that, some blocks are only replayed twice.
func (s *Sequencer) markClosed() error {
	if !s.markedUnclosed {
		return nil
	}
	s.markedUnclosed = false
	return s.cfg.FS.RemoveAll(s.cfg.FS.PathJoin(s.cfg.Dir, unclosedName))
}

// takeBackEntries unwinds the state by the blocks that are not committed, and by so many entries.
func (s *Sequencer) takeBackEntries(count int) error {
	tip := s.journal.State().Base
	if tip == nil {
		return nil
	}
	lacks := func(block chain.Ref) bool {
		err := s.checkAncestor(block)
		return err != nil && !errors.Is(err, statedb.ErrCorrupt) // which the unwinding reports
	}
	to, entries := tip.Ref(), map[uint64]bool{}
	_, path := s.journal.Path(chain.Ref{}, to)
	for _, e := range slices.Backward(path) {
		if len(entries) == 0 && lacks(e.Ref()) {
			continue
		}
		if entries[e.Batch] = true; len(entries) > count || lacks(e.ParentRef()) {
			break
		}
		to = e.ParentRef()
	}
	_, err := s.unwindState(to)
	return err
}
