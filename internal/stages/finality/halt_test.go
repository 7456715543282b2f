package finality_test

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func TestAHaltFollowsFromTheEvidenceAndTheTerms(t *testing.T) {
	at := func(height uint64) chain.Ref { return chain.Ref{Height: height, Hash: chain.Hash{1}} }
	terms := []blockstore.Terms{
		{Checkpoint: at(10), Rule: "a"},
		{Checkpoint: at(20), Rule: "a"},
		{Checkpoint: at(10), Rule: "b"},
		{Checkpoint: at(10), Rule: "a", Keys: []chain.Sequencer{{FromHeight: 5}}},
	}
	for name, c := range map[string]struct {
		finding  blockstore.Finding
		verdicts blockstore.Verdicts
		halts    [4]bool // under each of the terms
	}{
		"nothing":                   {},
		"a permanent finding":       {finding: blockstore.Finding{Cause: blockstore.ChainsConflict}, halts: [4]bool{true, true, true, true}},
		"one under the first terms": {finding: blockstore.Finding{Cause: blockstore.CheckpointConflicts, Under: terms[0].ID()}, halts: [4]bool{true}},
		"a verdict on block 20":     {verdicts: blockstore.Verdicts{at(20), at(5)}, halts: [4]bool{true, false, true, true}},
	} {
		for i, under := range terms {
			halt := finality.HaltOf(blockstore.Evidence{Finding: c.finding, Verdicts: c.verdicts}, under)
			if halt.Halted() != c.halts[i] || (halt.String() != "") != c.halts[i] {
				t.Errorf("with %s, under %+v, the halt is %q", name, under, halt)
			}
		}
	}
}
