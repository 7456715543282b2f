package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func TestStripesThatLoseTheirRootAreOfferedNoMore(t *testing.T) {
	const lost = 24
	m := newMesh(t, plain)
	all := m.nodes[1:]
	m.follow(all, 10)
	m.nodes[0].tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok && c.Chunk.Index() < lost {
			return nil
		}
		return message
	}
	offers, rumours := 0, 0
	for _, n := range all {
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if offer, ok := message.(*wire.Offer); ok {
				offers++
				b := n.relay.find(offer.Block)
				for stripe, ready := range offer.Ready[:lost] {
					if b.arrived[stripe] >= b.doneAt && int(slices.Max(offer.Ready)-ready)*int(offer.UnitMs) > 100 {
						rumours++
					}
				}
			}
			return message
		}
	}
	if m.follow(all, 1); rumours > 0 || offers == 0 {
		t.Errorf("in %d offers, %d stripes that never came are said to come early", offers, rumours)
	}
}

func TestASourceUploadsMoreWhileItsPeersStarveAndOnlyThen(t *testing.T) {
	m := newMesh(t, "{count: 40}")
	all, source := m.nodes[1:], m.nodes[0].relay
	m.follow(all, 25)
	usual := source.budget()
	if source.source.extra > 0 {
		t.Fatalf("it is boosted by %.2f in peace", source.source.extra)
	}
	m.nodes[0].tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok && c.Chunk.Index() >= coding.Needed*3/4 {
			m.nodes[0].After(350*time.Millisecond, func() { m.nodes[0].Env.Send(to, message) })
			return nil
		}
		return message
	}
	if m.follow(all, 6); source.budget() < usual*3/2 {
		t.Errorf("its budget went from %d to %d", usual, source.budget())
	}
}

func TestABoostEasesMoreSlowlyAfterARelapse(t *testing.T) {
	var b boost
	lasts := func() (blocks int) {
		for range 4 {
			b.adapt(true)
		}
		for ; b.extra > 0; blocks++ {
			b.adapt(false)
		}
		return blocks
	}
	if first, second := lasts(), lasts(); first > 20 || second < 5*first {
		t.Errorf("the first boost lasted %d blocks, and the second %d", first, second)
	}
}

func TestChunksThatAreHeldBackEarnNoStanding(t *testing.T) {
	m := newMesh(t, "{name: honest, count: 12}, {name: fast, count: 18, links: [{down: 1Gbit}]}")
	honest, dawdlers := m.nodes[1:13], m.nodes[13:]
	isHonest := func(p *machine.Peer) bool {
		return slices.ContainsFunc(honest, func(n *node) bool { return n.host.Address().ID == p.ID })
	}
	m.follow(honest, 10)
	trusted := stripesFrom(dawdlers, honest)
	for _, n := range dawdlers {
		n.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
			if message.Kind() != wire.KindChunk || !isHonest(to) {
				return message
			}
			n.After(450*time.Millisecond, func() { n.Env.Send(to, message) })
			return nil
		}
	}
	m.follow(honest, 12)
	if left := stripesFrom(dawdlers, honest); left > trusted/8 {
		t.Errorf("the dawdlers keep %d of %d subscriptions", left, trusted)
	}
	if total(honest, func(n *node) int { return len(n.failures) }) < len(honest)*len(dawdlers)/3 {
		t.Error("dawdling cost few scores")
	}
}

func TestNeighboursThatPullEveryBlockRunOutOfShares(t *testing.T) {
	m := newMesh(t, plain)
	victim, leeches := m.nodes[1], m.nodes[10:]
	m.follow(m.nodes[1:], 8)
	for _, n := range leeches {
		n.intercept = func(from *machine.Peer, message wire.Message) bool {
			if have, ok := message.(*wire.Have); ok && from.ID == victim.host.Address().ID && have.Need == wire.Done {
				n.Env.Send(from, &wire.Pull{Block: have.Block, Chunks: coding.Everything()})
			}
			return false
		}
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if have, ok := message.(*wire.Have); ok {
				return &wire.Have{Block: have.Block, Chunks: have.Chunks, Need: wire.Short}
			}
			return message
		}
	}
	m.follow(m.nodes[1:10], 4)
	pulled, b := 0, victim.relay.find(m.last.Header.Hash())
	for x := range b.others {
		pulled += x.wanted.Len()
	}
	if shares := pulled - b.favours; pulled == 0 || shares > 3*pullsForgiven*len(leeches) {
		t.Errorf("%d chunks were pulled as of right", shares)
	}
}

