package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// ledSite is a lean node that leads three near peers, which watch it. Its far peers are at the tip.
type ledSite struct {
	*thinNetwork
	far  []*node
	lead wire.Lead // the last that it sent
}

func newLedSite(t *testing.T, link machine.Link) *ledSite {
	w := &ledSite{thinNetwork: newThinNetwork(t, 9)}
	near := w.peers[:3]
	w.far, w.n.estimate = w.peers[3:], &link
	w.moveAway(w.far)
	w.turnLean()
	w.n.peerUplink = 100e6 / 8
	for _, p := range near {
		p.tamper = func(m wire.Message, send sender) {
			switch said := m.(type) {
			case *wire.Status:
				m = &wire.Status{Lean: true}
			case *wire.Have:
				return
			case *wire.Payloads:
				m = &wire.Refusal{ID: said.ID}
			}
			send(m)
		}
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m, ok := m.(*wire.Lead); ok {
				w.lead = *m
			}
		}
		p.host.Call(func() {
			p.Env.Send(p.peers[0], &wire.Status{Lean: true})
			p.Env.Send(p.peers[0], &wire.Watch{})
		})
	}
	if w.pass(15 * time.Second); w.lead.Serial == 0 {
		t.Fatal("it does not lead")
	}
	return w
}

// The chain has 64 KB a second, and a leader has one point more than it would otherwise.
func TestALeadersFitnessIsWhatItHasDeliveredAndWhatItsNearPeersCanUse(t *testing.T) {
	const wide = 100e6 / 8
	for want, link := range map[uint8]machine.Link{
		2: {Up: wide, Down: wide, Drained: 90 * kb},
		3: {Up: wide, Down: wide},
	} {
		if got := newLedSite(t, link).lead.Fitness; got != want {
			t.Errorf("with %+v its fitness is %d, and not %d", link, got, want)
		}
	}
}

func TestALeaderThatIsFarBehindAsksWithoutInvitationsAndOldestFirst(t *testing.T) {
	w := newLedSite(t, machine.Link{Up: 100e6 / 8, Down: 100e6 / 8})
	var skipped, requests int
	for _, p := range w.far {
		p.estimate = &machine.Link{Up: 1e6, Down: 1e6, BulkBacklog: time.Minute} // so that it invites nobody
	}
	w.pass(2 * time.Second)
	asked, tamper := w.n.stages.Head().Height, w.n.tamper
	w.n.tamper = func(m wire.Message, send sender) {
		if m, ok := m.(*wire.GetPayloads); ok {
			if requests++; m.Wants[0].Block.Height > asked+1 {
				skipped++
			}
			asked = max(asked, m.Wants[len(m.Wants)-1].Block.Height)
		}
		tamper(m, send)
	}
	lag := w.pass(30 * time.Second)
	t.Log(lag, skipped, requests)
	if lag > 8*time.Second || skipped > 0 || !w.lean {
		t.Errorf("it was %v behind, and %d of %d requests skipped a block; it is lean: %v", lag, skipped, requests, w.lean)
	}
}
