package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// boast has some peers claim wide uplinks to the node.
func (w *thinNetwork) boast(peers []*node) {
	w.n.uplinks = map[wire.PeerID]float64{}
	for _, p := range peers {
		w.n.uplinks[p.host.Address().ID] = 1e9 / 8
	}
}

func refuseAll(p *node) {
	p.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Payloads); ok {
			m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
		}
		send(m)
	}
}

func TestWideUplinksThatSupplyNothingDoNotKeepALateNodeFromTurningLean(t *testing.T) {
	w := newThinNetwork(t, 12)
	w.pass(10 * time.Second)
	w.supplyLate()
	w.boast(w.peers[:6])
	for _, p := range w.peers[:6] {
		withhold(p)
		delete(w.n.served, p.host.Address().ID)
	}
	if !w.until(time.Minute, func() bool { return w.lean }) {
		t.Error("it has not turned lean")
	}
}

func TestClaimsOfWideUplinksDoNotWinEveryPlaceAsAFeeder(t *testing.T) {
	w := newThinNetwork(t, 24)
	liars, honest := w.peers[:4], w.peers[4:]
	w.pass(10 * time.Second)
	w.n.served = map[wire.PeerID]float64{honest[0].host.Address().ID: 1e9}
	w.boast(liars)
	watched := map[*node]bool{}
	for _, p := range w.peers {
		refuseAll(p)
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindWatch && len(watched) < 8 {
				watched[p] = true
			}
		}
	}
	w.until(30*time.Second, func() bool { return len(watched) == 8 })
	for _, p := range honest {
		delete(watched, p)
	}
	if !w.lean || len(watched) == len(liars) {
		t.Errorf("it is lean: %v, and began by watching %d of %d liars", w.lean, len(watched), len(liars))
	}
}

func TestFeedersThatInviteAndRefuseAreAskedEverLess(t *testing.T) {
	w := newThinNetwork(t, 8)
	for _, p := range w.peers {
		refuseAll(p)
	}
	w.until(30*time.Second, func() bool { return w.lean })
	asked := 0
	for _, p := range w.peers[:6] {
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindGetPayloads {
				asked++
			}
		}
	}
	for _, p := range w.peers[6:] {
		p.tamper = func(m wire.Message, send sender) {
			if m.Kind() == wire.KindHave {
				p.After(1200*time.Millisecond, func() { send(m) })
			} else {
				send(m)
			}
		}
	}
	w.pass(2 * time.Minute)
	asked = 0
	if lag := w.pass(2 * time.Minute); asked > 12 || lag > 6*time.Second {
		t.Errorf("six liars were asked %d times for 240 blocks, and the node was %v behind", asked, lag)
	}
	if !slices.ContainsFunc(w.peers[:6], func(p *node) bool { return w.n.failed[p.host.Address().ID] }) {
		t.Error("no liar has lost any of its score")
	}
}

func TestALeanNodeTellsItsFeedersWhatItWants(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.turnLean()
	w.pass(20 * time.Second)
	var wanted wire.Wanted
	w.peers[0].heard = func(_ *machine.Peer, m wire.Message) {
		if m, ok := m.(*wire.Watch); ok {
			wanted = m.Wanted
		}
	}
	w.pass(5 * time.Second)
	if head := w.n.stages.Head().Height; wanted.Has(head) || !wanted.Has(tip(w.blocks).Height+1) {
		t.Errorf("at height %d it wants %+v", head, wanted)
	}
}

// The liars supply enough to be believed, and never fail, since they never invite.
func TestAPeerThatSuppliesInItsTurnBecomesAFeederAmongLiarsThatNeverInvite(t *testing.T) {
	w := newThinNetwork(t, 12)
	honest, watched := w.peers[11], false
	w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
	w.moveAway([]*node{honest})
	w.turnLean()
	w.supplyLate()
	for _, p := range w.peers[:11] {
		late := p.tamper
		p.tamper = func(m wire.Message, send sender) {
			if m.Kind() != wire.KindHave {
				late(m, send)
			}
		}
		w.n.served[p.host.Address().ID] = 1e9
	}
	honest.tamper = nil
	honest.heard = func(_ *machine.Peer, m wire.Message) { watched = watched || m.Kind() == wire.KindWatch }
	if !w.until(5*time.Minute, func() bool { return watched }) {
		t.Error("it was never watched")
	}
}

func TestAWatcherThatSuppliesHasMoreTurnsAndNewcomersStillHaveSome(t *testing.T) {
	w := newWatched(t, 11)
	var newcomers []*watcher
	for range 10 {
		p, _ := w.watch(w.take)
		newcomers = append(newcomers, p)
	}
	partner, seen := w.watch(w.take)
	w.supplier.served[seen.ID] = 1e6
	for _, p := range append(newcomers, partner) {
		p.begin()
	}
	w.run(40 * time.Second)
	least := slices.MinFunc(newcomers, func(a, b *watcher) int { return a.invitations - b.invitations }).invitations
	if partner.invitations < 30 || least < 5 {
		t.Errorf("of room for 160, the supplier had %d invitations, and a newcomer %d", partner.invitations, least)
	}
}

func TestWatchersThatOnlyTakeGetALittleOfALeanNodesThinUplink(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.n.estimate = &machine.Link{Up: 5 * 32 * kb, Down: 1e6}
	w.turnLean()
	w.pass(20 * time.Second)
	taken := 0
	for i, p := range w.peers {
		watch := &wire.Watch{Wanted: wire.Wanted{First: 1 << 40}}
		w.n.served[p.host.Address().ID] = 1e6
		if i >= 4 {
			withhold(p)
			watch, w.n.served[p.host.Address().ID] = &wire.Watch{}, 0
			p.heard = func(from *machine.Peer, m wire.Message) {
				if have, ok := m.(*wire.Have); ok && have.Bytes > 0 {
					taken++
					p.Env.Send(from, &wire.GetPayloads{ID: 1 << 40, Wants: []wire.Want{{Block: w.blocks[0].Header.Ref(), Body: true, Diff: true}}})
				}
			}
		}
		p.host.Call(func() { p.Env.Send(p.peers[0], watch) })
	}
	if w.pass(time.Minute); taken < 15 || taken > 60 {
		t.Errorf("they took %d blocks of an uplink with room for 300", taken)
	}
}

// The liars supply while the honest peer fails, so its bar grows, and then they stop.
func TestALeanNodeGetsBackToAnOnlyHonestPeerThatItHasBarred(t *testing.T) {
	testmark.Slow(t)
	w := newThinNetwork(t, 8)
	honest, liars := w.peers[0], w.peers[1:]
	w.turnLean()
	withhold(honest)
	for _, p := range liars {
		w.trail(p, 1)
	}
	bars := 0
	honest.heard = func(_ *machine.Peer, m wire.Message) {
		if m, ok := m.(*wire.Watch); ok && m.Off {
			bars++
		}
	}
	w.pass(4 * time.Minute)
	honest.tamper = nil
	for _, p := range liars {
		withhold(p)
	}
	first := w.pass(30 * time.Second)
	if lag := w.pass(time.Minute); lag > 2*time.Second || bars < 2 {
		t.Errorf("after %d bars it was %v behind, and then %v", bars, first, lag)
	}
}
