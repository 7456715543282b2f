package datagram

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// The path from b to a stops carrying datagrams, while the connection's streams still work.
// Meanwhile each end sends about 20 small messages a second, as the relay does.
//
// The tunnel is polled only once, and b's report goes the way of the last datagram that needed
// one. If a bundle crosses in the 2 ms for which that report waits, the report is lost with the
// others, and a never tries the tunnel again.
func TestALinkFallsBackWhenOnlyTheWayBackLosesDatagrams(t *testing.T) {
	testmark.Slow(t)
	const runs, answers = 200, 20
	wedged := 0
	for seed := range uint64(runs) {
		w, a, b := pair(t, true)
		chance := rand.New(rand.NewPCG(seed, 0))
		for _, e := range []*end{a, b} {
			var chat func(number uint64)
			chat = func(number uint64) {
				e.send(Control, number, 30)
				w.after(time.Duration(chance.Int64N(int64(100*time.Millisecond))), func() { chat(number + 1) })
			}
			chat(0)
		}
		w.run(time.Second)
		b.fate = lost
		for i := range uint64(answers) {
			a.send(History, i, 20_000)
		}
		w.run(30 * time.Second)
		if len(b.got[History]) < answers {
			w.run(10 * time.Minute)
		}
		if len(b.got[History]) < answers {
			wedged++
		}
	}
	if wedged > 0 {
		t.Errorf("in %d of %d runs, history had stopped for good: nothing more came in ten minutes", wedged, runs)
	}
}
