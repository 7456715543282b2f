package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// sharingEnv believes in a full shared link, at which it is never its turn.
type sharingEnv struct{ *bench }

func (sharingEnv) Link() machine.Link {
	return machine.Link{Up: 1e9, FullBeyond: 10 * time.Millisecond, SharedQueue: time.Second, ExportWait: 16 * time.Second}
}

func newSharingBench() *bench {
	b := newBench(Config{})
	b.Server = New(sharingEnv{b}, b, b, Config{})
	return b
}

func TestOnlyAFarPeerThatSeesTheQueueItselfWaitsForASharedLink(t *testing.T) {
	b := newSharingBench()
	delayed := &machine.Peer{Group: 1, RTT: 100 * time.Millisecond, Delayed: true, Senior: true}
	clear := &machine.Peer{Group: 2, RTT: 100 * time.Millisecond}
	near := &machine.Peer{Group: 3, RTT: time.Millisecond, Delayed: true}
	for range 3 {
		for _, p := range []*machine.Peer{delayed, clear, near} {
			b.ask(p, topHeight, false)
		}
		b.run(time.Second)
	}
	if b.answers(delayed) != 0 || len(b.replies[delayed]) != 3 || b.answers(clear, near) != 6 {
		t.Errorf("the delayed peer has %d answers in %d replies, the clear one %d answers, and the near one %d",
			b.answers(delayed), len(b.replies[delayed]), b.answers(clear), b.answers(near))
	}
}

func TestAPeerOnABadPathWaitsForASharedLinkOnlyAtFirst(t *testing.T) {
	b := newSharingBench()
	p := &machine.Peer{RTT: 100 * time.Millisecond, Delayed: true}
	askFor := func(seconds int) int {
		before := b.answers(p)
		for range seconds {
			b.ask(p, topHeight, false)
			b.run(time.Second)
		}
		return b.answers(p) - before
	}
	first := askFor(50)
	askFor(20)
	if later := askFor(100); first > 0 || later < 90 {
		t.Errorf("it got %d answers of the first 50, and %d of a later 100", first, later)
	}
}
