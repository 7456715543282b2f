package statedb

import "fmt"

var errHistoryLost = fmt.Errorf("%w: its history was lost before it was migrated", ErrCorrupt)

// LoseHistory is for a state that was imported at a block above finality, because the history of its source was damaged.
// It durably lowers Oldest to the final height, so that the head is not taken for final. Whatever needs
// the blocks between then fails with ErrCorrupt, as after any loss of history.
func (s *Store) LoseHistory(oldest uint64) error {
	err := s.writer.moveHead(func(v *version) (*version, error) {
		next := *v
		next.History = noHistory(oldest)
		return &next, nil
	}, true)
	if err != nil {
		return err
	}
	return s.Flush()
}
