package fetch_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/wire"
)

// crowd connects peers that send only what the test gives them.
func (w *world) crowd(n *node, count int) (crowd []*node) {
	for range count {
		hostile := w.holder(nil)
		hostile.tamper = func(wire.Message, sender) {}
		hostile.dial(n)
		crowd = append(crowd, hostile)
	}
	w.run(time.Second)
	return crowd
}

func (n *node) say(m wire.Message) { n.host.Call(func() { n.Env.Send(n.peers[0], m) }) }

func TestACrowdsClaimsShareOneRateOfSignatureChecks(t *testing.T) {
	w := newWorld(t, 202)
	trunk := w.grow(nil, 50, kb)
	orphan := w.grow(nil, 1, kb)[0]
	n, honest := w.holder(tip(trunk)), w.holder(nil)
	crowd := w.crowd(n, 200)
	for range 50 {
		for _, hostile := range crowd {
			hostile.say(&wire.Status{Best: orphan.Header})
		}
		w.run(100 * time.Millisecond)
	}
	if n.checked == 0 || n.checked > 2200 {
		t.Errorf("%d signatures were checked in 5 s", n.checked)
	}
	next := w.grow(tip(trunk), 1, kb)
	honest.publish(append(trunk, next...))
	honest.dial(n)
	w.reach(tip(next), time.Second, n)
}

// Each claim leads on to one of the peer before, so a search that goes through all
// claims for each step takes their number squared.
func TestClaimsThatAreChainedBackwardsDoNotHangAPlan(t *testing.T) {
	const claimers, archives = 200, 40
	w := newWorld(t, 1+claimers+archives)
	blocks := w.grow(nil, 200, 100*kb)
	n := w.holder(nil)
	n.host.Call(func() {
		for _, b := range blocks {
			n.stages.OfferHeaders(b.Header)
		}
	})
	for range archives {
		archive := w.add(model.Start{Head: tip(blocks)})
		archive.tamper = func(m wire.Message, send sender) { attacks[4].tamper(archive, m, send) }
		archive.dial(n)
	}
	for i := range uint64(claimers) {
		var spans []wire.Span
		for j := range uint64(wire.MaxSpans) {
			spans = append(spans, wire.Span{First: (j+1)*claimers - i, Last: (j+1)*claimers - i})
		}
		claimer := w.holder(tip(blocks))
		claimer.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				m = &wire.Status{Best: status.Best, Blocks: spans}
			}
			send(m)
		}
		claimer.dial(n)
		w.run(time.Millisecond) // so that they join in order
	}
	began, limit := time.Now(), testmark.Within(t, 20*time.Second)
	// This takes a hundredth of the limit, which only tells a hang from a plan.
	for range 400 {
		w.run(10 * time.Millisecond)
		if limit.Err() != nil {
			t.Fatalf("planning has taken %v", time.Since(began))
		}
	}
}

func TestHoldersInAPrivateNetworkAreNeitherTakenFromAStrangerNorNamedToOne(t *testing.T) {
	private, public := netip.MustParseAddrPort("10.0.0.1:22"), netip.MustParseAddrPort("20.0.0.1:7400")
	w := newWorld(t, 3)
	blocks := w.grow(nil, 5, kb)
	n, stranger, neighbour := w.holder(nil), w.holder(nil), w.holder(tip(blocks))
	asked := false
	stranger.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Holders); ok {
			asked = true
			send(&wire.Holders{ID: answer.ID, Holders: []wire.Holder{{Address: wire.Address{ID: wire.PeerID{1}, At: private}}}})
		}
	}
	stranger.dial(n)
	w.run(time.Second)
	n.peers[0].Remote = public
	n.host.Call(func() { n.stages.OfferHeaders(tip(blocks)) })
	w.run(20 * time.Second)
	if !asked || len(n.sought) > 0 {
		t.Errorf("it searched: %v, and dialled %v", asked, n.sought)
	}
	neighbour.dial(n)
	w.reach(tip(blocks), 20*time.Second, n)
	n.peers[1].Remote = private
	n.host.Call(func() {
		if named := n.fetcher.Holders(1, n.peers[0]); len(named) > 0 {
			t.Errorf("the stranger is told of %v", named)
		}
	})
}

// The transport goes by that when a crowd has filled the memory for answers.
func TestAPeerIsCreditedWithTheBytesThatWereVerified(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 3, 100*kb)
	n := w.holder(blocks[0].Header)
	n.dial(w.holder(tip(blocks)))
	w.reach(tip(blocks), time.Minute, n)
	if got := n.peers[0].Supplied; got < 200*kb || got > 210*kb {
		t.Errorf("two blocks of 100 KB count as %d bytes", got)
	}
}
