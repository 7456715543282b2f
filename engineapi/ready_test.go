package engineapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/api"
)

func TestALongStepClosesTheGateOnlyIfTheHeadHasMoved(t *testing.T) {
	for head, staysOpen := range map[uint64]bool{1: true, 2: false} {
		f := &Follower{confirmed: ref{number: 1}, at: &position{head: ref{number: head}}}
		f.gate.open.Store(true)
		f.judge(outcome{began: time.Now().Add(-2 * readyFor), node: api.Status{State: api.Live}})
		if open := f.gate.open.Load(); open != staysOpen {
			t.Errorf("after a step from block 1 to block %d the gate is open: %t", head, open)
		}
	}
}

func TestNoCallerSharesACheckThatBeganBeforeItArrived(t *testing.T) {
	var l sharedLock
	began, end, checks := make(chan struct{}), make(chan struct{}), 0
	first := l.check("", func() bool {
		close(began)
		<-end
		return true
	})
	<-began
	fails := func() bool { checks++; return false }
	second, third := l.check("", fails), l.check("", fails)
	close(end)
	if first() != nil || second() == nil || third() == nil || checks != 1 {
		t.Errorf("after %d more checks the verdicts are %v, %v and %v", checks, first(), second(), third())
	}
}

func TestAVerdictOutlastsASlowRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for range 30 {
			verdict := new(sharedLock).check("", func() bool { return true })
			time.Sleep(2 * readyFor)
			check(t, verdict())
		}
	})
}
