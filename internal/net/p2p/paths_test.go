package p2p

import (
	"bytes"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// delayed runs each function a fixed time after it was given, in order.
type delayed chan struct {
	due time.Time
	f   func()
}

func (d delayed) run() {
	for item := range d {
		time.Sleep(time.Until(item.due))
		item.f()
	}
}

func (d delayed) after(delay time.Duration, f func()) {
	d <- struct {
		due time.Time
		f   func()
	}{time.Now().Add(delay), f}
}

// pour sends count notes down the bulk stream, and checks that they arrive in order.
func pour(from, to *host, p *machine.Peer, count, size int) {
	sent, got, data := 0, 0, make([]byte, size)
	rand.Read(data)
	to.Call(func() {
		to.received = func(_ *machine.Peer, m *note) {
			if m.stream != wire.Bulk {
				return
			}
			got++
			if int(m.Number) != got || !bytes.Equal(m.Data, data) {
				to.t.Errorf("note %d came in place of %d", m.Number, got)
			}
		}
	})
	var refill func()
	refill = func() {
		for ; sent < count && from.Queued(p, wire.Bulk) < 8<<20; sent++ {
			from.Send(p, &note{stream: wire.Bulk, Number: uint64(sent + 1), Data: data})
		}
		from.After(2*time.Millisecond, refill)
	}
	from.Call(refill)
	to.await("all that was poured", func() bool { return got == count })
}

// longPath forwards one TCP connection, with a delay each way.
func longPath(t *testing.T, to netip.AddrPort) netip.AddrPort {
	listener, err := net.Listen("tcp", to.Addr().String()+":0")
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	forward := func(from, to net.Conn) {
		line := make(delayed, 1<<12)
		running.Go(line.run)
		defer close(line)
		for n, err := 0, error(nil); err == nil; {
			b := make([]byte, 64<<10)
			n, err = from.Read(b)
			b = b[:n]
			line.after(100*time.Millisecond, func() { to.Write(b) })
		}
		to.Close()
	}
	running.Go(func() {
		defer listener.Close()
		near, _ := listener.Accept()
		far, _ := net.Dial("tcp", to.String())
		running.Go(func() { forward(far, near) })
		forward(near, far)
	})
	t.Cleanup(running.Wait)
	return addrPortOf(listener.Addr())
}

func TestATCPStreamKeepsFlowingWhenItsWindowHasGrown(t *testing.T) {
	testmark.Slow(t)
	receiver := start(t, Config{NoUDP: true})
	via := longPath(t, receiver.Self().At)
	sender := start(t, Config{NoUDP: true})
	p, err := sender.dial(wire.Address{ID: receiver.Self().ID, At: via})
	if err != nil {
		t.Fatal(err)
	}
	pour(sender, receiver, p, 80, maxNoteBytes)
}
