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
//
// Counting packets finds a burst only after several wake-ups, and its end only
// after one more. So whoever takes the packets may say where it stands.

// Burst is what some packets say about those that follow. Of several, the greatest holds.
type Burst int

const (
	// Unknown leaves the decision to the packets' pace.
	Unknown Burst = iota
	// Ended means that the last was the end of a message.
	Ended
	// Continues means that the rest of a message is just behind them.
	Continues
)

const (
	// readTick is about the most that this adds to a hop, and twice the mean.
	readTick = alarm.Tick
	// BurstPackets in a row, each within two ticks of the last, start the
	// ticking. A header or a small block is never held.
	BurstPackets = 4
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

func (m *moderator) received(now time.Duration, packets int, burst Burst) {
	if now-m.last > 2*readTick {
		m.streak = 0
	}
	if tick := now.Truncate(readTick); tick != m.tick {
		m.tick, m.packets = tick, 0
	}
	m.last = now
	switch burst {
	case Unknown:
		m.streak = min(m.streak+packets, BurstPackets)
	case Ended:
		m.streak = 0
	case Continues:
		m.streak = BurstPackets
	}
	m.packets += packets
	if m.packets >= floodPackets {
		m.flooded = m.tick
	}
}

// pauseUntil returns a tick, or alarm.Never to wait for a packet. A tick that has brought nothing is the last.
func (m *moderator) pauseUntil(now time.Duration) time.Duration {
	tick := alarm.OnTick(m.last + readTick/4) // one that is any nearer would bring next to nothing
	if m.streak < BurstPackets || now >= tick || now-m.flooded < 3*readTick {
		return alarm.Never
	}
	return tick
}
