package p2p

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"net"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// A yamux frame starts with a version, a type, two bytes of flags, and four
	// each of stream id and length. Only data has a body.
	yamuxHeaderBytes = 12
	yamuxTypeData    = 0
	// yamux keeps a body in a buffer whose size is a power of two.
	yamuxFrameOverheadBytes = 32
	// maxYamuxBodyBytes is the longest that libp2p sends. yamux makes room for a body when it has
	// read the header, so a longer one would let twelve bytes take megabytes.
	maxYamuxBodyBytes = 64 << 10
	// maxYamuxCopyBytes is how much of what the node writes may wait in yamux, which would take 2 MB.
	// Each of our streams may be waiting for credit with a frame, and still leave room for another.
	maxYamuxCopyBytes = 4 * yamuxFrameBytes
)

var errLongFrame = errors.New("announced a frame of yamux of over 64 KiB")

// yamuxMeter keeps a TCP connection's account, by following the frames that pass
// between Noise and yamux. One goroutine reads it, and another writes.
type yamuxMeter struct {
	net.Conn
	*unread
	in, out atomic.Uint64
	copies  *semaphore.Weighted // of maxYamuxCopyBytes

	header    [yamuxHeaderBytes]byte
	filled    int // of header
	remaining int // of the body that is being read
}

func (m *yamuxMeter) Read(b []byte) (int, error) {
	if m.account.ended.Err() != nil {
		return 0, net.ErrClosed
	}
	n, err := m.Conn.Read(b)
	m.in.Add(uint64(n))
	if n < min(len(b), paidFrameBytes) { // a tiny message of Noise costs what a tiny frame does
		m.account.chargeFrames(1)
	}
	for rest := b[:n]; len(rest) > 0; {
		body := min(m.remaining, len(rest))
		m.remaining -= body
		copied := copy(m.header[m.filled:], rest[body:])
		m.filled += copied
		rest = rest[body+copied:]
		if m.filled == yamuxHeaderBytes {
			if err := m.beginFrame(); err != nil {
				m.account.close(err)
				return 0, err
			}
		}
	}
	return n, err
}

// beginFrame charges for the whole body, for which yamux makes room at once.
func (m *yamuxMeter) beginFrame() error {
	m.filled = 0
	if m.header[1] == yamuxTypeData {
		length := binary.BigEndian.Uint32(m.header[8:])
		// Defence: the header of a frame cannot take more than a little memory.
		if length > maxYamuxBodyBytes {
			return errLongFrame
		}
		m.remaining = int(length)
	}
	if m.remaining < paidFrameBytes {
		m.account.chargeFrames(1)
	}
	if m.remaining > 0 {
		id := binary.BigEndian.Uint32(m.header[4:])
		m.arrived(int64(id), inOrder, int64(m.remaining), yamuxFrameOverheadBytes+1<<bits.Len(uint(m.remaining-1)))
	}
	return nil
}

// Write releases what yamuxStream.Write charged. yamux writes one frame at a time.
func (m *yamuxMeter) Write(frame []byte) (int, error) {
	n, err := m.Conn.Write(frame)
	m.out.Add(uint64(n))
	m.releaseCopy(len(frame) - yamuxHeaderBytes)
	return n, err
}

// awaitCopy waits until yamux may copy so many more bytes. If the peer does not read, yamux
// ends the connection, and with it the wait.
func (m *yamuxMeter) awaitCopy(bytes int) error {
	if m.copies.Acquire(m.account.ended, int64(bytes)) != nil {
		return net.ErrClosed
	}
	m.account.charge(bytes)
	return nil
}

func (m *yamuxMeter) releaseCopy(bytes int) {
	m.account.charge(-bytes)
	m.copies.Release(int64(bytes))
}
