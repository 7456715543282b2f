package peerset

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// leastVisitGap separates the first visits, one to each bootstrap. A node
	// with no peers then takes twice that, since its own dials may be the trouble.
	leastVisitGap = time.Second
	// A node that has had fresh blocks takes staleRound or more to go round its bootstraps.
	// When the chain halts, every node is stale at once.
	staleRound = 30 * time.Second
	// bootstrapWhenAlone is the longest gap for a node with no peers, or no proof.
	// 16,000 of them then cost three bootstraps 17 Mbit/s each.
	bootstrapWhenAlone = 15 * time.Second
	// A refusal costs a bootstrap next to nothing, so after one the gap grows refusedPatience times more slowly.
	refusedPatience = 8
	// oldHeadGap is for a node whose head is old by its own clock, and grows with that age.
	oldHeadGap = time.Minute
	// The whole network waits for the publisher, and there is only one.
	publisherGap = 20 * time.Second
)

// bootstraps are the source of the [search] that the operator has chosen. A visit brings addresses, and compares heads.
// A bootstrap that lies about its head wins one random slot.
type bootstraps struct {
	*base
	table  *table
	dialer *dialer

	list     []*bootstrap
	first    int // the entry that was visited first
	visits   int
	refused  bool      // the latest visit was promptly turned away, before any handshake
	enoughAt time.Time // when the node last had enough peers, or else started
}

// bootstrap is one entry of the operator's list. A DNS name counts as one, however
// many nodes it lists, since they may all be one owner's.
type bootstrap struct {
	name      string // empty for a plain address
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

func (bs *bootstraps) start(now time.Time) {
	bs.first, bs.enoughAt = bs.env.Rand().IntN(max(len(bs.list), 1)), now
}

func (bs *bootstraps) fewPeers() bool { return bs.table.unpunched() < bs.slots.random/2 }

func (bs *bootstraps) review(now time.Time) {
	if !bs.fewPeers() {
		bs.enoughAt = now
	}
}

// gap is the shortest that any of the node's needs asks for.
func (bs *bootstraps) gap(now time.Time) time.Duration {
	least := leastVisitGap
	if bs.visits < len(bs.list) {
		return least
	}
	alone := len(bs.table.peers) == 0
	if alone && !bs.refused {
		least *= 2
	}
	// Defence: a node visits its bootstraps however fresh its tip looks.
	gap := routineGap
	// A round takes about as long as the need has lasted.
	need := func(lasted, most time.Duration) {
		// Thousands may be dialling, and then their dials are why nobody answers.
		// Defence: lonely nodes do not knock the bootstraps to death.
		gap = min(gap, most, max(lasted/time.Duration(max(len(bs.list), 2)), least))
	}
	if alone && bs.refused {
		// A busy bootstrap admits whoever dials oftenest, and nodes that have peers dial it too.
		// Once dials overload its link, they go unanswered, and the next case applies.
		need(now.Sub(bs.enoughAt)/refusedPatience, bootstrapWhenAlone)
	} else if alone {
		need(now.Sub(bs.enoughAt), bootstrapWhenAlone)
	} else if bs.fewPeers() {
		need(max(now.Sub(bs.enoughAt), staleRound), maxRetryWait)
	}
	// A node that has started into an eclipse is alone in that, and need not wait.
	// Defence: a node that starts into an eclipse tries its bootstraps.
	if bs.tip.stale(now) && !bs.tip.everFresh {
		need(bs.tip.staleFor(now), maxRetryWait)
	} else if bs.tip.stale(now) {
		need(max(bs.tip.staleFor(now), staleRound), maxRetryWait)
	}
	if bs.unproved() {
		need(bs.proofs.starvedFor, bootstrapWhenAlone)
	}
	if bs.tip.old(now) {
		gap = min(gap, max(now.Sub(bs.tip.signed)/8, oldHeadGap))
	}
	if bs.publishing() {
		gap = min(gap, publisherGap)
	}
	return gap
}

func (bs *bootstraps) publishing() bool { return bs.cfg.Publishing != nil && bs.cfg.Publishing() }

func (bs *bootstraps) visitNext(now time.Time) bool {
	if len(bs.list) == 0 {
		return true
	}
	starved := bs.tip.stale(now) || bs.unproved()
	d := dial{purpose: wire.ForVisit, routine: bs.visits >= len(bs.list) && (!starved || bs.publishing())}
	// A full bootstrap refuses a feeler, and then names no addresses. It answers any
	// visitor, and one that is alone goes on to ask for a slot all the same.
	if starved && len(bs.table.peers) > 0 {
		d.purpose = wire.ForFeeler
	}
	bs.visit(now, bs.list[(bs.first+bs.visits)%len(bs.list)], d)
	bs.visits++
	return true
}

// claim gives a random slot to a bootstrap that has answered a routine visit with m, if one of the two has blocks for the other.
func (bs *bootstraps) claim(now time.Time, c *conn, m *wire.Hello) bool {
	ahead := bs.gain.farAhead(m.Weight) || (c.dial.leads && m.Weight > bs.tip.weight)
	// A halted chain moves no slot. Only the publisher minds a small lag, or every node would rush to a bootstrap that had one.
	behind := (bs.gain.farBehind(m.Weight) && !bs.tip.stale(now)) || (bs.publishing() && bs.gain.behind(m.Weight))
	// Defence: a node stays with a bootstrap that is far ahead or far behind.
	if !c.dial.routine || !(ahead || behind) {
		return false
	}
	if holders := bs.table.holders(wire.ForRandom); len(holders) >= bs.slots.random {
		bs.table.drop(bs.displaced(holders), wire.ByeReplaced)
	}
	bs.table.reassign(c, wire.ForRandom)
	return true
}

// displaced is the newest peer that was drawn, so that one bootstrap cannot push out
// another. A DNS name may stand for any number of nodes, so there is one slot for each entry.
func (bs *bootstraps) displaced(holders []*conn) *conn {
	var visited, drawn []*conn
	for _, c := range holders {
		if c.dial.routine {
			visited = append(visited, c)
		} else {
			drawn = append(drawn, c)
		}
	}
	if len(visited) >= min(len(bs.list), bs.slots.random-bs.slots.protected) {
		return visited[0]
	}
	return drawn[len(drawn)-1]
}

// visit asks a bootstrap for addresses.
func (bs *bootstraps) visit(now time.Time, b *bootstrap, d dial) {
	d.to, d.name, d.configured, d.askForAddresses = b.addresses.current(), b.name, true, true
	bs.refused = false
	d.unreached = func() { bs.refused = d.holdsSlot(bs.env.Now()) }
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
