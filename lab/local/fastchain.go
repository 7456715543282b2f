package local

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
)

// maxLiveWritesPerSecond is the most that the lab works out roots for as it signs.
// The signer and the checker take about 15 µs a write each, so this is a third of a core.
const maxLiveWritesPerSecond = 10_000

// isFast reports whether a chain's roots are worked out before the run, and not
// replayed by the checker. Events of the chain rule that out, since which blocks
// they lead to can depend on the clock.
func isFast(p *scenario.Plan) bool {
	writes := 0
	for block := range p.Blocks {
		writes += p.Chain.BlockSize(block, 0.5).Writes
	}
	changesChain := slices.ContainsFunc(p.Events, func(e scenario.Event) bool { return ofChain(&e) })
	return float64(writes) > maxLiveWritesPerSecond*p.Duration().Seconds() && !changesChain
}

// knownRoots is a signer.Roots that has the roots of one branch ready.
type knownRoots struct {
	roots  []chain.Hash // roots[i] is the root at height i+1
	height int
}

// rootsAhead signs a plan's chain once, for its roots, which do not depend on the time.
func rootsAhead(p *scenario.Plan) *knownRoots {
	known := new(knownRoots)
	s := signer.New(p, new(signer.Tree), time.Now())
	for b := range s.History() {
		known.roots = append(known.roots, b.Header.StateRoot)
	}
	for at := range p.Signings() {
		s.Next(at)
		known.roots = append(known.roots, s.Tip().StateRoot)
	}
	return known
}

func (k *knownRoots) Push(*chain.Diff) chain.Hash {
	k.height++
	return k.roots[k.height-1]
}

func (k *knownRoots) Pop()       { k.height-- }
func (k *knownRoots) Forget(int) {}
