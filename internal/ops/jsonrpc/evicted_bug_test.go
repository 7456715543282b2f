package jsonrpc

import (
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// An evicted connection no longer counts in the budget, but kept its upload until its next turn (B966).
func TestBugAnEvictedUploadIsKeptUntilAWorkerIsFree(t *testing.T) {
	f := serve(t)
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
			if time.Since(began) > 20*time.Second {
				t.Fatal("still waiting for", what)
			}
		}
	}
	socket, err := net.Dial("tcp", f.server.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	const sentBytes = 200_000
	fmt.Fprintf(socket, "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n%*s", 2*sentBytes, sentBytes, "")
	await("the upload to be charged", func() bool { return f.server.Usage().Bytes > sentBytes })
	var uploader *conn
	f.server.callers.each(func(c *conn) { uploader = c })

	s := f.server.scheduler
	other := s.light.newLeaf()
	s.acquire(other) // the only worker
	defer s.release(other, 0)
	fmt.Fprint(socket, " ")
	await("the upload to wait for a worker", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return len(s.root.queue) > 0
	})
	uploader.dismiss(errEvictedForMemory)
	await("the upload to be let go", func() bool { return uploader.bytes.Load() == 0 })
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
