package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// distantEnv has the room of the default budget. One peer has a link of 1.5 times the rate of
// full blocks, and acknowledges a round trip later. The others never read.
type distantEnv struct {
	*bench
	distant   *machine.Peer
	roundTrip time.Duration
	freeAt    time.Time // of its link
	held      map[*machine.Peer]int
	total     int
	taken     int
	decoys    int // answers that each of the others takes at once, before it stops reading
	answers   map[*machine.Peer]int
}

const fullBlockTime = 2 * time.Second

var fullBody = chain.BodyOf(make([]byte, 1_000_000))

func (e *distantEnv) Link() machine.Link {
	return machine.Link{Up: 1e9, BulkHeld: e.total, BulkLimit: 64 << 20}
}

func (e *distantEnv) BulkHeld(p *machine.Peer) int              { return e.held[p] }
func (e *distantEnv) Queued(p *machine.Peer, _ wire.Stream) int { return e.held[p] }

func (e *distantEnv) ReadPayloads(_ []wire.Want, _ int, done func([]*chain.Body, []*chain.Diff)) {
	e.After(0, func() { done([]*chain.Body{fullBody}, nil) })
}

func (e *distantEnv) Send(p *machine.Peer, m wire.Message) {
	e.carry(p, wire.Size(m), m.Kind() == wire.KindPayloads)
}

func (e *distantEnv) SendExcerpt(p *machine.Peer, x wire.Excerpt) { e.carry(p, len(x.Bytes), x.Last()) }

func (e *distantEnv) carry(p *machine.Peer, size int, endsAnswer bool) {
	if p != e.distant && e.answers[p] < e.decoys {
		if endsAnswer {
			e.answers[p]++
			e.After(0, func() { e.ask(p, 1, true) })
		}
		return
	}
	e.held[p] += size
	e.total += size
	if p != e.distant {
		return
	}
	wait := max(e.freeAt.Sub(e.now), 0) + fullBlockTime*2/3*time.Duration(size)/time.Duration(len(fullBody.Bytes()))
	e.freeAt = e.now.Add(wait)
	e.After(wait+e.roundTrip, func() {
		e.held[p] -= size
		e.total -= size
		if endsAnswer {
			e.taken++
			e.ask(p, 1, true)
		}
	})
}

// blocksAtADistance is how many full blocks the peer gets while the chain grows by some.
func blocksAtADistance(roundTrip time.Duration, crowd, blocks int) int {
	return blocksBesideDecoys(roundTrip, crowd, blocks, 0)
}

func blocksBesideDecoys(roundTrip time.Duration, crowd, blocks, decoys int) int {
	e := &distantEnv{bench: newBench(Config{}), distant: peerAt(255), roundTrip: roundTrip, held: map[*machine.Peer]int{}}
	e.decoys, e.answers = decoys, map[*machine.Peer]int{}
	e.Server = New(e, e, e.bench, Config{})
	for host := range crowd {
		e.ask(peerAt(host), 1, true)
	}
	e.run(time.Second)
	e.ask(e.distant, 1, true)
	e.ask(e.distant, 1, true)
	e.run(time.Duration(blocks) * fullBlockTime)
	return e.taken
}

func TestADistantPeerOutrunsTheChainIfThePoolHasRoomOrItsReserveIsEnough(t *testing.T) {
	const blocks = 30
	for roundTrip, crowd := range map[time.Duration]int{600 * time.Millisecond: 0, 200 * time.Millisecond: 60} {
		if got := blocksAtADistance(roundTrip, crowd, blocks); got <= blocks {
			t.Errorf("at %v, beside %d others, it got %d blocks while the chain grew by %d", roundTrip, crowd, got, blocks)
		}
	}
}

func TestPeersThatNeverReadDoNotHoldADistantOneBelowTheChainsRate(t *testing.T) {
	const blocks = 30
	if got := blocksAtADistance(600*time.Millisecond, 60, blocks); got <= blocks {
		t.Errorf("it got %d blocks while the chain grew by %d", got, blocks)
	}
}

func TestPeersThatReadAndThenStopDoNotHoldADistantOneBelowTheChainsRate(t *testing.T) {
	testmark.KnownBug(t, "B140")
	const blocks = 30
	if got := blocksBesideDecoys(600*time.Millisecond, 60, blocks, 2); got <= blocks {
		t.Errorf("it got %d blocks while the chain grew by %d", got, blocks)
	}
}

func TestPeersThatReadAndThenStopLeaveADistantOneItsReserve(t *testing.T) {
	if got := blocksBesideDecoys(600*time.Millisecond, 60, 30, 2); got < 18 {
		t.Errorf("it got %d blocks while the chain grew by 30", got)
	}
}
