package datagram

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

const (
	// A bystander is polled once pollAfterBytes have left, which costs a fifth of a percent. Bytes
	// for a peer that reports a queue count delayedWeight times.
	pollAfterBytes = 32 << 10
	delayedWeight  = 4
	// The poll waits for so long, and is then still in time to overtake whatever is held up elsewhere.
	bystanderDelay = congestion.OvertakingMargin
	// It goes to the nearest of bystanderDraws peers, so that its answer mostly comes before the reports that it explains.
	bystanderDraws = 3
)

// bystanders gives the uplink witnesses of its own. All the peers that are sent pieces may be behind
// one full link. So now and then a poll follows the pieces, to a peer that is being sent none.
type bystanders struct {
	links  []*Link
	turn   int
	bytes  int // since the last poll
	pollAt time.Duration
}

// timedPoll is a poll to a bystander that awaits its answer, unless seq is zero.
type timedPoll struct {
	seq uint64
	at  time.Duration
}

func (b *bystanders) remove(l *Link) {
	b.links = slices.DeleteFunc(b.links, func(other *Link) bool { return other == l })
}

// sent counts bytes that have left for a peer.
func (b *bystanders) sent(now time.Duration, l *Link, bytes int) {
	if l.out.queue > congestion.OvertakingMargin {
		bytes *= delayedWeight
	}
	if b.bytes += bytes; b.bytes >= pollAfterBytes {
		b.pollAt = min(b.pollAt, now+bystanderDelay)
	}
}

func (b *bystanders) pollIfDue(now time.Duration) {
	if now < b.pollAt {
		return
	}
	if l := b.draw(now); l != nil {
		seq, _ := l.transmit(now, Run{Class: Signal, Poll: true})
		l.out.timedPoll = timedPoll{seq, now}
	}
	b.bytes, b.pollAt = 0, never
}

func (b *bystanders) draw(now time.Duration) (nearest *Link) {
	for left, tried := bystanderDraws, 0; left > 0 && tried < len(b.links); tried++ {
		b.turn = (b.turn + 1) % len(b.links)
		l := b.links[b.turn]
		s := &l.out
		idle := s.flying[Tip]+s.flying[History] == 0 && (s.timedPoll.seq == 0 || now-s.timedPoll.at > maxReportWait)
		if !idle || s.spacing > congestion.OvertakingMargin || !l.mayWitness(now) {
			continue
		}
		if left--; nearest == nil || l.peer.RTT < nearest.peer.RTT {
			nearest = l
		}
	}
	return nearest
}

// mayWitness reports whether the peer's quick answers show that the uplink has no queue.
func (l *Link) mayWitness(now time.Duration) bool {
	return l.peer.Outbound && !l.out.guesses && l.route.direct() && !l.node.up.jam.hiddenFrom(now, l)
}

// timePoll takes in a report that may answer a poll to a bystander.
func (l *Link) timePoll(arrival time.Duration, a *acks) {
	poll := l.out.timedPoll
	if poll.seq == 0 || a.largest < poll.seq {
		return
	}
	l.out.timedPoll = timedPoll{}
	if a.arrived(poll.seq, 1) != 0 {
		l.witness(poll.at, arrival)
	}
}

// locateQueue finds out whether the delay in a report may be the uplink's.
func (l *Link) locateQueue(arrival time.Duration, a *acks) {
	s, order := &l.out, &l.node.up.order
	newest := congestion.Passage{Entered: never, Queue: a.Queue}
	for _, f := range s.flights.all() {
		if f.seq > a.largest {
			break
		}
		if f.message.class != Control && !f.tunnelled && a.arrived(f.seq, f.pieces.Len()) != 0 {
			newest.Entered = f.at
		}
	}
	if newest.Entered != never && order.Follow(&s.trail, newest) {
		l.witness(newest.Entered, arrival)
	}
}

// witness takes in when a datagram left, and when its report came.
func (l *Link) witness(sent, arrival time.Duration) {
	if l.mayWitness(arrival) {
		// Defence: a witness cannot claim less delay than its round trip shows.
		l.node.up.order.Witness(congestion.Passage{Entered: sent, Queue: max(arrival-sent-l.peer.RTT, 0)})
	}
}
