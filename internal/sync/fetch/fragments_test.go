package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// lagBesideFragments gives a node scattered blocks of a heavier branch that nobody can link. Certificates then
// move it to the first two blocks of that branch. It returns how long the node takes to get them from its only peer.
func lagBesideFragments(t *testing.T, seed uint64, fragments int) time.Duration {
	w := newSeededWorld(t, 2, seed)
	fork := tip(w.grow(nil, 2, kb))
	rival := tip(w.grow(fork, 3, kb))
	line := w.grow(fork, 106, kb)
	n, honest := w.holder(rival), w.holder(rival)
	n.dial(honest)
	w.run(time.Second)
	certify := func(b *chain.Block) {
		for _, each := range []*node{honest, n} {
			each.host.Call(func() { each.stages.OfferCertificate(w.certify(b)) })
		}
	}
	for i := range fragments {
		n.publish(line[10+3*i:][:1])
	}
	certify(line[0])
	w.run(15 * time.Second)
	n.publish(line[1:2])
	certify(line[1])
	w.run(time.Second)
	honest.publish(line[:2], n)
	return w.reach(line[1].Header, 10*time.Minute, n)
}

func TestWithoutFragmentsACertifiedBlockIsFetchedAtOnce(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		if lag := lagBesideFragments(t, seed, 0); lag > 10*time.Second {
			t.Errorf("seed %d: it was behind its peer for %v", seed, lag)
		}
	}
}

func TestFragmentsThatNobodyCanLinkDoNotDelayACertifiedBlock(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		if lag := lagBesideFragments(t, seed, 30); lag > 10*time.Second {
			t.Errorf("seed %d: it was behind its peer for %v", seed, lag)
		}
	}
}

// besideReplays gives a node one honest peer, and every 0.5 s for two minutes another header that nobody can link.
func besideReplays(t *testing.T) (w *world, n, honest *node) {
	w = newWorld(t, 2)
	fork := tip(w.grow(nil, 2, kb))
	head := tip(w.grow(fork, 3, kb))
	line := w.grow(fork, 820, kb)[100:]
	n, honest = w.holder(head), w.holder(head)
	n.dial(honest)
	n.host.Call(func() {
		for i := range len(line) / 3 {
			n.After(time.Duration(i)*time.Second/2, func() { n.stages.OfferHeaders(line[3*i].Header) })
		}
	})
	return w, n, honest
}

func TestReplayedFragmentsDoNotDelayNewBlocks(t *testing.T) {
	// Three at once open a loose gap of their own, which waits for the peer's rest from those.
	for count, limit := range map[int]time.Duration{1: 2 * time.Second, 3: 9 * time.Second} {
		w, n, honest := besideReplays(t)
		w.run(20 * time.Second)
		for range 5 {
			blocks := w.grow(honest.stages.Head(), count, kb)
			honest.publish(blocks, n)
			w.reach(tip(blocks), limit, n)
			w.run(2 * time.Second)
		}
	}
}

func TestReplayedFragmentsAreNotAskedForInATightLoop(t *testing.T) {
	w, n, _ := besideReplays(t)
	asked := 0
	n.tamper = func(m wire.Message, send sender) {
		if m.Kind() == wire.KindGetHeaders {
			asked++
		}
		send(m)
	}
	w.run(time.Minute)
	if asked == 0 || asked > 120 {
		t.Errorf("headers were asked for %d times in a minute", asked)
	}
	t.Log(asked)
}
