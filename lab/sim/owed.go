package sim

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// owed counts, for the checker, the bytes that come from honest peers while they owe a node bodies or diffs,
// and the time for which its downlink is in use. It reads the network, and not what the node believes.
type owed struct {
	env   machine.Env
	by    map[*machine.Peer]*debt
	bytes int64 // since the last take

	own, shared time.Duration // what Host.Inbound last gave
}

type debt struct {
	requests []uint64
	arrived  int64 // of the peer's bulk stream, when it was last counted
}

func (o *owed) asked(p *machine.Peer, id uint64) {
	if o.by == nil {
		o.by = make(map[*machine.Peer]*debt)
	}
	if o.by[p] == nil {
		o.by[p] = &debt{arrived: o.env.Arrived(p, wire.Bulk)}
	}
	o.by[p].requests = append(o.by[p].requests, id)
}

func (o *owed) received(p *machine.Peer, m wire.Message) {
	var id uint64
	switch m := m.(type) {
	case *wire.Payloads:
		id = m.ID
	case *wire.Refusal:
		id = m.ID
	default:
		return
	}
	if d := o.by[p]; d != nil {
		o.count(p, d)
		if d.requests = slices.DeleteFunc(d.requests, func(open uint64) bool { return open == id }); len(d.requests) == 0 {
			delete(o.by, p)
		}
	}
}

func (o *owed) count(p *machine.Peer, d *debt) {
	arrived := max(o.env.Arrived(p, wire.Bulk), d.arrived) // it is zero once the peer has gone
	o.bytes, d.arrived = o.bytes+arrived-d.arrived, arrived
}

// take returns the bytes that have come since it was last called.
func (o *owed) take() (bytes int64) {
	for p, d := range o.by {
		o.count(p, d)
	}
	bytes, o.bytes = o.bytes, 0
	return bytes
}

// takeBusy returns for how long the fuller link on the way to a host has been in use since it was last called.
func (o *owed) takeBusy(h *simnet.Host) time.Duration {
	own, shared := h.Inbound()
	busy := max(own-o.own, shared-o.shared)
	o.own, o.shared = own, shared
	return busy
}
