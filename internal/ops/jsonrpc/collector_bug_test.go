package jsonrpc

import (
	"bytes"
	"math"
	"net"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Uploads made and dropped buffers faster than a starved collector could free them (B976).
func TestBugUploadsGrowWhileTheHeapIsOverItsLimit(t *testing.T) {
	const large, growths = 900_000, 4
	for name, c := range map[string]struct {
		bytes    int
		trusted  bool
		then     func(*conn, *atomic.Bool) // as soon as it waits
		wantTook time.Duration
		wantErr  error
	}{
		"an ordinary query does not wait": {bytes: 8000},
		"a trusted caller does not wait":  {bytes: large, trusted: true},
		"it waits for a bounded time":     {bytes: large, wantTook: growths * collectorTimeout},
		"it goes on once there is room": {bytes: large, wantTook: collectorRetry,
			then: func(_ *conn, over *atomic.Bool) { over.Store(false) }},
		"an evicted upload stops at once": {bytes: large, wantErr: net.ErrClosed,
			then: func(c *conn, _ *atomic.Bool) { c.dismiss(errEvictedForMemory) }},
	} {
		t.Run(name, func(t *testing.T) {
			socket, _ := socketPair(t)
			synctest.Test(t, func(t *testing.T) {
				var over atomic.Bool
				over.Store(true)
				s := newHerd(t).server
				s.limited, s.heapOverLimit = !c.trusted, over.Load
				uploader, err := s.newConn(timelessSocket{socket})
				if err != nil {
					t.Fatal(err)
				}
				var got bytes.Buffer
				sent, began, done := strings.Repeat("0123456789", c.bytes/10), time.Now(), make(chan error, 1)
				go func() {
					defer uploader.task.leave()
					uploader.task.enter()
					done <- s.readMessage(uploader, strings.NewReader(sent), len(sent), 0, &got)
				}()
				synctest.Wait()
				if held := uploader.bytes.Load(); !c.trusted && held > freeBytes {
					t.Errorf("it has grown to %d bytes", held)
				}
				s.scheduler.mu.Lock()
				if s.scheduler.running != 0 {
					t.Error("it keeps its worker while it waits")
				}
				s.scheduler.mu.Unlock()
				if c.then != nil {
					c.then(uploader, &over)
				}
				err = <-done
				if took := time.Since(began); err != c.wantErr || took != c.wantTook {
					t.Errorf("it ended after %v with %v, want %v and %v", took, err, c.wantTook, c.wantErr)
				}
				if err == nil && got.String() != sent {
					t.Error("the message has changed")
				}
			})
		})
	}
}

// timelessSocket takes no deadline from a fake clock.
type timelessSocket struct{ socketConn }

func (timelessSocket) SetReadDeadline(time.Time) error { return nil }

func TestTheHeapIsComparedWithTheRuntimesLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	if heapOverLimit() {
		t.Error("it is over no limit")
	}
	debug.SetMemoryLimit(1)
	if !heapOverLimit() {
		t.Error("it is within a limit of one byte")
	}
}
