package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/wire"
)

const (
	// enoughAddresses is when the book stops asking every new random peer.
	enoughAddresses = 512
	// rotateEvery is the mean time between redraws of one random slot, by which
	// new nodes get inbound peers and old ones lose their excess.
	rotateEvery = 10 * time.Minute
	// A node that finds a listener full backs off for backoffUnit times the cube of its
	// outbound suppliers: a quarter of a second with 4, and 16 s with 16.
	backoffUnit = 4 * time.Millisecond
	maxBackoff  = 30 * time.Second
)

// randomSlots fills the slots that only chance can win. The oldest of them are kept
// whatever their score.
type randomSlots struct {
	*base
	table  *table
	judge  *judge
	dialer *dialer
	own    *ownAddress

	anchors      []wire.Address // from before the restart, still to be dialled
	rotateAt     time.Time
	crowdedOutAt time.Time // when a random peer last had no room for this node
}

func (r *randomSlots) start(now time.Time) { r.rotateAt = now.Add(r.jitter(rotateEvery)) }

func (r *randomSlots) claim() bool { return r.table.held(wire.ForRandom) < r.slots.random }

func (r *randomSlots) crowdedOut(now time.Time) { r.crowdedOutAt = now }

// backsOff reports that empty slots are left so for now. Where there are not enough
// listeners to fill everyone's, each dial only evicts another node, who dials in
// turn. So the better a node is supplied, the longer it waits after finding one full.
func (r *randomSlots) backsOff(now time.Time) bool {
	since := now.Sub(r.crowdedOutAt)
	if since > maxBackoff || r.tip.stale(now) || r.judge.wary(now) {
		return false
	}
	// Punched peers do not count, or whoever chose them could keep these slots empty.
	n := r.table.count(func(c *conn) bool { return c.dialled() && !c.Punched && r.judge.supplying(c) })
	return since < time.Duration(n*n*n)*backoffUnit
}

func (r *randomSlots) fill(now time.Time) {
	// Half of the slots wait for the book to grow. Otherwise the first nodes of
	// a network would be everyone's peers.
	want := min(r.slots.random/2+int(now.Sub(r.started)/time.Second), r.slots.random)
	// Defence: speed wins no random slot.
	for range want - r.dialer.taken(now, wire.ForRandom) {
		if !r.dialOne(now) {
			return
		}
	}
}

func (r *randomSlots) dialOne(now time.Time) bool {
	d := &dial{purpose: wire.ForRandom, askForAddresses: r.wantsAddresses()}
	// Defence: anchors are dialled first after a restart.
	for len(r.anchors) > 0 {
		d.to, r.anchors = r.anchors[0], r.anchors[1:]
		if r.dialer.start(now, d) {
			return true
		}
	}
	groups, affine := r.survey(now)
	// Defence: four random slots ignore the lottery.
	d.affine = affine*RandomSlots < affineSlots*(len(groups)+1) && r.own.ip.IsValid()
	var ok bool
	d.to, ok = r.dialer.drawForSlot(now, d.affine, func(a wire.Address) bool {
		// Defence: random peers are in different groups.
		if slices.Contains(groups, r.cfg.Groups.Of(a.At.Addr())) || r.judge.doubted(now, a) {
			return false
		}
		// Answers favour lucky addresses, so the plain draws have to avoid them.
		// Defence: slots that ignore the lottery avoid the addresses that it favours.
		return d.affine || !addrbook.Lucky(r.own.ip, a.At.Addr())
	})
	if !ok {
		// Diversity gives way rather than leave slots empty.
		d.to, ok = r.dialer.drawForSlot(now, d.affine, anyAddress)
	}
	return ok && r.dialer.start(now, d)
}

// wantsAddresses reports whether the next dial asks for some, which makes it cost half as much again. Once the book
// can fill the slots, that is done only as often as the link has room for dials at the full rate.
func (r *randomSlots) wantsAddresses() bool {
	room := r.env.Link().Upkeep() / (dialsPerSecond * dialBytes)
	return r.known() < enoughAddresses && (room >= 1 || !r.table.canReplace() || r.env.Rand().Float64() < room)
}

// survey lists the network group of each slot that is taken, and counts the affine ones.
func (r *randomSlots) survey(now time.Time) (groups []uint64, affine int) {
	note := func(d *dial) {
		groups = append(groups, r.cfg.Groups.Of(d.to.At.Addr()))
		if d.affine {
			affine++
		}
	}
	for _, c := range r.table.holders(wire.ForRandom) {
		note(c.dial)
	}
	for _, d := range r.dialer.dials {
		if d.purpose == wire.ForRandom && d.holdsSlot(now) {
			note(d)
		}
	}
	return groups, affine
}

// review drops the worst of the peers that fail, and otherwise now and then any.
func (r *randomSlots) review(now time.Time) {
	holders := r.table.holders(wire.ForRandom)
	if len(holders) <= r.slots.protected || !r.table.canReplace() {
		return
	}
	// Defence: the oldest random peers keep theirs whatever their score.
	worst := r.judge.worstFailing(holders[r.slots.protected:])
	// Defence: failing peers lose their slots.
	if worst != nil {
		r.table.drop(worst, wire.ByeReplaced)
		return
	}
	// Defence: random slots are redrawn now and then.
	if now.After(r.rotateAt) && !r.tip.stale(now) {
		r.rotateAt = now.Add(r.jitter(rotateEvery))
		c := r.pick(holders[min(anchorCount, r.slots.protected):])
		if !r.judge.mainSupplier(c) {
			r.table.drop(c, wire.ByeReplaced)
		}
	}
}
