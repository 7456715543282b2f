package relay_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestASegmentThatKeepsComingIsNotPulled(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(10, 20*ms)
	n.settle(all...)
	b := n.w.sign(large)
	all[0].announce(b)
	for stripe := range 28 {
		all[stripe%10].supply(b.segments[0], stripe, stripe+1)
		n.w.run(time.Duration(5+stripe) * ms)
	}
	if pulls := heardOf[*wire.Pull](all...); len(pulls) > 0 {
		t.Errorf("%d pulls while chunks came", len(pulls))
	}
	if n.w.run(300 * ms); len(heardOf[*wire.Pull](all...)) == 0 {
		t.Error("no pull once they had paused")
	}
}

func TestPullsTakeLittleOfAThinUplinkHoweverMuchIsLate(t *testing.T) {
	pulls := func(uplink float64) int {
		n := newWorld(t).newNode()
		all := n.suppliers(40, 20*ms)
		n.settle(all...)
		n.link.Up = uplink
		for range 50 {
			all[0].announce(n.w.sign(large))
			n.w.run(200 * ms)
		}
		return len(heardOf[*wire.Pull](all...))
	}
	if thin, wide := pulls(1e6/8), pulls(100e6/8); thin > 350 || wide < 1000 {
		t.Errorf("in 10 s it pulled %d times on a thin uplink, and %d on a wide one", thin, wide)
	}
}

func TestChunksThatNobodyAskedForDoNotKeepANodeFromPulling(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(10, 20*ms)
	n.settle(all...)
	first, replayer := n.w.sign(large), n.stranger()
	all[0].announce(first)
	n.w.run(300 * ms)
	for range 20 {
		replayer.supply(first.segments[0], 0, segment.Chunks)
	}
	n.w.run(3 * flight)
	forget(all...)
	all[0].announce(n.w.sign(large))
	if n.w.run(300 * ms); len(heardOf[*wire.Pull](all...)) == 0 {
		t.Error("it has not pulled the next block")
	}
}

func TestAThinNodeMakesDoWithItsPeersOnlyWhileTheySupplyItOnTime(t *testing.T) {
	for name, betray := range map[string]func(n *node, all []*puppet){
		"they withhold": func(n *node, all []*puppet) {
			for range 6 {
				b := n.w.sign(large)
				all[0].announce(b)
				all[0].supply(b.segments[0], 0, 1) // or the link would cease to seem thin once nothing crosses it
				n.w.run(interval)
			}
		},
		"they play the chain late": func(n *node, all []*puppet) {
			var blocks []*block
			for i := range 12 {
				if blocks = append(blocks, n.w.sign(large)); i >= 5 {
					all[0].hand(blocks[i-5])
				}
				n.w.run(interval)
			}
		},
	} {
		n := newWorld(t).newNode()
		n.link.Up = 1e6 / 8
		all := n.suppliers(16, 20*ms)
		if n.settle(all...); !n.Strained() {
			t.Fatal("it does not make do while it is supplied")
		}
		if betray(n, all); n.Strained() {
			t.Errorf("it makes do though %s", name)
		}
	}
}

func TestAPeerThatOnlyTakesGetsNothingOfAThinUplink(t *testing.T) {
	for uplink, served := range map[float64]bool{1.2e6 / 8: false, 100e6 / 8: true} {
		n := newWorld(t).newNode()
		n.link.Up = uplink
		all := n.suppliers(8, 20*ms)
		n.settle(all...)
		leech := n.stranger()
		for range 20 {
			n.Failed(leech.peer, "withheld")
			n.serve(large, all...)
		}
		if granted := leech.subscribe(3); (granted != 0) != served {
			t.Errorf("of %.0f bytes a second, with a score of %.1f, it got %d stripes", uplink, n.Score(leech.peer), granted.Len())
		}
	}
}
