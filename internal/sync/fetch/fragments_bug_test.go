package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

func TestBugFragmentsThatNobodyCanLinkDelayACertifiedBlock(t *testing.T) {
	testmark.KnownBug(t, "B942")
	for seed := uint64(1); seed <= 3; seed++ {
		if lag := lagBesideFragments(t, seed, 30); lag > 10*time.Second {
			t.Errorf("seed %d: it was behind its peer for %v", seed, lag)
		}
	}
}
