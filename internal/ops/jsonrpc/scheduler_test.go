package jsonrpc

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// busy keeps tasks at work under a parent until a time, and returns how long they have had.
func busy(s *scheduler, parent *account, tasks int, turn time.Duration, until time.Time) (had chan time.Duration) {
	had = make(chan time.Duration, tasks)
	for range tasks {
		go func() {
			leaf, total := parent.newLeaf(), time.Duration(0)
			for s.acquire(leaf); time.Now().Before(until); s.acquire(leaf) {
				time.Sleep(turn)
				total += turn
				s.release(leaf, turn)
			}
			s.release(leaf, 0)
			had <- total
		}()
	}
	return had
}

func sum(had chan time.Duration) (total time.Duration) {
	for range cap(had) {
		total += <-had
	}
	return total
}

func TestCallersGetEqualTimeWhateverTheirConnectionsAndTheLengthOfTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1) // and the one that notifications have of their own
		until := time.Now().Add(10 * time.Second)
		greedy := busy(s, &account{parent: &s.notifications}, 200, 12*time.Millisecond, until)
		modest := busy(s, &account{parent: &s.notifications}, 4, time.Millisecond, until)
		for _, had := range []time.Duration{sum(greedy), sum(modest)} {
			if had < 9500*time.Millisecond || had > 10500*time.Millisecond {
				t.Errorf("a caller had %v of two workers' 10 s", had)
			}
		}
	})
}

func TestAStreamOfNewcomersDoesNotStarveATaskThatHasHadATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1)
		until := time.Now().Add(10 * time.Second)
		var newcomers sync.WaitGroup
		for range 4 {
			newcomers.Go(func() {
				for time.Now().Before(until) {
					leaf := s.heavy.newLeaf()
					s.acquire(leaf)
					time.Sleep(time.Millisecond)
					s.release(leaf, time.Millisecond)
				}
			})
		}
		if had := sum(busy(s, &s.heavy, 1, 10*time.Millisecond, until)); had < 500*time.Millisecond {
			t.Errorf("beside four newcomers at a time it had %v of 10 s", had)
		}
		newcomers.Wait()
	})
}

func TestAnOccasionalTaskWaitsOnlyForTheTurnInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turn = 12 * time.Millisecond
		s := newScheduler(1)
		heavy := busy(s, &s.heavy, 200, turn, time.Now().Add(time.Second))
		leaf := s.light.newLeaf()
		for range 10 {
			time.Sleep(50 * time.Millisecond)
			start := time.Now()
			s.acquire(leaf)
			s.release(leaf, 50*time.Microsecond)
			if waited := time.Since(start); waited > turn {
				t.Errorf("it waited %v", waited)
			}
		}
		sum(heavy)
	})
}

func TestHeavyWorkThatIsStuckOnTheDiskNeverHoldsUpAnOrdinaryQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(3)
		start := time.Now()
		stuck := busy(s, &s.heavy, 10, time.Second, start.Add(time.Second))
		synctest.Wait()
		leaf := s.light.newLeaf()
		s.acquire(leaf)
		s.release(leaf, 0)
		if waited := time.Since(start); waited > 0 {
			t.Errorf("it waited %v", waited)
		}
		if had := sum(stuck); had != 2*time.Second {
			t.Errorf("heavy work had %v of three workers' second", had)
		}
	})
}

func TestAQueryThatWasPausedDoesNotHoldBackItsCallersNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others = 100
		s := newScheduler(1)
		flood := busy(s, &s.light, others, lightTurn, time.Now().Add(time.Second))
		leaf := s.light.newLeaf()
		synctest.Wait()
		s.acquire(leaf)
		s.release(leaf, 10*time.Millisecond)
		start := time.Now()
		s.acquire(leaf)
		s.release(leaf, 0)
		if waited := time.Since(start); waited > 2*others*lightTurn {
			t.Errorf("it waited %v", waited)
		}
		sum(flood)
	})
}

