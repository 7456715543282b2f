package serve

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

const (
	topHeight  = 10_000
	blockBytes = 500_000
)

var body = chain.BodyOf(make([]byte, blockBytes))

// bench is a server's Env, Local chain and Directory. It holds a body at every height
// up to topHeight, and its peers take at once whatever they are sent.
type bench struct {
	machine.Env
	*Server
	now        time.Time
	timers     machine.Timers
	head, best *chain.Header
	deaf       *machine.Peer // never reads
	unread     []wire.Message
	replies    map[*machine.Peer][]wire.Message
	lastID     uint64
	backlog    time.Duration // of the uplink
	up         float64       // its rate, if not 1 GB a second
	expected   uint64        // the height of a block that is on its way
	segments   uint16        // of every block
	final      uint64        // if set, the finalized height, below which Header finds nothing
	lookups    int           // calls of Header
}

func newBench(config Config) *bench {
	head := &chain.Header{Fields: chain.Fields{Height: topHeight, Parent: chain.Hash{1}}}
	b := &bench{now: time.Unix(1e9, 0), head: head, best: head, replies: map[*machine.Peer][]wire.Message{}}
	b.Server = New(b, b, b, config)
	return b
}

func (b *bench) run(d time.Duration) { b.timers.Pass(&b.now, d) }

func (b *bench) ask(p *machine.Peer, height uint64, insist bool) uint64 {
	b.lastID++
	b.Received(p, &wire.GetPayloads{ID: b.lastID, Wants: []wire.Want{{Block: chain.Ref{Height: height}, Body: true}}, Insist: insist})
	return b.lastID
}

func (b *bench) answers(peers ...*machine.Peer) (n int) {
	for _, p := range peers {
		for _, m := range b.replies[p] {
			if m.Kind() == wire.KindPayloads {
				n++
			}
		}
	}
	return n
}

func (b *bench) Link() machine.Link {
	return machine.Link{Up: cmp.Or(b.up, 1e9), BulkBacklog: b.backlog}
}

func (b *bench) Now() time.Time { return b.now }

func (b *bench) After(d time.Duration, f func()) machine.Timer { return b.timers.Set(b.now.Add(d), f) }

func (b *bench) Send(p *machine.Peer, m wire.Message) {
	if p == b.deaf && m.Kind().Stream() == wire.Bulk {
		b.unread = append(b.unread, m)
	} else {
		b.replies[p] = append(b.replies[p], m)
	}
}

func (b *bench) Queued(p *machine.Peer, _ wire.Stream) int {
	if p == b.deaf {
		return len(b.unread) * blockBytes
	}
	return 0
}

func (b *bench) Recall(p *machine.Peer, _ wire.Stream, match func(wire.Message) bool) {
	if p == b.deaf {
		b.unread = slices.DeleteFunc(b.unread, match)
	}
}

func (b *bench) Head() *chain.Header                         { return b.head }
func (b *bench) Best() *chain.Header                         { return b.best }
func (b *bench) Holders(uint64, *machine.Peer) []wire.Holder { return nil }

func (b *bench) Header(block chain.Ref) *chain.Header {
	if b.lookups++; block.Height < b.final {
		return nil
	}
	return &chain.Header{Fields: chain.Fields{Height: block.Height, Segments: b.segments}}
}

func (b *bench) ShowFinal(*machine.Peer, uint64) {}

func (b *bench) Expects(block chain.Ref) bool { return block.Height == b.expected }

func (b *bench) Finalized() *chain.Header {
	return &chain.Header{Fields: chain.Fields{Height: cmp.Or(b.final, topHeight-900)}}
}

func (b *bench) ReadHeaders(_ chain.Ref, _ uint64, _ int, done func([]*chain.Header)) {
	b.After(0, func() { done(nil) })
}

func (b *bench) ReadChunk(_ uint64, _ proof.Prefix, _ int, done func(chain.Ref, *proof.Chunk)) {
	b.After(0, func() { done(chain.Ref{}, nil) })
}

