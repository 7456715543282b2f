package segment

import (
	"iter"
	"math/bits"
)

// Set is a set of stripes, with stripe i in bit i. The operators &, | and &^ give
// the intersection, the union and the difference.
type Set uint64

// All holds every stripe.
const All = Set(1<<Chunks - 1)

// Only holds one stripe.
func Only(stripe int) Set { return 1 << stripe }

// Has reports whether a stripe is in the set.
func (s Set) Has(stripe int) bool { return s&Only(stripe) != 0 }

// Len counts the stripes.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Stripes yields the stripes in rising order.
func (s Set) Stripes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}
