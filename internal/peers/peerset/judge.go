package peerset

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/wire"
)

const (
	// poorScore is where a peer starts to lose its slot: after about two failures
	// with little service between them.
	poorScore = -0.4
	// betrayers is how many peers must fail together for it to look planned.
	betrayers = 6
	// waryFor is how long after a betrayal service counts for more than luck.
	waryFor = 2 * time.Minute
	// enoughSuppliers near peers, in any slots, can carry a whole block quickly.
	enoughSuppliers = 6
)

// judge keeps each peer's record, and the bans. Package reputation computes a score
// from a record; the judge says what a score means beside those of the other peers.
type judge struct {
	*base
	table *table
	onBan func()

	memory     reputation.Memory
	suspects   suspects
	failedAt   time.Time // when any peer last did
	betrayedAt time.Time
	lastDrop   Drop
}

// open starts a connection's record with what its host has done before.
func (j *judge) open(now time.Time, p *machine.Peer) reputation.Record {
	return j.memory.Open(now, p.Remote.Addr())
}

func (j *judge) close(c *conn) { j.memory.Close(j.env.Now(), c.Remote.Addr(), &c.record) }

func (j *judge) served(c *conn, bytes int) { c.record.Served(j.ticked, bytes) }

func (j *judge) failed(c *conn, reason string) {
	j.failedAt = j.env.Now()
	c.record.Failed(j.failedAt, reason)
}

// overLimit records that c is being dropped for what it costs. An honest peer on
// a bad path can be, so this is a failure and not a lie.
func (j *judge) overLimit(c *conn, reason string) {
	j.failed(c, reason)
	j.counters.Dropped++
	j.lastDrop = Drop{c.Remote, reason, j.env.Now()}
	j.log("dropped a peer", "peer", c.ID.String(), "address", c.Remote, "reason", reason)
}

func (j *judge) lied(p *machine.Peer, reason string) {
	liar := suspect{p.ID, p.Remote, reason, j.env.Now()}
	// Defence: a missed key rotation bans nobody.
	if !p.OtherKeys {
		j.ban(liar)
		return
	}
	j.suspects.add(liar)
	j.counters.OtherKeys++
	j.table.dropID(p.ID, wire.ByeOtherKeys)
}

// convict bans the suspects that lied well before a valid block was signed.
func (j *judge) convict(signed time.Time) {
	for _, liar := range j.suspects.convict(signed) {
		j.env.After(0, func() { j.ban(liar) })
	}
}

func (j *judge) ban(liar suspect) {
	now := j.env.Now()
	if !j.memory.Banned(now, liar.id) {
		j.memory.Lied(now, liar.id, liar.remote.Addr(), liar.reason)
		j.counters.Banned++
		j.onBan()
		j.log("banned a peer", "peer", liar.id.String(), "address", liar.remote, "reason", liar.reason)
		if j.cfg.OnBan != nil {
			j.cfg.OnBan(liar.id, liar.reason)
		}
	}
	j.table.dropID(liar.id, wire.ByeBanned)
}

// order is the operator's ban. A duration of 0 lifts any ban.
func (j *judge) order(id wire.PeerID, d time.Duration) {
	j.memory.Order(id, reputation.Ban{Reason: reputation.ByOperator, Until: j.env.Now().Add(d)})
	if d > 0 {
		j.table.dropID(id, wire.ByeBanned)
	}
}

func (j *judge) restore(b Ban) {
	j.memory.Restore(b.ID, reputation.Ban{Reason: b.Reason, Until: b.Until})
}

func (j *judge) bans(now time.Time) (list []Ban) {
	for id, b := range j.memory.Bans(now) {
		list = append(list, Ban{id, b.Reason, b.Until})
	}
	return list
}

func (j *judge) banned(now time.Time, id wire.PeerID) bool { return j.memory.Banned(now, id) }

func (j *judge) suspected(now time.Time, id wire.PeerID) bool { return j.suspects.refuses(now, id) }

// shunned reports whether a host has had too many identities banned.
func (j *judge) shunned(now time.Time, ip netip.Addr) bool { return j.memory.Shunned(now, ip) }

// doubted reports whether an earlier connection with a's host did badly.
func (j *judge) doubted(now time.Time, a wire.Address) bool {
	// Defence: a host that has done badly is not drawn again.
	return -j.memory.Doubt(now, a.At.Addr()) < poorScore/2
}

func (j *judge) score(c *conn) float64 { return c.record.Score(j.ticked) }

func (j *judge) worst(list []*conn) *conn {
	return slices.MinFunc(list, func(a, b *conn) int { return cmp.Compare(j.score(a), j.score(b)) })
}

// failing reports whether c fails enough to lose its slot. During a betrayal, one
// failure is enough.
func (j *judge) failing(c *conn) bool {
	poor := j.score(c) < poorScore || c.record.Streak() >= 2
	if poor && !j.mainSupplier(c) {
		return true
	}
	return c.record.Streak() > 0 && j.betrayed()
}

// betrayed reports that many peers have just failed while others have served.
// That is no accident, nor the fault of this node's link.
func (j *judge) betrayed() bool {
	lately := j.ticked.Add(-j.tip.staleAfter())
	failed := j.table.count(func(c *conn) bool { return c.record.Streak() > 0 && c.record.LastFailed().After(lately) })
	return failed >= betrayers && j.table.count(j.supplying) > 0
}

func (j *judge) review(now time.Time) {
	if j.betrayed() {
		j.betrayedAt = now
	}
}

// wary reports that there has lately been a betrayal.
func (j *judge) wary(now time.Time) bool { return now.Sub(j.betrayedAt) < waryFor }

// anyFailed reports that some peer has failed lately.
func (j *judge) anyFailed(now time.Time) bool { return now.Sub(j.failedAt) <= waryFor }

// servedLately reports whether c has served the last block or two.
func (j *judge) servedLately(now time.Time, c *conn) bool {
	return now.Sub(c.record.LastServed()) < j.tip.staleAfter()
}

func (j *judge) suppliers(now time.Time) int {
	return j.table.count(func(c *conn) bool { return j.servedLately(now, c) })
}

// supplying reports whether c has served lately, and not failed since.
func (j *judge) supplying(c *conn) bool { return c.record.Streak() == 0 && j.servedLately(j.ticked, c) }

// mainSupplier reports whether c has lately supplied a large part of what the node
// needed. It may be the only honest peer, however slow or far it is. Credit takes
// a minute to fade, so one that delivers is compared only with others that still do.
func (j *judge) mainSupplier(c *conn) bool {
	total, delivers := 0.0, j.supplying(c)
	for _, other := range j.table.peers {
		// Defence: the only peer that delivers keeps its slot, whatever credit others still have.
		if !delivers || j.supplying(other) {
			total += other.record.Recent(j.ticked)
		}
	}
	// Defence: a node's main supplier is kept, however slow.
	return c.record.Recent(j.ticked) > total/4
}