func (b *bench) ReadPayloads(wants []wire.Want, _ int, done func([]*chain.Body, []*chain.Diff)) {
	b.After(0, func() {
		if len(wants) == 0 || wants[0].Block.Height > topHeight {
			done(nil, nil)
		} else {
			done([]*chain.Body{body}, nil)
		}
	})
}

func TestACappedServerGivesEachGroupOneShare(t *testing.T) {
	b := newBench(Config{UploadBytesPerSec: 10 * blockBytes})
	lone := &machine.Peer{Group: 1}
	var crowd []*machine.Peer
	for range 20 {
		crowd = append(crowd, &machine.Peer{Group: 2})
	}
	for range 100 {
		for _, p := range append(crowd, lone) {
			b.ask(p, 1, false)
		}
		b.run(100 * time.Millisecond)
	}
	if one, many := b.answers(lone), b.answers(crowd...); one < 45 || many < 45 || one+many > 103 {
		t.Errorf("in 10 s at 10 blocks a second, one peer got %d and a group of 20 got %d", one, many)
	}
	for i, p := range crowd {
		if b.answers(p) == 0 {
			t.Errorf("peer %d of the crowded group got nothing", i)
		}
	}
}

func TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody(t *testing.T) {
	b := newBench(Config{})
	b.deaf = &machine.Peer{Group: 1}
	for range 2000 {
		b.ask(b.deaf, 1, false)
		b.run(time.Millisecond)
	}
	if held := len(b.unread) * blockBytes; held > streamBytes+wire.MaxAnswerBytes || b.wants > maxQueued {
		t.Errorf("%d bytes of answers and %d requests wait for it", held, b.wants)
	}
	other := &machine.Peer{Group: 1}
	b.ask(other, 1, false)
	b.run(2 * time.Millisecond)
	if b.answers(other) != 1 {
		t.Error("another peer was kept waiting")
	}
}

func TestHistoryWaitsForANewBlockButNotForLong(t *testing.T) {
	b := newBench(Config{})
	b.best = &chain.Header{Fields: chain.Fields{Height: topHeight + 1, Parent: b.head.Hash()}}
	behind, near := &machine.Peer{Group: 1}, &machine.Peer{Group: 2}
	b.ask(behind, 1, false)
	b.ask(near, topHeight, false)
	b.run(maxYield / 2)
	if b.answers(behind) != 0 || b.answers(near) != 1 {
		t.Errorf("while a block is on its way: %d old blocks and %d new sent", b.answers(behind), b.answers(near))
	}
	b.run(maxYield)
	if b.answers(behind) != 1 {
		t.Error("a block that never arrives stops history for good")
	}
}

func TestAnArchiveRefersRepeatsUnlessTheAskerInsists(t *testing.T) {
	b := newBench(Config{Archive: true})
	first, second := &machine.Peer{Group: 1}, &machine.Peer{Group: 2}
	for _, height := range []uint64{7, 5, 6, topHeight} {
		b.ask(first, height, false)
	}
	b.run(time.Second)
	id := b.ask(second, 5, false)
	if m, ok := b.replies[second][0].(*wire.Refusal); !ok || *m != (wire.Refusal{ID: id, Why: wire.Shared, Fresh: 8}) {
		t.Errorf("a repeat got %+v", b.replies[second][0])
	}
	b.ask(second, 5, true)
	b.ask(second, topHeight, false) // not final, so never referred
	b.run(time.Second)
	b.now = b.now.Add(2 * shareTime)
	b.ask(second, 6, false)
	b.run(time.Second)
	if b.answers(second) != 3 {
		t.Errorf("got %d of the 3 blocks that were due", b.answers(second))
	}
}

// Each referral may search all peers for a holder.
func TestReferralsAreRateLimited(t *testing.T) {
	b := newBench(Config{Archive: true})
	first, second := &machine.Peer{Group: 1}, &machine.Peer{Group: 2}
	b.ask(first, 5, false)
	for range 4000 {
		b.run(time.Millisecond)
		b.ask(second, 5, false)
		b.ask(second, 5, false)
	}
	if referrals := b.Counters().Shared; referrals == 0 || referrals > 4000 {
		t.Errorf("%d referrals in four seconds", referrals)
	}
}

