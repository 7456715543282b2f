package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// takeOverTime is how long a member that is elected has to catch up before it passes the lead on.
	// If no member can build, the lead goes round once in that time.
	takeOverTime = 2 * time.Second
	// stepTime is how long a leader may wait for its engine, its key or its state before it loses
	// the lead, and how late its caller may be for the time that it gave to Begin.
	stepTime = 8 * time.Second
	// idleTime is how long a caller that has named no time may stay away. It exceeds the usual block intervals.
	idleTime = 20 * time.Second
	// refusalTime is ample for the lead to go round five members that each wait for an engine and give up.
	refusalTime = 2 * time.Minute
)

// lease is the time by which a leader's caller must be back. A caller that is slow but does come
// back is given twice as long as it took, or a chain of such members would never get a block.
type lease struct {
	mu          sync.Mutex
	leftAt, due time.Time // zero while the caller is within a call
	// The longest that it has stayed away since the last block, and for that block.
	longest, previous time.Duration
}

// leave says that a call returns, and that the next should come by a time, unless that is zero.
func (m *member) leave(backBy time.Time) {
	l := &m.lease
	l.mu.Lock()
	defer l.mu.Unlock()
	allowed := idleTime
	if !backBy.IsZero() {
		allowed = max(time.Until(backBy.Add(stepTime)), stepTime)
	}
	l.leftAt = time.Now()
	l.due = l.leftAt.Add(max(allowed, 2*l.longest, 2*l.previous))
}

// enter says that the caller is back.
func (m *member) enter() {
	l := &m.lease
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.leftAt.IsZero() {
		l.longest = max(l.longest, time.Since(l.leftAt))
	}
	l.leftAt, l.due = time.Time{}, time.Time{}
}

func (l *lease) noteBlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest, l.previous = 0, l.longest
}

func (l *lease) check() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.due.IsZero() || time.Now().Before(l.due) {
		return nil
	}
	return fmt.Errorf("for %s its program has neither sealed a block nor called Lead", time.Since(l.leftAt).Round(time.Second))
}

// beginStep times a wait that no context can be relied on to end.
func (m *member) beginStep() (end func()) {
	m.stepBegan.Store(new(time.Now()))
	return func() { m.stepBegan.Store(nil) }
}

func (m *member) checkStep() error {
	if began := m.stepBegan.Load(); began != nil && time.Since(*began) >= stepTime {
		return fmt.Errorf("its engine, its key or its state has been hanging for %s", time.Since(*began).Round(time.Second))
	}
	return nil
}

// refusals are the times that the caller has passed the lead on, since the journal's tip last moved.
// One is a planned stop. More show that the lead goes round because no member's program can build.
type refusals struct {
	mu       sync.Mutex
	count    int
	tipEntry uint64
	lastAt   time.Time
}

func (r *refusals) note(tipEntry uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if tipEntry != r.tipEntry || time.Since(r.lastAt) > refusalTime {
		r.count = 0
	}
	r.count, r.tipEntry, r.lastAt = r.count+1, tipEntry, time.Now()
}

func (r *refusals) check(tipEntry uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count < 2 || tipEntry != r.tipEntry || time.Since(r.lastAt) > refusalTime {
		return nil
	}
	return fmt.Errorf("its program has given up the lead %d times, and no block has been confirmed meanwhile; its log should say why", r.count)
}

// try is how an attempt to follow or to lead has ended.
type try struct {
	at  time.Time
	err error
}

func (m *member) noteTry(err error) { m.lastTry.Store(&try{time.Now(), err}) }

// stop is a Conflict that a member has met while its journal ended at some position.
type stop struct {
	*Conflict
	end journal.Position
}

// noteConflict keeps one until the member is elected again or the journal moves, since only a leader looks for them.
func (m *member) noteConflict(lead journal.Lead, end journal.Position, err error) {
	if conflict, ok := errors.AsType[*Conflict](err); ok {
		m.lastStop.Store(&stop{conflict, end})
	} else if lead.Mine {
		m.lastStop.Store(nil)
	}
}

func (m *member) conflict() error {
	if last := m.lastStop.Load(); last != nil && m.reign.Load() == nil && last.end == m.journal.State().End {
		return last.Conflict
	}
	return nil
}

// obstacle is why this member could not build now. Any goroutine may call it.
func (m *member) obstacle() error {
	last := m.lastTry.Load()
	if lead, _ := m.log.Lead(); !lead.Mine && time.Since(last.at) > stepTime {
		return fmt.Errorf("for %s its state or its engine has been catching up or hanging, or Lead has not been called", time.Since(last.at).Round(time.Second))
	}
	stopped := last.err
	if !errors.As(stopped, new(*Conflict)) { // a standby's own failure may follow from it, and must not hide the cure
		stopped = errors.Join(m.conflict(), stopped)
	}
	return cmp.Or(m.checkStep(), m.lease.check(), stopped, m.publisher.failure(), m.contact.check(time.Time{}),
		m.keyTrial.check(), m.refusals.check(m.journal.State().TipEntries))
}

// passUnusedLead keeps the chain from waiting for a member that is elected while it is far
// behind, or while its caller is not in Lead, and for a leader that hangs.
func (m *member) passUnusedLead() {
	for {
		lead, changed := m.log.Lead()
		reigns, wasStandby := m.reigns.Load(), m.reign.Load() == nil
		select {
		case <-m.ctx.Done():
			return
		case <-changed:
		case <-time.After(takeOverTime):
			r := m.reign.Load()
			unused := (r == nil && wasStandby && m.reigns.Load() == reigns) || (r != nil && r.term != lead.Term)
			if m.checkStep() != nil {
				m.keyTrial.doubt()
			}
			if lead.Mine && (unused || m.checkStep() != nil || (m.lease.check() != nil && m.hasHeir())) {
				_ = m.log.PassLead(m.ctx) // it is tried again
			}
		}
	}
}

// hasHeir reports whether another member's caller waits in Lead.
func (m *member) hasHeir() bool {
	others, _ := m.log.Others()
	return slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Fit })
}
