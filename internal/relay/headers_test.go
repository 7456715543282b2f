package relay_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// forged is a header with another signature. It keeps its hash.
func forged(h *chain.Header) *chain.Header {
	raw := h.Encode()
	raw[len(raw)-40] ^= 1
	bad, err := chain.DecodeHeader(raw)
	if err != nil {
		panic(err)
	}
	return bad
}

func TestAHeaderGoesOnceToEachPeerThatHasNotDeclinedHeaders(t *testing.T) {
	n := newWorld(t).newNode()
	from, eager, lazy := n.stranger(), n.stranger(), n.stranger()
	lazy.say(&wire.Subscribe{Serial: 1, NoHeaders: true})
	b := n.w.sign()
	from.hand(b)
	from.hand(b)
	count := func(p *puppet) int { return len(heardOf[*wire.Announce](p)) }
	if count(from) != 0 || count(eager) != 1 || count(lazy) != 0 {
		t.Errorf("its sender got it %d times, an eager peer %d and a lazy one %d", count(from), count(eager), count(lazy))
	}
	n.w.await("an offer tells the lazy peer of it", 10*time.Second, func() bool {
		offers := heardOf[*wire.Offer](lazy)
		return len(offers) > 0 && offers[len(offers)-1].Weight == b.Header.Weight
	})
	for range 10 {
		lazy.say(&wire.WantHeader{})
	}
	n.w.run(3 * flight)
	if count(lazy) != 1 {
		t.Errorf("asking ten times brought it %d times", count(lazy))
	}
}

func TestOneHonestPeerRevealsTheTipThoughOthersWereAskedForHeaders(t *testing.T) {
	w := newWorld(t)
	victim, friend := w.newNode(), w.newNode()
	silent := victim.suppliers(30, 0)
	friend.dial(victim)
	w.run(5 * time.Second)
	b := w.sign()
	friend.stranger().announce(b)
	w.await("the victim has the header", 10*time.Second, func() bool { return victim.best == b.Header })
	asked := 0
	for _, p := range silent {
		if !p.subscription.NoHeaders {
			asked++
		}
	}
	if asked > 10 {
		t.Errorf("%d of 30 peers are asked to announce every header", asked)
	}
}

func TestAForgedHeaderBansItsSenderAndDoesNotHideTheTrueOne(t *testing.T) {
	n := newWorld(t).newNode()
	liar, honest, b := n.stranger(), n.stranger(), n.w.sign(tiny)
	liar.say(&wire.Announce{Header: forged(b.Header)})
	n.w.run(3 * flight)
	if liar.lies == 0 || len(heardOf[*wire.Announce](honest)) > 0 {
		t.Errorf("it counts as %d lies, and was passed on: %v", liar.lies, heardOf[*wire.Announce](honest))
	}
	honest.hand(b)
	if !n.has(b) || honest.lies > 0 {
		t.Error("the true block was refused")
	}
}

func TestOldBlocksAreNotRelayed(t *testing.T) {
	w := newWorld(t)
	old := w.sign(tiny)
	w.run(time.Hour)
	w.sign()
	n := w.newNode()
	replayer, child := n.stranger(), n.stranger()
	child.subscribe(1)
	replayer.hand(old)
	if headers, chunks := heardOf[*wire.Announce](child), heardOf[*wire.Chunk](child); len(headers)+len(chunks) > 0 || replayer.lies > 0 {
		t.Errorf("%d headers and %d chunks were passed on, and %d counted as lies", len(headers), len(chunks), replayer.lies)
	}
}

func TestANodeThatIsCatchingUpRelaysNoHeaderBelowItsCertificate(t *testing.T) {
	n := newWorld(t).newNode()
	n.certificate = &chain.Certificate{Block: chain.Ref{Height: 90}}
	retired, other := n.stranger(), n.stranger()
	retired.announce(n.w.sign())
	n.w.run(5 * flight)
	if passed := len(heardOf[*wire.Announce](other)); passed > 0 {
		t.Errorf("%d headers were passed on", passed)
	}
}

func TestBlocksAreRelayedWhateverOneClockSays(t *testing.T) {
	for name, skew := range map[string]time.Duration{"the sequencer's steps back": -time.Hour, "the sequencer's steps ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			n := newWorld(t).newNode()
			p := n.stranger()
			for _, skew := range []time.Duration{0, skew, skew, 0, 0} {
				now := n.w.now
				n.w.now = now.Add(skew)
				b := n.w.sign(tiny)
				n.w.now = now
				p.supply(b.segments[0], 0, segment.Needed) // ahead of the header, as when it is streamed
				p.announce(b)
				n.w.run(5 * flight)
				if !n.has(b) {
					t.Fatalf("block %d, signed %v from now, was dropped", b.Header.Height, skew)
				}
			}
		})
	}
}

func TestReplayingMoreHeadersThanAreRememberedFloodsNothing(t *testing.T) {
	n := newWorld(t).newNode()
	replayer, other := n.stranger(), n.stranger()
	var blocks []*block
	for range 1500 {
		blocks = append(blocks, n.w.sign())
	}
	for range 2 {
		forget(other)
		for _, b := range blocks {
			replayer.announce(b)
			n.w.run(flight)
		}
		n.w.run(flight)
	}
	if again := len(heardOf[*wire.Announce](other)); again > 0 {
		t.Errorf("%d headers were passed on again", again)
	}
}