func TestAnArchiveDoesNotReferToAPeerThatHasPrunedTheBlock(t *testing.T) {
	b := newBench(Config{Archive: true})
	fast, slow := &machine.Peer{Group: 1}, &machine.Peer{Group: 2}
	for height := uint64(1); height <= 15; height++ { // it stays busy, and claims nothing
		b.ask(fast, height, false)
		b.run(time.Second)
	}
	b.ask(slow, 1, false)
	b.ask(slow, 15, false)
	b.run(time.Second)
	if b.answers(slow) != 1 || b.Counters().Shared != 1 {
		t.Errorf("%d answers and %d referrals", b.answers(slow), b.Counters().Shared)
	}
}

func TestEveryRequestGetsExactlyOneReply(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newBench(Config{Archive: rapid.Bool().Draw(t, "archive"), UploadBytesPerSec: rapid.IntRange(0, 1).Draw(t, "capped") * 100 * blockBytes})
		peers := []*machine.Peer{{Group: 1}, {Group: 1}, {Group: 2}}
		b.deaf = peers[0]
		peer := func(t *rapid.T) *machine.Peer { return rapid.SampledFrom(peers).Draw(t, "peer") }
		next := func() uint64 { b.lastID++; return b.lastID }
		t.Repeat(map[string]func(*rapid.T){
			"payloads": func(t *rapid.T) { b.ask(peer(t), rapid.Uint64Range(0, topHeight+5).Draw(t, "height"), false) },
			"headers":  func(t *rapid.T) { b.Received(peer(t), &wire.GetHeaders{ID: next()}) },
			"snapshot": func(t *rapid.T) {
				b.Received(peer(t), &wire.GetSnapshot{ID: next(), Len: rapid.Uint8().Draw(t, "len")})
			},
			"cancel": func(t *rapid.T) { b.Received(peer(t), &wire.Cancel{ID: rapid.Uint64Max(b.lastID).Draw(t, "id")}) },
			"wait":   func(t *rapid.T) { b.run(time.Duration(rapid.IntRange(1, 20).Draw(t, "ms")) * time.Millisecond) },
		})
		b.deaf = nil
		b.run(3 * time.Second)
		replies := make([]int, b.lastID+1)
		for _, m := range slices.Concat(b.unread, b.replies[peers[0]], b.replies[peers[1]], b.replies[peers[2]]) {
			switch m := m.(type) {
			case *wire.Payloads:
				replies[m.ID]++
			case *wire.Refusal:
				replies[m.ID]++
			}
		}
		for id, n := range replies[1:] {
			if n != 1 {
				t.Fatalf("request %d got %d replies", id+1, n)
			}
		}
		if b.wants != 0 || b.reading != (readers{}) || b.timers.Len() != 0 {
			t.Fatalf("idle, with %d wants, %d reads and %d timers", b.wants, b.reading, b.timers.Len())
		}
	})
}

// scatteredWants ask for no parts: a seek each, and an empty answer.
func scatteredWants() *wire.GetPayloads {
	wants := make([]wire.Want, wire.MaxWants)
	for i := range wants {
		wants[i].Block.Height = topHeight + 1 + 2*uint64(i)
	}
	return &wire.GetPayloads{Wants: wants}
}

// Each request comes from a new host, so the limit on a host's waste does not stop it.
func TestScatteredWantsArePaidForThoughTheyYieldNothing(t *testing.T) {
	b, scattered := newBench(Config{}), scatteredWants()
	honest := &machine.Peer{Group: 1}
	for round := range 200 {
		for group := range maxReading {
			host := netip.AddrFrom4([4]byte{10, byte(group), 0, byte(round)})
			b.Received(&machine.Peer{Group: 2 + uint64(group), Remote: netip.AddrPortFrom(host, 1)}, scattered)
		}
		b.ask(honest, 1, false)
		b.run(time.Millisecond)
	}
	if answers, each := b.answers(honest), int(b.Counters().NotHeld)/maxReading; answers < each {
		t.Errorf("an honest peer got %d reads, and each of the other groups %d times %d", answers, each, wire.MaxWants)
	}
}

