package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestANodeThatGetsBlocksAndNoProofTriesOtherPeers(t *testing.T) {
	const answerTime = 20 * time.Second
	r, _ := settled(t)
	began := r.now
	r.cfg.Unproved = func() (time.Duration, time.Duration) { return r.now.Sub(began), answerTime }
	r.run(3 * time.Second)
	tried := r.inSlot(wire.ForFeeler)
	if len(tried) < 10 || !r.Status().Searching {
		t.Fatalf("%d peers that claim no better head are on trial", len(tried))
	}
	r.run(answerTime - 3*time.Second)
	for _, x := range tried {
		if hellos := sent[*wire.Hello](x); !r.has(x) || !hellos[len(hellos)-1].Starved {
			t.Fatalf("a peer was dropped before it could answer (%v), or was not told that the node is starved", !r.has(x))
		}
	}
	r.cfg.Unproved = func() (time.Duration, time.Duration) { return 0, answerTime }
	if r.run(10 * time.Second); r.Status().Searching || len(r.inSlot(wire.ForFeeler)) > 0 {
		t.Error("the search outlasted its need")
	}
}

func TestANodeWithNoProofJoinsItsBootstrapsThoughItHasAnotherPeer(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(2, 2, 20*time.Millisecond)
	for _, x := range crowd {
		x.knows = crowd[1:] // nobody names the bootstrap
	}
	crowd[0].rtt = 300 * time.Millisecond
	unproved := func() (time.Duration, time.Duration) { return time.Second, time.Second }
	r.boot(Config{Pins: []wire.Address{crowd[1].Address}, Unproved: unproved}, crowd[0])
	r.run(4 * time.Second)
	if among(r.inSlot(wire.ForRandom), crowd[:1]) == 0 {
		t.Error("the bootstrap is not its peer")
	}
}
