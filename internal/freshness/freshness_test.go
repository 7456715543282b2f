package freshness

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheHashesAreThoseOfTheSpecification(t *testing.T) {
	all := func(b byte) chain.Hash { return chain.Hash(bytes.Repeat([]byte{b}, 32)) }
	root := RootOf(all(2), []chain.Hash{all(1), all(0xff)})
	challenge := ChallengeOf(root, chain.Ref{Height: 7, Hash: all(3)})
	want := fmt.Appendf(nil, "The root is `%x`, and the challenge `%x`.", root[:], challenge[:])
	if page, err := os.ReadFile("../../docs/protocol/freshness.md"); !bytes.Contains(page, want) {
		t.Errorf("the page lacks %q: %v", want, err)
	}
}

func TestEveryLeafHasAPathToTheRoot(t *testing.T) {
	var leaves []*request
	for count := 1; count <= 70; count++ {
		leaves = append(leaves, &request{digest: chain.Hash{byte(count * 37)}})
		ls := levelsOf(leaves)
		for i, r := range leaves {
			if path := ls.path(i); RootOf(r.digest, path) != ls.root() || 1<<len(path) >= 2*count {
				t.Fatalf("leaf %d of %d has the path %v", i, count, path)
			}
		}
	}
}

func TestALoneNodeIsProvedByTheFirstBlockThatCarriesItsChallenge(t *testing.T) {
	for _, signingTakes := range []time.Duration{0, time.Second, 10 * time.Minute} {
		w := newWorld(t)
		n, started := w.starting(), w.now
		n.final = chain.Ref{Height: 7, Hash: chain.Hash{7}}
		challenge := n.Challenge()
		n.final = chain.Ref{Height: 8}
		w.every(100*time.Millisecond, func() { n.Challenge() }) // as anyone may
		w.run(signingTakes)
		n.submit(w.sign(chain.Challenge{}))
		n.submit(w.sign(chain.Challenge{1}))
		n.submit(w.sign(challenge))
		if want := (proof{w.tip, chain.Ref{Height: 7, Hash: chain.Hash{7}}, started, w.now}); len(n.proofs) != 1 || n.proofs[0] != want {
			t.Errorf("after %v the proofs are %v", signingTakes, n.proofs)
		}
	}
}

func TestAnAgedChallengeNamesThePresentFinalityAndCoversNoYoungNonce(t *testing.T) {
	const age = 10 * time.Second
	w := newWorld(t)
	standby, n := w.live(), w.starting()
	connect(standby, n, latency)
	if w.run(age - time.Second); standby.AgedChallenge(age) != (chain.Challenge{}) {
		t.Error("it shows one too soon")
	}
	w.run(age)
	standby.final = chain.Ref{Height: 7}
	standby.submit(w.sign(standby.AgedChallenge(age)))
	if w.run(time.Second); len(n.proofs) != 1 || n.proofs[0].final != standby.final || n.proofs[0].at.Sub(n.proofs[0].drawn) < age {
		t.Error("the proofs are", n.proofs)
	}
}

func TestAChallengeFromAnEarlierRunProvesNothing(t *testing.T) {
	w := newWorld(t)
	earlier, n := w.starting().Challenge(), w.starting()
	n.Challenge()
	if n.submit(w.sign(earlier)); n.proved() {
		t.Error("it was proved")
	}
}

func TestABlockProvesTheNodeWhoseChallengeItCarriesWhereverItIsSubmitted(t *testing.T) {
	w := newWorld(t)
	a, b := w.starting(), w.starting()
	line(a, b)
	w.run(time.Second)
	b.submit(w.sign(a.Challenge()))
	if w.run(time.Second); !a.proved() || !b.proved() {
		t.Errorf("proved: %v and %v", a.proved(), b.proved())
	}
}

// mesh makes starting nodes in a ring with chords.
func mesh(w *world, count int) {
	for range count {
		w.starting()
	}
	for i, n := range w.nodes {
		connect(n, w.nodes[(i+1)%count], latency)
		connect(n, w.nodes[(i+5)%count], 3*latency)
	}
}

func TestTheFirstBlockProvesANetworkWhichThenFallsSilent(t *testing.T) {
	w := newWorld(t)
	mesh(w, 24)
	w.produce(w.nodes[0], 1, 400*time.Millisecond)
	for i, n := range w.nodes {
		if !n.proved() || len(n.blamed) > 0 {
			t.Errorf("node %d: proved %v, and blamed %v", i, n.proved(), n.blamed)
		}
	}
	w.produce(w.nodes[0], 10, 2*time.Second)
	before := w.sent()
	w.produce(w.nodes[0], 30, 2*time.Second)
	if more := w.sent() - before; more > 0 || w.nodes[0].Challenge() != (chain.Challenge{}) || w.timers.Len() > 0 {
		t.Errorf("live nodes sent %d messages and set %d timers, and the challenge is %v", more, w.timers.Len(), w.nodes[0].Challenge())
	}
}

func TestAnEchoDiesOutAlthoughNoBlockComes(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.live(), w.live(), w.live()
	line(a, b, c, a)
	connect(w.live(), a, latency).send(nonces(255))
	w.run(time.Hour)
	if sent := w.sent(); sent < 3 || sent > 7*maxHops {
		t.Errorf("one digest caused %d messages", sent)
	}
}

