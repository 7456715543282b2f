package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/model"
)

func TestWhatNobodyCanSupplyStarvesNothingElse(t *testing.T) {
	for name, lure := range map[string]func(w *world) []*chain.Header{
		"headers whose parents are lost": func(w *world) (orphans []*chain.Header) {
			for range 3 {
				orphans = append(orphans, tip(w.grow(nil, 30, 100)))
			}
			return orphans
		},
		"a heavier chain whose payloads are lost": func(w *world) (headers []*chain.Header) {
			for _, b := range w.grow(nil, 50, 100) {
				headers = append(headers, b.Header)
			}
			return headers
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2)
			head := tip(w.grow(nil, 40, 20_000))
			honest, n := w.holder(head), w.add(model.Start{History: 1e6})
			headers := lure(w)
			n.host.Call(func() { n.stages.OfferHeaders(headers...) })
			n.dial(honest)
			t.Log(w.reach(head, time.Minute, n))
		})
	}
}

func TestOrphansThatLeadNowhereDoNotStarveCatchUp(t *testing.T) {
	w := newWorld(t, 2)
	trunk := w.grow(nil, 50, kb)
	held := w.grow(tip(trunk), 40, kb)
	n := w.holder(tip(trunk))
	for range 3 {
		orphan := tip(w.grow(trunk[45].Header, 5, kb))
		n.host.Call(func() { n.stages.OfferHeaders(orphan) })
	}
	n.dial(w.holder(tip(held)))
	w.reach(tip(held), 30*time.Second, n)
}

func TestReplayingTheHeadersOfAStoppedChainHoldsUpNoBlockAboveThem(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 60, kb)
	w.run(time.Minute)
	n, supplier := w.holder(blocks[0].Header), w.holder(tip(blocks))
	n.dial(supplier)
	for _, b := range blocks[1:4] {
		n.host.Call(func() {
			n.replayed = b.Header.Hash()
			n.fetcher.Announced(new(machine.Peer), b.Header)
		})
		w.run(time.Second)
	}
	if !n.saved[tip(blocks).Hash()] {
		t.Errorf("the head is at %d, and the last block has not been fetched", n.stages.Head().Height)
	}
}

func TestAFloodOfClaimsCausesFewSignatureChecks(t *testing.T) {
	w := newWorld(t, 2)
	trunk := w.grow(nil, 5, kb)
	n, hostile := w.holder(tip(trunk)), w.holder(nil)
	hostile.tamper = func(wire.Message, sender) {}
	n.dial(hostile)
	w.run(time.Second)
	for _, b := range w.grow(tip(trunk), 500, 1) {
		hostile.host.Call(func() { hostile.Env.Send(hostile.peers[0], &wire.Status{Best: b.Header}) })
		w.run(4 * time.Millisecond)
	}
	if n.checked == 0 || n.checked > 50 {
		t.Errorf("%d signatures were checked in 2 s", n.checked)
	}
}

func TestAPeerThatClaimsAndDeniesIsAskedEverLessAndOneThatWithholdsLosesScore(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 50, kb)
	n, denier, withholder := w.holder(nil), w.holder(tip(blocks)), w.holder(tip(blocks))
	denier.tamper = func(m wire.Message, send sender) { attacks[3].tamper(denier, m, send) }
	withholder.tamper = func(m wire.Message, send sender) { attacks[1].tamper(withholder, m, send) }
	n.dial(denier, withholder)
	w.run(30 * time.Second)
	if refusals := n.fetcher.Status().Counters.Refusals; refusals == 0 || refusals > 30 {
		t.Errorf("%d requests were refused", refusals)
	}
	if !n.failed[withholder.host.Address().ID] || len(n.liars) > 0 {
		t.Errorf("%d peers lost score, and %d were called liars", len(n.failed), len(n.liars))
	}
}

func TestAPeerThatWakesIsNotAskedFirstForTheBlockThatItLastLacked(t *testing.T) {
	const longestRest, rounds = 8 * time.Second, 12
	w := newWorld(t, 2)
	head := tip(w.grow(nil, 1, kb))
	n, honest := w.holder(head), w.holder(head)
	n.dial(honest)
	for round := range time.Duration(rounds) {
		withheld, held := w.grow(head, 1, kb), w.grow(head, 2, kb)
		n.host.Call(func() { n.stages.OfferHeaders(tip(withheld)) })
		w.run(time.Minute + round*time.Second) // the peer's rests grow to their longest
		honest.publish(held)
		n.host.Call(func() { n.stages.OfferHeaders(held[0].Header, held[1].Header) }) // as the relay would
		head = tip(held)
		t.Log(w.reach(head, longestRest+time.Second, n))
	}
}

// With two, each rest of the peer's could end in a toss between them and the block that it had.
func TestSeveralBlocksThatNobodyHasDoNotHideOneThatAPeerHas(t *testing.T) {
	const stall, longestRest, rounds, rivals = 2 * time.Second, 8 * time.Second, 12, 4
	w := newWorld(t, 2)
	head := tip(w.grow(nil, 1, kb))
	n, honest := w.holder(head), w.holder(head)
	n.dial(honest)
	for round := range time.Duration(rounds) {
		var siblings []*chain.Block
		for range rivals + 1 {
			siblings = append(siblings, w.grow(head, 1, kb)...)
		}
		slices.SortFunc(siblings, func(a, b *chain.Block) int {
			if b.Header.Beats(a.Header) {
				return -1
			}
			return 1
		})
		held := siblings[:1] // which all the others beat
		for _, withheld := range siblings[1:] {
			n.host.Call(func() { n.stages.OfferHeaders(withheld.Header) })
		}
		w.run(time.Minute + round*time.Second) // the peer's rests grow to their longest
		honest.publish(held)
		n.host.Call(func() { n.stages.OfferHeaders(tip(held)) })
		t.Log(w.reach(tip(held), stall+longestRest+time.Second, n))

		next := w.grow(tip(held), 1, kb) // which outweighs the rivals
		honest.publish(next, n)
		head = tip(next)
		w.reach(head, time.Minute, n)
	}
}
