package journal

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
)

// Solo is the Log of a group of one. Its member always leads, and an entry is committed once it is on that member's disk.
type Solo struct {
	journal  *Journal
	commands atomic.Pointer[Commands]
	current  atomic.Bool
}

var _ Log = (*Solo)(nil)

// NewSolo takes a journal that nobody else adds to.
func NewSolo(j *Journal) *Solo {
	s := &Solo{journal: j}
	s.Obey(nil)
	return s
}

// Journal implements Log.
func (s *Solo) Journal() *Journal { return s.journal }

// Append implements Log, but returns only with the outcome.
func (s *Solo) Append(e Entry) <-chan error {
	err, outcome := s.journal.Append(e), make(chan error, 1)
	if err != nil && !errors.Is(err, ErrRejected) {
		err = fmt.Errorf("%w: %w", ErrUnknown, err)
	}
	outcome <- err
	return outcome
}

// Foresee implements Log.
func (s *Solo) Foresee([]byte) {}

// Vouch sets what Current reports. No election keeps a second signer from running, so only
// the network can show that this journal is current, and only for the moment.
func (s *Solo) Vouch(current bool) { s.current.Store(current) }

// Current implements Log.
func (s *Solo) Current() bool { return s.current.Load() }

// Obey implements Log.
func (s *Solo) Obey(c Commands) { s.commands.Store(&c) }

func (s *Solo) command(do func(Commands) error) error {
	if c := *s.commands.Load(); c != nil {
		return do(c)
	}
	return fmt.Errorf("%w: the signer is closed", ErrRejected)
}

// Settle implements Commands.
func (s *Solo) Settle(ctx context.Context, block chain.Ref) error {
	return s.command(func(c Commands) error { return c.Settle(ctx, block) })
}

// Adopt implements Commands.
func (s *Solo) Adopt(ctx context.Context, block chain.Ref) error {
	return s.command(func(c Commands) error { return c.Adopt(ctx, block) })
}

// Overrule implements Commands.
func (s *Solo) Overrule(ctx context.Context, block chain.Hash) error {
	return s.command(func(c Commands) error { return c.Overrule(ctx, block) })
}

// SubmitRules implements Commands.
func (s *Solo) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	return s.command(func(c Commands) error { return c.SubmitRules(ctx, r, force) })
}

// The rest of Log is about other members.

func (*Solo) Lead() (Lead, <-chan struct{}) { return Lead{Mine: true, Elected: true}, nil }
func (*Solo) PassLead(context.Context) error {
	return errors.New("a lone signer has nobody to pass the lead to")
}
func (*Solo) Others() ([]Standing, int) { return nil, 1 }
func (*Solo) Absent() []Standing        { return nil }
func (*Solo) CheckFormat(int) error     { return nil }
func (*Solo) ShowObstacle(func() error) {}
func (*Solo) ShowStanding(Standing)     {}
func (*Solo) Released() bool            { return false }
func (*Solo) Err() error                { return nil }
