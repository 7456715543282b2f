package alarm

import (
	"testing"
	"time"
)

func newAlarm(t *testing.T) *Alarm {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	return a
}

func TestAnAlarmRingsNoSoonerThanItWasLastSetFor(t *testing.T) {
	a := newAlarm(t)
	for i := range time.Duration(50) {
		at := Now() + (i-5)*Tick/20
		a.Set(0)
		a.Set(at)
		if !a.Wait() || Now() < at {
			t.Fatalf("it rang at %v for %v", Now(), at)
		}
	}
}

// A ring that came between a look at the time and the wait would be lost, and this would hang.
func TestAWaitEndsWhenAnotherGoroutineSetsOrClosesTheAlarm(t *testing.T) {
	a, rang := newAlarm(t), make(chan bool)
	go func() {
		defer close(rang)
		for a.Wait() {
			a.Set(Never)
			rang <- true
		}
	}()
	for range 2000 {
		if a.Set(0); !<-rang {
			t.Fatal("the wait failed")
		}
	}
	if a.Close(); <-rang {
		t.Fatal("it rang unset")
	}
	a.Set(0) // does nothing
}
