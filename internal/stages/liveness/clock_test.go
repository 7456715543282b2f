package liveness

import (
	"testing"
	"time"
)

func TestOnlyANudgeOfTheClockForwardLeavesTheStartWhereItWas(t *testing.T) {
	then := time.Unix(1_800_000_000, 0)
	for step, moved := range map[time.Duration]time.Duration{
		0: 0, time.Millisecond: 0, time.Second: 0,
		2 * time.Second: 2 * time.Second, time.Hour: time.Hour, -time.Millisecond: -time.Millisecond, -time.Hour: -time.Hour,
	} {
		if got := datedStart(then, then.Add(time.Minute+step), time.Minute).Sub(then); got != moved {
			t.Errorf("a step of %v moved the start by %v", step, got)
		}
	}
}
