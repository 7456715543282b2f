package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// encrypted is a block in its encrypted run.
func (w *world) encrypted(b *chain.Block) *block {
	segments, err := segment.Encrypt(keys.SequencerKey, b)
	if err != nil {
		w.Fatal(err)
	}
	return &block{b, segments}
}

// signEncrypted makes the next block as a group's leader does.
func (w *world) signEncrypted(sizes ...int) *block {
	b := w.sign(sizes...)
	fields := b.Header.Fields
	fields.Segments = 0
	w.tip = fields.Sign(keys.SequencerKey)
	return w.encrypted(&chain.Block{Header: w.tip, Body: b.Body, Diff: b.Diff})
}

func TestEncryptedSegmentsArePassedOnAtOnceAndOpenedByTheirHeader(t *testing.T) {
	w := newWorld(t)
	w.reencode = true
	n := w.newNode()
	p, child := n.stranger(), n.chosen()
	child.subscribe(segment.Only(segment.Chunks - 1))
	blocks := []*block{w.signEncrypted(large, large), w.signEncrypted(tiny)}
	count := 0
	for _, b := range blocks {
		for _, s := range b.segments {
			p.supply(s, 0, segment.Needed)
			count++
		}
	}
	w.run(5 * flight)
	if passed := len(heardOf[*wire.Chunk](child)); passed != count {
		t.Errorf("of %d segments, %d were rebuilt and passed on before their headers", count, passed)
	}
	for _, b := range blocks {
		p.announce(b)
		w.run(5 * flight)
		if !n.has(b) || !slices.Contains(n.speculated, segment.ID{Attempt: b.Header.Attempt}) {
			t.Errorf("block %d came: %v; the chain was hinted %v", b.Header.Height, n.has(b), n.speculated)
		}
	}
}

func TestAnEncryptedRunTakesThePlaceOfOneThatWasHalfSent(t *testing.T) {
	for _, headerFirst := range []bool{true, false} {
		w := newWorld(t)
		n := w.newNode()
		p := n.stranger()
		b := w.sign(large, tiny, large)
		p.supply(b.segments[0], 0, segment.Needed)
		p.supply(b.segments[1], 0, segment.Needed/2)
		if headerFirst {
			p.announce(b)
		}
		w.run(time.Second)
		for _, s := range w.encrypted(b.Block).segments {
			p.supply(s, 0, segment.Needed)
		}
		if !headerFirst {
			p.announce(b)
		}
		w.run(5 * flight)
		forget(p)
		w.run(time.Second)
		if !n.has(b) || len(heardOf[*wire.Pull](p)) > 0 {
			t.Errorf("header first: %v; the block came: %v; pulls after that: %d", headerFirst, n.has(b), len(heardOf[*wire.Pull](p)))
		}
	}
}

func TestANewLeadersNodePublishesAgainOnlyWhatTheRelayHadNotBrought(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		for _, came := range []int{0, segment.Needed - 1, segment.Needed} {
			w := newWorld(t)
			n := w.newNode()
			roots := n.suppliers(8, flight)
			w.run(interval)
			b := w.sign(large)
			if encrypt {
				b = w.signEncrypted(large)
			}
			n.publishHeader(b) // as a standby, which has it before any chunk
			n.stranger().supply(b.segments[0], 0, came)
			w.run(5 * flight)
			forget(roots...)
			for _, s := range w.encrypted(b.Block).segments {
				n.PublishSegment(s)
			}
			w.run(5 * flight)
			if dealt := len(heardOf[*wire.Chunk](roots...)); (came < segment.Needed && dealt < segment.Needed) || (came == segment.Needed && dealt > 0) {
				t.Errorf("encrypted: %v; after %d chunks had come, %d were dealt", encrypt, came, dealt)
			}
		}
	}
}

func TestABlockIsNotPublishedAgainIfASegmentOfADescendantHasCome(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	roots := n.suppliers(8, flight)
	w.run(interval)
	blocks := []*block{w.sign(large), w.sign(large), w.sign(large, large)}
	for _, b := range blocks {
		n.publishHeader(b)
	}
	n.stranger().supply(blocks[2].segments[0], 0, segment.Needed)
	w.run(5 * flight)
	for i, b := range blocks {
		forget(roots...)
		for _, s := range w.encrypted(b.Block).segments {
			n.PublishSegment(s)
		}
		w.run(5 * flight)
		if dealt := len(heardOf[*wire.Chunk](roots...)); (dealt > 0) != (i == 2) {
			t.Errorf("%d chunks of block %d were dealt", dealt, i+1)
		}
	}
}

