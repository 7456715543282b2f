package datagram

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// A poll counts as answered once its peer has gone on sending for longestSounding without having had it.
const longestSounding = 800 * time.Millisecond

// soundingRate lets the reports of one block carry enough polls to measure by.
var soundingRate = tokenbucket.Limit{Rate: 4, Burst: 4}

// sounding times polls, to find the queue at the uplink of a node that has only TCP.
// Acknowledgements alone can fill that, and nobody reports on those.
type sounding struct {
	polls   tokenbucket.Bucket
	delays  [4]time.Duration // of the latest answers, the newest first
	links   [4]uint32        // that they came by, which all differ
	heardAt time.Duration
}

// queue is the least delay of the latest answers, so one that is prompt outweighs all others.
func (s *sounding) queue(now time.Duration) time.Duration {
	if now-s.heardAt > crowdingMemory {
		return 0
	}
	return max(slices.Min(s.delays[:])-usualQueue, 0)
}

// sounds reports whether the link's next report is to carry a poll.
func (l *Link) sounds(now time.Duration) bool {
	return !l.node.hasUDP && l.out.sounded.seq == 0 && l.node.sounding.polls.Take(now, soundingRate)
}

// takeSounding takes in any run from the peer, after its report has been read.
func (l *Link) takeSounding(arrival time.Duration, r *Run) {
	s, poll := &l.node.sounding, l.out.sounded
	if poll.seq == 0 {
		return
	}
	least, _ := l.in.base.Least()
	back := r.Sent.before(arrival, least) - least // it may have waited behind chunks
	delay := arrival - poll.at - l.peer.RTT - back
	if l.out.reported < poll.seq && delay < longestSounding {
		return
	}
	l.out.sounded = flight{}
	// One slow stream says nothing of the uplink, so it takes its own place again.
	kept := slices.Index(s.links[:], l.id)
	if kept < 0 {
		kept = len(s.links) - 1
	}
	copy(s.delays[1:], s.delays[:kept])
	copy(s.links[1:], s.links[:kept])
	s.delays[0], s.links[0], s.heardAt = delay, l.id, arrival
}
