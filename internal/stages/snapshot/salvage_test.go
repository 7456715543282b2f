package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// cost is what a salvage in a model has come to.
type cost struct {
	share              float64 // of the state, that is left to peers
	requests, mostOpen int
	mendings           int
}

// salvageModel salvages a state of which one bucket in so many is lost beyond mending. The
// buckets are 4 KiB, at a depth. Peers supply the lost parts whenever it waits for them.
func salvageModel(bucketDepth uint8, oneIn int) cost {
	random := rand.New(rand.NewPCG(1, 2))
	lost := make([]uint64, 1<<bucketDepth/oneIn)
	for i := range lost {
		lost[i] = proof.Prefix{Bits: random.Uint64(), Len: 64}.Truncate(bucketDepth).Bits
	}
	slices.Sort(lost)
	v := newSalvage(Start{SalvageAt: new(chain.Header), SalvageBytes: 4 << 10 << bucketDepth, Imported: statedb.Progress{Missing: []proof.Prefix{{}}}}, false, 0)
	c := cost{share: 1}
	for len(v.untried)+len(v.queue)+len(v.unread) > 0 {
		if c.mostOpen = max(c.mostOpen, len(v.lost)); v.waits() {
			c.requests, v.lost = c.requests+len(v.lost), nil
		}
		if len(v.untried)+len(v.queue) == 0 {
			v.mendings++
			surveyed := min(len(v.unread), 100)
			v.endMending(v.unread[:surveyed], v.unread[surveyed:])
		}
		var chunks []*proof.Chunk
		for _, p := range v.next() {
			if i, _ := slices.BinarySearch(lost, p.Bits); i < len(lost) && p.Covers(proof.Prefix{Bits: lost[i], Len: 64}) {
				chunks = append(chunks, nil)
				continue
			}
			chunks = append(chunks, &proof.Chunk{Prefix: p})
			c.share -= 1 / float64(uint64(1)<<p.Len)
		}
		v.tried(chunks)
	}
	c.mendings = v.mendings
	return c
}

// shareGivenUp is for the loss of one bucket in 64, as in one of the state's files.
func shareGivenUp(bucketDepth uint8) float64 { return salvageModel(bucketDepth, 64).share }

func TestWhatTheLastMendingHasNotReachedIsStillCopied(t *testing.T) {
	if c := salvageModel(23, 64); c.mendings != maxMendings || c.share > 1.0/60 || c.mostOpen > maxLostParts+salvageChunks {
		t.Errorf("%+v", c)
	}
}

func TestAStateThatIsMostlyLostIsNotFetchedBucketByBucket(t *testing.T) {
	if c := salvageModel(21, 1); c.requests > 2*freeLosses {
		t.Errorf("%+v", c)
	}
}

func TestLostPartsThatAreSiblingsAreOneRequest(t *testing.T) {
	var v salvage
	for _, part := range rand.New(rand.NewPCG(1, 3)).Perm(64) {
		v.lose(proof.Prefix{Bits: uint64(64+part) << 56, Len: 8})
	}
	if want := []proof.Prefix{{Bits: 1 << 62, Len: 2}}; !slices.Equal(v.lost, want) {
		t.Errorf("it has lost %v", v.lost)
	}
}

func TestScatteredLossesInAStateOf16GiBCostOnlyThemselves(t *testing.T) {
	if share := shareGivenUp(22); share > 1.0/60 {
		t.Errorf("%.3f of the state is given up", share)
	}
}

func TestBugScatteredLossesInAStateOf256GiBCostOnlyThemselves(t *testing.T) {
	testmark.Slow(t)
	if c := salvageModel(26, 64); c.share > 1.0/8 || c.mostOpen > maxLostParts+salvageChunks {
		t.Errorf("%.3f of the state is given up, and %d parts were open at once", c.share, c.mostOpen)
	}
}

func TestANodeThatCanOnlyMendGoesOnUntilItLosesAPart(t *testing.T) {
	for _, onlyMends := range []bool{false, true} {
		v := salvage{mendings: maxMendings + 1, onlyMends: onlyMends, mostLost: maxLostParts}
		rest := []proof.Prefix{{Bits: 1 << 63, Len: 1}}
		if v.endMending(nil, rest); (len(v.unread) > 0) != onlyMends {
			t.Errorf("%+v", v)
		}
		v.lose(proof.Prefix{Len: 2})
		if v.endMending(nil, rest); len(v.unread) > 0 {
			t.Errorf("after a loss: %+v", v)
		}
	}
}
