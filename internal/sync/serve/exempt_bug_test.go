package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestBugAPeerThatIsFarBehindCatchesUpUnderACapBelowTheChainsRate(t *testing.T) {
	testmark.KnownBug(t, "B1581")
	const first, missed = topHeight - 500, 20
	b, p := newBench(Config{UploadBytesPerSec: blockBytes / 2}), new(machine.Peer)
	b.moveTo(first + missed)
	b.Joined(p)
	head := func() uint64 { return first + uint64(b.answers(p)) }
	asked := 0
	for range 10 * missed {
		b.moveTo(b.best.Height + 1)
		for range 10 {
			if asked == len(b.replies[p]) && head() < b.best.Height {
				b.ask(p, head()+1, true)
				asked++
			}
			b.run(100 * time.Millisecond)
		}
	}
	if lag := b.best.Height - head(); lag > 1 {
		t.Errorf("a peer that missed %d blocks is now %d behind", missed, lag)
	}
}
