package refchain

import (
	"math/rand/v2"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// A sequencer learns a streamed block evenly through the interval before it signs.
const (
	// LateShare of the block is learnt only at signing.
	LateShare = 0.05
	// One block in AbandonEvery is abandoned half-way and begun again.
	AbandonEvery = 50
)

// Step is a transaction and the writes that it makes.
type Step struct {
	Transaction []byte // nil in a block that has none
	Writes      []chain.Write
}

// Transactions lists the step's transaction, if it has one.
func (s Step) Transactions() [][]byte {
	if s.Transaction == nil {
		return nil
	}
	return [][]byte{s.Transaction}
}

// NextSteps is NextPayload as a sequencer learns it. The keys and their last values
// are the same, in another order. But overwrites are drawn with repeats, so a key
// that was drawn again has other values first, and the steps are larger than the block.
func (w *Workload) NextSteps(s Shape) []Step {
	p, order := w.nextPayload(s)
	for i := range p.Writes {
		order = append(order, i)
	}
	source := rand.NewPCG(mix(w.Seed)^w.Branch, ^mix(w.Height))
	rand.New(source).Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })

	writes := make([]chain.Write, len(order))
	superseded := make([]bool, len(p.Writes))
	for at, i := range slices.Backward(order) {
		writes[at] = p.Writes[i]
		if superseded[i] {
			writes[at].Value = appendRandom(nil, source, len(p.Writes[i].Value))
		}
		superseded[i] = true
	}
	return p.spread(writes)
}

// Steps is NextSteps for a payload whose writes are given.
func (p Payload) Steps() []Step { return p.spread(p.Writes) }

// spread shares writes out evenly among the transactions.
func (p Payload) spread(writes []chain.Write) []Step {
	steps := make([]Step, max(len(p.Transactions), 1))
	for i := range steps {
		steps[i].Writes = writes[i*len(writes)/len(steps) : (i+1)*len(writes)/len(steps)]
	}
	for i, tx := range p.Transactions {
		steps[i].Transaction = tx
	}
	return steps
}
