package simnet

import (
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// AutoNAT's request and response cross the connection, and are not repeated if a queue drops
// them. The dial-back is not a connection of its own: it takes a fixed time, and the bytes of
// its handshake travel with the response.

const (
	// dialBackRoundTrips are a handshake, the choice of the protocol, and the nonce.
	dialBackRoundTrips = 3
	// dialRequestTimeout is when libp2p gives up on an answer.
	dialRequestTimeout = 15 * time.Second
)

// dialBack is one request. The server reads at, and sets outcome before it responds.
type dialBack struct {
	at      netip.AddrPort
	outcome machine.DialBack
	done    func(machine.DialBack) // nil once it has been called
}

func (d *dialBack) end(outcome machine.DialBack) {
	if done := d.done; done != nil {
		d.done = nil
		done(outcome)
	}
}

func (p *process) ServeDialBacks(policy machine.DialBackPolicy) { p.dialBacks = policy }

func (p *process) AskDialBack(server *machine.Peer, at netip.AddrPort, done func(machine.DialBack)) {
	d := &dialBack{at: at, done: done}
	p.After(dialRequestTimeout, func() { d.end(machine.DialBackUnanswered) })
	if c := p.known(server); c != nil {
		c.sendDialBack(dialRequest, d, 0)
	}
}

func (c *conn) sendDialBack(kind trainKind, d *dialBack, handshakeBytes int64) {
	if c.state == open {
		t := c.newTrain(kind)
		t.dialBack = d
		c.transmit(t, int(signalBytes[kind]+handshakeBytes))
	}
}

// dialBack serves a request.
func (c *conn) dialBack(d *dialBack) {
	p := c.process
	if !c.known || p.dialBacks == nil || !p.dialBacks.MayDialBack(&c.peer, d.at) {
		c.sendDialBack(dialResponse, d, 0)
		return
	}
	outcome, took, bytes := machine.DialBackFailed, dialTimeout, signalBytes[hello]
	if p.host.net.listeners[d.at] == c.farHost && !c.farHost.Node.NAT {
		outcome, took, bytes = machine.DialBackArrived, dialBackRoundTrips*2*c.delay, bytes+signalBytes[finished]
	}
	p.After(took, func() {
		d.outcome = outcome
		p.dialBacks.DialledBack(wire.Address{ID: c.peer.ID, At: d.at}, outcome == machine.DialBackArrived)
		c.sendDialBack(dialResponse, d, bytes)
	})
}
