package netem

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

// Door puts a program that uses the kernel's own sockets at a distance. It listens in the program's place, and passes
// on TCP both ways and UDP inwards. So two programs that each have a door are twice its delay apart, there and back.
type Door struct {
	Outside, Inside netip.AddrPort
	Delay           time.Duration
	Loss            float64 // of datagrams
}

const (
	doorReadBytes = 64 << 10
	// doorQueue is how many reads may be on their way, which is 10 MB of datagrams.
	doorQueue = 8 << 10
)

// Open runs the door until ctx ends.
func (d Door) Open(ctx context.Context) error {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(d.Outside))
	if err != nil {
		return err
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(d.Outside))
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	_ = socket.SetReadBuffer(8 << 20) // with less, more are lost
	context.AfterFunc(ctx, func() { listener.Close(); socket.Close() })
	go d.delay(socket, func(datagram []byte) {
		if rand.Float64() >= d.Loss {
			_, _ = socket.WriteToUDPAddrPort(datagram, d.Inside)
		}
	})
	go func() {
		for {
			outer, err := listener.Accept()
			if err != nil {
				return
			}
			go d.connect(outer)
		}
	}()
	return nil
}

func (d Door) connect(outer net.Conn) {
	defer outer.Close()
	time.Sleep(2 * d.Delay) // the handshake
	inner, err := net.Dial("tcp", d.Inside.String())
	if err != nil {
		return
	}
	go func() {
		defer inner.Close()
		d.delay(outer, func(b []byte) { _, _ = inner.Write(b) })
	}()
	d.delay(inner, func(b []byte) { _, _ = outer.Write(b) })
}

// delay delivers all that it reads a little later, and returns once the reader has failed and nothing is left.
func (d Door) delay(from io.Reader, deliver func([]byte)) {
	type read struct {
		due  time.Time
		data []byte
	}
	queue := make(chan read, doorQueue)
	go func() {
		defer close(queue)
		for buffer := make([]byte, doorReadBytes); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			queue <- read{time.Now().Add(d.Delay), bytes.Clone(buffer[:n])}
		}
	}()
	for r := range queue {
		time.Sleep(time.Until(r.due))
		deliver(r.data)
	}
}
