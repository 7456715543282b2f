package p2p

import (
	"context"
	"io"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// session is an authenticated connection of either transport.
type session struct {
	muxer
	id      wire.PeerID
	remote  netip.AddrPort
	tcp     bool
	rtt     time.Duration // of the handshake; zero if unknown
	account *account
}

type muxer interface {
	// open starts a stream. Where the transport has priorities, those of a
	// lower lane go first.
	open(ctx context.Context, lane wire.Lane) (Stream, error)
	accept() (Stream, error)
	// wireBytes counts what has crossed the network, as near to the IP layer as
	// the transport can tell.
	wireBytes() (in, out uint64)
	close()
}

// Stream is one stream of a connection.
type Stream interface {
	io.ReadWriter
	CloseWrite() error
	Reset() error
	SetDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// resettable lets code that wants an io.Closer abandon a stream.
type resettable struct{ Stream }

func (s resettable) Close() error { return s.Reset() }
