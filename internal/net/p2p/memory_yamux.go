package p2p

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A yamux frame starts with a version, a type, two bytes of flags, and four
	// each of stream id and length. Only data has a body.
	yamuxHeaderBytes = 12
	yamuxTypeData    = 0
	yamuxFlagsAt     = 3 // the byte that has all that are in use
	yamuxLengthAt    = 8
	// yamuxClosingFlags are FIN and RST, which belong to a frame's last part. SYN and ACK belong to its first.
	yamuxClosingFlags = 4 | 8
	// yamux keeps a body in a buffer whose size is a power of two.
	yamuxFrameOverheadBytes = 32
	// maxYamuxPartBytes is the longest body that yamux is shown. It makes room for one when it has
	// read the header, so twelve bytes could take megabytes. A peer may fill its window with one frame.
	maxYamuxPartBytes = 64 << 10
	// maxYamuxCopyBytes is how much of what the node writes may wait in yamux, which would take 2 MB.
	// It is within strangerReserveBytes, so no crowd can have a slow peer ended for it.
	// Each of our streams may be waiting for credit with a frame, and still leave room for another.
	maxYamuxCopyBytes = 4 * yamuxWriteBytes
	yamuxWriteBytes   = 10 << 10
)

var errLongFrame = errors.New("announced a frame of yamux that is longer than any window")

// yamuxMeter keeps a TCP connection's account, by following the frames that pass
// between Noise and yamux. One goroutine reads it, and another writes.
type yamuxMeter struct {
	net.Conn
	*unread
	in, out atomic.Uint64
	heard   atomic.Bool         // a frame has begun since endIfSilent looked
	copies  *semaphore.Weighted // of maxYamuxCopyBytes

	frame     [yamuxHeaderBytes]byte // the header of what is left of the peer's frame, after this part
	part      [yamuxHeaderBytes]byte // the header that yamux is given
	unsent    []byte                 // of part
	cut       bool                   // the peer's frame has a further part
	remaining int                    // of this part's body
}

// Read gives yamux the peer's frames, with each long one cut into several.
func (m *yamuxMeter) Read(b []byte) (int, error) {
	if m.account.ended.Err() != nil {
		return 0, net.ErrClosed
	}
	if len(m.unsent) == 0 && m.remaining == 0 {
		if err := m.beginPart(); err != nil {
			return 0, err
		}
	}
	if len(m.unsent) > 0 {
		n := copy(b, m.unsent)
		m.unsent = m.unsent[n:]
		return n, nil
	}
	n, err := m.readPeer(b[:min(len(b), m.remaining)])
	m.remaining -= n
	return n, err
}

func (m *yamuxMeter) readPeer(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	m.in.Add(uint64(n))
	if n < min(len(b), paidFrameBytes) { // a tiny message of Noise costs what a tiny frame does
		m.account.chargeFrames(1)
	}
	return n, err
}

// beginPart charges for the part's whole body, for which yamux makes room at once.
func (m *yamuxMeter) beginPart() error {
	for filled := 0; !m.cut && filled < yamuxHeaderBytes; {
		n, err := m.readPeer(m.frame[filled:])
		if err != nil {
			return err
		}
		filled += n
	}
	m.heard.Store(true)
	m.part, m.cut = m.frame, false
	if m.frame[1] == yamuxTypeData {
		length := binary.BigEndian.Uint32(m.frame[yamuxLengthAt:])
		if length > yamuxMaxWindow {
			m.account.close(errLongFrame)
			return errLongFrame
		}
		m.remaining = int(length)
	}
	// Defence: the header of a frame cannot take more than a little memory.
	if m.remaining > maxYamuxPartBytes {
		binary.BigEndian.PutUint32(m.part[yamuxLengthAt:], maxYamuxPartBytes)
		binary.BigEndian.PutUint32(m.frame[yamuxLengthAt:], uint32(m.remaining-maxYamuxPartBytes))
		m.part[yamuxFlagsAt] &^= yamuxClosingFlags
		m.frame[yamuxFlagsAt] &= yamuxClosingFlags
		m.remaining, m.cut = maxYamuxPartBytes, true
	}
	m.unsent = m.part[:]
	if m.remaining < paidFrameBytes {
		m.account.chargeFrames(1)
	}
	if m.remaining > 0 {
		id := binary.BigEndian.Uint32(m.part[4:])
		m.arrived(int64(id), inOrder, int64(m.remaining), yamuxFrameOverheadBytes+1<<bits.Len(uint(m.remaining-1)))
	}
	return nil
}

// Write releases what yamuxStream.Write charged. yamux writes one frame at a time.
func (m *yamuxMeter) Write(frame []byte) (int, error) {
	m.SetWriteDeadline(time.Now().Add(maxTCPStall))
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
