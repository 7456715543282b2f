package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// leadFalsely has a near peer claim to lead a full link. It gives a block now and then, so that the node does not starve.
func (w *thinNetwork) leadFalsely(p *node) {
	claimToLead(p, true)
	refuse := p.tamper
	var nextAt time.Duration
	p.tamper = func(m wire.Message, send sender) {
		if m.Kind() == wire.KindPayloads && w.net.Now() >= nextAt {
			nextAt = w.net.Now() + 5*time.Second
			send(m)
			return
		}
		refuse(m, send)
	}
}

func TestBugAFalseLeaderDoesNotKeepAFollowerWithoutUDPBehindForMinutes(t *testing.T) {
	w := newThinNetwork(t, 6)
	w.moveAway(w.peers[1:])
	for _, p := range w.n.peers {
		p.TCP = true
	}
	w.turnLean()
	w.leadFalsely(w.peers[0])
	if first, later := w.pass(time.Minute), w.pass(3*time.Minute); later > 7*time.Second {
		t.Errorf("it was %v behind in the first minute, and %v later", first, later)
	}
}

// misledFollower has a false leader, and far peers of which all but one feign losses.
func misledFollower(t *testing.T, loss float64) *thinNetwork {
	w := newThinNetwork(t, 6)
	w.interval = time.Second
	w.moveAway(w.peers[1:])
	w.turnLean()
	w.leadFalsely(w.peers[0])
	var feign func()
	feign = func() {
		w.lose(w.peers[2:], loss)
		w.n.After(20*time.Millisecond, feign)
	}
	w.n.host.Call(feign)
	return w
}

func TestBugAFalseLeaderAndFeignedLossesDoNotKeepAFollowerBehindAtAll(t *testing.T) {
	testmark.KnownBug(t, "B292")
	w := misledFollower(t, 0.2)
	w.pass(30 * time.Second)
	if lag := w.pass(time.Minute); lag > 10*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

func TestBugAFalseLeaderAndFeignedLossesKeepAFollowerBehindOnlyOnce(t *testing.T) {
	testmark.Slow(t)
	w := misledFollower(t, 0.2)
	if first, later := w.pass(3*time.Minute), w.pass(10*time.Minute); later > 10*time.Second {
		t.Errorf("it was %v behind in the first three minutes, and %v later", first, later)
	}
}

// With such losses the node backs off too, until it has waited for too long.
func TestBugHeavyFeignedLossesKeepAFollowerBehindOnlyOnce(t *testing.T) {
	testmark.Slow(t)
	w := misledFollower(t, 0.5)
	if first, later := w.pass(3*time.Minute), w.pass(10*time.Minute); later > 10*time.Second {
		t.Errorf("it was %v behind in the first three minutes, and %v later", first, later)
	}
}
