package sequencer_test

import (
	"fmt"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer"
)

func TestBugAnOvertakenSignerThatWasToldTheFinalHeightCannotBeOpened(t *testing.T) {
	testmark.KnownBug(t, "B945")
	for _, final := range []uint64{1, 2} { // the branches part after block 1, so that passes
		t.Run(fmt.Sprint("told ", final), func(t *testing.T) {
			withRig(t, false, func(r *rig) {
				node, _ := r.withMoodyNode()
				node.report = node.reportHeadAsBest
				standby := r.failOver(node)
				r.node.blocks, r.node.final = append(r.node.blocks, standby), 2
				r.Finalize(final)
				r.check(r.Close())
				again, err := sequencer.Open(r.Context(), r.cfg)
				r.check(err)
				r.Sequencer = again
				if r.Head().Ref() != standby.Header.Ref() {
					r.Error("it carries on from block", r.Head().Ref())
				}
			})
		})
	}
}