func TestEverySleeperGetsOneTurnWhetherItsChannelOrItsContextEndsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(2)
		done, never := make(chan struct{}), make(chan struct{})
		time.AfterFunc(5*time.Second, func() { close(done) })
		var sleeping sync.WaitGroup
		for i := range 100 {
			sleeping.Go(func() {
				timeout, channel := time.Duration(i/10)*time.Second, []chan struct{}{done, never}[i%2]
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				start, leaf := time.Now(), s.notifications.newLeaf()
				_ = s.acquireAfter(ctx, channel, leaf)
				if channel == done {
					timeout = min(timeout, 5*time.Second)
				}
				if slept := time.Since(start); slept != timeout {
					t.Errorf("it slept %v, not %v", slept, timeout)
				}
				s.release(leaf, 0)
			})
		}
		sleeping.Wait()
		if s.running != 0 || len(s.sleeping) != 0 {
			t.Errorf("%d workers are taken, and %d channels watched", s.running, len(s.sleeping))
		}
	})
}

func TestWhileTheNodeHasUrgentWorkHeavyWorkSoonStopsAndLightWorkGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(2)
		s.setYielding(true)
		until := time.Now().Add(time.Second)
		time.AfterFunc(time.Second, func() { s.setYielding(false) })
		heavy, light := busy(s, &s.heavy, 10, time.Millisecond, until), busy(s, &s.light, 10, time.Millisecond, until)
		if had := sum(heavy); had != 10*time.Millisecond {
			t.Errorf("heavy work had %v", had)
		}
		if had := sum(light); had != 1990*time.Millisecond {
			t.Errorf("light work had %v", had)
		}
	})
}

func TestNotificationsHaveOneMoreWorkerAndStillShareTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(3)
		until := time.Now().Add(time.Second)
		notifications := busy(s, &s.notifications, 10, time.Millisecond, until)
		synctest.Wait()
		light := busy(s, &s.light, 10, time.Millisecond, until)
		for _, had := range []time.Duration{sum(notifications), sum(light)} {
			if had < 1900*time.Millisecond || had > 2100*time.Millisecond {
				t.Errorf("a class had %v of four workers' second", had)
			}
		}
	})
}

func TestATaskThatGivesUpWaitingTakesNoWorkerAndNobodysTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1)
		first, caller := s.light.newLeaf(), &account{parent: &s.heavy}
		s.acquire(first)
		abandon := make(chan struct{})
		var tasks sync.WaitGroup
		for i := range 40 {
			leaf, until := caller.newLeaf(), []chan struct{}{nil, abandon}[i%2]
			tasks.Go(func() {
				_, acquired := s.acquireUnless(until, leaf)
				if acquired {
					s.release(leaf, quantum)
				} else if until == nil {
					t.Error("a task lost its turn")
				}
			})
		}
		synctest.Wait()
		go close(abandon) // some are given a worker just as they give up
		s.release(first, 0)
		tasks.Wait()
		if s.running != 0 || len(s.root.queue) != 0 {
			t.Errorf("%d tasks are running, and %d classes wait", s.running, len(s.root.queue))
		}
	})
}

func TestATaskThatIsGivenAWorkerAsItGivesUpKeepsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(1)
		s.acquire(s.light.newLeaf())
		leaf, abandon, acquired := s.light.newLeaf(), make(chan struct{}), make(chan bool)
		go func() {
			_, ok := s.acquireUnless(abandon, leaf)
			acquired <- ok
		}()
		synctest.Wait()
		s.mu.Lock() // so that the task has given up, but cannot withdraw until it has the worker
		close(abandon)
		s.count(&s.light, -1)
		s.dispatch()
		s.mu.Unlock()
		if ok := <-acquired; !ok || s.running != 1 || len(leaf.wake) != 0 {
			t.Errorf("acquired is %t, %d tasks are running, and %d wake-ups are left", ok, s.running, len(leaf.wake))
		}
	})
}
