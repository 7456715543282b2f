package freshness

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

func nonces(hops uint8) *wire.Nonces { return &wire.Nonces{Digest: chain.Hash{1}, Hops: hops} }

// behindLiars has a starting node two hops from a live relay, whose fastest ways to the publisher all lie.
// Each hop has others that keep asking, so that paths grow on the way.
func behindLiars(t *testing.T, lie func() func(wire.Message, func(wire.Message))) (w *world, publisher, near, victim *node) {
	w = newWorld(t)
	publisher, relay, near := w.live(), w.live(), w.live()
	for range 2 {
		connect(relay, publisher, time.Millisecond).lying(lie())
	}
	connect(relay, publisher, 10*latency)
	line(relay, near)
	w.produce(publisher, 3, 2*time.Second)
	for range 3 {
		line(w.add(1000), relay)
		line(w.add(1000), near)
	}
	victim = w.starting()
	line(victim, near)
	return w, publisher, near, victim
}

func TestLiarsThatDeliverHeadersFirstDoNotKeepAProofAway(t *testing.T) {
	type lie = func(wire.Message, func(wire.Message))
	var w *world
	hold := func(m wire.Message, send func(wire.Message)) {
		if m.Kind() == wire.KindNonces {
			send(m)
		} else {
			w.After(time.Minute, func() { send(m) })
		}
	}
	for name, liar := range map[string]func() lie{
		"drop":                               func() lie { return drop },
		"hold back":                          func() lie { return hold },
		"too long for the relay to extend":   func() lie { return padTo(wire.MaxNoncePath - 2) },
		"too long only for the hop after it": func() lie { return padTo(wire.MaxNoncePath - 4) },
	} {
		var publisher, victim *node
		w, publisher, _, victim = behindLiars(t, liar)
		if w.produce(publisher, 3, 2*time.Second); !victim.proved() {
			t.Errorf("%s: no proof after three blocks", name)
		}
	}
}

func TestARelayRemembersWhoAnswered(t *testing.T) {
	w := newWorld(t)
	publisher, relay := w.live(), w.live()
	connect(relay, publisher, time.Millisecond).lying(drop)
	connect(relay, publisher, time.Millisecond).lying(drop)
	line(publisher, relay, w.starting())
	w.produce(publisher, 10, 2*time.Second)
	later := w.starting()
	line(relay, later)
	if w.produce(publisher, 1, time.Second); !later.proved() || !relay.ends[2].Proves {
		t.Error("the next node to start had to wait as well")
	}
}

func TestDigestsThatKeepChangingLoseNoSlowAnswerAndTakeBoundedRoom(t *testing.T) {
	w := newWorld(t)
	publisher, relay, victim := w.live(), w.live(), w.starting()
	up := connect(relay, publisher, 30*time.Second)
	line(relay, victim)
	connect(w.live(), relay, latency).churn(maxHops)
	if w.produce(publisher, 2, time.Minute); !victim.proved() {
		t.Error("an answer that took a minute was lost")
	}
	w.run(20 * time.Minute)
	if len(relay.trees) > maxTrees || up.sentBytes > 40_000 {
		t.Errorf("the relay holds %d trees, and has sent %d bytes", len(relay.trees), up.sentBytes)
	}
}

func TestAPeerThatKeepsAskingIsSentLittleAndDelaysNobody(t *testing.T) {
	w := newWorld(t)
	publisher, relay := w.live(), w.live()
	connect(relay, publisher, latency).lying(padTo(shortPath))
	greedy := connect(w.live(), relay, latency)
	greedy.churn(maxHops)
	w.produce(publisher, 300, 100*time.Millisecond)
	if sent := greedy.far.sentBytes; sent == 0 || sent > 33*answerBytesPerSecond {
		t.Errorf("it was sent %d bytes in 30 s", sent)
	}
	n := w.starting()
	line(n, relay)
	if w.produce(publisher, 2, 100*time.Millisecond); !n.proved() {
		t.Error("another node had to wait")
	}
}

func TestAFalsePathProvesNothingAndIsBlamed(t *testing.T) {
	for name, spoil := range map[string]func(*world, *wire.NoncePath){
		"nothing":          func(*world, *wire.NoncePath) {},
		"an old header":    func(w *world, m *wire.NoncePath) { m.Header = w.sign(chain.Challenge{}) },
		"another path":     func(_ *world, m *wire.NoncePath) { m.Path = []chain.Hash{{2}} },
		"hidden finality":  func(_ *world, m *wire.NoncePath) { m.Final = chain.Ref{} },
		"a lower height":   func(_ *world, m *wire.NoncePath) { m.Final.Height-- },
		"another's header": func(w *world, m *wire.NoncePath) { m.Header = m.Header.Fields.Sign(w.keys.FinalityKey) },
	} {
		w := newWorld(t)
		n := w.starting()
		m := &wire.NoncePath{Digest: n.trees[0].root, Final: chain.Ref{Height: 5, Hash: chain.Hash{5}}, Path: []chain.Hash{{1}}}
		m.Header = w.sign(ChallengeOf(RootOf(m.Digest, m.Path), m.Final))
		spoil(w, m)
		connect(w.live(), n, latency).send(m)
		if w.run(time.Second); n.proved() != (name == "nothing") || n.proved() == (len(n.blamed) > 0) {
			t.Errorf("with %s: proved %v, and blamed %v", name, n.proved(), n.blamed)
		}
	}
}