func TestAHalfSentBlockIsPublishedAgainThoughItsChildHasCome(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	roots := n.suppliers(8, flight)
	w.run(interval)
	torn, child := w.sign(large, large), w.sign(large)
	n.publishHeader(torn)
	n.publishHeader(child)
	n.stranger().supply(torn.segments[0], 0, segment.Needed)
	n.stranger().supply(child.segments[0], 0, segment.Needed)
	w.run(5 * flight)
	forget(roots...)
	for _, s := range w.encrypted(torn.Block).segments {
		n.PublishSegment(s)
	}
	w.run(5 * flight)
	if dealt := len(heardOf[*wire.Chunk](roots...)); dealt < segment.Needed {
		t.Errorf("%d chunks were dealt", dealt)
	}
}

func TestASuccessorThatHasJustRestartedDoesNotPublishTheBlocksThatItFetched(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	roots := n.suppliers(8, flight)
	w.run(interval)
	fetched := []*block{w.sign(large), w.signEncrypted(large), w.sign(large)}
	for _, b := range fetched {
		n.save(b.Header)
	}
	n.stranger().supply(w.sign(large, large).segments[0], 0, segment.Needed)
	w.run(5 * flight)
	forget(roots...)
	for _, b := range fetched {
		for _, s := range w.encrypted(b.Block).segments {
			n.PublishSegment(s)
		}
	}
	w.run(5 * flight)
	if dealt := len(heardOf[*wire.Chunk](roots...)); dealt > 0 {
		t.Errorf("%d chunks were dealt", dealt)
	}
}

func TestAStandbyFinishesASegmentThatWasHalfSentOfABlockThatItHolds(t *testing.T) {
	for _, encrypt := range []bool{false, true} {
		w := newWorld(t)
		w.reencode = true
		n := w.newNode()
		child := n.chosen()
		child.subscribe(segment.Only(40))
		b := w.sign(large)
		if encrypt {
			b = w.signEncrypted(large)
		}
		n.publishHeader(b)
		n.stranger().supply(b.segments[0], 0, 1)
		w.run(time.Second)
		if chunks := heardOf[*wire.Chunk](child); len(chunks) != 1 || !chunks[0].Chunk.Equal(b.segments[0].Manifest) {
			t.Errorf("encrypted: %v; its child got %d chunks", encrypt, len(chunks))
		}
	}
}

// A standby is handed each block before any chunk, so it asks for none that would show another publisher.
func TestAFormerLeadersNodeSubscribesAgainThoughItsSignerHandsItEveryBlock(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	n.suppliers(8, flight)
	for _, leads := range []bool{true, false} {
		for range 3 {
			b := w.signEncrypted(large)
			if leads {
				n.PublishSegment(b.segments[0])
			}
			n.publishHeader(b)
			w.run(2 * time.Second)
		}
		if stripes := n.Status().Subscribed; n.Publishing() != leads || (stripes == 0) != leads {
			t.Errorf("leads: %v; publishing: %v, with %d stripes", leads, n.Publishing(), stripes)
		}
	}
}

func TestSegmentsWhoseHeadersNeverComeAreForgottenAndHoldUpNoRival(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	honest, liar := n.suppliers(8, flight), n.stranger()
	w.run(interval)
	fork := w.tip
	var orphans []*block
	for i := range 8 {
		orphans = append(orphans, w.signEncrypted(large, large))
		liar.supply(orphans[i].segments[0], 0, 1+i%2*segment.Needed)
	}
	w.run(5 * flight)
	w.tip = fork
	rival := w.signEncrypted(large)
	honest[0].supply(rival.segments[0], 0, segment.Needed)
	honest[0].announce(rival)
	if w.run(5 * flight); !n.has(rival) {
		t.Error("the committed block has not come")
	}

	w.run(5 * time.Minute)
	child := n.chosen()
	child.subscribe(segment.Only(0))
	forget(honest...)
	for _, b := range orphans {
		liar.supply(b.segments[0], 0, segment.Needed)
	}
	w.run(time.Second)
	if passed, pulls := len(heardOf[*wire.Chunk](child)), len(heardOf[*wire.Pull](honest...)); passed+pulls+n.lies() > 0 {
		t.Errorf("their replay caused %d chunks and %d pulls, and %d peers were blamed", passed, pulls, n.lies())
	}
}
