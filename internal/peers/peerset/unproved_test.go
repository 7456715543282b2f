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
	tried[3].peer.Proves = true
	r.cfg.Unproved = func() (time.Duration, time.Duration) { return 0, answerTime }
	if r.run(10 * time.Second); r.Status().Searching || len(r.inSlot(wire.ForFeeler)) != 1 || !r.has(tried[3]) {
		t.Error("the search outlasted its need, or the peer that brought the proof was not kept")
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
	if !r.has(crowd[0]) {
		t.Error("the bootstrap is not its peer")
	}
}

func TestANodeWithNoProofComesBackToAFullBootstrapThoughOthersHoldEveryTrial(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(300, 300, far)
	bootstrap := r.crowd(1, 1, far)[0] // which nobody names
	bootstrap.knows = crowd
	r.boot(Config{}, bootstrap)
	r.run(20 * time.Second)
	if r.has(bootstrap) {
		r.Close(bootstrap.peer)
	}
	bootstrap.full, bootstrap.retryAt = true, r.now.Add(12*time.Second)
	r.cfg.Unproved = func() (time.Duration, time.Duration) { return time.Second, time.Minute }
	r.run(11 * time.Second)
	bootstrap.full = false
	if r.run(3 * time.Second); !r.has(bootstrap) || len(r.inSlot(wire.ForFeeler)) != feelerSlots {
		t.Errorf("of %d trials, the bootstrap has one: %v", len(r.inSlot(wire.ForFeeler)), r.has(bootstrap))
	}
}