func TestAPathThatIsNoNewsIsNotChecked(t *testing.T) {
	w := newWorld(t)
	n := w.add(2)
	liar := connect(w.live(), n, latency)
	m := wire.NoncePath{Digest: n.trees[0].root, Path: make([]chain.Hash, shortPath+1)}
	m.Header = w.sign(ChallengeOf(RootOf(m.Digest, m.Path), m.Final))
	liar.send(&m)
	m.Header = m.Header.Fields.Sign(w.keys.FinalityKey) // which a check would show
	liar.send(&m)
	m.Digest, m.Path = chain.Hash{1}, nil
	liar.send(&m)
	if w.run(time.Second); len(n.proofs) != 1 || len(n.blamed) > 0 {
		t.Errorf("%d proofs, and blamed %v", len(n.proofs), n.blamed)
	}
}

func TestAKeyThatFinalityHasRetiredProvesNothing(t *testing.T) {
	for final, proves := range map[uint64]bool{8: true, 9: false, 500: false} {
		w := newWorld(t)
		next := chain.Sequencer{FromHeight: 10, PublicKey: chain.Bytes(w.keys.FinalityKey.Public().(ed25519.PublicKey))}
		w.keys.Genesis.Sequencers = append(w.keys.Genesis.Sequencers, next)
		n := w.starting()
		n.final = chain.Ref{Height: final}
		thief := w.live()
		line(n, thief)
		if w.produce(thief, 3, time.Second); n.proved() != proves {
			t.Errorf("with block %d final, proved: %v", final, n.proved())
		}
	}
}

func starved(n *node) bool {
	length, _ := n.Starved()
	return length > 0
}

func TestANodeAndItsRelayAreStarvedOnlyWhileBlocksComeWithoutAProof(t *testing.T) {
	w := newWorld(t)
	publisher, relay, n := w.live(), w.live(), w.starting()
	old := connect(relay, publisher, latency)
	old.lying(drop)
	line(n, relay)
	expect := func(when string, want bool) {
		if starved(n) != want || starved(relay) != want || len(relay.blamed) > 0 {
			t.Errorf("%s: the node is starved: %v, and its relay: %v, which blamed %v", when, starved(n), starved(relay), relay.blamed)
		}
	}
	w.produce(publisher, 3, 2*time.Second)
	if !starved(n) || starved(relay) {
		t.Error("after three, the node is not starved, or the relay is before it has given all its peers a chance")
	}
	w.produce(publisher, 2, 2*time.Second)
	expect("after five", true)
	w.run(time.Minute)
	expect("once the chain has stopped", false)
	old.lying(nil)
	w.produce(publisher, 8, 2*time.Second)
	expect("after a proof", false)
}

func TestADigestThatCannotReachTheSignerStarvesNobody(t *testing.T) {
	w := newWorld(t)
	publisher, relay := w.live(), w.live()
	line(publisher, w.live(), relay)
	liar := connect(w.live(), relay, latency)
	liar.far.lie = drop
	liar.churn(1)
	if w.produce(publisher, 10, 2*time.Second); starved(relay) {
		t.Error("the relay is starved")
	}
}

func TestAPeerThatKeepsAskingTakesLittleOfAThinLink(t *testing.T) {
	w := newWorld(t)
	publisher, relay := w.live(), w.live()
	relay.rate = 500e3 / 8
	line(publisher, relay)
	greedy := connect(w.live(), relay, latency)
	greedy.churn(maxHops)
	w.produce(publisher, 300, 100*time.Millisecond)
	const packetBytes = 60
	sent := relay.ends[0].sentBytes + greedy.far.sentBytes + packetBytes*int(relay.counters.DigestsSent+relay.counters.PathsSent)
	if share := float64(sent) / 30 / relay.rate; share > 0.1 {
		t.Errorf("it took %.0f%% of the uplink", 100*share)
	}
}

func TestANodeIsNotStarvedBeforeAnyBlock(t *testing.T) {
	w := newWorld(t)
	relay, n := w.live(), w.starting()
	line(n, relay)
	if w.run(time.Minute); starved(n) || starved(relay) {
		t.Error("it is, or its relay is")
	}
}
