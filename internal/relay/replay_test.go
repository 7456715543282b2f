package relay_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// signHistory signs a block in each interval, and relays none of them.
func (w *world) signHistory(count int) (blocks []*block) {
	for range count {
		blocks = append(blocks, w.sign(large))
		w.run(interval)
	}
	return blocks
}

func blamed(puppets []*puppet) (count int) {
	for _, p := range puppets {
		if !p.record.LastFailed().IsZero() {
			count++
		}
	}
	return count
}

// A node that has just started has seen none of the last minute's segments.
func TestParentsAreNotBlamedForSegmentsFromBeforeTheirTime(t *testing.T) {
	w := newWorld(t)
	past := w.signHistory(3)
	n := w.newNode()
	for _, b := range past {
		n.save(b.Header)
	}
	parents, replayer := n.suppliers(12, 50*ms), n.stranger()
	w.run(time.Second)
	if stripesOf(parents...) < segment.Needed {
		t.Fatal("the node has not subscribed")
	}
	for _, b := range past {
		replayer.supply(b.segments[0], 0, segment.Needed)
		w.run(500 * ms)
	}
	if count := blamed(parents); count > 0 {
		t.Errorf("%d of 12 honest parents are blamed", count)
	}
}

func TestAReplayedChunkDoesNotMakeANodeWaitForABlockThatItsParentsHaveDropped(t *testing.T) {
	w := newWorld(t)
	past := w.signHistory(15)
	n := w.newNode()
	parents, replayer := n.suppliers(12, 50*ms), n.stranger()
	w.run(time.Second)
	lacked := past[0]
	replayer.supply(lacked.segments[0], 0, 1)
	replayer.announce(lacked)
	awaited := false
	for stripe := 1; stripe < segment.Needed-1; stripe++ {
		replayer.supply(lacked.segments[0], stripe, stripe+1)
		w.run(200 * ms)
		awaited = awaited || n.Deliver(lacked.Header)
	}
	if count := blamed(parents); count > 0 || awaited {
		t.Errorf("%d of 12 honest parents are blamed; the block was left to the relay: %v", count, awaited)
	}
}

// Until a node has all headers, its best is an old one, and most of history is newer.
func TestANodeThatIsFarBehindPassesOnNoReplayedHistory(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	n.unlinked = true
	past := w.signHistory(100)
	w.run(time.Hour)
	honest, replayer := n.stranger(), n.stranger()
	honest.subscribe(1)
	honest.announce(w.sign(tiny))
	for _, b := range past {
		replayer.hand(b)
	}
	if headers, chunks := heardOf[*wire.Announce](honest), heardOf[*wire.Chunk](honest); len(headers)+len(chunks) > 0 {
		t.Errorf("%d headers and %d chunks were passed on", len(headers), len(chunks))
	}
}

// Two failures in a row cost a peer its slot, so an attacker that is near the sequencer
// could otherwise have a distant node drop one honest peer after another.
func TestParentsThatKeepToTheirOffersAreNotBlamedBecauseAStrangerIsQuicker(t *testing.T) {
	n := newWorld(t).newNode()
	parents, quick := n.suppliers(12, 600*ms), n.stranger()
	n.settle(parents...)
	for range 5 {
		b := n.w.sign(large)
		for _, p := range parents {
			p.relay(b)
		}
		quick.hand(b)
		n.w.run(interval)
	}
	if count := blamed(parents); count > 0 {
		t.Errorf("%d of 12 honest parents are blamed", count)
	}
}
