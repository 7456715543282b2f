package rpc

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type fakePort struct{ yielding atomic.Bool }

func (p *fakePort) SetYielding(yielding bool) { p.yielding.Store(yielding) }

func TestANewBlockHasPriorityUntilItIsAppliedOrGivenUpAndForHalfOfTheTimeAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var priority blockPriority
		var port fakePort
		priority.attach(&port)
		for _, step := range []struct {
			what string
			do   func()
			want bool
		}{
			{"a block", priority.begin, true},
			{"its head", priority.end, false},
			{"an invalid block", priority.begin, true},
			{"waiting in vain", func() { time.Sleep(longestPriority * 3 / 2) }, false},
			{"its announcement again", priority.begin, false},
			{"a rest", func() { time.Sleep(longestPriority / 2) }, false},
			{"another block", priority.begin, true},
			{"its head", priority.end, false},
		} {
			step.do()
			if got := port.yielding.Load(); got != step.want {
				t.Errorf("after %s, that callers yield is %v", step.what, got)
			}
		}
	})
}
