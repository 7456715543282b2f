package stages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// pushNew signs a block on the head, which must be the given one, and has the node adopt it.
// The node must lack nothing else, as the new block might also end a refusal that should have ended by itself.
func (n *node) pushNew(head *block) *block {
	n.t.Helper()
	n.wantHead(head)
	s := n.Status()
	if !strings.HasPrefix(s.Reason, "waiting for a block signed since") && !strings.HasPrefix(s.Reason, "waiting for a new block to become final") {
		n.wantMode(stages.Live)
	}
	next := n.world.grow(head, 1, signedAt(n.now.Sub(epoch)+time.Millisecond))
	n.push(next)
	n.wantHead(next)
	return next
}

// forget takes a block out of the world again, as later nodes are seeded by the number of its blocks.
func (w *world) forget(b *block) { delete(w.blocks, b.ref()) }

// restartAtBlockDated has a node save one block, and start again with no peer. Its clock then reads the epoch.
func restartAtBlockDated(t *testing.T, date time.Duration) *node {
	w := newWorld()
	head := w.grow(w.genesis, 1, signedAt(date))
	n := start(t, w, stages.Config{})
	n.push(head)
	n.wantHead(head)
	n.cutPower()
	n.pass(time.Second)
	n.wantHead(head)
	return n
}

func TestAStartDoesNotTakeItsSavedHeadForANewBlock(t *testing.T) {
	restartAtBlockDated(t, -time.Second).wantMode(stages.Syncing)
}

func TestBugAStartTakesASavedHeadThatIsDatedAheadForANewBlock(t *testing.T) {
	restartAtBlockDated(t, time.Hour).wantMode(stages.Syncing)
}

func TestNoBlockThatANodeKnewOfAtItsStartEndsItsWait(t *testing.T) {
	for name, know := range map[string]func(*node, *block){
		"its head":      func(n *node, b *block) { n.push(b) },
		"a header":      func(n *node, b *block) { n.withheld[b.ref()] = true; n.announce(b) },
		"a certificate": func(n *node, b *block) { n.OfferCertificate(b.certificate()) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			old := w.grow(w.genesis, 2, signedAt(time.Hour))
			n := start(t, w, stages.Config{})
			n.push(old.parent)
			know(n, old)
			n.stop()
			n.mustBoot()
			clear(n.withheld)
			n.announce(old)
			n.pass(time.Second)
			n.wantHead(old)
			n.wantMode(stages.Syncing)

			n.push(w.grow(old, 1, signedAt(time.Second))) // the sequencer's clock has been put right
			n.wantMode(stages.Live)
		})
	}
}

func TestANewRivalOfASavedBlockThatIsDatedAheadEndsTheWait(t *testing.T) {
	n := restartAtBlockDated(t, time.Hour)
	n.push(n.world.grow(n.world.genesis, 1, signedAt(time.Second), heavier(1)))
	n.wantMode(stages.Live)
}

func TestAnAncestorOfASavedHeadThatIsRuledOutIsNoNewBlock(t *testing.T) {
	w := newWorld()
	old := w.grow(w.genesis, 2, signedAt(time.Hour))
	rival := w.grow(old.parent, 1, signedAt(time.Hour))
	n := start(t, w, stages.Config{})
	n.push(old.after(0)...)
	n.cutPower()
	n.withheld[rival.ref()] = true
	n.announceFinal(rival)
	n.pass(20 * time.Second)
	n.wantHead(old.parent)
	n.wantMode(stages.Syncing)
}

func TestAStaleStartAnswersAtASavedHeadThatIsDatedAhead(t *testing.T) {
	n := restartAtBlockDated(t, time.Hour)
	n.config.AllowStaleStart = true
	n.cutPower()
	n.wantMode(stages.Live)
}

func TestASavedFinalBlockThatIsDatedAheadDoesNotEndTheWaitAfterALoss(t *testing.T) {
	w := newWorld()
	final := w.grow(w.genesis, 3, signedAt(30*time.Second))
	tip := w.grow(final, 2, signedAt(-time.Second)) // the sequencer's clock has been put right
	n := start(t, w, stages.Config{})
	n.announce(tip)
	n.certify(final)
	flush(n)
	n.moveToACopy()
	n.cutPowerAndLose("state/checkpoint")
	n.mustBoot()
	n.pass(time.Second)
	next := w.grow(tip, 1, signedAt(n.now.Sub(epoch)))
	n.announce(next)
	n.pass(hearingTime)
	n.wantHead(next)
	n.wantMode(stages.Syncing)

	n.certify(next)
	n.wantMode(stages.Live)
}
