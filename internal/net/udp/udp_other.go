//go:build !linux

package udp

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
)

type plainUDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

func adopt(c *net.UDPConn) (Socket, error) { return plainUDP{c, ipv4.NewPacketConn(c)}, nil }

func (s plainUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return s.batches.ReadBatch(messages, flags)
}

func (s plainUDP) Poll(messages []ipv4.Message) (int, error) {
	_ = s.SetReadDeadline(time.Now().Add(100 * time.Microsecond)) // if it is closed, the read fails too
	n, err := s.ReadBatch(messages, 0)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, nil
	}
	return max(n, 0), err
}

func (s plainUDP) Offer(datagrams []byte, each int, to *net.UDPAddr) bool {
	for one := range slices.Chunk(datagrams, each) {
		_, _ = s.WriteTo(one, to)
	}
	return true
}

// SourceOf leaves the choice to the kernel on this system.
func SourceOf(netip.Addr) Source { return nil }

func (s plainUDP) OfferFrom(_ Source, datagrams []byte, each int, to *net.UDPAddr) bool {
	return s.Offer(datagrams, each, to)
}

func (plainUDP) Refusals() Refusals { return Refusals{} }