func TestAThinSourceSendsTheWholeBlockOnceBeforeAnyOfItTwice(t *testing.T) {
	m := newMesh(t, "{role: sequencer, links: [{down: 100Mbit}]}, {count: 30}")
	source := m.nodes[0]
	m.follow(m.nodes[1:], 3)
	var sent coding.Set
	early := 0
	source.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok && sent.Len() < coding.Total {
			if sent.Has(c.Chunk.Index()) {
				early++
			}
			sent.Add(c.Chunk.Index())
		}
		return message
	}
	roots := source.relay.source.roots
	if m.follow(m.nodes[1:], 1); early > coding.Total/8 || source.relay.Status().Granted == 0 {
		t.Errorf("%d second copies went among the first", early)
	}
	moved := 0
	for stripe, l := range source.relay.source.roots {
		if l != roots[stripe] {
			moved++
		}
	}
	if moved > rootMovesPerBlock {
		t.Errorf("%d roots moved", moved)
	}
}

// A source that has just started has dialled few peers, and anyone can be calling it then.
func TestCallersKeepNoRootsOnceTheSourceHasPeersOfItsOwn(t *testing.T) {
	s := newStage(t, 40)
	for _, l := range s.puppets {
		l.peer.Outbound = false
	}
	s.do(s.deal)
	for _, l := range s.puppets[:leastRoots] {
		l.peer.Outbound = true
	}
	for range coding.Total / rootMovesPerBlock {
		s.do(s.deal)
	}
	if kept := slices.DeleteFunc(s.source.roots[:], func(l *link) bool { return l.peer.Outbound }); len(kept) > 0 {
		t.Errorf("they keep %d", len(kept))
	}
}

func TestAFamineIsAnsweredInTheNextBlockWithoutBeingAskedAndThenForgotten(t *testing.T) {
	m := newMesh(t, "{count: 40}")
	all, source := m.nodes[1:], m.nodes[0]
	m.follow(all, 22)
	unasked := func() int { return source.relay.find(m.last.Header.Hash()).pledged - source.relay.Status().Granted }
	usual := unasked()
	source.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok && c.Chunk.Index() >= coding.Needed*3/4 {
			source.After(700*time.Millisecond, func() { source.Env.Send(to, message) })
			return nil
		}
		return message
	}
	m.follow(all, 1)
	source.tamper = nil
	if m.follow(all, 1); unasked() < usual+coding.Total {
		t.Errorf("it pushed %d chunks unasked, and usually does %d", unasked(), usual)
	}
	if m.follow(all, 2+maxScatter/scatterEasing); source.relay.source.scatter > 0 {
		t.Errorf("it still scatters %d", source.relay.source.scatter)
	}
}

func TestASourceHearsOfAFamineFromCallersWhenThePeersThatItChoseLie(t *testing.T) {
	s := newStage(t, 12)
	for i, l := range s.puppets {
		l.peer.Outbound = i < leastRoots
	}
	for _, begging := range []int{starvingPeers - 1, starvingPeers, 0} {
		whole := s.sign(chain.MaxPayloadBytes, nil)
		s.last = whole
		s.do(func() { s.Publish(whole) })
		if scatter := s.source.scatter; (scatter > 0) != (begging == 0) {
			t.Fatalf("it scatters %d", scatter)
		}
		b := s.find(whole.Header.Hash())
		s.claim(b, s.puppets[:leastRoots]...)
		for _, l := range s.puppets[leastRoots:][:begging] {
			s.hear(l, &wire.Pull{Block: b.header.Hash(), Chunks: coding.First(1)})
		}
		s.run(2 * time.Second)
	}
}
