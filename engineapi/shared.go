package engineapi

import (
	"sync"
	"time"
)

// sharedCheck makes one check for all the callers that arrived before it began. So none gets a verdict that is older than its call.
type sharedCheck struct {
	mu         sync.Mutex
	next       *round // which has not begun
	unfinished int
	idleUntil  time.Time // when a round last ended, or was asked for while there was none
}

type round struct {
	done   chan struct{}
	passed bool
}

// join starts a check under a lock, unless one is waiting for that already. The verdict is false once no check has ended for readyFor.
func (s *sharedCheck) join(lock *sync.Mutex, check func() bool) (verdict func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unfinished == 0 {
		s.idleUntil = time.Now()
	}
	if s.next == nil {
		s.next, s.unfinished = &round{done: make(chan struct{})}, s.unfinished+1
		go s.run(s.next, lock, check)
	}
	r, deadline := s.next, s.idleUntil.Add(readyFor)
	return func() bool {
		select {
		case <-r.done:
		case <-time.After(time.Until(deadline)):
		}
		return isClosed(r.done) && r.passed
	}
}

func (s *sharedCheck) run(r *round, lock *sync.Mutex, check func() bool) {
	lock.Lock()
	defer lock.Unlock()
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	r.passed = check()
	s.mu.Lock()
	s.unfinished, s.idleUntil = s.unfinished-1, time.Now()
	s.mu.Unlock()
	close(r.done)
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
