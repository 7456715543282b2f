// Package udp is a socket that wakes as few threads as it can. See journal/one-node.md.
package udp

import (
	"net"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
)

// Socket has all that quic-go can make use of. It is for one reader.
type Socket interface {
	quic.OOBCapablePacketConn
	SetWriteBuffer(bytes int) error
	batchReader
	// Poll is ReadBatch for the packets that have come already.
	Poll(messages []ipv4.Message) (int, error)
	// Offer sends a run of equal datagrams. It reports false if it had room for none of them; any other failure is a loss.
	Offer(datagrams []byte, each int, to *net.UDPAddr) bool
	// OfferFrom is Offer from one of the addresses of a socket that is bound to all.
	OfferFrom(from Source, datagrams []byte, each int, to *net.UDPAddr) bool
	Refusals() Refusals
}

type batchReader interface {
	// ReadBatch waits for packets, and reads each into the first buffer of a message.
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
}

// Source is a control message that names the address to send from. Nil leaves the choice to the kernel.
type Source []byte

// Refusals is the writes that this machine has refused, and that were taken for losses.
type Refusals struct {
	Count uint64
	Last  error
	Ago   time.Duration // of the last
}

// Listen opens a socket.
func Listen(at *net.UDPAddr) (Socket, error) {
	c, err := net.ListenUDP("udp", at)
	if err != nil {
		return nil, err
	}
	return adopt(c)
}
