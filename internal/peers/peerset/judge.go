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

// enoughSuppliers near peers, in any slots, can carry a whole block quickly.
const enoughSuppliers = 6

// judge connects the Set to package reputation, which has all the rules of scoring.
// It translates connections into records, and carries out bans.
type judge struct {
	*base
	table *table
	onBan func()

	board    *reputation.Scoreboard
	memory   reputation.Memory
	suspects reputation.Suspects
	lastDrop Drop
}

func newJudge(b *base, t *table) *judge {
	records := func(yield func(*reputation.Record) bool) {
		for _, c := range t.peers {
			if !yield(&c.record) {
				return
			}
		}
	}
	return &judge{base: b, table: t, board: reputation.NewScoreboard(records, b.tip.staleAfter)}
}

func (j *judge) open(now time.Time, p *machine.Peer) reputation.Record {
	return j.memory.Open(now, p.Remote.Addr())
}

func (j *judge) close(c *conn) {
	j.memory.Close(j.env.Now(), c.Remote.Addr(), &c.record)
	j.memory.Left(c.ID, &c.record)
}

func (j *judge) served(c *conn, bytes int) { c.record.Served(j.ticked, bytes) }

func (j *judge) failed(c *conn, reason string) { j.board.Failed(j.env.Now(), &c.record, reason) }

// overLimit records that c is being dropped for what it costs. An honest peer on
// a bad path can be, so this is a failure and not a lie.
func (j *judge) overLimit(c *conn, reason string) {
	j.failed(c, reason)
	j.counters.Dropped++
	j.lastDrop = Drop{c.Remote, reason, j.env.Now()}
	j.log("dropped a peer", "peer", c.ID.String(), "address", c.Remote, "reason", reason)
}

// badSignature bans a peer only if both hellos named this node's keys. Between two genesis files, neither side can
// tell a liar from an honest node: one that follows a stolen, retired key sees its chain go on too.
// So the peer is muted, and stays for the sake of certificates, which both sides can verify and which settle it.
func (j *judge) badSignature(p *machine.Peer, reason string) {
	// Defence: a missed key rotation bans nobody.
	if !p.OtherKeys {
		j.lied(p, reason)
		return
	}
	switch c := connOf(p); {
	case c == nil && j.cfg.Record != nil, c != nil && j.excuses(j.env.Now(), c):
	case c == nil || c.Muted:
		j.mute(p)
	case j.cfg.Record != nil && c.rules.keys == j.helloKeys(): // by now, but not at the hellos. On its next connection it can be banned
		j.failed(c, reason)
		j.table.drop(c, wire.ByeReplaced)
	default:
		// A signer must learn that it is not heard. A peer that does not know muting takes this for a parting.
		j.env.Send(p, &wire.Goodbye{Reason: wire.ByeOtherKeys})
		j.mute(p)
	}
}

func (j *judge) lied(p *machine.Peer, reason string) {
	now := j.env.Now()
	if !j.memory.Banned(now, p.ID) {
		j.memory.Lied(now, p.ID, p.Remote.Addr(), reason)
		j.counters.Banned++
		j.onBan()
		j.log("banned a peer", "peer", p.ID.String(), "address", p.Remote, "reason", reason)
		if j.cfg.OnBan != nil {
			j.cfg.OnBan(p.ID, reason)
		}
	}
	j.table.dropID(p.ID, wire.ByeBanned)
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

func (j *judge) suspected(now time.Time, id wire.PeerID) bool {
	return j.suspects.Avoids(now, id, !j.table.canReplace())
}

// shunned reports whether a stranger's host has had too many identities banned. Such a host
// may also be the home of the last honest node, so a node whose tip is stale shuns nobody.
func (j *judge) shunned(now time.Time, id wire.PeerID, ip netip.Addr) bool {
	return j.memory.Shunned(now, ip) && !j.memory.HasServed(id) && !j.tip.stale(now)
}

func (j *judge) doubted(now time.Time, a wire.Address) bool {
	return j.memory.Doubted(now, a.At.Addr())
}

func (j *judge) worst(list []*conn) *conn {
	return slices.MinFunc(list, func(a, b *conn) int { return cmp.Compare(j.score(a), j.score(b)) })
}

func (j *judge) suppliers(now time.Time) int {
	return j.table.count(func(c *conn) bool { return j.servedLately(now, c) })
}

// unsupplied reports that the tip is stale, and that no peer is delivering.
func (j *judge) unsupplied(now time.Time) bool { return j.tip.stale(now) && j.suppliers(now) == 0 }

// fewSuppliersLeft reports that peers have been failing, and that very few supply
// the node. One distant peer can be a little slower than the chain, and then
// the head falls behind too gently to look stale.
func (j *judge) fewSuppliersLeft(now time.Time) bool {
	if !j.anyFailed(now) || !j.table.canReplace() {
		return false
	}
	n := j.suppliers(now)
	// Defence: a node with one supplier keeps looking.
	return n > 0 && n < enoughSuppliers/2
}

// failing reports whether a peer should lose its slot. Among peers that come and go, one that has
// brought more than all the others is kept: it may be the only honest one, and late because they drain it.
func (j *judge) failing(c *conn) bool {
	if c.Muted {
		return !c.Outbound // for an outbound one, see reviewMuted
	}
	// Defence: a node keeps its best few suppliers, though they fail at times.
	if j.amongBestSuppliers(c) {
		return false
	}
	// Defence: a churning crowd does not cost a node the peer that has supplied it.
	return j.board.Failing(j.ticked, &c.record) && !(j.table.churning(j.ticked) && j.hasSuppliedMost(c))
}

// worstFailing is nil if none is failing. The worst of all may be exempt, and must not shield the rest.
func (j *judge) worstFailing(peers []*conn) *conn {
	failing := slices.DeleteFunc(slices.Clone(peers), func(c *conn) bool { return !j.failing(c) })
	if len(failing) == 0 {
		return nil
	}
	return j.worst(failing)
}

// amongBestSuppliers reports that a peer still delivers, and has delivered more than all but a few that do.
// Where most peers lie, honest ones cannot get all that they have granted, and so keep failing.
func (j *judge) amongBestSuppliers(c *conn) bool {
	asGood := func(other *conn) bool {
		return j.servedLately(j.ticked, other) && other.record.Total() >= c.record.Total()
	}
	return j.servedLately(j.ticked, c) && j.table.count(asGood) <= enoughSuppliers
}

func (j *judge) hasSuppliedMost(c *conn) bool {
	var all uint64
	for _, other := range j.table.peers {
		all += other.record.Total()
	}
	return c.record.Total() > all/2
}

// The rest are explained by the methods that they call.

func (j *judge) score(c *conn) float64     { return c.record.Score(j.ticked) }
func (j *judge) doubtful(c *conn) bool     { return c.record.Doubtful(j.ticked) }
func (j *judge) supplying(c *conn) bool    { return j.board.Supplying(j.ticked, &c.record) }
func (j *judge) mainSupplier(c *conn) bool { return j.board.MainSupplier(j.ticked, &c.record) }
func (j *judge) servedLately(now time.Time, c *conn) bool {
	return j.board.ServedLately(now, &c.record)
}
func (j *judge) review(now time.Time)         { j.board.Review(now) }
func (j *judge) wary(now time.Time) bool      { return j.board.Wary(now) }
func (j *judge) anyFailed(now time.Time) bool { return j.board.AnyFailed(now) }
