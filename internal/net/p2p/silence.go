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

// endIfSilent probes a quiet connection, and closes it once no data has come and next to nothing has
// left it for idleTimeout. yamux's own keepalive insists on the echo, which may wait behind an answer.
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
		now, heard := c.meter.crossed(), c.meter.heard.Swap(false)
		if heard || now.segments != crossed.segments || now.bytes >= crossed.bytes+signOfLifeBytes {
			silent, crossed = 0, now
		}
	}
	c.meter.account.close(errSilent)
	c.Close()
}

// crossing counts what has crossed a TCP connection.
type crossing struct {
	bytes     uint64 // that have come from the peer in order, or reached it
	segments  uint32 // with data that have come, in any order, copies included
	unordered uint32 // of those, the ones that had to wait behind a lost one

	sentBytes    uint64 // of data, repeats included
	sentSegments uint32 // acknowledgements included
}

// crossed asks the kernel. Where that does not say, the bytes that
// it has taken stand for those that were acknowledged.
func (m *yamuxMeter) crossed() crossing {
	if c, ok := m.Conn.(securedSocket); ok {
		if counts, ok := crossedSocket(c.socket); ok {
			return counts
		}
	}
	return crossing{bytes: m.in.Load() + m.out.Load()}
}

// countUnordered counts the TCP segments that have come behind a lost one, and notes when the last did.
func (c *conn) countUnordered() int64 {
	if c.yamux == nil {
		return 0
	}
	if count := c.yamux.crossed().unordered; count > c.unordered {
		c.unordered, c.peer.UnorderedAt = count, c.network.Now()
	}
	return int64(c.unordered)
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
