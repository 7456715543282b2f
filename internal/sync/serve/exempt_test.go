package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// spentCap is a server with some peers, whose cap one old block has used up for minutes.
func spentCap(count int) (*bench, []*machine.Peer) {
	b, peers := newBench(Config{UploadBytesPerSec: 1000}), make([]*machine.Peer, count)
	b.moveTo(topHeight - 100)
	for i := range peers {
		peers[i] = new(machine.Peer)
		b.Joined(peers[i])
	}
	b.ask(new(machine.Peer), 1, true)
	b.run(time.Second)
	return b, peers
}

func (b *bench) moveTo(height uint64) {
	b.head = &chain.Header{Fields: chain.Fields{Height: height, Parent: chain.Hash{1}}}
	b.best = b.head
}

func TestTheCapHoldsBackNoNewBlockEvenBehindHistory(t *testing.T) {
	b, peers := spentCap(3 * spareCopies)
	b.ask(peers[0], 2, true)
	for blocks := 1; blocks <= 2*liveBlocks; blocks++ {
		b.moveTo(b.best.Height + 1)
		for _, p := range peers {
			b.ask(p, b.best.Height, false)
		}
		if b.run(100 * time.Millisecond); b.answers(peers...) != blocks*len(peers) {
			t.Fatalf("%d peers have had %d copies of %d blocks", len(peers), b.answers(peers...), blocks)
		}
	}
	if kept := len(b.exemptions.sentTo); kept > liveBlocks {
		t.Errorf("the server remembers %d blocks", kept)
	}
}

func TestNoPeerEscapesTheCapWithoutBound(t *testing.T) {
	newest := wire.Want{Block: chain.Ref{Height: topHeight}, Body: true}
	for name, c := range map[string]struct {
		ask  func(b *bench, first, each *machine.Peer)
		want int
	}{
		"by asking again":                   {func(b *bench, p, _ *machine.Peer) { b.ask(p, topHeight, true) }, 1},
		"with blocks from before it joined": {func(b *bench, _, p *machine.Peer) { b.ask(p, topHeight-100, true) }, 0},
		"by naming a block twice": {func(b *bench, _, p *machine.Peer) {
			b.Received(p, &wire.GetPayloads{ID: 1, Wants: []wire.Want{newest, newest}})
		}, 0},
		"by dialling again": {func(b *bench, _, p *machine.Peer) {
			b.Left(p)
			b.Joined(p)
			b.ask(p, topHeight, true)
		}, 0},
		"in a crowd that shuns the relay": {func(b *bench, _, p *machine.Peer) {
			b.segments = 1
			b.ask(p, topHeight, true)
		}, spareCopies},
	} {
		b, peers := spentCap(20)
		b.moveTo(topHeight)
		for _, p := range peers {
			c.ask(b, peers[0], p)
			b.run(100 * time.Millisecond)
		}
		if got := b.answers(peers...); got != c.want {
			t.Errorf("%s: %d answers, want %d", name, got, c.want)
		}
	}
}

func TestRequestsThatWaitForTheCapAreNotJudgedAgainAtEveryTurn(t *testing.T) {
	const each = 50
	b, peers := spentCap(20)
	b.segments = 1
	b.moveTo(topHeight)
	for range each {
		for _, p := range peers {
			b.ask(p, topHeight, true)
		}
	}
	if b.run(time.Second); b.lookups > 5*each*len(peers) || b.answers(peers...) != spareCopies {
		t.Errorf("%d requests cost %d lookups, and had %d answers", each*len(peers), b.lookups, b.answers(peers...))
	}
}

func TestRequestsThatWaitTogetherShareOneExemption(t *testing.T) {
	b, peers := spentCap(20)
	b.moveTo(topHeight)
	for range 10 {
		for _, p := range peers {
			b.ask(p, topHeight, true)
		}
	}
	if b.run(2 * time.Second); b.answers(peers...) != len(peers) {
		t.Errorf("%d peers had %d copies", len(peers), b.answers(peers...))
	}
}

func TestANewBlockThatIsAlreadyFinalIsExemptForAFewPeersThatLackIt(t *testing.T) {
	for segments, want := range []int{spareCopies, 0} {
		b, peers := spentCap(20)
		prompt, late := peers[:10], peers[10:]
		b.segments = uint16(segments)
		b.moveTo(topHeight)
		for _, p := range prompt {
			b.ask(p, topHeight-5, true)
		}
		b.run(time.Second)
		before := b.answers(prompt...)
		b.final = topHeight - 1
		for _, p := range peers {
			b.ask(p, topHeight-5, true)
		}
		if b.run(time.Second); b.answers(prompt...) != before || b.answers(late...) != want {
			t.Errorf("with %d segments: %d second copies, and %d first ones, want %d", segments, b.answers(prompt...)-before, b.answers(late...), want)
		}
	}
}
