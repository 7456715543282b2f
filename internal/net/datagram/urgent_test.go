package datagram

import (
	"testing"
	"time"
)

func TestAnUrgentAnswerIsNotAskedToYieldToTheTip(t *testing.T) {
	for _, urgent := range []bool{false, true} {
		w, a, b := pair(t, true)
		b.Allot(1)
		b.peer.Urgent = urgent
		asked := false
		b.tamper = func(r *Run) { asked = asked || (r.Report != nil && r.Report.Yield) }
		a.send(History, 0, 100_000)
		for i := range 20 {
			a.send(Tip, uint64(i), 4000)
			w.run(20 * time.Millisecond)
		}
		if asked == urgent {
			t.Errorf("urgent: %v; asked to yield: %v", urgent, asked)
		}
	}
}
