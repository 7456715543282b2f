package jsonrpc

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// twoRequests has one request work in steps of some length while another waits for the
// only worker, and returns what each is told afterwards.
func twoRequests(t *testing.T, steps int, step time.Duration) (working, waiting error) {
	server := &Server{timeout: defaultTimeout, scheduler: newScheduler(1)}
	near, _ := socketPair(t)
	server.callers = newCallerTable(server.scheduler, 1)
	c, err := server.newConn(near)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		newTask := func() *task {
			s := server.scheduler
			light := s.light.newLeaf()
			return &task{conn: c, light: light, heavy: s.heavy.newLeaf(), account: light}
		}
		first, second := newTask(), newTask()
		var group sync.WaitGroup
		first.enter()
		group.Go(func() {
			second.enter()
			waiting = second.check(t.Context())
			second.leave()
		})
		synctest.Wait()
		for i := 0; i < steps && working == nil; i++ {
			time.Sleep(step)
			working = Yield(context.WithValue(t.Context(), taskKey{}, first))
		}
		first.leave()
		group.Wait()
	})
	return working, waiting
}

func TestAPauseOfTheProcessIsChargedToNoRequest(t *testing.T) {
	if working, waiting := twoRequests(t, 1, time.Minute); working != nil || waiting != nil {
		t.Errorf("after a pause, the request at work got %v, and the one that waited got %v", working, waiting)
	}
}

func TestARequestThatKeepsWorkingIsRefusedHoweverSlowItsSteps(t *testing.T) {
	for step, steps := range map[time.Duration]int{time.Millisecond: 2001, time.Minute: 5} {
		if working, _ := twoRequests(t, steps, step); !errors.Is(working, errOverworked) {
			t.Errorf("after %d steps of %v it got %v", steps, step, working)
		}
	}
}