func TestAnEchoDiesOutAmongNodesThatEachHeardTheTipFromTheNext(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.live(), w.live(), w.live()
	line(a, b, c, a)
	h := w.sign(chain.Challenge{})
	a.Announced(a.links[1].peer, h)
	b.Announced(b.links[2].peer, h)
	c.Announced(c.links[2].peer, h)
	connect(w.live(), a, latency).send(nonces(1))
	w.run(time.Minute)
	before := w.sent()
	if w.run(time.Hour); w.sent() > before {
		t.Errorf("%d messages were sent after the first minute", w.sent()-before)
	}
}

func TestANodeIsProvedHoweverFarItIsFromTheSigner(t *testing.T) {
	for _, distance := range []int{maxHops, maxHops + 1, 3 * maxHops} {
		w := newWorld(t)
		for range distance {
			w.live()
		}
		line(w.nodes...)
		w.produce(w.nodes[0], 3, 2*time.Second)
		n := w.starting()
		line(w.nodes[distance-1], n)
		if w.produce(w.nodes[0], 10, 2*time.Second); !n.proved() {
			t.Errorf("a node %d hops away has no proof", distance)
		}
	}
}

func TestARestartedNodeIsProvedInTimeAtAnyPaceOfBlocks(t *testing.T) {
	for _, interval := range []time.Duration{100 * time.Millisecond, 2 * time.Second, time.Minute} {
		w := newWorld(t)
		for range 12 {
			w.live()
		}
		line(w.nodes...)
		w.produce(w.nodes[0], 3, interval)
		last, started := w.nodes[11], w.now
		n := w.starting()
		line(last, n)
		w.produce(w.nodes[0], 6, interval)
		if !n.proved() || n.proofs[0].at.Sub(started) > interval+300*time.Millisecond || n.proofs[0].at.Sub(n.proofs[0].drawn) > 2*maxRedraw {
			t.Errorf("with a block every %v, a node that started at %v has the proofs %v", interval, started, n.proofs)
		}
	}
}

func TestNoncesFollowANewPublisher(t *testing.T) {
	w := newWorld(t)
	old, next := w.live(), w.live()
	line(old, w.live(), w.live(), next)
	w.produce(old, 3, 2*time.Second)
	n := w.starting()
	line(n, old)
	if w.produce(next, 2, 200*time.Millisecond); !n.proved() {
		t.Error("the new publisher's second block did not prove it")
	}
}

func TestANodeThatAProofDoesNotSatisfyGoesOnWithNewNonces(t *testing.T) {
	w := newWorld(t)
	publisher, n := w.live(), w.add(5)
	line(publisher, n)
	w.produce(publisher, 10, 2*time.Second)
	if !n.proved() {
		t.Fatalf("it has %d proofs", len(n.proofs))
	}
	for i := 1; i < len(n.proofs); i++ {
		if !n.proofs[i].drawn.After(n.proofs[i-1].drawn) {
			t.Errorf("proof %d is of no new nonce", i)
		}
	}
}

func TestOneRestartDoesNotWakeNodesOffItsWay(t *testing.T) {
	w := newWorld(t)
	publisher, relay, bystander := w.live(), w.live(), w.live()
	line(relay, publisher, bystander)
	w.produce(publisher, 3, 2*time.Second)
	n := w.starting()
	line(n, relay)
	if w.produce(publisher, 10, 2*time.Second); !n.proved() || bystander.ends[0].far.sentBytes > 0 {
		t.Errorf("proved: %v; the bystander was sent %d bytes", n.proved(), bystander.ends[0].far.sentBytes)
	}
}

func TestTheNodeOfAStandbyThatSubmitsTheLeadersBlocksPassesNoncesOn(t *testing.T) {
	w := newWorld(t)
	leader, standby := w.starting(), w.starting()
	line(leader, standby)
	commit := func() {
		w.run(time.Second)
		leader.submit(w.sign(leader.Challenge()))
		standby.submit(w.tip)
		w.run(time.Second)
	}
	for range 5 {
		commit()
	}
	n := w.starting()
	line(n, standby)
	if commit(); !n.proved() {
		t.Error("the next block did not prove it")
	}
}

// A wrong clock at the signer has every node ask. Their digests merge on the way, so the signer's node hears only from its own peers.
func TestAFleetThatAsksAgainCostsTheSignerLittle(t *testing.T) {
	testmark.Long(t)
	const fleet, dials = 4000, 8
	w, chance := newWorld(t), rand.New(rand.NewPCG(1, 2))
	signer := w.live()
	for i := 1; i <= fleet; i++ {
		n := w.live()
		for _, other := range chance.Perm(i)[:min(i, dials)] {
			connect(n, w.nodes[other], latency+time.Duration(chance.IntN(50))*time.Millisecond)
		}
	}
	w.produce(signer, 2, 2*time.Second)
	for _, n := range w.nodes[1:] {
		n.needs, n.counters.Proofs = 1, 1 // it had one at its start
		n.Recheck()
	}
	w.produce(signer, 2, 2*time.Second)
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return !n.proved() }); i >= 0 {
		t.Errorf("node %d has no proof after two blocks", i)
	}
	bytes := 0
	for _, e := range signer.ends {
		bytes += e.sentBytes + e.far.sentBytes
	}
	t.Logf("%d bytes passed between the signer's node and its %d peers; the fleet sent %d messages", bytes, len(signer.ends), w.sent())
	if bytes > 5000*len(signer.ends) {
		t.Fail()
	}
}
