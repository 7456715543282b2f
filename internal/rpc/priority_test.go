package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type fakePort struct{ workers atomic.Int64 }

func (p *fakePort) SetWorkers(n int) { p.workers.Store(int64(n)) }

func TestANewBlockHasHalfOfTheCoresUntilItIsAppliedOrGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var priority blockPriority
		var port fakePort
		priority.attach(&port, 8)
		for _, step := range []struct {
			what string
			do   func()
			want int64
		}{
			{"a block", priority.begin, 4},
			{"its head", priority.end, 7},
			{"an invalid block", priority.begin, 4},
			{"waiting in vain", func() { time.Sleep(2 * longestPriority) }, 7},
		} {
			step.do()
			if got := port.workers.Load(); got != step.want {
				t.Errorf("after %s callers have %d workers, not %d", step.what, got, step.want)
			}
		}
	})
}
