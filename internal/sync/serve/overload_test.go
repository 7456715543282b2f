package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

const undealt = topHeight - 100

// overloaded is a publisher whose uplink takes a second for a block, with some peers.
func overloaded(peers int) (b *bench, askers []*machine.Peer) {
	b = newBench(Config{Undealt: func() uint64 { return undealt }})
	b.up = blockBytes
	for i := range peers {
		askers = append(askers, &machine.Peer{Group: uint64(i)})
	}
	return b, askers
}

func (b *bench) askWhole(p *machine.Peer, height uint64) {
	b.lastID++
	b.Received(p, &wire.GetPayloads{ID: b.lastID, Wants: []wire.Want{{Block: chain.Ref{Height: height}, Body: true, Diff: true}}})
}

func TestAnOverloadedPublisherSendsTheOldestBlockFirst(t *testing.T) {
	b, peers := overloaded(3)
	b.backlog = time.Second
	for i, p := range peers {
		b.askWhole(p, undealt+2-uint64(i))
	}
	b.run(100 * time.Millisecond)
	b.backlog = 0
	for b.answers(peers...) == 0 {
		b.run(time.Millisecond)
	}
	if b.answers(peers[2]) != 1 {
		t.Error("a later block was sent first")
	}
}

func TestAnOverloadedPublisherSendsABlockOnceAndNamesTheNext(t *testing.T) {
	b, peers := overloaded(2)
	b.askWhole(peers[0], undealt)
	b.run(time.Second)
	b.askWhole(peers[1], undealt)
	b.run(time.Second)
	if m, ok := b.replies[peers[1]][0].(*wire.Refusal); !ok || m.Why != wire.Busy || m.Fresh != undealt+1 {
		t.Errorf("the second asker was sent a %s", b.replies[peers[1]][0].Kind())
	}
}

func TestPeersThatSwallowAnOverloadedPublishersBlockHoldItUpForUnderAMinute(t *testing.T) {
	b, peers := overloaded(6)
	honest, began := peers[5], b.now
	for b.answers(honest) == 0 {
		for _, p := range peers {
			b.askWhole(p, undealt)
		}
		if b.run(500 * time.Millisecond); b.now.Sub(began) > time.Minute {
			t.Fatal("the last asker is still refused")
		}
	}
}

func TestAPeerThatDoesNotReadHoldsUpAnOverloadedPublisherForAMoment(t *testing.T) {
	b, peers := overloaded(2)
	b.deaf = peers[0]
	b.askWhole(b.deaf, undealt)
	b.run(300 * time.Millisecond)
	b.askWhole(peers[1], undealt+1)
	if b.run(time.Second); b.answers(peers[1]) != 1 {
		t.Error("the next block has not been sent")
	}
}

func TestRequestsThatBringNothingDoNotHoldUpAnOverloadedPublisher(t *testing.T) {
	b, peers := overloaded(2)
	for range 20 {
		for range maxQueued / 2 {
			b.lastID++
			b.Received(peers[0], &wire.GetPayloads{ID: b.lastID, Wants: []wire.Want{{Block: chain.Ref{Height: undealt}}}})
		}
		b.askWhole(peers[1], undealt+1)
		b.run(50 * time.Millisecond)
	}
	if b.answers(peers[1]) != 1 {
		t.Errorf("the other peer got %d answers", b.answers(peers[1]))
	}
}

func TestOldBlocksGetOnlyWhatAnOverloadedPublishersNewOnesLeave(t *testing.T) {
	b, peers := overloaded(2)
	b.final, b.deaf = undealt-1, peers[0]
	b.askWhole(b.deaf, 1)
	b.run(100 * time.Millisecond)
	b.backlog = time.Second
	b.askWhole(b.deaf, 2)
	b.askWhole(peers[1], undealt)
	if b.run(100 * time.Millisecond); b.answers(peers[1]) != 1 || len(b.unread) != 1 {
		t.Errorf("%d new blocks have been sent, and %d old ones", b.answers(peers[1]), len(b.unread))
	}
}

func TestAPeerWithAThinUplinkGetsAFirstCopyOnlyIfNoWiderOneTakesIt(t *testing.T) {
	b, peers := overloaded(2)
	wide, thin := peers[0], peers[1]
	b.config.UplinkOf = func(p *machine.Peer) float64 {
		if p == thin {
			return blockBytes / 10
		}
		return blockBytes
	}
	b.askWhole(wide, undealt)
	b.run(3 * time.Second)
	b.askWhole(thin, undealt+1)
	if b.run(time.Second); b.answers(thin) != 0 {
		t.Error("it was sent a first copy just after the wider peer")
	}
	b.run(carrierWait)
	b.askWhole(thin, undealt+1)
	if b.run(time.Second); b.answers(thin) != 1 {
		t.Error("it is still refused, though the wider peer asks for nothing")
	}
}

func TestABlockIsNotHeldBackForAPeerThatHasLeft(t *testing.T) {
	b, peers := overloaded(2)
	b.askWhole(peers[0], undealt)
	b.run(100 * time.Millisecond)
	b.Left(peers[0])
	b.askWhole(peers[1], undealt)
	if b.run(time.Second); b.answers(peers[1]) != 1 {
		t.Error("the next asker was not sent it")
	}
}

func TestACopyThatCrawlsIsRepeatedOnlyIfFirstCopiesKeepUp(t *testing.T) {
	for height, repeated := range map[uint64]bool{undealt: false, topHeight: true} {
		b, peers := overloaded(2)
		b.deaf = peers[0]
		b.askWhole(b.deaf, height)
		b.run(5 * time.Second)
		b.askWhole(peers[1], height)
		if b.run(time.Second); (b.answers(peers[1]) == 1) != repeated {
			t.Errorf("with %d blocks unsent, the next asker got %d answers", topHeight-height, b.answers(peers[1]))
		}
	}
}
