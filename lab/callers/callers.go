// Package callers holds hostile loads for a node's RPC port: for each method and
// each layer beneath it, the request that costs the node most for its bytes.
package callers

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// Load is one way of abusing the port.
type Load struct {
	Name  string
	About string
	// Connections is how many it keeps open. Each that ends is dialled again.
	Connections int

	// abuse uses one connection until it fails, or has done its harm.
	abuse func(ctx context.Context, c net.Conn)
}

// Target says where a load goes and where it comes from.
type Target struct {
	// Address is the port. It must be on loopback.
	Address netip.AddrPort
	// Hosts is how many loopback addresses the connections come from. Zero leaves
	// the choice to the system, which makes them look like every other local caller.
	Hosts int
	// BytesPerSecond caps what the load sends, and what it reads, so that it does not simply fill a link.
	// Zero is 500 Mbit/s.
	BytesPerSecond int
}

// Traffic is what a load has sent and received.
type Traffic struct {
	Connections   int64
	SentBytes     int64
	ReceivedBytes int64
}

const (
	// redialPause keeps a load that is being turned away from using up the local ports.
	redialPause = 10 * time.Millisecond
	// defaultBytesPerSecond is half of the fastest link in the reference network.
	defaultBytesPerSecond = 500e6 / 8
	// largestWrite is above every load's message.
	largestWrite = 2 << 20
)

// Run applies the load for a time, or until ctx ends.
func (l Load) Run(ctx context.Context, target Target, duration time.Duration) (Traffic, error) {
	if !target.Address.Addr().IsLoopback() {
		return Traffic{}, fmt.Errorf("%s is not on loopback, and hostile loads go nowhere else", target.Address)
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	limit := float64(cmp.Or(target.BytesPerSecond, defaultBytesPerSecond))
	counts := counters{sending: tokenbucket.NewLimiter(limit, largestWrite), reading: tokenbucket.NewLimiter(limit, largestWrite)}
	var running sync.WaitGroup
	for i := range l.Connections {
		var dialer net.Dialer
		if target.Hosts > 0 {
			host := i % target.Hosts
			dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 250, byte(host/250), byte(1+host%250))}
		}
		running.Go(func() {
			for ctx.Err() == nil {
				l.connect(ctx, &dialer, target.Address, &counts)
				time.Sleep(redialPause)
			}
		})
	}
	running.Wait()
	return Traffic{counts.connections.Load(), counts.sent.Load(), counts.received.Load()}, nil
}

func (l Load) connect(ctx context.Context, dialer *net.Dialer, to netip.AddrPort, counts *counters) {
	c, err := dialer.DialContext(ctx, "tcp", to.String())
	if err != nil {
		return
	}
	counts.connections.Add(1)
	_ = c.(*net.TCPConn).SetLinger(0) // so that no port is left in TIME_WAIT
	defer c.Close()
	stop := context.AfterFunc(ctx, func() { c.Close() })
	defer stop()
	l.abuse(ctx, countedConn{c, ctx, counts})
}

// counters are shared by a load's connections.
type counters struct {
	connections, sent, received atomic.Int64
	sending, reading            *tokenbucket.Limiter
}

type countedConn struct {
	net.Conn
	ctx    context.Context
	counts *counters
}

func (c countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.counts.received.Add(int64(n))
	if err == nil {
		_ = c.counts.reading.Wait(c.ctx, n) // the bytes have been read, even if the load has ended
	}
	return n, err
}

func (c countedConn) Write(b []byte) (int, error) {
	err := c.counts.sending.Wait(c.ctx, len(b))
	if err != nil {
		return 0, err
	}
	n, err := c.Conn.Write(b)
	c.counts.sent.Add(int64(n))
	return n, err
}

// pipeline sends an opening once and then a message without end, and discards the replies.
func pipeline(opening, message []byte) func(context.Context, net.Conn) {
	return func(_ context.Context, c net.Conn) {
		var reading sync.WaitGroup
		reading.Go(func() {
			_, _ = io.Copy(io.Discard, c) // it ends with the connection
			c.Close()
		})
		_, err := c.Write(opening)
		for err == nil {
			_, err = c.Write(message)
		}
		reading.Wait()
	}
}

// askInTurn sends a request again as soon as it has been answered, as an honest client would.
func askInTurn(request []byte) func(context.Context, net.Conn) {
	return func(_ context.Context, c net.Conn) {
		for replies := bufio.NewReader(c); ; {
			_, _ = c.Write(request) // the read will fail too
			reply, err := http.ReadResponse(replies, nil)
			if err != nil || reply.Body.Close() != nil { // which reads it
				return
			}
		}
	}
}

// sendAndRead sends a message once, and discards what comes until the node hangs up.
func sendAndRead(message []byte) func(context.Context, net.Conn) {
	return func(_ context.Context, c net.Conn) {
		_, _ = c.Write(message) // the read will fail too
		_, _ = io.Copy(io.Discard, c)
	}
}

// sendAndIgnore sends a message once, reads nothing, and hangs up after a time.
func sendAndIgnore(message []byte, stay time.Duration) func(context.Context, net.Conn) {
	return func(ctx context.Context, c net.Conn) {
		_, _ = c.Write(message) // the harm is done either way
		select {
		case <-ctx.Done():
		case <-time.After(stay):
		}
	}
}
