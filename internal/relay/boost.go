package relay

import (
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// boost is how a source answers peers that swallow what it pushes. It cannot
// tell which they are, since they can say whatever the others say. But the others
// then starve, and that cannot be hidden. So it uploads more, to everyone, until
// they stop. Hostile peers can fake starving, and gain only that upload.
type boost struct {
	extra    float32 // of the usual upload
	fed      int     // blocks since the peers last starved
	wariness float32 // slows the easing
	scatter  int     // chunks that go out unasked, beyond those for the roots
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
	excess := all - r.linksTime(l, b)
	return excess > 2*starvedAfter || excess > starvedAfter && all > half*starvedShape
}

// linksTime is how long a block takes on the source's link and a neighbour's.
func (r *Relay) linksTime(l *link, b *block) millis {
	return millis(float32(b.header.PayloadBytes())/l.parent.rate() + float32(b.pledged*b.chunkBytes)/r.uplink.rate)
}

// famine reports that a block came very late to several of the peers that the
// source chose. Those may nearly all be hostile, so callers are heard too, but it
// takes more of them and a longer wait.
func (r *Relay) famine(b *block) bool {
	chosen, anyone, all := 0, 0, 0
	for x := range b.others {
		all++
		l, doneAt := x.link, x.doneAt
		if x.need != wire.Done {
			if !x.begged {
				continue
			}
			doneAt = r.age(b)
		}
		late := doneAt - millisOf(l.peer.RTT) - r.linksTime(l, b)
		if l.peer.Outbound && late > 2*starvedAfter {
			chosen++
		}
		if late > callersFamine {
			anyone++
		}
	}
	return chosen >= starvingPeers || anyone >= max(starvingPeers, all/famishedPart)
}

// adaptScatter answers a sudden famine, as when sleepers turn. A larger budget
// takes ten blocks to be noticed, subscribed to and passed on, so meanwhile the
// source pushes further copies of every stripe to whoever is there.
func (r *Relay) adaptScatter(famine bool) {
	if s := &r.source; famine {
		room := int(r.uplink.rate*float32(uploadWindow))/coding.MaxChunkBytes - coding.Total - r.budget()
		s.scatter = max(0, min(maxScatter, room))
	} else {
		s.scatter = max(0, s.scatter-scatterEasing)
	}
}

// scatter adds those copies: first one of each for the peers that the source
// chose, and then for all. They go to the same places each time, so trees can grow.
func (r *Relay) scatter(b *block) {
	chosen := r.chosen()
	for n := range r.source.scatter {
		among := r.links
		if n < coding.Total {
			among = chosen
		}
		// The second term keeps the copies of a stripe apart.
		if len(among) > 0 && among[(n+n/coding.Total)%len(among)] != nil {
			b.pushUnasked(among[(n+n/coding.Total)%len(among)], n%coding.Total)
		}
	}
}
