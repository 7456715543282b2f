package p2p

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
)

const (
	silenceTick = time.Second
	// signOfLifeBytes is far more than the probes that the kernel of a frozen program
	// acknowledges in idleTimeout, and far less than the slowest peer takes in that time.
	signOfLifeBytes = 4 << 10
)

var errSilent = errors.New("the connection fell silent")

// endIfSilent probes a quiet connection, and closes it once no frame has come and next to nothing has
// crossed it for idleTimeout. yamux's own keepalive insists on the echo, which may wait behind an answer.
func (c yamuxConn) endIfSilent() {
	ticker := time.NewTicker(silenceTick)
	defer ticker.Stop()
	crossed := c.meter.crossed()
	for silent := time.Duration(0); silent < idleTimeout; silent += silenceTick {
		if silent == keepAlive {
			go c.Ping()
		}
		select {
		case <-c.CloseChan():
			return
		case <-ticker.C:
		}
		if now := c.meter.crossed(); c.meter.heard.Swap(false) || now >= crossed+signOfLifeBytes {
			silent, crossed = 0, now
		}
	}
	c.meter.account.close(errSilent)
	c.Close()
}

// crossed counts the bytes that have come from the peer or reached it. Where the
// kernel does not say, those that it has taken stand for those that were acknowledged.
func (m *yamuxMeter) crossed() uint64 {
	if c, ok := m.Conn.(securedSocket); ok {
		if bytes, ok := crossedSocket(c.socket); ok {
			return bytes
		}
	}
	return m.in.Load() + m.out.Load()
}

// socketKeeper lets the multiplexer reach the socket that Noise hides.
type socketKeeper struct{ sec.SecureTransport }

type securedSocket struct {
	sec.SecureConn
	socket syscall.Conn
}

func (k socketKeeper) SecureInbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	c, err := k.SecureTransport.SecureInbound(ctx, socket, id)
	return securedSocket{c, socket.(syscall.Conn)}, err
}

func (k socketKeeper) SecureOutbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	c, err := k.SecureTransport.SecureOutbound(ctx, socket, id)
	return securedSocket{c, socket.(syscall.Conn)}, err
}
