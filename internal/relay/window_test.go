package relay_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// altered is a chunk with one bit of its encoding flipped, or nil if that does not decode.
func altered(c *segment.Chunk, at int) *wire.Chunk {
	raw := c.Encode()
	raw[at] ^= 1
	bad, err := segment.DecodeChunk(raw)
	if err != nil {
		return nil
	}
	return &wire.Chunk{Chunk: bad}
}

func TestABadChunkBansItsSenderAndSpoilsNothing(t *testing.T) {
	// The offsets are those of docs/protocol/relay.md.
	for field, at := range map[string]int{"attempt": 0, "index": 9, "parent": 30, "time": 57, "signature": 70, "stripe": 126, "proof": 200, "data": 1000} {
		for _, known := range []int{0, 1} {
			n := newWorld(t).newNode()
			liar, honest, child := n.stranger(), n.stranger(), n.chosen()
			child.subscribe(segment.Only(4) | segment.Only(5))
			b := n.w.sign(large)
			honest.supply(b.segments[0], 0, known)
			liar.say(altered(b.segments[0].Chunk(5), at))
			n.w.run(3 * flight)
			passed := len(heardOf[*wire.Chunk](child))
			honest.hand(b)
			if liar.lies == 0 || passed > 0 || honest.lies > 0 || !n.has(b) {
				t.Errorf("a bad %s after %d good chunks: %d lies, %d passed on; the block came: %v", field, known, liar.lies, passed, n.has(b))
			}
		}
	}
}

// notACodeword is a chunk with the name and length of a segment, from a tree in
// which every stripe has that segment's first chunk. The sequencer has signed it.
func notACodeword(s *segment.Segment, stripe int) *segment.Chunk {
	const fieldBytes, dataAt = 62, 247
	raw := s.Chunk(0).Encode()
	fields, data := raw[:fieldBytes], raw[dataAt:]
	var tree [2 * segment.Chunks][sha256.Size]byte
	for i := range segment.Chunks {
		tree[segment.Chunks+i] = sha256.Sum256(slices.Concat([]byte{0, byte(i)}, data))
	}
	for i := segment.Chunks - 1; i > 0; i-- {
		tree[i] = sha256.Sum256(slices.Concat([]byte{1}, tree[2*i][:20], tree[2*i+1][:20]))
	}
	network := keys.Genesis.Network()
	digest := sha256.Sum256(slices.Concat(binary.BigEndian.AppendUint64([]byte("tessel/segment\x01"), network.ChainID), network.GenesisHash[:], fields, tree[1][:]))
	encoded := slices.Concat(fields, ed25519.Sign(keys.SequencerKey, digest[:]), []byte{byte(stripe)})
	for node := segment.Chunks + stripe; node > 1; node /= 2 {
		encoded = append(encoded, tree[node^1][:20]...)
	}
	c, err := segment.DecodeChunk(append(encoded, data...))
	if err != nil {
		panic(err)
	}
	return c
}

func TestASequencerThatContradictsItselfGetsNoRelayBannedAndItsBlockFetched(t *testing.T) {
	for name, instead := range map[string]func(w *world, s *segment.Segment) (chunk func(stripe int) *segment.Chunk){
		"its chunks are no codeword": func(_ *world, s *segment.Segment) func(int) *segment.Chunk {
			return func(stripe int) *segment.Chunk { return notACodeword(s, stripe) }
		},
		"it signs another segment under the same name": func(w *world, s *segment.Segment) func(int) *segment.Chunk {
			return w.signSegment(keys.Genesis.Block().Header, s.ID, w.content(tiny)).Chunk
		},
		"it uses the attempt on another parent": func(w *world, s *segment.Segment) func(int) *segment.Chunk {
			return w.signSegment(w.tip, s.ID, w.content(tiny)).Chunk
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.reencode = true
			n, next := w.newNode(), w.newNode()
			p := n.stranger()
			var here, there *end
			here = n.join(true, func(m wire.Message) { next.hear(there, m) })
			there = next.join(false, func(wire.Message) {})
			n.hear(here, &wire.Subscribe{Serial: 1, Stripes: 0b1111})
			b := w.sign(tiny)
			chunk := instead(w, b.segments[0])
			for stripe := range segment.Needed {
				p.say(&wire.Chunk{Chunk: chunk(stripe)})
			}
			p.hand(b)
			w.run(10 * flight)
			if n.lies()+next.lies() > 0 || n.has(b) || n.Deliver(b.Header) || next.Status().Useful == 0 {
				t.Errorf("%d relays lied; the block came: %v; it is left to the relay: %v", n.lies()+next.lies(), n.has(b), n.Deliver(b.Header))
			}
		})
	}
}

