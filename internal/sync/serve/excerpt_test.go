package serve

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// crowdedEnv has a full pool, and one peer that takes what it has been sent when a test says so.
type crowdedEnv struct {
	*bench
	t        *testing.T
	peer     *machine.Peer
	held     int
	open     wire.Message // the stub of an answer that has been begun
	arriving []byte
	inStream bool // nothing can be recalled
	closed   bool

	top  uint64      // the highest block that is held
	body *chain.Body // of each
}

const crowdedReserveBytes = smallRoomBytes / 2 / usualPeers

func newCrowdedEnv(t *testing.T) *crowdedEnv {
	e := &crowdedEnv{bench: newBench(Config{}), t: t, peer: peerAt(1), top: 1000, body: chain.BodyOf(make([]byte, 300_000))}
	e.Server = New(e, e, e.bench, Config{})
	return e
}

func (e *crowdedEnv) Link() machine.Link {
	return machine.Link{Up: 1e9, BulkHeld: crowdedReserveBytes + e.held, BulkLimit: 2 * crowdedReserveBytes}
}

func (e *crowdedEnv) BulkHeld(*machine.Peer) int { return e.held }
func (e *crowdedEnv) Close(*machine.Peer)        { e.closed = true }

func (e *crowdedEnv) hold(size int) {
	e.held += size
	if e.held > crowdedReserveBytes {
		e.t.Errorf("%d bytes are held", e.held)
	}
}

func (e *crowdedEnv) Send(p *machine.Peer, m wire.Message) {
	if m.Kind().Stream() == wire.Bulk {
		e.hold(wire.Size(m))
		if e.open != nil {
			e.t.Error("an answer was sent in the middle of another")
		}
	}
	e.bench.Send(p, m)
}

func (e *crowdedEnv) SendExcerpt(p *machine.Peer, x wire.Excerpt) {
	e.hold(len(x.Bytes))
	if x.Offset != len(e.arriving) || len(x.Bytes) < 2 {
		e.t.Errorf("%d bytes at %d follow %d", len(x.Bytes), x.Offset, len(e.arriving))
	}
	e.open, e.arriving = x.Answer, append(e.arriving, x.Bytes...)
	if x.Last() {
		m, err := wire.Decode(e.arriving)
		if err != nil {
			e.t.Fatal(err)
		}
		e.open, e.arriving = nil, nil
		e.bench.Send(p, m)
	}
}

func (e *crowdedEnv) Recall(_ *machine.Peer, _ wire.Stream, match func(wire.Message) bool) {
	if e.open != nil && !e.inStream && match(e.open) {
		e.open, e.arriving = nil, nil
	}
}

func (e *crowdedEnv) ReadPayloads(wants []wire.Want, _ int, done func([]*chain.Body, []*chain.Diff)) {
	var bodies []*chain.Body
	for _, w := range wants {
		if w.Block.Height <= e.top {
			bodies = append(bodies, e.body)
		}
	}
	e.After(0, func() { done(bodies, nil) })
}

func (e *crowdedEnv) ReadHeaders(_ chain.Ref, first uint64, count int, done func([]*chain.Header)) {
	var headers []*chain.Header
	for height := first; height <= e.top && len(headers) < count; height++ {
		headers = append(headers, &chain.Header{Fields: chain.Fields{Height: height}})
	}
	e.After(0, func() { done(headers) })
}

func (e *crowdedEnv) ReadChunk(_ uint64, _ proof.Prefix, maxBytes int, done func(chain.Ref, *proof.Chunk)) {
	e.After(0, func() {
		done(chain.Ref{}, &proof.Chunk{Siblings: make([]chain.Hash, proof.MaxPrefixBits), Entries: make([]byte, maxBytes)})
	})
}

// takeAll returns the peer's replies, once it has had time for all.
func (e *crowdedEnv) takeAll() []wire.Message {
	for range 100 {
		e.held = 0
		e.run(100 * time.Millisecond)
	}
	return e.replies[e.peer]
}

func (e *crowdedEnv) expect(want ...wire.Message) {
	e.t.Helper()
	same := func(a, b wire.Message) bool { return bytes.Equal(wire.Append(nil, a), wire.Append(nil, b)) }
	if got := e.takeAll(); !slices.EqualFunc(got, want, same) || e.open != nil || e.closed {
		e.t.Errorf("the replies are not as expected, and there are %d of %d; closed is %v", len(got), len(want), e.closed)
	}
}

func (e *crowdedEnv) answer(id uint64, blocks int) wire.Message {
	return &wire.Payloads{ID: id, Bodies: slices.Repeat([]*chain.Body{e.body}, blocks)}
}

