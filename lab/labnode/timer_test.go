package labnode

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/lab/record"
)

func TestOnceANodeHasArrivedEveryStepIsTimedHoweverLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		zero, key := time.Now(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		timer := newTimer(zero, 100*ms)
		go timer.meter(t.Context(), func() record.Usage { return record.Usage{CPU: time.Since(zero) / 2} })
		time.Sleep(10050 * ms)
		// A block of the catch-up, the first new one, one in time, one that it has overtaken, and the same again.
		for _, b := range [][2]int64{{1, 9050}, {2, 150}, {4, 250}, {3, 7950}, {4, 250}} {
			timer.passed(core.Answerable, (&chain.Fields{Height: uint64(b[0]), TimeMs: uint64(time.Now().UnixMilli() - b[1])}).Sign(key))
		}
		synctest.Wait()
		var used []time.Duration
		for _, p := range timer.take() {
			if used = append(used, p.Used.CPU); p.At != 10050*ms {
				t.Error("a step was timed at", p.At)
			}
		}
		if !slices.Equal(used, []time.Duration{75 * ms, 125 * ms, 3975 * ms}) {
			t.Error("since their signing, the blocks have used", used)
		}
	})
}
