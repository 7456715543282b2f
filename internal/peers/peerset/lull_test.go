package peerset

import (
	"testing"
	"time"
)

// stormy returns a lull that has just begun.
func stormy(t *testing.T) (l lull, now time.Time) {
	for start := now; !l.on(now); l.failed(now) {
		if now = now.Add(time.Second); now.Sub(start) > 2*stormTime {
			t.Fatal("dials that fail bring no lull")
		}
	}
	return l, now
}

func TestAQuickAnswerEndsALull(t *testing.T) {
	l, now := stormy(t)
	if l.answered(now, quickDial/2); l.on(now) {
		t.Error("it goes on")
	}
}

func TestSlowAnswersProlongALullOnlyUpToItsBound(t *testing.T) {
	l, began := stormy(t)
	now := began
	for ; l.on(now) && now.Sub(began) <= maxLull; now = now.Add(time.Second) {
		l.answered(now, 2*quickDial)
	}
	if lasted := now.Sub(began); lasted != maxLull {
		t.Errorf("it lasted %v", lasted)
	}
}
