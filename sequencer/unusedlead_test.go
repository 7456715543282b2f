package sequencer_test

import (
	"context"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer"
)

const rewindTime = 400 * time.Millisecond

type slowToRewind struct{ sequencer.Engine }

func (e slowToRewind) Rewind(ctx context.Context, to chain.Ref) error {
	time.Sleep(rewindTime)
	return e.Engine.Rewind(ctx, to)
}

func TestALeaderThatRewindsJustAsItsTimeToTakeOverEndsKeepsTheLead(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, _, b, _ *fakeMember) {
		g.check(b.Close())
		b.cfg.Engine = slowToRewind{b.engine}
		b.open()
		g.elect(b)
		takeOverEnds := time.Now().Add(2 * time.Second)
		first := b.seal(1)
		b.seal(1)
		g.check(b.Unwind(first))
		time.Sleep(time.Until(takeOverEnds) - rewindTime/2)
		b.seal(1)
	})
}
