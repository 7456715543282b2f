package simnet

import "github.com/tessel-network/tessel/internal/machine"

// Probe sends one packet each way by a connection of the other transport, which never opens.
func (p *process) Probe(to *machine.Peer, done func(answered bool)) {
	h, known := p.host, p.known(to)
	if known == nil || h.Node.BlockedUDP || known.farHost.Node.BlockedUDP {
		p.After(dialTimeout, func() { done(false) })
		return
	}
	h.now = h.Now()
	c := p.newConn(known.farHost, machine.Peer{ID: to.ID, Remote: to.Remote, TCP: !to.TCP})
	c.dialled = func(_ *machine.Peer, err error) { done(err == errRefused) }
	p.After(dialTimeout, func() { c.fail(errTimeout) })
	c.pathFree = known.pathFree // a narrow path has one queue for all that crosses it
	c.signal(knock)
}

func (p *process) answerProbe(from *conn) {
	c := p.newConn(from.process.host, machine.Peer{TCP: from.tcp})
	if known := p.connectedTo(from.process.id); known != nil {
		c.pathFree = known.pathFree
	}
	c.far = from
	c.signal(refusal)
}
