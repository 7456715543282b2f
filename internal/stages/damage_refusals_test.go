package stages_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

func TestABadHeaderThatAStartMeetsCostsOnlyItselfAndTakesNoAnswerBack(t *testing.T) {
	t.Parallel()
	n, tip := archive(t, 10)
	n.spoil("blocks", tip.at(53).Header.Encode())
	n.firstHeader, n.firstBlock = 53, 61
	n.mustBoot()
	n.mustNotAnswerBelow(tip)
	n.pass(time.Hour)
	if gaps := n.MissingHeaders(); len(gaps) != 1 || gaps[0].First != 53 || gaps[0].Last != 53 || n.Status().Counters.Damaged == 0 {
		t.Errorf("it asks for %v, with %+v", gaps, n.Status().Counters)
	}
	n.announce(tip)
	n.wantState(tip)
}

func TestARefusalForDamageLeavesTheNameOfTheFileToTheLog(t *testing.T) {
	t.Parallel()
	n, _, tip := pruned(t, 10)
	n.stop()
	keys := n.spoilValues(tip, 1)
	n.mustBoot()
	v := n.View()
	_, query := v.State(stages.Selector{}, keys, false)
	_, _, chunk := v.Chunk(proof.Prefix{}, nil)
	_, _, scan := v.Held(stages.Selector{}, proof.Prefix{}, proof.MaxChunkBytes)
	_, undo := stages.Applied{View: v}.Values(tip.ref(), keys, nil)
	for _, err := range []error{query, chunk, scan, undo} {
		if err == nil || !strings.HasSuffix(err.Error(), statedb.ErrCorrupt.Error()) {
			t.Errorf("a caller is told: %v", err)
		}
	}
	if n.serve(); !strings.Contains(n.log.String(), "state/") {
		t.Errorf("the log says %q", &n.log)
	}
}
