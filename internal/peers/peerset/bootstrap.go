package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// bootstrapGap separates the first visits, one to each bootstrap.
	bootstrapGap = time.Second
	// bootstrapWhenStale is how long a stale node leaves the bootstraps alone.
	// When the chain halts, every node is stale at once.
	bootstrapWhenStale = 20 * time.Second
	// bootstrapWhenAlone is the longest that a node with no peers waits between
	// visits. 16,000 of them then cost three bootstraps 17 Mbit/s each.
	bootstrapWhenAlone = 15 * time.Second
)

// bootstraps visits each bootstrap once, and again, ever less often, for as long as
// the node has few peers or a stale tip.
type bootstraps struct {
	*base
	table  *table
	dialer *dialer

	list          []*bootstrap
	next          int
	visits        int
	starvedVisits int // which go to all the bootstraps together
	visitAt       time.Time
	neededSince   time.Time
	needyAt       time.Time // when the node last needed a bootstrap
}

// bootstrap is one entry of the operator's list. A DNS name counts as one, however
// many nodes it lists, since they may all be one owner's.
type bootstrap struct {
	joinAt    time.Time // see join
	name      string    // empty for a plain address
	addresses rotation
	sees      netip.Addr // this node's address, at the latest visit
}

func newBootstraps(b *base, t *table, d *dialer) *bootstraps {
	bs := &bootstraps{base: b, table: t, dialer: d}
	for _, a := range b.cfg.Bootstraps {
		bs.list = append(bs.list, &bootstrap{addresses: rotation{list: []wire.Address{a}}})
	}
	for _, name := range b.cfg.BootstrapNames {
		bs.list = append(bs.list, &bootstrap{name: name})
	}
	return bs
}

func (bs *bootstraps) start() { bs.next = bs.env.Rand().IntN(max(len(bs.list), 1)) }

// join asks each bootstrap for a slot, while no peer brings a proof. A visit carries no nonce.
func (bs *bootstraps) join(now time.Time) {
	if !bs.unproved() {
		return
	}
	for _, b := range bs.list {
		if len(b.addresses.list) == 0 || now.Before(b.joinAt) {
			continue
		}
		to := b.addresses.current()
		if bs.table.byID[to.ID] == nil && bs.dialer.start(now, &dial{to: to, purpose: wire.ForRandom, configured: true}) {
			b.joinAt = now.Add(bs.jitter(bootstrapWhenAlone / 2))
		}
	}
}

func (bs *bootstraps) tick(now time.Time) {
	defer bs.join(now)
	fewPeers := bs.table.unpunched() < bs.slots.random/2
	// A node that has started into an eclipse is alone in that, and need not wait.
	// Defence: a node that starts into an eclipse tries its bootstraps.
	startedEclipsed := bs.tip.stale(now) && !bs.tip.everFresh
	starved := bs.tip.staleFor(now) > bootstrapWhenStale || startedEclipsed
	visitedAll := bs.visits >= len(bs.list)
	if !fewPeers && !starved && visitedAll {
		return
	}
	// A need that comes and goes is one need, and the waits go on growing.
	anew := now.Sub(bs.needyAt) > bootstrapWhenStale
	bs.needyAt = now
	if anew {
		bs.neededSince, bs.visitAt = now, now
		if visitedAll && !fewPeers && bs.tip.everFresh {
			bs.visitAt = now.Add(bs.jitter(bootstrapWhenStale))
		}
	}
	if startedEclipsed && visitedAll && bs.starvedVisits == 0 {
		bs.visitAt = now
	}
	if len(bs.table.peers) == 0 && bs.visitAt.Sub(now) > 2*bootstrapWhenAlone {
		bs.visitAt = now.Add(bs.jitter(bootstrapWhenAlone))
	}
	if len(bs.list) == 0 || now.Before(bs.visitAt) {
		return
	}
	purpose := wire.ForVisit
	if starved {
		bs.starvedVisits++
	}
	// A full bootstrap refuses a feeler, and then names no addresses. It answers any
	// visitor, and one that is alone goes on to ask for a slot all the same.
	if starved && len(bs.table.peers) > 0 {
		purpose = wire.ForFeeler
	}
	bs.visit(now, bs.list[bs.next%len(bs.list)], dial{purpose: purpose})
	bs.next++
	bs.visits++
	bs.visitAt = now.Add(bs.jitter(bs.gap(now, fewPeers, starved)))
}

// gap is the time until the next visit.
func (bs *bootstraps) gap(now time.Time, fewPeers, starved bool) time.Duration {
	wait := bootstrapGap
	switch needed := now.Sub(bs.neededSince); {
	case bs.visits < len(bs.list):
	case len(bs.table.peers) == 0:
		// Thousands may be dialling, and then their dials are why nobody answers.
		// Defence: lonely nodes do not knock the bootstraps to death.
		wait = min(max(wait, needed), bootstrapWhenAlone)
	case starved && bs.starvedVisits%len(bs.list) != 0:
	// With enough addresses, it is listeners with room that are lacking.
	case fewPeers && !bs.table.canReplace():
		wait = min(max(wait, needed/4), maxRetryWait)
	default:
		wait = min(max(bootstrapWhenStale/2, needed), maxRetryWait)
	}
	return wait
}

// visit asks a bootstrap for addresses.
func (bs *bootstraps) visit(now time.Time, b *bootstrap, d dial) {
	d.to, d.name, d.configured, d.askForAddresses = b.addresses.current(), b.name, true, true
	bs.dialer.start(now, &d)
	b.addresses.advance()
}

// resolved visits a bootstrap at once if it has new addresses and has never answered.
func (bs *bootstraps) resolved(name string, addresses []wire.Address) {
	for _, b := range bs.list {
		if b.name != name {
			continue
		}
		changed := b.addresses.replace(bs.cfg.onlyAllowed(addresses), bs.env.Rand())
		if changed && !b.sees.IsValid() {
			bs.visit(bs.env.Now(), b, dial{purpose: wire.ForVisit})
		}
	}
}

// answered hears of every node that answers a dial, since any may be a bootstrap.
func (bs *bootstraps) answered(c *conn) {
	for _, b := range bs.list {
		if slices.Contains(b.addresses.list, c.dial.to) {
			b.sees = c.observation.ip
		}
	}
}

// reports lists this node's address as each bootstrap last saw it.
func (bs *bootstraps) reports() []netip.Addr {
	seen := make([]netip.Addr, len(bs.list))
	for i, b := range bs.list {
		seen[i] = b.sees
	}
	return seen
}
