package p2p

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A detour takes the bulk lane round QUIC's congestion window.
//
// QUIC here has Reno, which takes every loss for congestion: at 90 ms and 0.1%
// loss a connection carries 5 Mbit/s, hardly more than the chain grows by. New
// blocks do not mind, being spread over dozens of connections, but catching up
// from a few peers does. So a sender that is held up on a path with no queue
// cuts the lane into numbered pieces. A stream of the connection carries as many
// as Reno allows, and whatever else the path has room for goes in sealed
// datagrams between the same two ports (detour_out.go, detour_in.go). On a
// congested path that is nothing, and the connection has its one fair share.
//
// The stream also carries the key, and polls that ask what is missing. The
// policies see one lane throughout, in order.
const detourProtocol = "/tessel/detour/2"

const (
	// datagramBytes is the size of the connection's own first packets, which the
	// path has therefore carried.
	datagramBytes = 1280
	// A datagram starts with detourMark, which no QUIC packet does, the detour's
	// id, and the piece's number. The last two are the nonce.
	detourMark      = 0
	detourIDBytes   = 4
	datagramHeader  = 1 + detourIDBytes + 8
	detourKeyBytes  = 16
	sealBytes       = 16
	maxContentBytes = datagramBytes - datagramHeader - sealBytes

	// firstPieces, about a full block, is the window that every detour may have,
	// so that no peer can slow another to less by using up detourBudget.
	firstPieces = 1024
	maxPieces   = 16 * firstPieces
	// detourBudget bounds the growth of all windows together, in both directions.
	// It is a gigabit for three round trips of 170 ms, which a repair takes.
	detourBudget = 64 << 20

	// maxGaps bounds a report. The rest wait for a later one.
	maxGaps = 512
	// leastPollGap holds the work that a peer's polls cause to a trifle.
	leastPollGap = 5 * time.Millisecond
	// paceTick is the shortest sleep between datagrams, so that they go in batches.
	paceTick = time.Millisecond
)

var errDetour = errors.New("the peer broke the rules of a detour")

// detours is a connection's, one each way at most.
type detours struct {
	in             atomic.Pointer[detourIn]
	opened         chan struct{} // closed once there is one coming in
	received, sent atomic.Uint64 // of datagrams, at the IP layer
}

// piece is part of a lane.
type piece struct {
	// content is a random byte, the salt, and then the lane's bytes. A receiver
	// reports the sum of the salts, so it cannot pretend to a path that is wider
	// than it is.
	content []byte
	sends   int
	sentAt  time.Time // zero unless it is in a datagram that may have been lost
	buffer  [maxContentBytes]byte
}

var piecePool = sync.Pool{New: func() any { return new(piece) }}

func newPiece() *piece {
	p := piecePool.Get().(*piece)
	p.content, p.sends, p.sentAt = p.buffer[:0], 0, time.Time{}
	return p
}

// ticket is what a receiver hands out: the id and the key of its datagrams.
type ticket [detourIDBytes + detourKeyBytes]byte

func (t *ticket) id() uint32 { return binary.BigEndian.Uint32(t[:]) }

func (t *ticket) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(t[detourIDBytes:]) // fails only for a key of the wrong size
	gcm, _ := cipher.NewGCM(block)
	return gcm
}

// readNumbers fills in varints.
func readNumbers(r *bufio.Reader, numbers ...*uint64) (err error) {
	for _, n := range numbers {
		if *n, err = binary.ReadUvarint(r); err != nil {
			break
		}
	}
	return err
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// wireBytes is the session's and the datagrams' together. It belongs to the turn.
func (c *conn) wireBytes() (in, out uint64) {
	in, out = c.session.wireBytes()
	in, out = in+c.carrier.received, out+c.carrier.sent
	if c.spray != nil {
		in, out = in+c.spray.received, out+c.spray.sent
	}
	return in + c.detours.received.Load(), out + c.detours.sent.Load()
}
