package state

import (
	"math"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
	"github.com/tessel-network/tessel/proof"
)

// hashedMoment is a moment outside a circuit. A history is a timeline of them.
type hashedMoment struct {
	hash  chain.Hash
	block int32
	keys  population
}

// longHistory is the number of moments from which mergeHistories pays, although the
// first and last must still be merged in a circuit.
const longHistory = 16

// mergeHistories makes a parent's history of its children's. Near the root they
// have a moment for nearly every block of a window, and a circuit would take
// several times the memory.
func mergeHistories(batch *batchhash.Batch, left, right []hashedMoment) []hashedMoment {
	// The batch points into merged, so that must never have to grow.
	lastBlock := max(left[len(left)-1].block, right[len(right)-1].block)
	merged := make([]hashedMoment, 0, min(len(left)+len(right)-1, int(lastBlock)+2))
	for i, j, block := 0, 0, int32(beforehand); block != math.MaxInt32; {
		l, r := &left[i], &right[j]
		merged = append(merged, hashedMoment{block: block, keys: l.keys.plus(r.keys)})
		switch m := &merged[len(merged)-1]; {
		case m.keys == many:
			batch.AddPair((*[32]byte)(&m.hash), proof.InnerDomain, (*[32]byte)(&l.hash), (*[32]byte)(&r.hash))
		case l.keys == one:
			m.hash = l.hash
		default:
			m.hash = r.hash
		}
		nextLeft, nextRight := blockAfter(left, i), blockAfter(right, j)
		block = min(nextLeft, nextRight)
		if nextLeft == block {
			i++
		}
		if nextRight == block {
			j++
		}
	}
	batch.Flush()
	return merged
}

func blockAfter(history []hashedMoment, i int) int32 {
	if i+1 == len(history) {
		return math.MaxInt32
	}
	return history[i+1].block
}

// ends is a history without its middle.
func ends(history []hashedMoment) []hashedMoment {
	if len(history) <= 2 {
		return history
	}
	return []hashedMoment{history[0], history[len(history)-1]}
}

// rootsOf is the root after each block, given the whole tree's history.
func rootsOf(history []hashedMoment, blocks int) []hashedMoment {
	roots := make([]hashedMoment, blocks)
	for i := range roots {
		if len(history) > 1 && history[1].block == int32(i) {
			history = history[1:]
		}
		roots[i] = history[0]
	}
	return roots
}
