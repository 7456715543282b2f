package blockstore

import (
	"encoding/json"
	"testing"
)

func TestAReleasedHaltBecomesAFindingThatLastsAsLong(t *testing.T) {
	for fields, want := range map[string]struct {
		cause     Cause
		permanent bool
	}{
		`"Halt":""`: {},
		`"Halt":"block 7 (00000000) is final, but is invalid or follows a block that is ruled out"`: {InvalidBlock, false},
		`"Halt":"finality contradicts itself"`:                                                      {ChainsConflict, false},
		`"Halt":"finality contradicts itself","CertifiedTwice":7`:                                   {ChainsConflict, true},
		`"CertifiedTwice":7`: {ChainsConflict, true}, // a start under other terms had cleared the message
		`"LostHalt":{}`:      {EvidenceLost, true},
	} {
		var released, p Progress
		must(t, json.Unmarshal([]byte(`{"Checkpoint":{"height":5},"InvalidInGap":{"height":4},"InvalidBelow":[{"height":2}],`+fields+`}`), &released))
		saved, err := json.Marshal(released)
		must(t, err, json.Unmarshal(saved, &p))
		if f := p.Finding; f.Cause != want.cause || f.HoldsUnder(p.Terms) != (want.cause != "") || f.HoldsUnder(Terms{}) != want.permanent {
			t.Errorf("%s becomes %+v", fields, f)
		}
		if len(p.Verdicts) != 2 || p.Verdicts.Highest().Height != 4 {
			t.Errorf("the verdicts become %v", p.Verdicts)
		}
	}
}
