package jsonrpc

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestBugUploadsThatWaitForTheCollectorEvictEachOther(t *testing.T) {
	testmark.KnownBug(t, "B977")
	uploadSteadily(t, true)
}

func TestSteadyUploadsDoNotEvictEachOther(t *testing.T) { uploadSteadily(t, false) }

// uploadSteadily has one address send 30 large queries a second, each of which arrives at once.
func uploadSteadily(t *testing.T, overLimit bool) {
	sockets := make([]socketConn, 120)
	for i := range sockets {
		sockets[i], _ = socketPair(t)
	}
	synctest.Test(t, func(t *testing.T) {
		s := &Server{scheduler: newScheduler(1), limited: true, heapOverLimit: func() bool { return overLimit }}
		connections, budget := Allowance(LeastMemoryBytes)
		s.callers = newCallerTable(s.scheduler, connections, budget)
		query := strings.Repeat(" ", 530_000)
		var uploads sync.WaitGroup
		var lost atomic.Int64
		for _, socket := range sockets {
			c, err := s.newConn(timelessSocket{socket})
			if err != nil {
				t.Fatal(err)
			}
			uploads.Go(func() {
				defer c.task.leave()
				c.task.enter()
				if s.readMessage(c, strings.NewReader(query), len(query), 0, new(bytes.Buffer)) != nil {
					lost.Add(1)
				}
				_ = c.task.resize(&c.task.held, 0)
			})
			time.Sleep(time.Second / 30)
		}
		uploads.Wait()
		if lost.Load() > 0 {
			t.Errorf("%d uploads of %d were closed", lost.Load(), len(sockets))
		}
	})
}
