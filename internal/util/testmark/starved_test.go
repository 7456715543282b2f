package testmark

import (
	"testing"
	"time"
)

func TestOnlyWaitsForAProcessorAreLeftOutOfALimit(t *testing.T) {
	for used, want := range map[threadTimes]time.Duration{
		{}: 100, {ran: 400}: 100, {ran: 10, waited: 30}: 70, {ran: 10, waited: 90}: 10, {ran: 100, waited: 300}: 25,
	} {
		if got := used.unstarved(100); got != want {
			t.Errorf("with %+v, %d of 100 count", used, got)
		}
	}
}

func TestALimitEndsATestThatHangs(t *testing.T) {
	const limit = 300 * time.Millisecond
	began := time.Now()
	select {
	case <-Within(t, limit).Done():
		if took := time.Since(began); took < limit {
			t.Errorf("it ended after %v", took)
		}
	case <-time.After(time.Minute):
		t.Error("it has not ended")
	}
}
