package units

import (
	"testing"
	"time"
)

func TestAnEstimateHasNoDigitsThatWouldOnlyFlicker(t *testing.T) {
	for left, want := range map[time.Duration]string{
		200 * time.Millisecond: "1 s", 42_400 * time.Millisecond: "42 s", 154 * time.Second: "2 min 30 s", 178 * time.Second: "3 min",
		329 * time.Second: "5 min 30 s", 1999 * time.Second: "33 min", 108 * time.Minute: "1 h 50 min", 238 * time.Minute: "4 h",
	} {
		if got := Left(uint64(left.Milliseconds())); got != want {
			t.Errorf("%v is written %q, want %q", left, got, want)
		}
	}
}
