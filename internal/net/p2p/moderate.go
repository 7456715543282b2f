package p2p

import "time"

// A block comes as a thousand packets, a tenth of a millisecond apart. Waking
// for each, and waking the threads that it is then passed between, costs several
// times the work on the packet. So while packets come thick, a socket is read
// only at ticks, as a network card holds back its interrupts. Each connection
// then also acknowledges once a tick, and not at every other packet.

const (
	// readTick is the most that this adds to a hop, and twice the mean.
	readTick = time.Millisecond
	// thickPackets in a row, each within two ticks of the last, start the
	// ticking. A header or a small block is never held.
	thickPackets = 4
	// floodPackets a tick is a fraction of the smallest buffer that a system
	// gives a socket. A faster link is read without pause.
	floodPackets = 48
)

// moderator decides when a socket that has been emptied is read again.
type moderator struct {
	last    time.Duration // of the latest packet
	streak  int
	tick    time.Duration // the one that packets counts
	packets int
	flooded time.Duration // the last tick with too many
}

func (m *moderator) received(now time.Duration, packets int) {
	if now-m.last > 2*readTick {
		m.streak = 0
	}
	if tick := now.Truncate(readTick); tick != m.tick {
		m.tick, m.packets = tick, 0
	}
	m.last, m.streak, m.packets = now, min(m.streak+packets, thickPackets), m.packets+packets
	if m.packets >= floodPackets {
		m.flooded = m.tick
	}
}

// pauseUntil returns the next tick, or zero to wait for a packet. All sockets
// have the same ticks, and so share a wake-up.
func (m *moderator) pauseUntil(now time.Duration) time.Duration {
	if m.streak < thickPackets || now-m.last > 3*readTick/2 || now-m.flooded < 3*readTick {
		return 0
	}
	return now.Truncate(readTick) + readTick
}