func TestOneHostCausesFewSeeksThatYieldNothing(t *testing.T) {
	const duration = 20 * time.Second
	b, scattered, p := newBench(Config{}), scatteredWants(), peerAt(1)
	for range duration / (100 * time.Millisecond) {
		b.Received(p, scattered)
		b.run(100 * time.Millisecond)
	}
	most := int((duration+wasteGrace).Seconds())*hostWasteBytesPerSec/(jobBytes*wire.MaxWants) + 1
	if reads := int(b.Counters().NotHeld); reads == 0 || reads > most {
		t.Errorf("%d requests were read, of at most %d", reads, most)
	}
}

func TestSearchesForHoldersAreRateLimited(t *testing.T) {
	b, p := newBench(Config{}), new(machine.Peer)
	for id := range uint64(1000) {
		b.Received(p, &wire.GetHolders{ID: id})
		b.run(time.Millisecond)
	}
	if n := len(slices.DeleteFunc(b.replies[p], func(m wire.Message) bool { return m.Kind() != wire.KindHolders })); n == 0 || n > 3 {
		t.Errorf("%d searches in a second", n)
	}
}

func (b *bench) Do(job machine.Job, done func()) {
	job.Run()
	b.After(0, done)
}

func TestOnlyAnAskerThatCanReadItGetsACompressedAnswer(t *testing.T) {
	for _, compress := range []bool{false, true} {
		b, p := newBench(Config{}), new(machine.Peer)
		b.Joined(p)
		b.Received(p, &wire.GetPayloads{ID: 1, Wants: []wire.Want{{Block: chain.Ref{Height: 1}, Body: true}}, Compress: compress})
		b.run(time.Second)
		if size := wire.Size(b.replies[p][0]); b.answers(p) != 1 || (size < blockBytes) != compress {
			t.Errorf("with compress %v, the reply has %d bytes", compress, size)
		}
	}
}

func TestARequestForABlockOnItsWayWaitsForItButNotForLong(t *testing.T) {
	b, early, late := newBench(Config{}), &machine.Peer{Group: 1}, &machine.Peer{Group: 2}
	b.expected = topHeight
	b.ask(early, topHeight, false)
	b.run(maxAwait / 2)
	if len(b.replies[early]) > 0 {
		t.Fatalf("it replied before the block came: %v", b.replies[early])
	}
	b.expected = topHeight + 1 // which never comes
	b.ask(late, topHeight+1, false)
	b.run(maxAwait / 4)
	if b.answers(early) != 1 || len(b.replies[late]) > 0 {
		t.Fatalf("once the block had come it replied %v, and for the next one %v", b.replies[early], b.replies[late])
	}
	b.run(maxAwait)
	if len(b.replies[late]) != 1 || b.replies[late][0].Kind() != wire.KindRefusal {
		t.Errorf("for a block that never came it replied %v", b.replies[late])
	}
}

func TestTheRestOfAnAnswerThatACapCutsShortDoesNotWaitBehindLaterBlocks(t *testing.T) {
	b, p := newBench(Config{UploadBytesPerSec: blockBytes}), &machine.Peer{Group: 1}
	b.lastID++
	b.Received(p, &wire.GetPayloads{ID: b.lastID, Wants: []wire.Want{{Block: chain.Ref{Height: 1}, Body: true}, {Block: chain.Ref{Height: 2}, Body: true}}})
	for height := range uint64(20) {
		b.ask(p, 3+height, false)
	}
	b.run(10 * time.Millisecond)
	rest := b.ask(p, 2, false)
	b.run(1500 * time.Millisecond)
	if !slices.ContainsFunc(b.replies[p], func(m wire.Message) bool { return m.Kind() == wire.KindPayloads && wire.AnswerID(m) == rest }) {
		t.Fatal("block 2 has not been sent")
	}
}
