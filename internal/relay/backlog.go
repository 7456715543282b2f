package relay

import (
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// When a reorg or a pause leaves many blocks to spread at once, they share every
// link and every core, and all chunks are late. Pulling replacements would add to
// the load that makes them late, until nothing arrives. So blocks are served and
// repaired in order, and the source waits for its peers.

// crowds reports whether a block that begins now must share the links with b.
func (r *Relay) crowds(b *block) bool {
	share := millis(b.chunkBytes) / coding.MaxChunkBytes
	return r.age(b) < crowdedWithin+crowdedWithinFull*min(share, 1) || r.flowing(b, busyWithin)
}

func (r *Relay) flowing(b *block, within millis) bool {
	return !b.done && !b.have.Empty() && r.age(b) < b.progress+within
}

// queued reports that b is waiting its turn behind an earlier block.
func (r *Relay) queued(b *block) bool {
	earlier := r.blocks[:max(0, slices.Index(r.blocks, b))]
	return b.crowded && slices.ContainsFunc(earlier, func(e *block) bool { return r.flowing(e, patience/2) })
}

// merelySlow reports that pulling chunks of b would only add to a queue.
func (r *Relay) merelySlow(b *block) bool {
	return r.queued(b) || b.crowded && len(b.supplies) >= coding.Needed && r.flowing(b, busyWithin)
}

// takeOldest removes from a ring the first exchange of its earliest block.
func takeOldest(ring *[]*exchange) *exchange {
	list, first := *ring, 0
	if list[0].block.crowded {
		for i, x := range list {
			if x.block.seen.Before(list[first].block.seen) {
				first = i
			}
		}
	}
	x := list[first]
	copy(list[1:first+1], list)
	*ring = list[1:]
	return x
}

// publishAfter lets the source's next block follow after a pause, and after up to
// patience more while its peers lag.
func (r *Relay) publishAfter(pause, patience millis) {
	r.env.After(pause.duration(), func() {
		if patience > 0 && len(r.source.waiting) > 0 && r.peersLag() {
			r.publishAfter(reviewEvery, patience-reviewEvery)
			return
		}
		r.source.busy = false
		r.publishNext()
	})
}

// peersLag reports that many of the peers that the source chose lack the block
// before the last few. Those that never say that they are done do not count.
func (r *Relay) peersLag() bool {
	if len(r.blocks) < blocksAhead {
		return false
	}
	awaited, heard, lagging := r.blocks[len(r.blocks)-blocksAhead], 0, 0
	for l := range r.neighbours {
		done := func(b *block) bool { return b.with(l).need == wire.Done }
		if l.peer.Outbound && slices.ContainsFunc(r.blocks, done) {
			if heard++; !done(awaited) {
				lagging++
			}
		}
	}
	return lagging*laggingPart > heard
}
