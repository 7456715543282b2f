package relay

import (
	"slices"

	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/wire"
)

// A chunk that comes long after it was due is no delivery. Otherwise neighbours
// could keep their standing, and their share of the uplink, with chunks that are
// too late to help. The difficulty is that a node's own downlink makes chunks
// late too, so each is excused for as long as others were coming through.

// errand is a chunk that a neighbour has undertaken to send.
type errand struct {
	stripe int
	pulled bool
	due    millis
	cameAt millis // never until it has
}

// downlinkWait is the longest that a chunk can have queued at this node's own
// downlink between two times. The quickest long run of chunks gives a floor on its
// rate, and the quickest burst a better guess that a busy machine can inflate.
func (b *block) downlinkWait(from, to millis) millis {
	run := min(downlinkRun, len(b.inflow)-1)
	if run < 1 {
		return 0
	}
	quickest := never
	for i, at := range b.inflow[run:] {
		quickest = min(quickest, at-b.inflow[i])
	}
	first, _ := slices.BinarySearch(b.inflow, from)
	last, _ := slices.BinarySearch(b.inflow, to)
	each := quickest / millis(run)
	if b.downlink > 0 {
		each = min(each, max(each/burstDoubt, millis(b.chunkBytes)*wireOverhead/b.downlink))
	}
	return millis(last-first) * each
}

// unexplainedLateness is how much later than the downlink explains the middle
// subscription came. If most parents are late together, none stands out.
func (b *block) unexplainedLateness() millis {
	middle := len(b.supplies) / 2
	if middle == 0 {
		return 0
	}
	due, late := b.supplies[middle].expected, b.sharedLateness(middle)
	return max(0, late-b.downlinkWait(due, due+late)-downlinkDoubt)
}

func (x *exchange) tardy(due, cameAt millis) bool {
	late := cameAt - due - tardyAfter - millisOf(x.link.peer.RTT)/2
	return cameAt < never && late > 0 && late > x.block.downlinkWait(due, cameAt)
}

// punctual counts the chunks that were delivered in time. It also reports whether
// any of the others was late although the neighbour had said that it held it.
func (x *exchange) punctual() (chunks int, dawdled bool) {
	chunks = x.got.Len()
	for _, e := range x.errands {
		if x.tardy(e.due, e.cameAt) {
			chunks--
			dawdled = dawdled || e.pulled || x.need == wire.Done && x.tardy(x.doneAt, e.cameAt)
		}
	}
	return max(0, chunks), dawdled
}

// judgeTardiness is for a neighbour that sent chunks, and none in time. An honest
// one does that when its own parents are late, but its offers soon say so.
func (r *Relay) judgeTardiness(l *link, dawdled bool) {
	p := &l.parent
	switch p.tardyBlocks++; {
	case r.subscribed() < coding.Needed/2:
		p.proven = max(p.proven, 1) // late is better than never
	case dawdled || p.tardyBlocks >= tolerableTardyBlocks:
		p.strikes, p.proven = min(p.strikes+silentStrike, maxStrikes), p.proven/4
		if l.struck() {
			p.proven = 0
			r.judge.Failed(l.peer, "sent chunks long after it had them")
		}
	}
}