func TestEveryKindOfAnswerPassesThroughAReserve(t *testing.T) {
	e := newCrowdedEnv(t)
	e.ask(e.peer, 1, true)
	e.Received(e.peer, &wire.GetSnapshot{ID: 2})
	e.Received(e.peer, &wire.GetHeaders{ID: 3, First: 1, Count: 1000})
	e.Received(e.peer, &wire.GetSnapshot{ID: 4})
	var ids []uint64
	for _, m := range e.takeAll() {
		ids = append(ids, wire.AnswerID(m))
	}
	if !slices.Equal(ids, []uint64{1, 2, 3, 4}) {
		t.Errorf("the answers are %v", ids)
	}
}

func TestAnAnswerThatHasBeenBegunDoesNotGrowWithTheChain(t *testing.T) {
	want := func(height uint64) wire.Want { return wire.Want{Block: chain.Ref{Height: height}, Body: true} }
	for _, request := range []wire.Message{
		&wire.GetPayloads{ID: 1, Wants: []wire.Want{want(999), want(1000), want(1001)}},
		&wire.GetHeaders{ID: 1, First: 1, Count: wire.MaxHeaders},
	} {
		still, growing := newCrowdedEnv(t), newCrowdedEnv(t)
		still.Received(still.peer, request)
		growing.Received(growing.peer, request)
		growing.run(time.Second)
		growing.top++
		growing.expect(still.takeAll()[0])
	}
}

func TestAnAnswerThatCannotBeReadAgainIsNeverFinishedWithOtherBytes(t *testing.T) {
	for name, change := range map[string]func(*crowdedEnv){
		"pruned":  func(e *crowdedEnv) { e.top = 0 },
		"changed": func(e *crowdedEnv) { e.body = chain.BodyOf(bytes.Repeat([]byte{1}, 300_000)) },
	} {
		for _, inStream := range []bool{false, true} {
			e := newCrowdedEnv(t)
			e.inStream = inStream
			e.ask(e.peer, 1, true)
			e.run(time.Second)
			change(e)
			if !inStream {
				e.expect(&wire.Refusal{ID: 1, Why: wire.NotHeld})
			} else if replies := e.takeAll(); len(replies) > 0 || !e.closed {
				t.Errorf("%s: there are %d replies, and closed is %v", name, len(replies), e.closed)
			}
		}
	}
}

func TestACancelledAnswerThatHasBeenBegunGetsOneReply(t *testing.T) {
	for _, inStream := range []bool{false, true} {
		for _, whileReading := range []bool{false, true} {
			e := newCrowdedEnv(t)
			e.inStream = inStream
			first, second := e.ask(e.peer, 1, true), e.ask(e.peer, 2, true)
			e.run(time.Second)
			if whileReading {
				e.held = 0
				e.pump()
			}
			e.Received(e.peer, &wire.Cancel{ID: first})
			if inStream {
				e.expect(e.answer(first, 1), e.answer(second, 1))
			} else {
				e.expect(&wire.Refusal{ID: first, Why: wire.Cancelled}, e.answer(second, 1))
			}
		}
	}
}

// slowReads counts the reads that are under way at once.
type slowReads struct {
	*distantEnv
	reading, most int
}

func (e *slowReads) ReadPayloads(_ []wire.Want, _ int, done func([]*chain.Body, []*chain.Diff)) {
	e.reading++
	e.most = max(e.most, e.reading)
	e.After(5*time.Millisecond, func() {
		e.reading--
		done([]*chain.Body{fullBody}, nil)
	})
}

// Each excerpt has a whole answer read and compressed, so a peer's link pays for only a ninth of that work.
func TestAnswersThatAreReadAgainGetHalfOfTheCores(t *testing.T) {
	const cores, crowd = 4, 20
	e := &slowReads{distantEnv: &distantEnv{bench: newBench(Config{}), held: map[*machine.Peer]int{}, total: 64 << 20}}
	e.Server = New(e, e, e.bench, Config{Cores: cores})
	for host := range crowd {
		e.ask(peerAt(host), topHeight, true)
	}
	e.run(time.Second)
	e.most = 0
	for range 20 {
		clear(e.held)
		e.run(100 * time.Millisecond)
	}
	if sent := e.Counters().BytesSent; e.most > cores/2 || sent < crowd*1_000_000 {
		t.Errorf("%d were read at once, and %d bytes were sent", e.most, sent)
	}
}

// A cap cuts other headers short, so a probe must still be one when it is read again.
func TestALongProbeIsAnsweredInACrowdUnderACap(t *testing.T) {
	e := newCrowdedEnv(t)
	e.Server = New(e, e, e.bench, Config{UploadBytesPerSec: 100_000})
	e.inStream = true
	tip := &chain.Header{Fields: chain.Fields{Height: e.top}}
	e.Received(e.peer, &wire.GetHeaders{ID: 1, Tip: tip.Ref(), First: 1, Count: uint32(e.top), Probe: true})
	for range 100 {
		e.held = 0
		e.run(100 * time.Millisecond)
	}
	if e.closed || !slices.ContainsFunc(e.replies[e.peer], func(m wire.Message) bool { return m.Kind() == wire.KindHeaders }) {
		t.Fatalf("it replied %v, and closed: %v", e.replies[e.peer], e.closed)
	}
}
