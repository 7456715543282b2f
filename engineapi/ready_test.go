package engineapi

import (
	"testing"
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
