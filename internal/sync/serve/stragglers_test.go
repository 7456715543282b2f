package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// fetchInOrder has some peers ask for one block after another, while the chain adds one a second.
func (b *bench) fetchInOrder(peers []*machine.Peer, first uint64, seconds int) {
	asked := map[*machine.Peer]int{}
	for range seconds {
		b.moveTo(b.best.Height + 1)
		for range 10 {
			for _, p := range peers {
				if next := first + uint64(b.answers(p)); asked[p] == len(b.replies[p]) && next <= b.best.Height {
					b.ask(p, next, true)
					asked[p]++
				}
			}
			b.run(100 * time.Millisecond)
		}
	}
}

func TestPeersThatAreFarBehindCatchUpUnderACapBelowTheChainsRate(t *testing.T) {
	const head = topHeight - 500
	for _, c := range []struct {
		peers, seconds int
		missed         uint64
	}{{1, 200, 20}, {2 + spareCopies, 400, 5}} {
		b, peers := newBench(Config{UploadBytesPerSec: blockBytes / 2}), make([]*machine.Peer, c.peers)
		b.moveTo(head + c.missed)
		for i := range peers {
			peers[i] = new(machine.Peer)
			b.Joined(peers[i])
		}
		b.fetchInOrder(peers, head+1, c.seconds)
		for _, p := range peers {
			if lag := b.best.Height - head - uint64(b.answers(p)); lag > 1 {
				t.Errorf("one of %d peers that missed %d blocks is now %d behind", c.peers, c.missed, lag)
			}
		}
	}
}

func TestStragglersGetOnlyTheSpareCopiesThatWentUnused(t *testing.T) {
	const seconds = 50
	b, peers := spentCap(40)
	b.segments = 1
	b.moveTo(topHeight - seconds)
	b.fetchInOrder(peers, topHeight-99, seconds)
	if got, most := b.answers(peers...), spareCopies*(liveBlocks+seconds); got > most || got < most/2 {
		t.Errorf("they had %d blocks, and may have %d", got, most)
	}
}

func TestAStragglerGetsEachBlockOnce(t *testing.T) {
	b, peers := spentCap(1)
	b.moveTo(topHeight)
	for range 10 {
		b.ask(peers[0], topHeight-liveBlocks, true)
	}
	if b.run(2 * time.Second); b.answers(peers...) != 1 {
		t.Errorf("it had %d copies", b.answers(peers...))
	}
}
