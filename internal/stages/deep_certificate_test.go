package stages_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// onTrunkWithPatientReaders is onTrunk, where the stages go on with their work while a reader waits.
func onTrunkWithPatientReaders(t *testing.T) (*node, *block) {
	n, tip := onTrunk(t)
	n.config.ReaderTimeout = func() <-chan time.Time {
		for before := n.Status().Reason; n.Status().Reason == before; {
			if !n.step() {
				return time.After(0)
			}
		}
		return make(chan time.Time)
	}
	n.cutPowerOnTrunk()
	n.wantMode(stages.Live)
	return n, tip
}

func (n *node) query() error {
	_, err := n.View().State(stages.Selector{}, allKeys, false)
	return err
}

func TestACertificateDeepInAFoldedChainCostsNoRefusal(t *testing.T) {
	t.Parallel()
	n, tip := onTrunkWithPatientReaders(t)
	answers := func() {
		if err := n.query(); err != nil {
			t.Fatal(err)
		}
	}
	n.Listen(stages.Listener{Changed: answers})
	n.OfferCertificate(tip.at(100).certificate())
	answers()
	n.serve()
	n.OfferCertificate(tip.at(300).certificate())
	if status := n.View().DecidedStatus(); status.Mode != stages.Live {
		t.Fatal(status.Reason)
	}
	n.serve()
	n.wantChain(tip, 300)
}

func TestAQueryThatWaitsForAFoldedHeaderIsRefusedUnlessThatIsTheCertifiedOne(t *testing.T) {
	t.Parallel()
	for _, diskHangs := range []bool{false, true} {
		n, tip := onTrunkWithPatientReaders(t)
		n.stuck[machine.Read] = diskHangs
		n.OfferCertificate(n.world.grow(tip.at(50), 50).certificate())
		if err := n.query(); !errors.Is(err, stages.ErrNotLive) {
			t.Fatalf("a query gets %v", err)
		}
	}
}