// A true header costs as much to check as a forged one, and gets nobody banned. The
// headers here are forged only so that each check shows, as a lie.
func TestReplayedHeadersCostFewSignatureChecksAndHideNoNewOne(t *testing.T) {
	for name, c := range map[string]struct{ replayers, checks int }{"from one peer": {1, 600}, "from a crowd": {100, 4000}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			replay := &wire.Announce{Header: forged(w.sign().Header)}
			w.run(time.Hour)
			w.sign()
			n := w.newNode()
			var crowd []*puppet
			for range c.replayers {
				crowd = append(crowd, n.stranger())
			}
			for range 100 {
				for _, p := range crowd {
					for range max(20/c.replayers, 1) {
						p.say(replay)
					}
				}
				w.run(10 * ms)
			}
			b := w.sign()
			n.stranger().hand(b)
			if n.lies() > c.checks || n.best != b.Header {
				t.Errorf("%d signatures were checked in a second; the new header came through: %v", n.lies(), n.best == b.Header)
			}
		})
	}
}

func TestOnePeerCausesFewSignatureChecks(t *testing.T) {
	n := newWorld(t).newNode()
	p, b := n.stranger(), n.w.sign(tiny)
	for range 1000 {
		p.say(&wire.Announce{Header: forged(b.Header)})
		p.say(altered(b.segments[0].Chunk(0), 250))
		n.w.run(ms)
	}
	n.stranger().hand(b)
	if p.lies > 600 || !n.has(b) {
		t.Errorf("%d signatures were checked in a second; another peer's block came through: %v", p.lies, n.has(b))
	}
}

func TestACrowdSharesOneBudgetOfSignatureChecks(t *testing.T) {
	n := newWorld(t).newNode()
	b := n.w.sign(tiny)
	replay := &wire.Announce{Header: forged(b.Header)}
	var crowd []*puppet
	for range 100 {
		crowd = append(crowd, n.stranger())
	}
	honest := n.stranger()
	for range 300 {
		for _, p := range crowd {
			p.say(replay)
		}
		n.w.run(10 * ms)
	}
	honest.hand(b)
	if n.lies() > 10_000 || !n.has(b) {
		t.Errorf("%d signatures were checked in three seconds; an honest peer's block came through: %v", n.lies(), n.has(b))
	}
}

func TestFewThinPeersAreAskedForTheHeadersOfAFastChain(t *testing.T) {
	asked := func(uploadKbps uint32) (count int) {
		n := newWorld(t).newNode()
		peers := n.suppliers(20, 0)
		for _, p := range peers {
			p.offer.UploadKbps = uploadKbps
		}
		for range 60 {
			b := n.w.sign(tiny)
			for _, p := range peers {
				p.relay(b)
			}
			n.w.run(150 * time.Millisecond)
		}
		for _, p := range peers {
			if !p.subscription.NoHeaders {
				count++
			}
		}
		return count
	}
	if wide, thin := asked(100_000), asked(1000); wide != 6 || thin != 2 {
		t.Errorf("%d are asked where uplinks are wide, and %d where they are thin", wide, thin)
	}
}

func TestAThinPublisherAnnouncesToEveryPeerThatDoesNotFollow(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 1e6 / 8
	peers := n.suppliers(30, 0)
	for _, p := range peers[20:] {
		p.offer.Following = false
		p.sendOffer()
	}
	n.w.run(time.Second)
	n.publish(n.w.sign(tiny))
	n.w.run(2 * flight)
	for i, p := range peers[20:] {
		if len(heardOf[*wire.Announce](p)) == 0 {
			t.Errorf("peer %d has not had the header", 20+i)
		}
	}
}

func TestANodeThatIsCatchingUpRelaysNoSegmentBelowItsCertificate(t *testing.T) {
	for height, want := range map[uint64]bool{1: true, 90: false} {
		n := newWorld(t).newNode()
		b := n.w.sign(tiny)
		n.certificate = &chain.Certificate{Block: chain.Ref{Height: b.Header.Height + height - 1}}
		retired, child := n.stranger(), n.stranger()
		child.subscribe(1)
		retired.hand(b)
		if passed := len(heardOf[*wire.Chunk](child)); (passed > 0) != want {
			t.Errorf("with a certificate at height %d, %d chunks were passed on", height, passed)
		}
	}
}

// It fails only under the race detector.
func TestABlockMayBeSubmittedWhileItIsBeingAssembled(t *testing.T) {
	n := newWorld(t).newNode()
	b, peer := n.w.sign(tiny), n.stranger()
	n.PublishSegment(b.segments[0])
	peer.say(&wire.Announce{Header: b.Header})
	for range 10_000 {
		if n.w.run(ms / 10); n.jobs > 0 {
			n.publishHeader(b)
			n.w.run(flight)
			return
		}
	}
	t.Fatal("the block was never assembled")
}
