package sequencer

import (
	"cmp"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// No state is deleted before its replacement's root is checked. The files of one that cannot go on wait in keptDir,
// inside Config.Dir, until the new one has come as far. An opening that finds no progress there tries the old one again.
const (
	keptDir  = "kept"
	draftDir = "kept.draft" // keptDir while it is filled or deleted
)

func (s *Sequencer) inDir(name string) string { return s.cfg.FS.PathJoin(s.cfg.Dir, name) }

func (s *Sequencer) hasKeptState() (bool, error) {
	if s.cfg.Dir == "" {
		return false, nil
	}
	return durable.Exists(s.cfg.FS, s.inDir(keptDir))
}

// keepState gives the files of the closed state second names, unless that is itself an unfinished replacement.
func (s *Sequencer) keepState() error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	files, draft := s.cfg.FS, s.inDir(draftDir)
	if kept, err := s.hasKeptState(); kept || err != nil {
		s.keepsState = kept
		return err
	}
	if err := cmp.Or(files.RemoveAll(draft), durable.MakeDir(files, draft)); err != nil {
		return err
	}
	if err := durable.LinkFiles(files, s.cfg.Dir, draft, statedb.IsOwnFile); err != nil {
		return err
	}
	s.keepsState = true
	return durable.Rename(files, draft, s.inDir(keptDir))
}

// dropKeptState deletes the old state, if the one in use has checked and saved a root that is as high.
func (s *Sequencer) dropKeptState() error {
	s.keeping.Lock() // a member also saves its state in the background
	defer s.keeping.Unlock()
	if !s.keepsState {
		return nil
	}
	if _, height, _ := statedb.HeightOf(s.cfg.FS, s.inDir(keptDir)); s.state.Head().Height < max(height, 1) || s.state.Damage() != nil {
		return nil
	}
	err := s.state.Flush()
	if err == nil {
		err = durable.RemoveDir(s.cfg.FS, s.inDir(keptDir), s.inDir(draftDir))
	}
	s.keepsState = err != nil
	return err
}

// takeBackKeptState puts the old state in the place of a replacement that has nothing yet. A crash leaves it in keptDir.
func (s *Sequencer) takeBackKeptState() (err error) {
	files, dir, draft := s.cfg.FS, s.cfg.Dir, s.inDir(draftDir)
	if s.keepsState, err = s.hasKeptState(); !s.keepsState {
		return cmp.Or(err, files.RemoveAll(draft))
	}
	_, old, _ := statedb.HeightOf(files, s.inDir(keptDir))
	if _, height, unread := statedb.HeightOf(files, dir); height > 0 || unread != nil || old == 0 {
		return nil
	}
	names, err := files.List(dir)
	for _, name := range names {
		if err == nil && statedb.IsOwnFile(name) {
			err = files.Remove(s.inDir(name))
		}
	}
	if err != nil {
		return err
	}
	return durable.LinkFiles(files, s.inDir(keptDir), dir, statedb.IsOwnFile)
}
