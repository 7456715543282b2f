package datagram

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// pushInTier queues a chunk of a segment. Its number is that of the segment.
func (e *end) pushInTier(tier, segment uint64) {
	m := newNote(Tip, segment, chunkBytes)
	e.Push(e.world.now, m, wire.Size(m), tier*machine.Yielding+segment)
}

func TestAPeerThatItsCreditHoldsBackIsSentItsOldestChunksFirst(t *testing.T) {
	const segments, tiers = 20, 3
	w, a, b := pair(t, true)
	b.Allot(0.05)
	a.send(Tip, 0, 100) // the report of it brings the new share
	w.run(time.Second)
	b.got[Tip] = nil
	for segment := range uint64(segments) {
		for tier := range uint64(tiers) {
			a.pushInTier(1+tier, segment)
		}
	}
	w.run(5 * time.Second)
	// The first few leave on the credit that it had saved.
	if got := b.got[Tip]; len(got) != segments*tiers || !slices.IsSorted(got[segments/2:]) {
		t.Errorf("they came in the order %v", got)
	}
}

func TestChunksThatTradePlacesLeaveEachTierItsNumber(t *testing.T) {
	w, a, _ := pair(t, true)
	for _, m := range [][2]uint64{{1, 7}, {2, 5}, {2, 9}, {3, 1}, {3, 4}, {3, 8}} {
		a.pushInTier(m[0], m[1])
	}
	queue := func() (list [][2]uint64) {
		for _, m := range a.out.tip.all() {
			list = append(list, [2]uint64{m.rank.tier() / machine.Yielding, m.rank.inTier()})
		}
		return list
	}
	a.out.promoteOldest()
	if got, want := queue(), [][2]uint64{{1, 1}, {2, 5}, {2, 9}, {3, 4}, {3, 7}, {3, 8}}; !slices.Equal(got, want) {
		t.Errorf("the tiers and segments are %v, and not %v", got, want)
	}
	// What a publisher deals may be the only copy.
	a.pushInTier(0, 10)
	if a.out.promoteOldest(); queue()[0] != [2]uint64{0, 10} {
		t.Errorf("a message that does not yield has lost its place: %v", queue())
	}
	w.run(time.Second)
}
