package relay

import (
	"slices"

	"github.com/tessel-network/tessel/coding"
)

// boost is how a source answers peers that swallow what it pushes. It cannot
// tell which they are, since they can say whatever the others say. But the others
// then starve, and that cannot be hidden. So it uploads more, to everyone, until
// they stop. Hostile peers can fake starving, and gain only that upload.
type boost struct {
	extra    float32 // of the usual upload
	fed      int     // blocks since the peers last starved
	wariness float32 // slows the easing
}

func (b *boost) boosted(chunks int) int { return int(float32(chunks) * (1 + b.extra)) }

// adapt follows one block. Starving shows only after a slow block or two, so
// each time that easing off brings it back, the next easing is slower.
func (b *boost) adapt(starving bool) {
	if !starving {
		b.fed++
		b.extra = max(0, b.extra-(1+b.extra)*boostEasing/(1+b.wariness))
		b.wariness *= warinessMemory
		return
	}
	if b.fed >= relapseAfter && float32(b.fed) <= relapseWithin*(1+b.wariness) {
		b.wariness = min(relapseWariness*(1+b.wariness), maxWariness)
	}
	b.fed, b.extra = 0, min(boostGrowth*(1+b.extra), maxBoost)-1
}

// starving reports whether several of the peers that the source chose are
// starved of blocks like b.
func (r *Relay) starving(b *block) bool {
	n := 0
	for l := range r.neighbours {
		if l.peer.Outbound && r.starved(l, b) {
			n++
		}
	}
	return n >= starvingPeers
}

// starved reads a neighbour's offer. Loss and distance make all its stripes late.
// When too few get past the first hop, half are on time and the rest very late.
func (r *Relay) starved(l *link, b *block) bool {
	offer := l.parent.offer
	if offer == nil || len(offer.Ready) == 0 {
		return false
	}
	ready, unit := slices.Sorted(slices.Values(offer.Ready)), millis(offer.UnitMs)
	half, all := millis(ready[coding.Needed/2])*unit, millis(ready[coding.Total-1])*unit
	links := float32(b.header.PayloadBytes())/l.parent.rate() + float32(b.pledged*b.chunkBytes)/r.uplink.rate
	excess := all - millis(links)
	return excess > 2*starvedAfter || excess > starvedAfter && all > half*starvedShape
}
