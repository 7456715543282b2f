package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// shareGivenUp is how much of a state is left to peers if one bucket in 64, as in one
// of its files, is lost beyond mending. The buckets are 4 KiB, at a depth.
func shareGivenUp(bucketDepth uint8) float64 {
	random := rand.New(rand.NewPCG(1, 2))
	lost := make([]uint64, 1<<bucketDepth/64)
	for i := range lost {
		lost[i] = proof.Prefix{Bits: random.Uint64(), Len: 64}.Truncate(bucketDepth).Bits
	}
	slices.Sort(lost)
	v := newSalvage(Start{SalvageAt: new(chain.Header), SalvageBytes: 4 << 10 << bucketDepth, Imported: state.Progress{Missing: []proof.Prefix{{}}}}, false)
	v.mendings = maxMendings
	share := 1.0
	for len(v.untried) > 0 {
		var chunks []*proof.Chunk
		for _, p := range v.next() {
			if i, _ := slices.BinarySearch(lost, p.Bits); i < len(lost) && p.Covers(proof.Prefix{Bits: lost[i], Len: 64}) {
				chunks = append(chunks, nil)
				continue
			}
			chunks = append(chunks, &proof.Chunk{Prefix: p})
			share -= 1 / float64(uint64(1)<<p.Len)
		}
		v.tried(chunks)
	}
	return share
}

func TestScatteredLossesInAStateOf16GiBCostOnlyThemselves(t *testing.T) {
	if share := shareGivenUp(22); share > 1.0/60 {
		t.Errorf("%.3f of the state is given up", share)
	}
}

func TestBugScatteredLossesInAStateOf256GiBCostOnlyThemselves(t *testing.T) {
	testmark.KnownBug(t, "B58")
	if share := shareGivenUp(26); share > 1.0/8 {
		t.Errorf("%.3f of the state is given up", share)
	}
}
