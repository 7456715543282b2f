package fetch

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/sync/follow"
	"github.com/tessel-network/tessel/wire"
)

// budget says how much may be asked for at once, and of how many peers. It lasts for one round.
type budget struct {
	now    time.Time
	inflow *intake
	follow *follow.Policy
	memory int

	bytes     int  // that may be open at once, by what is arriving
	widest    load // or more, where the peers are slow and the link seems to have room
	proven    load // open at peers that have delivered before
	all       load // and at strangers too
	losing    bool // the download has long been slower than the chain
	widen     bool // one more peer may be put to work, whatever the budget
	exploring bool // a request to a peer drawn at random is open, or none may be
}

// load is some open requests.
type load struct{ peers, bytes int }

func (l *load) add(q *request) {
	if q == q.supplier.requests[0] {
		l.peers++
	}
	l.bytes += q.bytes
}

func (f *Fetcher) newBudget(now time.Time) budget {
	b := budget{now: now, inflow: &f.inflow, follow: f.follow, memory: f.config.MemoryBytes}
	b.bytes, b.widest = int(f.inflow.rate(now)*budgetTime.Seconds()), f.inflow.widest()
	// On a tight link, one answer that is held back and then sent all the same takes the room for catching up.
	b.exploring, b.widen = f.tight || b.tooFullToExplore(), b.underused(f.requests)
	b.losing = f.losesGround(now) || f.LacksPaths()
	for _, q := range f.requests {
		if !q.overdue || (q.flows(now) && f.inflow.inUse()) {
			b.count(q)
		}
	}
	return b
}

// tooFullToExplore reports that the link is full with a block or a few. One more answer
// would then delay the oldest, and a peer drawn at random may be slow with it.
func (b *budget) tooFullToExplore() bool {
	link := b.inflow.link
	thin := link.Down*budgetTime.Seconds() < chain.MaxPayloadBytes
	if thin && link.DownBusy {
		return true
	}
	return b.bytes < chain.MaxPayloadBytes && b.inflow.rate(b.now) > b.inflow.room()/2
}

// underused reports that the few peers at work have had time to fill the link, and have
// not. On a thin link one peer's pipeline is the whole budget.
func (b *budget) underused(requests []*request) bool {
	peers := 0
	for _, q := range requests {
		s := q.supplier
		if q != s.requests[0] || q.cancelled {
			continue
		}
		if b.now.Sub(s.busySince) < budgetTime+2*s.peer.RTT {
			return false
		}
		if !q.overdue || q.flows(b.now) {
			peers++
		}
	}
	return peers > 0 && peers < firstPeers && b.bytes < firstPeers*chain.MaxPayloadBytes && b.inflow.rate(b.now) < fullShare*b.inflow.room()
}

func (b *budget) count(q *request) {
	if q.exploring {
		b.exploring = true
		return
	}
	b.all.add(q)
	if q.supplier.proven() {
		b.proven.add(q)
	}
}

// affords keeps strangers within what proven peers leave of the budget, and
// never the other way round: sitting on requests cannot starve a good peer.
func (b *budget) affords(s *supplier) bool {
	if (len(s.requests) == 0 && b.widen && !s.ignoresCancel) || b.inflow.outpacedBy(s, b.now) {
		return true
	}
	if len(s.requests) == 0 && (b.needsMorePaths() || s.peer.OnTrial) {
		return true
	}
	// However little memory there is, one answer may take wire.MaxAnswerBytes. Within that,
	// work may wait at a peer that is sending, or the link would idle after each block.
	if len(s.requests) > 0 && b.proven.bytes >= b.memory && b.proven.bytes < wire.MaxAnswerBytes {
		return true
	}
	if s.proven() {
		return b.hasRoom(b.proven)
	}
	return b.hasRoom(b.all)
}

func (b *budget) hasRoom(l load) bool {
	switch {
	case l.bytes >= b.memory:
		return false
	case l.bytes < b.bytes:
		return true
	// Whatever holds them back, answers that outlast maxExcuse would all be asked for again.
	case l.peers < maxSlowPeers && b.follow.HeldByUplinks() && overdueFactor*b.inflow.drain(l.bytes) < maxExcuse:
		return true
	case l.peers < b.inflow.addsUp():
		return true
	}
	return l.bytes < b.widest.bytes && l.peers < b.widest.peers
}

// losesGround reports that the download is late, and that for seconds too few bytes have come to gain on the chain.
// If enough come and are wasted, on chunks or on copies, more peers would only add to the waste.
func (f *Fetcher) losesGround(now time.Time) bool {
	rate := f.inflow.rate(now)
	if f.follow.Following() {
		rate += f.config.Relay.Rate()
	}
	if rate >= gainingPace*f.follow.ChainRate() {
		f.ampleAt = now
	}
	return f.rotas[blockWork].isLate() && now.Sub(f.ampleAt) > backlogTime
}

// needsMorePaths reports that one more peer should be put to work, however full the link seems. Paths that are
// each narrow or lossy look just like a full link, and a node that falls behind has little to lose by trying.
// If they add up, each keeps its pace. If not, each gets slower, and that ends the widening.
func (b *budget) needsMorePaths() bool {
	rate := b.inflow.rate(b.now)
	return b.losing && b.follow.ChainRate() > leastToWiden && b.all.peers < min(int(rate/narrowestPath), maxPaths) && b.all.bytes < min(int(rate*slowestPath.Seconds()), b.memory)
}
