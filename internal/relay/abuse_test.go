package relay

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// These attacks send nothing forged, and break no rule of the protocol.

// shout sends a message to every neighbour.
func (n *node) shout(m wire.Message) {
	n.host.Call(func() {
		for l := range n.relay.neighbours {
			n.Env.Send(l.peer, m)
		}
	})
}

func TestReplayingMoreHeadersThanAreRememberedFloodsNothing(t *testing.T) {
	m := newMesh(t, "{count: 4}")
	replayer, victim := m.nodes[4], m.nodes[1]
	var burst []*chain.Header
	for range rememberedHeaders + 8 {
		burst = append(burst, m.sign(100, nil).Header)
	}
	replay := func() int64 {
		before := victim.host.Traffic.SentByKind[wire.KindAnnounce]
		for _, h := range burst {
			replayer.shout(&wire.Announce{Header: h})
			m.run(40 * time.Millisecond)
		}
		m.run(keepBlock)
		return victim.host.Traffic.SentByKind[wire.KindAnnounce] - before
	}
	if first, again := replay(), replay(); first == 0 || again > 0 {
		t.Errorf("a node passed on %d bytes of headers when they were new, and %d when they were replayed", first, again)
	}
}

func TestHeadersThatAreOldToTheLedgerAreNotNewsToAFreshRelay(t *testing.T) {
	m := newMesh(t, "{count: 2}")
	old, victim := m.sign(100, nil).Header, m.nodes[1]
	m.run(2 * (newsWithinMs + backlogLeadMs) * time.Millisecond)
	victim.best = m.sign(100, nil).Header // learnt by catching up with a chain that has stopped
	m.nodes[2].shout(&wire.Announce{Header: old})
	if m.run(500 * time.Millisecond); victim.relay.find(old.Hash()) != nil {
		t.Error("an old header was taken up, which holds back the download of all above it")
	}
}

func TestAFloodOfOldHeadersCostsFewSignatureChecksAndHidesNoNewOne(t *testing.T) {
	m := newMesh(t, "{count: 1}")
	old, victim, checked := m.sign(100, nil).Header, m.nodes[1], 0
	m.run(2 * newsWithinMs * time.Millisecond)
	m.follow(m.nodes[1:], 1)
	victim.relay.config.Announced = func(*machine.Peer, *chain.Header) { checked++ }
	for range 1000 {
		m.nodes[0].shout(&wire.Announce{Header: old})
		m.run(10 * time.Millisecond)
	}
	if checked > 25 {
		t.Errorf("%d were checked in 10 s", checked)
	}
	m.follow(m.nodes[1:], 1)
}

func TestASourceStillSeedsWhatIsAnnouncedBackToIt(t *testing.T) {
	m := newMesh(t, "{count: 5}")
	m.follow(m.nodes[1:], 3)
	backlog := []*chain.Block{m.sign(chain.MaxPayloadBytes, nil), m.sign(chain.MaxPayloadBytes, nil), m.sign(chain.MaxPayloadBytes, nil), m.sign(1000, nil)}
	spy := m.nodes[5] // it has asked the source for its newest header
	spy.host.Call(func() {
		for l := range spy.relay.neighbours {
			if l.peer.ID == m.nodes[0].host.Address().ID {
				spy.After(10*time.Millisecond, func() { spy.Send(l.peer, &wire.Announce{Header: backlog[3].Header}) })
			}
		}
	})
	if m.publish(m.nodes[1:5], backlog...) == time.Hour {
		t.Error("the block was never relayed")
	}
}

func TestEchoingANodesOwnChunksEarnsNothing(t *testing.T) {
	m := newMesh(t, "{count: 6}")
	honest, parrot := m.nodes[1:6], m.nodes[6]
	parrot.tamper = func(*machine.Peer, wire.Message) wire.Message { return nil }
	parrot.intercept = func(from *machine.Peer, message wire.Message) bool {
		if have, ok := message.(*wire.Have); ok && have.Need == wire.Done {
			for _, c := range m.encoded[have.Block][:20] {
				parrot.Env.Send(from, &wire.Chunk{Block: have.Block, Chunk: c})
			}
		}
		return true
	}
	m.publish(honest, m.sign(1000, nil))
	for _, n := range honest {
		for l := range n.relay.neighbours {
			if l.peer.ID == parrot.host.Address().ID && l.earned() > 0 {
				t.Errorf("it is trusted with %d stripes, and is served as one who reciprocates", l.earned())
			}
		}
	}
}

func TestRevokingStripesJustBeforeEachBlockLosesThem(t *testing.T) {
	m := newMesh(t, tempting)
	honest, fickle := m.nodes[1:21], m.nodes[21:]
	settled := m.follow(honest, 10)
	trusted, last := stripesFrom(fickle, honest), settled
	for _, n := range fickle {
		n.intercept = func(from *machine.Peer, message wire.Message) bool {
			if s, ok := message.(*wire.Subscribe); ok {
				n.Send(from, (*wire.Grant)(s))
			}
			return message.Kind() == wire.KindSubscribe
		}
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if offer, ok := message.(*wire.Offer); ok {
				lie := *offer
				lie.Ready, lie.Spare, lie.Load = make([]byte, coding.Total), 100, 0
				return &lie
			}
			return message
		}
	}
	for range 8 {
		for _, n := range fickle {
			n.host.Call(func() {
				for l := range n.relay.neighbours {
					l.child.stripes = coding.Set{}
				}
			})
			n.shout(&wire.Grant{})
		}
		last = m.follow(honest, 1)
	}
	if left := stripesFrom(fickle, honest); left > trusted/4 {
		t.Errorf("they had %d subscriptions and keep %d; a block took %v, and now takes %v", trusted, left, settled, last)
	}
}

func TestBlocksAreStillRelayedAfterTheSignersClockStepsBack(t *testing.T) {
	m := newMesh(t, "{count: 3}")
	m.follow(m.nodes[1:], 1)
	for range 3 {
		b := m.sign(1000, func(f *chain.Fields, _ *[coding.Total][]byte) {
			f.Parent, f.TimeMs = m.last.Header.Hash(), f.TimeMs-10*newsWithinMs
		})
		if m.publish(m.nodes[1:], b) == time.Hour {
			t.Fatalf("block %d was taken for old", m.height)
		}
	}
}

func TestChunksOfAnImpossibleLengthDoNotBookTheUplink(t *testing.T) {
	m := newMesh(t, "{count: 8}")
	m.follow(m.nodes[1:], 5)
	huge := m.sign(1000, func(f *chain.Fields, _ *[coding.Total][]byte) { f.BodyLen = 1<<32 - 1 }).Header
	m.nodes[8].shout(&wire.Announce{Header: huge})
	for _, c := range m.encoded[huge.Hash()] {
		m.nodes[8].shout(&wire.Chunk{Block: huge.Hash(), Chunk: c})
	}
	m.run(time.Second)
	for i, n := range m.nodes {
		if booked := n.relay.uplink.freeAt.Sub(n.Now()); booked > 0 {
			t.Errorf("node %d will send nothing for %v", i, booked)
		}
	}
}

func TestABacklogIsNewsEvenIfItsEndIsKnownFirst(t *testing.T) {
	m := newMesh(t, "{count: 3}")
	m.follow(m.nodes[1:], 1)
	first := m.sign(1000, nil)
	m.run(maxBacklog * 2 * time.Second)
	end := m.sign(1000, nil)
	for _, n := range m.nodes {
		n.best = end.Header
	}
	if m.publish(m.nodes[1:], first, end) == time.Hour {
		t.Error("its beginning was taken for old")
	}
}
