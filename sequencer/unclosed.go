package sequencer

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// unclosedName is an empty file in the Dir of a member with Config.Replayed. It is there from Open until Close has
// saved the state, and says that the saved state may end with blocks of which the caller has not heard.
const unclosedName = "UNCLOSED"

// markUnclosed makes that file. If it is there already, the state gives up the blocks that Close might have taken back.
func (s *Sequencer) markUnclosed() error {
	if s.cfg.Dir == "" || s.cfg.Replayed == nil {
		return nil
	}
	path := s.cfg.FS.PathJoin(s.cfg.Dir, unclosedName)
	if _, err := s.cfg.FS.Stat(path); err == nil {
		s.takeBackLastEntries()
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
	if s.member == nil || s.cfg.Replayed == nil || len(s.locks) == 0 { // a member locks only Dir
		return nil
	}
	return s.cfg.FS.RemoveAll(s.cfg.FS.PathJoin(s.cfg.Dir, unclosedName))
}

// takeBackLastEntries unwinds the state by the blocks that are not committed, and by as many entries as
// its caller may not have heard of: those that were under way at one Lead, and the next.
func (s *Sequencer) takeBackLastEntries() {
	tip := s.journal.State().Base
	if tip == nil {
		return
	}
	to, entries := tip.Ref(), map[uint64]bool{}
	_, path := s.journal.Path(chain.Ref{}, to)
	for _, e := range slices.Backward(path) {
		if len(entries) == 0 && s.checkAncestor(e.Ref()) != nil {
			continue
		}
		if entries[e.Batch] = true; len(entries) > maxPending+1 || s.checkAncestor(e.ParentRef()) != nil {
			break
		}
		to = e.ParentRef()
	}
	_, _ = s.unwindState(to) // this fails if the state has none of those blocks; any other failure comes again in follow
}
