package sequencer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var errSignerClosed = errors.New("the sequencer is closed")

// appender orders the entries of the caller's goroutine and those of commands, which come from any other.
// It has what the journal will hold once all that are under way have committed.
//
// Its lock is held until an entry that moves the tip has its outcome, and otherwise only while one is proposed.
type appender struct {
	held    chan struct{} // is the lock; unlike a mutex, a test's fake clock runs while it is awaited
	end     journal.Position
	tip     *chain.Header  // the next block's parent, or nil if that is not known yet
	genesis *chain.Genesis // under the rules record of Decisions; nil until restart
	closed  bool           // the sequencer is closed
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
	a.genesis = j.GenesisUnder(now.Rules)
	return now
}

// locked runs a function with the lock.
func (a *appender) locked(do func() error) error {
	a.lock()
	defer a.unlock()
	return do()
}

// position is the end of all that was proposed.
func (a *appender) position() journal.Position {
	a.lock()
	defer a.unlock()
	return a.end
}

// moveTo is the one way by which the tip leaves a block. The tip descends from the settled block, so for an
// ancestor the height tells whether that is kept. For any other, see freshStart. The caller holds the lock.
func (a *appender) moveTo(to *chain.Header) error {
	if to.Height < a.Settled.Height {
		return fmt.Errorf("not going back to block %s, since block %s is settled", to.Ref(), a.Settled)
	}
	a.tip, a.moves = to, a.moves+1
	return nil
}

// record adds an entry to the journal, and waits for that.
func (m *member) record(e journal.Entry) error {
	_ = m.drain(m.ctx, 0) // or blocks that it leaves might never reach the node
	return m.next.locked(func() error { return m.append(e)() })
}

// proposeDecisions is append for a caller that need not wait.
func (m *member) proposeDecisions(decisions journal.Decisions) <-chan error {
	wait, outcome, done := m.append(journal.Entry{Decisions: &decisions}), make(chan error, 1), make(chan struct{})
	go func() {
		defer close(done)
		outcome <- wait()
	}()
	m.next.deciding = done
	return outcome
}

// append proposes an entry after the last one. The caller holds the appender's lock,
// and must call the result, which waits for the outcome.
func (m *member) append(e journal.Entry) (outcome func() error) {
	a := &m.next
	err := e.Verify(cmp.Or(a.genesis, m.genesis()))
	switch {
	case err != nil:
	case a.closed:
		err = errSignerClosed
	case e.MoveTo != nil:
		err = a.moveTo(e.MoveTo)
	case e.Decisions != nil:
		if err := m.log.CheckFormat(e.Decisions.Format()); err != nil {
			return func() error { return err }
		}
	case a.tip == nil || e.Blocks[0].Header.Parent != a.tip.Hash():
		err = errors.New("it is not a child of the journal's last block")
	}
	if err != nil {
		return func() error { return fmt.Errorf("%w: %w", journal.ErrRejected, err) }
	}
	if e.After = a.end; e.Decisions != nil && e.Decisions.Rules != a.Rules {
		a.genesis = m.journal.GenesisUnder(e.Decisions.Rules)
	}
	a.end, a.tip, a.Decisions = e.End(), cmp.Or(e.Tip(), a.tip), *cmp.Or(e.Decisions, &a.Decisions)
	return m.replicate(e)
}
