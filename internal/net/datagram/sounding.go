package datagram

import (
	"slices"
	"time"
)

const (
	// A node without UDP polls some peer every soundEvery. Its uplink is jammed for jamMemory once
	// slowSoundings more have been answered over leastJam late than sooner. A loss or an outage holds up only one on each stream.
	soundEvery    = 250 * time.Millisecond
	slowSoundings = 16
	jamMemory     = 5 * time.Minute
)

// sounding finds a full uplink at a node that has only TCP. Acknowledgements alone can fill it, and nobody reports on those.
type sounding struct {
	nextAt, jammedUntil time.Duration
	slow                int
	delays              [4]time.Duration // of the latest answers
	heardAt             time.Duration
}

// queue is the least delay of the latest answers, so one that is prompt outweighs all others.
func (s *sounding) queue(now time.Duration) time.Duration {
	if now-s.heardAt > crowdingMemory {
		return 0
	}
	return max(slices.Min(s.delays[:])-usualQueue, 0)
}

// soundsFor reports whether the next report is to carry a poll.
func (n *Node) soundsFor(now time.Duration) bool {
	if n.hasUDP || now < n.sounding.nextAt {
		return false
	}
	n.sounding.nextAt = now + soundEvery
	return true
}

func (l *Link) takeSounding(now time.Duration, reply *Run, reported uint64) {
	s, poll := &l.node.sounding, l.out.sounded
	if poll.seq == 0 || reported < poll.seq {
		return
	}
	l.out.sounded = flight{}
	least, _ := l.in.base.Least()
	back := reply.Sent.before(now, least) - least // the reply may have waited behind chunks
	copy(s.delays[1:], s.delays[:])
	s.delays[0], s.heardAt = now-poll.at-l.peer.RTT-back, now
	if s.delays[0] < leastJam {
		s.slow = max(s.slow-1, 0)
	} else if s.slow = min(s.slow+1, slowSoundings); s.slow == slowSoundings {
		s.jammedUntil = now + jamMemory
	}
}