func TestAChunkIsPassedOnAndCreditedOnceHoweverOftenItIsReplayed(t *testing.T) {
	n := newWorld(t).newNode()
	parent, replayer, child := n.stranger(), n.stranger(), n.stranger()
	child.subscribe(1)
	b := n.w.sign(large)
	parent.hand(b)
	for range 100 {
		replayer.hand(b)
		n.w.run(time.Second)
	}
	if got := len(heardOf[*wire.Chunk](child)); got != 1 || replayer.record.Total() > 0 || replayer.lies > 0 {
		t.Errorf("the child got %d chunks; the replayer has earned %d bytes, and lied %d times", got, replayer.record.Total(), replayer.lies)
	}
}

func heapBytes() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestSegmentsThatAreNeverSealedTakeBoundedMemoryAndAreForgotten(t *testing.T) {
	testmark.Slow(t)
	const bound = 128 << 20
	for name, c := range map[string]struct {
		attempts, segments int
		content            func(*world) segment.Content
	}{
		"large ones": {80, 4, func(w *world) segment.Content { return w.content(segment.CutBytes) }},
		"small ones": {100, 12, func(w *world) segment.Content { return w.content(2400) }},
		"ones that compress": {100, 6, func(*world) segment.Content {
			return segment.Content{Transactions: make([]byte, segment.MaxContentBytes)}
		}},
		"many in a single block": {3, segment.MaxPerAttempt, func(*world) segment.Content {
			return segment.Content{Transactions: make([]byte, segment.MaxContentBytes)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWorld(t).newNode()
			// The signer's compressor has four sets of buffers, which are not the relay's.
			for range 4 {
				n.w.signSegment(n.w.tip, segment.ID{}, c.content(n.w))
			}
			p, before := n.stranger(), heapBytes()
			for attempt := range c.attempts {
				for index := range c.segments {
					s := n.w.signSegment(n.w.tip, segment.ID{Attempt: uint64(attempt), Index: uint16(index)}, c.content(n.w))
					p.supply(s, 0, segment.Needed)
					n.w.run(flight)
				}
			}
			n.w.run(time.Second)
			held := heapBytes() - before
			n.w.run(2 * time.Minute)
			if left := heapBytes() - before; held > bound || left > held/2 {
				t.Errorf("it held %d MiB, and %d MiB two minutes later", held>>20, left>>20)
			}
			runtime.KeepAlive(n)
		})
	}
}

// outgrow passes blocks through a node, one every 50 ms, until the window has no room for the first.
// It reports whether the first chunk that a child was sent has been recalled, though the child reads nothing.
func outgrow(n *node, pass func(*block)) bool {
	child := n.stranger()
	child.subscribe(segment.Only(63))
	child.queued = 1
	for range 300 {
		pass(n.w.sign(tiny))
		if child.recalled != nil && child.recalled(heardOf[*wire.Chunk](child)[0]) {
			return true
		}
	}
	return false
}

func TestNoChunkWaitsForASubscriberOnceItsSegmentHasLeftTheWindow(t *testing.T) {
	n := newWorld(t).newNode()
	if !outgrow(n, n.chosen().hand) {
		t.Error("the first chunk has not been recalled")
	}
}

func TestNoChunkWaitsAtAPublisherOnceItsSegmentHasLeftTheWindow(t *testing.T) {
	testmark.KnownBug(t, "B5205")
	n := newWorld(t).newNode()
	publish := func(b *block) {
		n.publish(b)
		n.w.run(5 * flight)
	}
	if !outgrow(n, publish) {
		t.Error("the first chunk has not been recalled")
	}
}
