package p2p

import (
	"encoding/binary"
	"math/bits"
	"net"
	"sync/atomic"
)

const (
	// A yamux frame starts with a version, a type, two bytes of flags, and four
	// each of stream id and length. Only data has a body.
	yamuxHeaderBytes = 12
	yamuxTypeData    = 0
	// yamux keeps a body in a buffer whose size is a power of two.
	yamuxFrameOverheadBytes = 32
	// yamuxMostChargedBytes is above any window, so no honest frame is as long.
	yamuxMostChargedBytes = 2 * yamuxMaxWindow
)

// yamuxMeter keeps a TCP connection's account, by following the frames that pass
// between Noise and yamux. One goroutine reads it, and another writes.
type yamuxMeter struct {
	net.Conn
	*unread
	in, out atomic.Uint64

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
			m.beginFrame()
		}
	}
	return n, err
}

// beginFrame charges for the whole body, for which yamux makes room at once.
func (m *yamuxMeter) beginFrame() {
	m.filled = 0
	if m.header[1] == yamuxTypeData {
		m.remaining = int(min(binary.BigEndian.Uint32(m.header[8:]), yamuxMostChargedBytes))
	}
	if m.remaining == yamuxMostChargedBytes {
		m.account.close(errOverBudget)
	}
	if m.remaining < paidFrameBytes {
		m.account.chargeFrames(1)
	}
	if m.remaining > 0 {
		id := binary.BigEndian.Uint32(m.header[4:])
		m.arrived(int64(id), inOrder, int64(m.remaining), yamuxFrameOverheadBytes+1<<bits.Len(uint(m.remaining-1)))
	}
}

// Write releases what yamuxStream.Write charged. yamux writes one frame at a time.
func (m *yamuxMeter) Write(frame []byte) (int, error) {
	n, err := m.Conn.Write(frame)
	m.out.Add(uint64(n))
	m.account.charge(yamuxHeaderBytes - len(frame))
	return n, err
}
