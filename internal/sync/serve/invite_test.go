package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func (b *bench) Held() (wire.Span, []wire.Span) {
	all := wire.Span{First: 1, Last: b.head.Height}
	return all, []wire.Span{all}
}

func TestAWatcherIsInvitedAfterEachNewBlockAndEachRequestAtABoundedRate(t *testing.T) {
	b, p := newBench(Config{}), new(machine.Peer)
	expect := func(after string, want int) {
		t.Helper()
		b.run(time.Second)
		if got := len(b.replies[p]) - b.answers(p); got != want {
			t.Errorf("%d invitations after %s, want %d", got, after, want)
		}
		clear(b.replies)
	}
	b.Received(p, &wire.Watch{})
	expect("a watch", 1)
	b.moveTo(topHeight + 1)
	expect("a block", 1)
	b.ask(p, topHeight, true)
	expect("a request", 1)
	for range 100 {
		b.Received(p, &wire.Watch{Off: true})
		b.Received(p, &wire.Watch{})
	}
	expect("a flood", 1)
	b.Received(p, &wire.Watch{Off: true})
	b.moveTo(topHeight + 2)
	expect("the end", 0)
}

func (b *bench) moveTo(height uint64) {
	b.head = &chain.Header{Fields: chain.Fields{Height: height, Parent: chain.Hash{1}}}
	b.best = b.head
}
