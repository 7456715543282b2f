package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// The link needs 80 s for the block.
func TestCopiesDoNotKeepABlockFromCrossingAVeryThinLink(t *testing.T) {
	testmark.KnownBug(t, "B380")
	crossesInFiveMinutes(t, 32e3)
}

func TestCopiesDoNotKeepABlockFromCrossingAThinLink(t *testing.T) { crossesInFiveMinutes(t, 192e3) }

// crossesInFiveMinutes has a node with a downlink fetch one block of 300 KB, which twelve peers have.
func crossesInFiveMinutes(t *testing.T, down scenario.Rate) {
	for _, tcp := range []bool{false, true} {
		t.Run(fmt.Sprint("TCP ", tcp), func(t *testing.T) {
			w := newWorld(t, 13)
			head := tip(w.grow(nil, 1, 300_000))
			n := w.add(model.Start{})
			n.host.Node.BlockedUDP = tcp
			for range 12 {
				holder := w.holder(head)
				holder.host.Node.BlockedUDP = tcp
				n.dial(holder)
			}
			n.host.SetLink(scenario.Link{Down: down, Up: 1e6})
			t.Log(w.reach(head, 5*time.Minute, n))
		})
	}
}

// The liars are always further with the block than the honest peer, and begin again before they are done.
func TestLiarsThatNeverFinishDoNotKeepANodeFromASlowerHonestPeer(t *testing.T) {
	w := newWorld(t, 4)
	head := tip(w.grow(nil, 1, 600_000))
	n, honest, liars := w.add(model.Start{}), w.holder(head), []*node{w.holder(head), w.holder(head)}
	honest.host.SetLink(scenario.Link{Down: 1e6, Up: 24e3})
	for _, liar := range liars {
		liar.host.SetLink(scenario.Link{Down: 1e6, Up: 48e3})
	}
	n.dial(honest)
	for i := 0; n.stages.Head().Hash() != head.Hash(); i++ {
		if w.net.Now() > 30*time.Minute {
			t.Fatal("it does not have the block")
		}
		liar := liars[i%2]
		liar.host.Kill()
		liar.boot()
		n.dial(liar, honest)
		w.run(40 * time.Second)
	}
	t.Log(w.net.Now())
}

// The honest peer has 1.8 times the chain's rate. The liar sends only true blocks, at 0.6 times that rate
// or less, but in each cycle it sends part of one at once, and so seems to be the better supplier.
func TestALiarThatBeginsFastDoesNotKeepANodeFromASlowHonestPeer(t *testing.T) {
	w := newThinNetwork(t, 2)
	w.n.peerUplink, w.interval, w.bytes = 100e6/8, 90*time.Second, 1_000_000
	honest, liar := w.peers[0], w.peers[1]
	honest.host.SetLink(scenario.Link{Down: 100e6, Up: 160e3})
	sendAt := func(bits scenario.Rate) func() {
		return func() { liar.host.SetLink(scenario.Link{Down: 100e6, Up: bits}) }
	}
	var nextCycleAt time.Duration
	liar.heard = func(_ *machine.Peer, m wire.Message) {
		if m.Kind() != wire.KindGetPayloads || w.net.Now() < nextCycleAt {
			return
		}
		nextCycleAt = w.net.Now() + 4*time.Minute
		sendAt(1.6e6)()
		liar.After(2*time.Second, sendAt(14e3))
		liar.After(55*time.Second, sendAt(56e3))
	}
	worst := w.pass(21 * time.Minute)
	t.Log(worst)
	if worst > w.interval {
		t.Errorf("it was %v behind", worst)
	}
}

// The liars' answers look just like copies that share a very thin link.
func TestDrippersDoNotTieANodeToOneOfTheirCopies(t *testing.T) {
	const liars = 6
	w := newWorld(t, 2+liars)
	head := tip(w.grow(nil, 1, 1_000_000))
	n, honest := w.add(model.Start{}), w.holder(head)
	for range liars {
		liar := w.holder(head)
		liar.host.SetLink(scenario.Link{Down: 1e6, Up: 20e3})
		n.dial(liar)
	}
	w.run(100 * time.Second)
	n.dial(honest)
	t.Log(w.reach(head, 45*time.Second, n))
}

// Slow answers and late replies look just like a full, very thin downlink, but this one is wide and empty.
func TestSlowPeersDoNotKeepAFastOneOnAJitteryPathUnasked(t *testing.T) {
	for _, jitter := range []time.Duration{0, 150 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(jitter), func(t *testing.T) {
			w := newWorld(t, 4)
			head := tip(w.grow(nil, 1, 1_000_000))
			n, fast := w.add(model.Start{}), w.holder(head)
			fast.host.SetLink(scenario.Link{Down: 100e6, Up: 100e6, Jitter: jitter})
			for range 2 {
				slow := w.holder(head)
				slow.host.SetLink(scenario.Link{Down: 1e6, Up: 32e3})
				n.dial(slow)
			}
			w.run(4 * time.Second)
			n.dial(fast)
			t.Log(w.reach(head, 30*time.Second, n))
		})
	}
}
