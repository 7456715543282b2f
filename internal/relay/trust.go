package relay

import (
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// standing decides whose turn comes first when the uplink is short. Offers and
// identities are free, so it is earned only by delivering chunks.
type standing int

const (
	familiar standing = iota // has delivered, or was chosen by a source, to which nobody does
	stranger
	struck // has let this node down lately
	standings
)

func (r *Relay) standing(l *link) standing {
	switch {
	case l.struck():
		return struck
	case l.parent.proven > 0 || r.source.active && l.peer.Outbound:
		return familiar
	}
	return stranger
}

// standingIn lets what a neighbour does in this very block overrule its record.
func (r *Relay) standingIn(x *exchange) standing {
	switch {
	case !x.got.Empty():
		return familiar
	case x.overdue:
		return struck
	}
	return r.standing(x.link)
}

func (l *link) struck() bool { return l.parent.strikes >= 0.5 }

// earned is how many stripes a neighbour can be trusted with.
func (l *link) earned() int { return min(2*l.parent.proven, l.parent.proven+provenGrowth) }

// judgeDelivery updates a neighbour's record after a block, of which it withheld
// some subscribed chunks. An honest parent sends nothing when its own parents
// fail, so silence counts for less than a broken word.
func (r *Relay) judgeDelivery(x *exchange, withheld int) {
	b, p := x.block, &x.link.parent
	p.strikes *= forgiveness
	got, dawdled := x.punctual()
	if got == 0 && !x.got.Empty() {
		r.judgeTardiness(x.link, dawdled)
		return
	}
	if got > 0 {
		p.tardyBlocks = 0
		if p.proven = max(p.proven, got); withheld > got {
			p.proven = got
		} else if withheld == 0 {
			p.strikes *= atonement
		}
		r.judgeGaps(x, withheld)
		return
	}
	claimed := x.need == wire.Done && x.doneAt+withheldAfter < b.doneAt && !x.has.And(p.stripes).Empty()
	switch {
	case !b.rebuilt || b.congested():
		return // the fault may well be this node's own link, or everyone's
	case withheld > 0 && claimed, !x.waiting().Empty() && x.pullDue+withheldAfter < b.doneAt:
		p.strikes, p.proven = min(p.strikes+1, maxStrikes), 0
	case withheld > 0:
		p.strikes, p.proven = min(p.strikes+silentStrike, maxStrikes), p.proven/2
	default:
		return
	}
	if x.link.struck() {
		r.judge.Failed(x.link.peer, "did not deliver chunks that it offered")
	}
}

// congested reports that even the subscribed chunks that did come were very late.
func (b *block) congested() bool {
	return len(b.supplies) > 0 && b.sharedLateness(len(b.supplies)/2) > congestedLateness
}

// judgeGaps charges a neighbour that delivers, for the share that it does not.
// Otherwise it could drop just under half for ever, and each of its children
// would need repair for every block.
func (r *Relay) judgeGaps(x *exchange, withheld int) {
	b, p := x.block, &x.link.parent
	if !x.waiting().Empty() && x.pullDue+withheldAfter < b.doneAt {
		withheld += x.waiting().Len()
	}
	if withheld == 0 {
		return
	}
	share := float32(withheld) / float32(withheld+x.got.Len())
	// Having said that it is done, it has no excuse once its link has been idle.
	idle := b.doneAt - max(x.doneAt, x.lastAt)
	if x.need != wire.Done || idle < withheldAfter+millisOf(x.link.peer.RTT) {
		share *= silentStrike
	}
	if p.strikes += share; x.link.struck() {
		p.proven = min(p.proven, x.got.Len()/2)
		r.judge.Failed(x.link.peer, "skipped chunks that it offered")
	}
}

// judgeRevocations charges, as a block begins, for stripes that were taken back
// too late to be replaced. They cost as much as withheld ones, and a neighbour
// could otherwise win them again in every round.
func (r *Relay) judgeRevocations(l *link) {
	p := &l.parent
	if p.revoked > 0 && r.env.Now().Sub(p.revokedAt) < fairNotice {
		kept := p.stripes.Len()
		p.strikes = min(p.strikes+silentStrike*float32(p.revoked)/float32(p.revoked+kept), maxStrikes)
		p.proven = min(p.proven, max(kept, p.proven/2))
	}
	p.revoked = 0
}

// try gives a few neighbours who have delivered nothing one extra stripe each,
// on which nothing depends. They are drawn at random, since the best offers are
// the false ones, from those whose offers are of use and those who subscribe
// here and so want a standing. Now and then a struck one gets another chance.
func (p *planner) try() {
	var worst millis
	for stripe, l := range p.chosen {
		if l != nil && l.parent.proven > 0 {
			worst = max(worst, l.cost(stripe, p.count[l.slot]))
		}
	}
	if p.total < wantedStripes {
		worst = p.timing.latest()
	}
	trials := trialsPerRound
	for _, slot := range p.env.Rand().Perm(len(p.links)) {
		l := p.links[slot]
		if l == nil || l.parent.proven > 0 || p.count[slot] > 0 || !l.offering() || trials == 0 {
			continue
		}
		stripe, earliest := -1, never
		for s := range coding.Everything().Without(l.child.stripes).All() {
			ready := l.ready(s)
			if earliest = min(earliest, ready); p.chosen[s] == nil && p.parents[s] == nil && ready < never && (stripe < 0 || ready < l.ready(stripe)) {
				stripe = s
			}
		}
		deserves := earliest+l.toll(1) < worst || !l.child.stripes.Empty()
		if l.struck() && p.total >= wantedStripes {
			deserves = l.parent.strikes < pardonBelow && p.env.Rand().IntN(pardonEvery) == 0
		}
		if stripe >= 0 && deserves {
			p.chosen[stripe] = l
			trials--
		}
	}
}

// endTrials leaves the neighbours that have had a block in which to deliver, and
// have not. They include parents who have just withheld.
func (r *Relay) endTrials() {
	for l := range r.neighbours {
		if p := &l.parent; p.proven == 0 && !p.stripes.Empty() && p.askedRound < r.timing.round {
			for stripe := range p.stripes.All() {
				r.forget(stripe)
			}
			r.sendSubscribe(l)
		}
	}
}
