package sequencer

import "github.com/tessel-network/tessel/sequencer/journal"

// OldestState is the lowest height for which the state keeps undo.
func (s *Sequencer) OldestState() uint64 { return s.state.Oldest() }

// SaveState stands for a save that the state begins by itself.
func (s *Sequencer) SaveState() error { return s.saveState() }

// IsDeposed reports that a member has taken up the lead in a term that has since ended.
func (s *Sequencer) IsDeposed() bool {
	lead, _ := s.member.log.Lead()
	r := s.member.reign.Load()
	return r != nil && r.term != lead.Term
}

// JournalState says where the journal ends.
func (s *Sequencer) JournalState() journal.State { return s.journal.State() }
