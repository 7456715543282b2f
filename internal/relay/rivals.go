package relay

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/wire"
)

// Rival replaces subscriptions with another design, for comparison. Every node
// announces its chunks to every neighbour, and pulls what it lacks. Each of the
// first PushFirst chunks that it gets is also pushed to Fanout of 8 mesh peers.
type Rival struct{ Fanout, PushFirst int }

func (r *Relay) beginRival(b *block) {
	b.short, b.watchers = true, 1
	for x := range b.others {
		x.need, x.watching = wire.Short, true
	}
}

func (r *Relay) pushToMesh(b *block, chunk int) {
	rival := r.config.Rival
	if b.done || b.have.Len() > rival.PushFirst {
		return
	}
	near := slices.SortedStableFunc(b.others, func(a, b *exchange) int { return cmp.Compare(a.link.peer.RTT, b.link.peer.RTT) })
	mesh := near[:min(4, len(near))]
	for x := range b.others {
		if len(mesh) < 8 && x.link.peer.Random && !slices.Contains(mesh, x) {
			mesh = append(mesh, x)
		}
	}
	mesh = slices.DeleteFunc(mesh, func(x *exchange) bool { return x.need == wire.Done || x.has.Has(chunk) })
	r.env.Rand().Shuffle(len(mesh), func(i, j int) { mesh[i], mesh[j] = mesh[j], mesh[i] })
	for _, x := range mesh[:min(rival.Fanout, len(mesh))] {
		r.enqueue(x, chunk)
	}
}
