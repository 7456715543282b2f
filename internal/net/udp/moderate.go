package udp

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

// A block comes as a thousand packets, a tenth of a millisecond apart. Waking
// for each, and waking the threads that it is then passed between, costs several
// times the work on the packet. So during a burst of packets, a socket is read
// only at ticks, as a network card holds back its interrupts. Each connection
// then also acknowledges once a tick, and not at every other packet.

const (
	// readTick is the most that this adds to a hop, and twice the mean.
	readTick = alarm.Tick
	// burstPackets in a row, each within two ticks of the last, start the
	// ticking. A header or a small block is never held.
	burstPackets = 4
	// floodPackets a tick is a fraction of the smallest buffer that a system
	// gives a socket. A faster link is read without pause.
	floodPackets = 48
)

// moderator decides when a socket that has been emptied is read again.
type moderator struct {
	last    time.Duration // of the latest packet
	streak  int
	tick    time.Duration // the current tick
	packets int           // received in that tick
	flooded time.Duration // the last tick with floodPackets or more
}

func (m *moderator) received(now time.Duration, packets int) {
	if now-m.last > 2*readTick {
		m.streak = 0
	}
	if tick := now.Truncate(readTick); tick != m.tick {
		m.tick, m.packets = tick, 0
	}
	m.last = now
	m.streak = min(m.streak+packets, burstPackets)
	m.packets += packets
	if m.packets >= floodPackets {
		m.flooded = m.tick
	}
}

// pauseUntil returns the next tick, or alarm.Never to wait for a packet.
func (m *moderator) pauseUntil(now time.Duration) time.Duration {
	if m.streak < burstPackets || now-m.last > 3*readTick/2 || now-m.flooded < 3*readTick {
		return alarm.Never
	}
	return now.Truncate(readTick) + readTick
}
