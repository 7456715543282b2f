package datagram

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

// losing has a node push to three peers that it has dialled, and fifteen that have dialled it. So many of each lose half.
// The rest are sent only small messages, unless they are to vouch for the uplink.
func losing(t *testing.T, dialled, others int, vouch bool) (w *world, node *Node, ends []*end) {
	w = newWorld(t)
	node = w.newNode()
	for i := range 18 {
		e, back := w.connect(node, w.newNode(), true)
		e.peer.Outbound, e.peer.RTT = i < 3, 400*time.Millisecond
		back.Allot(1)
		ends = append(ends, e)
	}
	w.run(time.Second)
	losers := slices.Concat(ends[:dialled], ends[3:3+others])
	for _, e := range losers {
		e.fate = func(r *Run) []time.Duration {
			if r.Class == Tip && w.rand.IntN(2) == 0 {
				return nil
			}
			return arrives
		}
	}
	if vouch {
		losers = ends
	}
	for _, e := range ends {
		e.send(Control, 0, 30)
	}
	pushToAll(w, node, losers, 0, 10)
	return w, node, ends
}

func pushToAll(w *world, node *Node, ends []*end, from, to uint64) {
	for number := from; number < to; number++ {
		for _, e := range ends {
			e.send(Tip, number, chunkBytes)
		}
		w.run(crowdingEvery)
		node.Measured(w.now)
	}
}

func TestAnUplinkThatOverflowsShrinksTheUpkeepUntilItIsClear(t *testing.T) {
	w, node, ends := losing(t, 3, 15, false)
	if room, limit := node.Measured(w.now).Room(), node.HandshakeLimit(w.now); room > 0.3 || limit.Rate == 0 {
		t.Errorf("it keeps %.2f of its upkeep, and answers %+v handshakes", room, limit)
	}
	for _, e := range ends {
		e.fate = func(*Run) []time.Duration { return arrives }
	}
	pushToAll(w, node, ends, 10, 100)
	if room, limit := node.Measured(w.now).Room(), node.HandshakeLimit(w.now); room != 1 || limit.Rate != 0 {
		t.Errorf("afterwards it keeps %.2f of its upkeep, and answers %+v handshakes", room, limit)
	}
}

func TestPeersThatDialledANodeCannotShrinkItsUpkeep(t *testing.T) {
	w, node, _ := losing(t, 0, 15, false)
	if crowding := node.Measured(w.now).Crowding; crowding != 0 {
		t.Errorf("it takes its uplink for crowded by %v", crowding)
	}
}

func TestOnePeerWhosePiecesComePromptlyKeepsTheUpkeepWhole(t *testing.T) {
	w, node, ends := losing(t, 3, 14, true)
	pushToAll(w, node, ends, 10, 70)
	if crowding := node.Measured(w.now).Crowding; crowding != 0 {
		t.Errorf("it takes its uplink for crowded by %v", crowding)
	}
}

func TestOneIdlePeerWithAShortRoundTripKeepsTheUpkeepWhole(t *testing.T) {
	w, node, ends := losing(t, 3, 14, false)
	near := ends[17]
	near.peer.RTT = 2 * oneWay
	for number := uint64(10); number < 70; number++ {
		near.send(Control, number, 30)
		pushToAll(w, node, ends[:17], number, number+1)
	}
	if crowding := node.Measured(w.now).Crowding; crowding != 0 {
		t.Errorf("it takes its uplink for crowded by %v", crowding)
	}
}

func TestANodeThatHasDialledNobodyBelievesNoQueueThatOnePeerDoesNotMeet(t *testing.T) {
	const liars, step = 6, 10 * time.Millisecond
	for _, vouched := range []bool{false, true} {
		w := newWorld(t)
		node := w.newNode()
		if vouched {
			e, back := w.connect(node, w.newNode(), true)
			back.Allot(1)
			w.run(time.Second)
			pushToAll(w, node, []*end{e}, 0, 10)
		}
		for i := range 100 {
			queue := time.Duration(i) * step / 2
			node.up.Add(congestion.Sample{Peer: uint32(2 + i%liars), Left: w.now + time.Duration(i)*step, Queue: queue, Votes: true, Bytes: 3000, Packets: 2}, liars)
		}
		if lowered := node.up.Rate() < uplinkGuess/2; lowered == vouched {
			t.Errorf("with a prompt peer: %v, the uplink is taken for %.1f Mbit/s", vouched, node.up.Rate()*8/1e6)
		}
	}
}

func TestALinkThatLosesOnlyLargePacketsLeavesItsTunnelAndLaterTakesThem(t *testing.T) {
	w := newWorld(t)
	a, b := w.connect(w.newNode(), w.newNode(), true)
	b.Allot(1)
	a.fate = func(r *Run) []time.Duration {
		if r.DatagramBytes() > 300 {
			return nil
		}
		return arrives
	}
	for number := range uint64(10) {
		a.send(Control, number, 30)
		w.run(500 * time.Millisecond)
	}
	if !a.Direct() || a.bytes > 2*largeDatagram {
		t.Errorf("direct: %v, after %d bytes", a.Direct(), a.bytes)
	}
	a.fate = func(*Run) []time.Duration { return arrives }
	a.send(Tip, 0, chunkBytes)
	if w.run(time.Second); a.route.size() != largeDatagram {
		t.Errorf("it sends datagrams of %d bytes", a.route.size())
	}
}
