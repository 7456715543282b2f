package sequencer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var errMustReopen = errors.New("the sequencer is closed, or has given up its head, and must be opened again")

// appender orders the entries of the caller's goroutine and those of commands, which come from any other.
// It has what the journal will hold once all that are under way have committed.
//
// Its lock is held until an entry that moves the tip has its outcome, and otherwise only while one is proposed.
type appender struct {
	held   chan struct{} // is the lock; unlike a mutex, a test's fake clock runs while it is awaited
	end    journal.Position
	tip    *chain.Header // the next block's parent, or nil if that is not known yet
	closed bool          // nothing is added until the sequencer is opened again
	journal.Decisions
	moves    uint64        // grows whenever the tip changes other than by a new block
	deciding chan struct{} // is closed once the last Decisions have their outcome; it may be nil
}

func (a *appender) lock()   { a.held <- struct{}{} }
func (a *appender) unlock() { <-a.held }

// restart has the next entry follow the journal's last, and returns that state. The caller holds the lock.
func (a *appender) restart(j *journal.Journal) journal.State {
	if a.deciding != nil {
		<-a.deciding
	}
	now := j.State()
	a.end, a.tip, a.Decisions, a.moves = now.End, now.Tip, now.Decisions, a.moves+1
	return now
}

// locked runs a function with the lock.
func (a *appender) locked(do func() error) error {
	a.lock()
	defer a.unlock()
	return do()
}

// setTip is for a lone signer, whose journal does not have every change of its head.
func (a *appender) setTip(tip *chain.Header) {
	a.lock()
	defer a.unlock()
	a.tip = tip
}

func (a *appender) checkOpen() error {
	a.lock()
	defer a.unlock()
	if a.closed {
		return errMustReopen
	}
	return nil
}

// position is the end of all that was proposed.
func (a *appender) position() journal.Position {
	a.lock()
	defer a.unlock()
	return a.end
}

// moveTo is the one way by which the tip leaves a block. The tip descends from the settled block, so for an
// ancestor the height tells whether that is kept. For any other, see keepSettled. The caller holds the lock.
func (a *appender) moveTo(to *chain.Header) error {
	if to.Height < a.Settled.Height {
		return fmt.Errorf("not going back to block %s, since block %s is settled", to.Ref(), a.Settled)
	}
	a.tip, a.moves = to, a.moves+1
	return nil
}

// record adds an entry to the journal, and waits for that.
func (s *Sequencer) record(e journal.Entry) error {
	if m := s.member; m != nil {
		_ = m.drain(m.ctx, 0) // or blocks that it leaves might never reach the node
	}
	return s.next.locked(func() error { return s.append(e)() })
}

// proposeDecisions is append for a caller that need not wait.
func (s *Sequencer) proposeDecisions(decisions journal.Decisions) <-chan error {
	wait, outcome, done := s.append(journal.Entry{Decisions: &decisions}), make(chan error, 1), make(chan struct{})
	go func() {
		defer close(done)
		outcome <- wait()
	}()
	s.next.deciding = done
	return outcome
}

// append proposes an entry after the last one. The caller holds the appender's lock,
// and must call the result, which waits for the outcome.
func (s *Sequencer) append(e journal.Entry) (outcome func() error) {
	a := &s.next
	err := e.Verify(s.cfg.Genesis)
	switch {
	case err != nil:
	case a.closed:
		err = errMustReopen
	case e.MoveTo != nil:
		err = a.moveTo(e.MoveTo)
	case e.Decisions != nil && s.member != nil:
		if err := s.member.log.CheckFormat(e.Decisions.Format()); err != nil {
			return func() error { return err }
		}
	case e.Decisions == nil && (a.tip == nil || e.Blocks[0].Header.Parent != a.tip.Hash()):
		err = errors.New("it is not a child of the journal's last block")
	}
	if err != nil {
		return func() error { return fmt.Errorf("%w: %w", journal.ErrRejected, err) }
	}
	e.After = a.end
	a.end, a.tip, a.Decisions = e.End(), cmp.Or(e.Tip(), a.tip), *cmp.Or(e.Decisions, &a.Decisions)
	if s.member != nil {
		return s.member.replicate(e)
	}
	if err = s.journal.Append(e); err != nil && (e.Decisions != nil || e.Invalid != nil) { // the callers of other entries say more
		err = fmt.Errorf("%w: %w", ErrUndecided, err)
	}
	return func() error { return err }
}
