package sequencer

// OldestState is the lowest height for which the state keeps undo.
func (s *Sequencer) OldestState() uint64 { return s.state.Oldest() }
