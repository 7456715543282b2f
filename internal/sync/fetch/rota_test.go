package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// refuseAndRedial has a peer answer "not held" in place of one kind of answer, just before that
// would be a timeout. It then dials again, which clears its record.
func refuseAndRedial(liar, victim *node, kind wire.Kind) {
	liar.tamper = func(m wire.Message, send sender) {
		var id uint64
		switch m := m.(type) {
		case *wire.Headers:
			id = m.ID
		case *wire.Payloads:
			id = m.ID
		case *wire.Snapshot:
			id = m.ID
		}
		if m.Kind() != kind {
			send(m)
			return
		}
		p := liar.peers[len(liar.peers)-1]
		liar.After(900*time.Millisecond, func() { send(&wire.Refusal{ID: id}) })
		liar.After(950*time.Millisecond, func() { liar.Close(p) })
		liar.After(time.Second, func() { liar.Seek(victim.host.Address()) })
	}
	liar.dial(victim)
}

// The honest peer is an archive, so every liar looks like a better choice.
func TestPeersThatRefuseSlowlyAndDialAgainHideNoKindOfData(t *testing.T) {
	const liars = 20
	for name, kind := range map[string]wire.Kind{"headers": wire.KindHeaders, "blocks": wire.KindPayloads} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2+liars)
			head := tip(w.grow(nil, 8, kb))
			n := w.holder(nil)
			for range liars {
				refuseAndRedial(w.holder(head), n, kind)
			}
			w.run(2 * time.Second)
			w.add(model.Start{Head: head}).dial(n)
			t.Log(w.reach(head, 2*time.Minute, n))
		})
	}
	t.Run("state", func(t *testing.T) {
		w := newWorld(t, 2+liars)
		n, state := w.importer()
		for range liars {
			refuseAndRedial(w.exporter(evenly), n, wire.KindSnapshot)
		}
		w.run(2 * time.Second)
		honest := w.exporter(evenly)
		honest.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				status.Archive = true
			}
			send(m)
		}
		honest.dial(n)
		state.finish(w, 2*time.Minute)
	})
}

func TestAPeerThatHasMissedItsTurnGetsAnotherAmongPeersThatKeepDiallingAgain(t *testing.T) {
	const liars = 20
	w := newWorld(t, 2+liars)
	head := tip(w.grow(nil, 8, kb))
	n, honest := w.holder(nil), w.add(model.Start{Head: head})
	for range liars {
		refuseAndRedial(w.holder(head), n, wire.KindHeaders)
	}
	honest.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Headers); ok {
			m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
		}
		send(m)
	}
	honest.dial(n)
	w.run(time.Minute)
	honest.tamper = nil
	w.reach(head, 2*time.Minute, n)
}

// Otherwise liars could have the node go through the whole queue again and again, by behaving for a minute.
func TestAPeerThatHasBroughtANodeToTheTipKeepsItsTurnForTheNextTime(t *testing.T) {
	const liars = 30
	w := newWorld(t, 2+liars)
	first := w.grow(nil, 8, kb)
	second := w.grow(tip(first), 8, kb)
	n, honest := w.holder(nil), w.add(model.Start{Head: tip(first)})
	all := []*node{honest}
	for range liars {
		liar := w.holder(tip(first))
		liar.tamper = func(m wire.Message, send sender) {
			if answer, ok := m.(*wire.Headers); ok {
				liar.After(900*time.Millisecond, func() { send(&wire.Refusal{ID: answer.ID}) })
				return
			}
			send(m)
		}
		liar.dial(n)
		all = append(all, liar)
	}
	w.run(2 * time.Second)
	honest.dial(n)
	w.reach(tip(first), 2*time.Minute, n)
	w.run(3 * time.Minute)
	for _, peer := range all {
		peer.host.Call(func() {
			for _, b := range second {
				peer.stages.OfferBlock(b)
			}
		})
	}
	n.host.Call(func() {
		for _, p := range n.peers {
			n.fetcher.Announced(p, tip(second))
		}
	})
	t.Log(w.reach(tip(second), 10*time.Second, n))
}

func TestAReplayedHeaderThatIsLighterThanTheHeadCausesNoRequest(t *testing.T) {
	w := newWorld(t, 2)
	trunk := w.grow(nil, 10, kb)
	lost, head := w.grow(tip(trunk), 2, kb), tip(w.grow(tip(trunk), 5, kb))
	n := w.holder(head)
	n.dial(w.holder(head))
	n.host.Call(func() { n.stages.OfferHeaders(tip(lost)) })
	w.run(time.Minute)
	if requests := n.fetcher.Status().Counters.Requests; requests > 0 {
		t.Errorf("it sent %d requests", requests)
	}
}

// The branch has lost only in that nobody has it, so the node must go on asking.
func TestHeavyHeadersThatNobodyCanLinkCostLittle(t *testing.T) {
	w := newWorld(t, 2)
	trunk := w.grow(nil, 500, kb)
	head := tip(w.grow(tip(trunk), 100, kb))
	n := w.holder(head)
	n.host.SetLink(scenario.Link{Down: 10e6, Up: 10e6})
	for range 30 {
		// Each names a parent at the head's height.
		heavy := tip(w.grow(tip(trunk), 101, 1))
		n.host.Call(func() { n.stages.OfferHeaders(heavy) })
	}
	n.dial(w.holder(head))
	w.run(10 * time.Minute)
	before := n.fetcher.Status().Counters.Requests
	w.run(10 * time.Minute)
	if requests := n.fetcher.Status().Counters.Requests - before; requests == 0 || requests > 100 {
		t.Errorf("it sent %d requests in the second ten minutes", requests)
	}
	if again := n.received(wire.KindHeaders); again > 0 {
		t.Errorf("it was sent %d bytes of headers that it had saved", again)
	}
}
