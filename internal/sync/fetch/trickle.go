package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

const (
	// A link that has brought trickleRate bytes a second for trickleSpan, which evens out a stream's bunches, is not
	// very thin. That is remembered for longer than an outage.
	trickleRate = thinnestLink / 3
	trickleSpan = 10 * time.Second
	wideMemory  = 10 * time.Minute
	// An answer is under way if some of it has come within trickleGap, which covers a few losses on such a link.
	trickleGap = 30 * time.Second
	// A reply is prompt if it takes at most promptSlack more than a round trip, which is the time of one packet on 128 kbit/s.
	// A round trip of over longestTrip was probably measured behind a queue.
	promptSlack = 100 * time.Millisecond
	longestTrip = 700 * time.Millisecond
	// A full link is empty now and then, so it takes promptReplies in a row. They are believed for promptMemory.
	promptReplies = 3
	promptMemory  = 2 * time.Second
	// One ping in each pingGap takes a thirtieth of 32 kbit/s.
	pingGap = longestTrip + promptSlack
	// Without such replies, the wait between copies doubles from firstCopyGap to lastCopyGap. In those a full block crosses 64 and 32 kbit/s.
	firstCopyGap = 2 * time.Minute
	lastCopyGap  = 5 * time.Minute
)

// trickle keeps copies of a large block from filling a very thin link. Each answer there is overdue long before
// it ends, and brings on another, until so many share the link that none ever ends.
//
// Peers that drip look the same, but leave the link empty. So peers are pinged in turn, and prompt replies from any one
// lift the rule, as does a moment's fast download. Nothing is withdrawn. Liars that delay their replies gain a few pingGaps
// each, or one wait between copies if no honest peer is ever prompt.
type trickle struct {
	wideAt    time.Time // when the link last showed that it is not very thin
	spanStart time.Time
	spanTotal int64 // the intake's at that time

	pingedAt time.Time
	promptAt time.Time // when a reply last was
	witness  *supplier // that sent it, until it is pinged again
	streak   int       // of its prompt replies
	emptyAt  time.Time // when that last showed the link to have room
}

func (t *trickle) observe(now time.Time, in *intake) {
	if now.Sub(t.spanStart) > trickleSpan {
		t.spanStart, t.spanTotal = now, in.total
	}
	if in.rate(now) > thinnestLink || float64(in.total-t.spanTotal) > trickleRate*trickleSpan.Seconds() {
		t.wideAt = now
	}
}

// ping is the last that a peer was sent.
type ping struct {
	id uint64
	at time.Time // or when the peer joined
}

// hasEnoughCopies reports that another request for a block would only share a full link with those that are open.
func (r *round) hasEnoughCopies(h *chain.Header) bool {
	first, last := r.tricklingCopies(h)
	return first != nil && r.now.Sub(last.sentAt) < min(firstCopyGap+last.sentAt.Sub(first.sentAt), lastCopyGap)
}

// tricklingCopies returns the oldest and the newest request for a block, if several are under way over a link that seems full and very thin.
func (r *round) tricklingCopies(h *chain.Header) (first, last *request) {
	if r.now.Sub(r.trickle.wideAt) < wideMemory || h.PayloadBytes() < minRequestBytes {
		return nil, nil
	}
	underWay := false
	for _, q := range r.requests {
		if s := q.supplier; !q.cancelled && q.asksFor(h) {
			first, last = cmp.Or(first, q), q
			underWay = underWay || (s.heardAt.After(q.sentAt) && r.now.Sub(s.heardAt) < trickleGap)
		}
	}
	// The first bytes take seconds on such a link, so for a while silence is no proof of withholding either.
	if first == last || (!underWay && r.now.Sub(first.sentAt) > trickleSpan) {
		return nil, nil
	}
	r.ping()
	withheld := !underWay && r.now.Sub(r.trickle.promptAt) < trickleGap
	// Defence: peers that drip do not pass for a very thin link.
	if withheld || r.now.Sub(r.trickle.emptyAt) < promptMemory {
		return nil, nil
	}
	return first, last
}

// ping asks who holds a block that cannot exist, which every version answers at once, in a few bytes.
func (r *round) ping() {
	t := &r.trickle
	if r.now.Sub(t.pingedAt) < pingGap {
		return
	}
	s := t.witness
	if s == nil || s.gone {
		t.streak = 0
		s = slices.MinFunc(r.suppliers, func(a, b *supplier) int { return a.ping.at.Compare(b.ping.at) })
	}
	r.lastID++
	t.pingedAt, t.witness, s.ping = r.now, nil, ping{r.lastID, r.now}
	r.env.Send(s.peer, &wire.GetHolders{ID: s.ping.id, Height: math.MaxUint64})
}

func (t *trickle) takeReply(now time.Time, s *supplier, id uint64) {
	if id == 0 || id != s.ping.id || now.Sub(s.ping.at) >= min(s.peer.RTT, longestTrip)+promptSlack {
		return
	}
	s.ping.id, t.witness, t.promptAt = 0, s, now
	if t.streak++; t.streak >= promptReplies {
		t.emptyAt = now
	}
}
