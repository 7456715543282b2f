package simnet

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func (p *probe) outside() wire.Address {
	return wire.Address{ID: p.host.id, At: mapped(p.host.at)}
}

func (p *probe) expect(from *probe) { p.host.Call(func() { p.env.ExpectPunch(from.outside(), nil) }) }

func (p *probe) punch(to *probe) {
	p.host.Call(func() { p.env.Punch(to.outside(), new(machine.Peer), func(*machine.Peer, error) {}) })
}

func TestAPunchGetsOnlyThroughAHoleThatIsOpenForIt(t *testing.T) {
	n, p := build(t, "network: {punchable: 1}\nnodes: [{role: sequencer}, {count: 4, nat: 1}, {name: tcp, nat: 1, blocked_udp: 1}]", Options{})
	target, expected, stranger, late, noUDP := p[1], p[2], p[3], p[4], p[5]
	target.expect(expected)
	target.expect(late)
	target.expect(noUDP)
	expected.punch(target)
	stranger.punch(target)
	noUDP.punch(target)
	n.RunUntil(n.Now() + machine.PunchWindow)
	late.punch(target)
	n.RunUntil(n.Now() + 2*dialTimeout)
	if len(target.peers) != 1 || len(expected.peers) != 1 {
		t.Fatalf("the target has %d peers and the node that it expected %d, want one each", len(target.peers), len(expected.peers))
	}
	if in, out := target.peers[0], expected.peers[0]; !in.Punched || in.Outbound || !out.Punched || !out.Outbound {
		t.Errorf("the two ends are %+v and %+v", in, out)
	}
}

func TestAPairThatCannotPunchNeverCan(t *testing.T) {
	n, p := build(t, "network: {punchable: 0.7}\nnodes: [{role: sequencer}, {count: 401, nat: 1}]", Options{})
	hub, spokes := p[1], p[2:]
	for _, s := range spokes {
		hub.expect(s)
		s.punch(hub)
	}
	n.RunUntil(n.Now() + 6*time.Second)
	first := len(hub.peers)
	if first < 250 || first > 310 {
		t.Errorf("%d of 400 punches worked, want about 280", first)
	}
	for _, s := range spokes {
		s.expect(hub)
		hub.punch(s)
	}
	n.RunUntil(n.Now() + 6*time.Second)
	if len(hub.peers) != first {
		t.Errorf("trying again in the other direction took the hub from %d peers to %d", first, len(hub.peers))
	}
}

// grantAll is a machine.DialBackPolicy.
type grantAll struct{}

func (grantAll) MayDialBack(*machine.Peer, netip.AddrPort) bool { return true }
func (grantAll) DialledBack(wire.Address, bool)                 {}

func TestADialBackArrivesUnlessThereIsNATOrNoServer(t *testing.T) {
	n, p := build(t, "nodes: [{role: sequencer}, {count: 3}, {name: closed, nat: 1}]", Options{})
	server, refuser := p[0], p[1]
	server.host.Call(func() { server.env.ServeDialBacks(grantAll{}) })
	for _, c := range []struct {
		client, server *probe
		want           machine.DialBack
	}{{p[2], server, machine.DialBackArrived}, {p[3], refuser, machine.DialBackUnanswered}, {p[4], server, machine.DialBackFailed}} {
		var got []machine.DialBack
		env := c.client.env
		c.client.host.Call(func() {
			env.Dial(c.server.host.Address(), func(peer *machine.Peer, _ error) {
				env.After(time.Second, func() { env.AskDialBack(peer, c.client.host.at, func(o machine.DialBack) { got = append(got, o) }) })
			})
		})
		n.RunUntil(n.Now() + 2*dialRequestTimeout)
		if len(got) != 1 || got[0] != c.want {
			t.Errorf("the outcomes are %v, want %v", got, c.want)
		}
	}
}
