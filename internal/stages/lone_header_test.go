package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
)

// Nobody supplies its ancestors, so the node cannot see that finality has ruled it out.
func TestBugALoneOldHeaderHoldsADamagedCopyBackThoughANewBlockIsFinal(t *testing.T) {
	n, tip := withOlderTail(t)
	lone := n.world.grow(tip.at(4), 200, signedAt(-time.Second))
	for _, b := range lone.after(4) {
		delete(n.world.blocks, b.ref())
	}
	n.mustBoot()
	n.OfferHeaders(lone.Header)
	n.announceFinal(n.world.grow(tip, 1, signedAt(time.Second)))
	n.pass(time.Minute)
	n.wantMode(stages.Live)
}

// Its time shows the block before to be misdated, so that one seems new. It must then not be passed over for being older.
func TestALoneHeaderAboveAMisdatedFinalBlockStillHoldsADamagedNodeBack(t *testing.T) {
	w := newWorld()
	final := w.grow(w.grow(w.genesis, 19, signedAt(-time.Minute)), 1, signedAt(30*time.Second))
	former := w.grow(final, 10, signedAt(-time.Second))
	n := start(t, w, stages.Config{AllowStaleStart: true})
	n.announce(former)
	n.certify(final)
	n.wantMode(stages.Live)
	n.cutPowerAndLose(headRecord, "blocks", "state")
	for _, b := range former.after(20) {
		delete(w.blocks, b.ref())
	}
	n.mustBoot()
	n.mustNotAnswerBelow(former)
	n.announce(final)
	n.OfferHeaders(former.Header)
	n.certify(final)
	n.pass(time.Minute)
	n.wantHead(final)
}
