package fetch

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
)

const (
	// Each tollBytes that are asked for across a full link cost a wait of about the relay's toll.
	tollBytes = 8 << 10
	// A path is clear after clearTime below clearLoss, and below clearQueue or one part in tollPerQueue of
	// the toll. That is about a quarter of the queue which other peers have shown at the link.
	clearTime    = 6 * time.Second
	clearLoss    = 0.3
	clearQueue   = 20 * time.Millisecond
	tollPerQueue = 24
	// Beyond longToll the node is meant to leave the link to others, so both bounds shrink, down to chanceLoss and clearQueue.
	longToll   = 3 * time.Second
	chanceLoss = 0.1
	// It then withdraws an answer that would need hopelessTime more. Neighbours can claim any rank, so a slow one is kept.
	hopelessTime = 30 * time.Second
	// An idle path soon shows no loss, so one that has counts lossWeight times, for up to lossMemory.
	lossWeight = 16
	lossMemory = time.Minute
	// One that looked clear and was not puts the others in doubt for doubtTolls times the toll, also up to lossMemory.
	doubtTolls = 4
	// A download that has been late for tollPatience, and patienceTolls times the toll, gives turns to peers beyond that link too.
	tollPatience  = time.Minute
	patienceTolls = 2
)

// toll spaces out the requests that cross a full link which the node shares; see Relay.Toll.
//
// Its neighbours lack the same blocks. Each waits at random, and for longer as the queue grows, so
// a few ask and the rest get the block from those. A peer whose own path is clear is never waited for.
type toll struct {
	since  time.Time // the wait began; zero while there is none
	seenAt time.Time // when a block last had to wait
	luck   float64
	// doubtUntil is set when a path that looked clear is used, and is not. Until then only those count as clear that have lately delivered.
	doubtUntil time.Time
}

// spares reports that a peer is not to be asked for a block yet.
func (r *round) spares(s *supplier, h *chain.Header) bool {
	each, t := r.tollOn(s), &r.toll
	if each == 0 || r.inTurn {
		return false
	}
	// Each flow keeps its share of a link that overflows, so a late node has one at a time.
	if r.rotas[blockWork].isLate() && slices.ContainsFunc(r.requests, func(q *request) bool {
		return len(q.needs) > 0 && !q.cancelled && q.supplier != s && (q.supplier.peer.Loss > chanceLoss || each > longToll) && r.tollOn(q.supplier) > 0
	}) {
		return true
	}
	if t.since.IsZero() || r.now.Sub(t.seenAt) > backlogTime {
		t.since, t.luck = r.now, 2*r.env.Rand().Float64()
	}
	t.seenAt = r.now
	return r.now.Sub(t.since) < seconds(each.Seconds()*t.luck*float64(max(h.PayloadBytes(), minRequestBytes))/tollBytes)
}

// payToll begins a new wait after a request that crosses the link.
func (r *round) payToll(q *request) {
	if r.tollOn(q.supplier) > 0 {
		r.toll.since = time.Time{}
	}
}

// leaveLink withdraws the answers that crawl across a link which the node is meant to leave to others. A whole site asks
// before it sees the link, and again whenever the idle paths look clear. Hundreds of copies then share it, and none ends.
func (r *round) leaveLink() {
	for _, q := range r.requests {
		// Defence: an answer that was asked for in a turn is not withdrawn, whatever peers feign.
		if len(q.needs) == 0 || q.cancelled || q.inTurn || r.now.Sub(q.sentAt) < budgetTime {
			continue
		}
		if s := q.supplier; r.tollOn(s) > longToll && s.remaining(q, r.now) > hopelessTime {
			q.excused = true
			r.cancel(q)
		}
	}
}

// sparesTurn reports that a peer beyond the link is passed over in a rota.
func (r *round) sparesTurn(s *supplier, w work) bool {
	// Defence: a full link keeps no peer from its turn for long.
	return w == blockWork && r.tollOn(s) > 0 && r.now.Sub(r.rotas[w].lateSince) < tollPatience+patienceTolls*r.tollOn(s)
}

// clearance is for how long a path has been clear, less twice the time for which it has not, up to twice clearTime.
// Small packets slip through a full queue, and one mishap looks like heavy loss, so a glance is not enough.
type clearance struct {
	time   time.Duration
	seenAt time.Time
}

func (c *clearance) note(now time.Time, p *machine.Peer, toll time.Duration) {
	passed, least := min(now.Sub(c.seenAt), time.Second), min(c.time, 0)
	slack := min(float64(longToll)/float64(toll), 1)
	switch {
	case p.Loss > max(slack*clearLoss, chanceLoss):
		passed, least = -lossWeight*passed, -lossMemory
	// Defence: a short queue on an honest peer's path does not pass for the long one that liars feign.
	case p.Queue > max(clearQueue, time.Duration(slack*float64(min(toll, longToll)))/tollPerQueue):
		passed *= -2
	}
	c.time, c.seenAt = min(max(c.time+passed, least), 2*clearTime), now
}

func (r *round) tollOn(s *supplier) time.Duration {
	each := r.config.Relay.Toll(s.peer, r.rotas[blockWork].isLate() && r.status.Target.Height <= r.status.Head.Height+longDownload)
	if each == 0 {
		s.clearance = clearance{}
		return 0
	}
	wasClear := s.clearance.time > clearTime
	s.clearance.note(r.now, s.peer, each)
	// Every idle path across a full link looks clear, and a site that tried them all would keep it full.
	if wasClear && s.clearance.time <= clearTime && len(s.requests) > 0 {
		r.toll.doubtUntil = r.now.Add(min(doubtTolls*each, lossMemory))
	}
	doubted := r.now.Before(r.toll.doubtUntil) && r.now.Sub(s.suppliedAt) >= lossMemory
	// Defence: a peer with a clear path pays no toll, whatever others feign.
	if s.clearance.time > clearTime && !doubted {
		return 0
	}
	return each
}
