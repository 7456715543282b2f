package relay

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// A path that loses narrowLoss of its datagrams is being given more than it carries. Chance takes far fewer.
	narrowLoss = 0.2
	// That is remembered for narrowMemory, in which the best rate that was seen also halves.
	narrowMemory = time.Minute
	// Stripes may take narrowShare of that rate, which leaves room to work off a backlog.
	narrowShare = 0.7
)

// narrowPath is how much the way from one parent carries, if that is less than both access links do.
//
// Neither the parent's offer nor the node's own link shows such a path. Stripes would crowd onto whichever parent
// had the shortest queue, make that the longest, and move on together, while the other paths stood idle.
// A parent that feigns a narrow path is only used less.
type narrowPath struct {
	arrived int64 // bytes, as of seenAt
	seenAt  time.Time
	rate    float64 // the most bytes a second that have lately come in one tick
	fullAt  time.Time
}

func (n *narrowPath) known(now time.Time) bool { return n.rate > 0 && now.Sub(n.fullAt) < narrowMemory }

// watchPaths takes a path for narrow only while the node has a backlog that neither its downlink nor its site's explains.
func (m *mesh) watchPaths() {
	now := m.env.Now()
	unexplained := m.repair.hasBacklog() && !m.env.Link().DownBusy && !m.site.full()
	for _, p := range m.peers {
		n := &p.parent.path
		since := now.Sub(n.seenAt)
		if p.parent.stripes == 0 || since < tickEvery/2 {
			continue
		}
		arrived := m.env.Arrived(p.Peer, wire.Live) + m.env.Arrived(p.Peer, wire.Bulk)
		rate := float64(arrived-n.arrived) / since.Seconds()
		n.rate = max(rate, n.rate*math.Exp2(-since.Seconds()/narrowMemory.Seconds()))
		n.arrived, n.seenAt = arrived, now
		// A parent's own uplink has its price already.
		if p.Loss > narrowLoss && rate > n.rate/2 && n.rate < p.parent.uplink()/4 && (unexplained || n.known(now)) {
			n.fullAt = now
		}
	}
}

// pathStripes is how many stripes the way from a parent has room for.
func (m *mesh) pathStripes(p *peer) int {
	if !p.parent.path.known(m.env.Now()) {
		return math.MaxInt
	}
	return int(narrowShare * p.parent.path.rate / max(m.traffic.rate(), 1))
}
