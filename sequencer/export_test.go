package sequencer

// OldestState is the lowest height for which the state keeps undo.
func (s *Sequencer) OldestState() uint64 { return s.state.Oldest() }

// SaveState stands for a save that the state begins by itself.
func (s *Sequencer) SaveState() error { return s.saveState() }
