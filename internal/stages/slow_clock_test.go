package stages_test

// By a clock that is a little behind, the last blocks before a start seem to be signed after it.

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

func TestAClockThatIsALittleBehindPassesOffNoLostBlockAsNew(t *testing.T) {
	for name, tailIsOlder := range map[string]bool{"the tail is lost": false, "the tail is an older copy": true} {
		for _, staleStart := range []bool{true, false} {
			t.Run(name, func(t *testing.T) {
				w := newWorld()
				old := w.grow(w.genesis, 2, signedAt(-time.Second))
				tip := w.grow(old, 6, everyTwoSeconds) // by the next start's clock, 6 to 16 s after it
				n := start(t, w, stages.Config{AllowStaleStart: staleStart})
				n.announce(old)
				older := n.snapshotOfDisk()
				n.push(tip.after(2)...)
				n.wantMode(stages.Live)
				n.cutPowerAndLose(headRecord, n.newestLog())
				if tailIsOlder {
					n.putBack(older, headRecord)
				}
				n.mustBoot()
				n.mustNotAnswerBelow(tip)
				n.pass(tip.at(5).sinceEpoch()) // a liar comes first, and shows no block before its time
				n.announceFinal(tip.at(5))
				n.wantHead(tip.at(5))
				n.pass(tip.sinceEpoch() - n.now.Sub(epoch))
				n.OfferHeaders(tip.Header) // an honest peer, which is slow
				n.pass(30 * time.Second)
				n.announceFinal(tip)
				n.wantMode(stages.Live)
			})
		}
	}
}

func (b *block) sinceEpoch() time.Duration { return time.UnixMilli(int64(b.Header.TimeMs)).Sub(epoch) }

func TestAfterALossANodeNeedNotBeatHeadersThatCameAfterTheHearing(t *testing.T) {
	n, tip := withOlderTail(t)
	n.mustBoot()
	next := n.world.grow(tip, 3, signedAt(time.Second))
	n.withheld[next.parent.ref()], n.withheld[next.ref()] = true, true
	n.announce(next.parent)
	n.makeFinal(next.parent.parent)
	n.pass(hearingTime)
	n.announce(next)
	n.wantMode(stages.Syncing)
	n.push(next.parent)
	n.wantMode(stages.Live)
}

// As on the node to which the sequencer hands its blocks.
func TestAfterALossANodeThatGetsNewBlocksDoesNotWaitForEverForAPeer(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	tip = n.world.grow(tip, 1, signedAt(time.Second))
	n.push(tip)
	n.makeFinal(tip)
	n.pass(hearingTime)
	n.wantMode(stages.Live)
}

func TestAfterALossAMisdatedHeaderThatIsRuledOutHoldsNoNodeBack(t *testing.T) {
	n, tip, _ := stopped(t, 3, 8)
	n.cutPowerAndLose(headRecord, n.newestLog())
	n.mustBoot()
	n.announce(n.world.grow(tip, 1, signedAt(time.Hour), heavier(1000), wrongRoot))
	n.announceFinal(n.world.grow(tip, 1, signedAt(10*time.Second)))
	n.wantMode(stages.Live)
}
