package datagram

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Each way in turn is clear, lossy, dead, held up, or too narrow for full datagrams. It then stays clear or dead.
func TestHistoryArrivesHoweverThePathHasChanged(t *testing.T) {
	testmark.Slow(t)
	const runs, answers, patience, stall = 100, 12, 5 * time.Minute, 20 * time.Second
	const firstSeed = 2220 // two of these wedged before B55 was fixed
	for seed := uint64(firstSeed); seed < firstSeed+runs; seed++ {
		w, a, b := pair(t, true)
		chance := rand.New(rand.NewPCG(seed, 0))
		within := func(most time.Duration) time.Duration { return time.Duration(chance.Int64N(int64(most))) }
		fates := func() []func(*Run) []time.Duration {
			resumesAt := w.now + within(5*time.Second)
			return []func(*Run) []time.Duration{
				func(*Run) []time.Duration { return arrives },
				lost,
				func(*Run) []time.Duration { return arrives[:chance.IntN(2)] },
				func(*Run) []time.Duration { return []time.Duration{max(resumesAt-w.now, 0)} },
				func(r *Run) []time.Duration { return arrives[:min(smallDatagram/r.DatagramBytes(), 1)] },
			}
		}
		for _, e := range []*end{a, b} {
			var chat func(number uint64)
			chat = func(number uint64) {
				e.send(Control, number, 30)
				w.after(within(200*time.Millisecond), func() { chat(number + 1) })
			}
			if chance.IntN(2) == 0 {
				chat(0)
			}
		}
		for i := range uint64(answers) {
			for _, e := range []*end{a, b} {
				all := fates()
				if i == answers-1 {
					all = all[:2]
				}
				e.fate = all[chance.IntN(len(all))]
				e.send(History, i, 60_000)
			}
			w.run(within(6 * time.Second))
		}
		var came [2]int
		cameAt := [2]time.Duration{w.now, w.now}
		for until := w.now + patience; w.now < until && len(a.got[History])+len(b.got[History]) < 2*answers; {
			w.run(time.Second)
			for i, e := range []*end{a, b} {
				if len(e.got[History]) > came[i] {
					came[i], cameAt[i] = len(e.got[History]), w.now
				} else if came[i] < answers && w.now-cameAt[i] >= stall {
					t.Fatalf("seed %d: no answer has come for %v, though the path has settled", seed, stall)
				}
			}
		}
		if len(a.got[History])+len(b.got[History]) < 2*answers {
			t.Errorf("seed %d: %d and %d of %d answers came", seed, len(a.got[History]), len(b.got[History]), answers)
		}
	}
}
