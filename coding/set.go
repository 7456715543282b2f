package coding

import (
	"iter"
	"math/bits"
)

// Set is a set of chunk indexes, or of stripes.
type Set [Total / 64]uint64

// Everything holds every index.
func Everything() (s Set) {
	for w := range s {
		s[w] = ^uint64(0)
	}
	return s
}

// Has reports whether i is in the set.
func (s *Set) Has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }

// Add puts i in the set.
func (s *Set) Add(i int) { s[i/64] |= 1 << (i % 64) }

// Remove takes i out of the set.
func (s *Set) Remove(i int) { s[i/64] &^= 1 << (i % 64) }

// Empty reports whether the set holds nothing.
func (s Set) Empty() bool { return s == Set{} }

// Len counts the set.
func (s Set) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// Or is the union.
func (s Set) Or(t Set) Set {
	for w := range s {
		s[w] |= t[w]
	}
	return s
}

// And is the intersection.
func (s Set) And(t Set) Set {
	for w := range s {
		s[w] &= t[w]
	}
	return s
}

// Without is the difference.
func (s Set) Without(t Set) Set {
	for w := range s {
		s[w] &^= t[w]
	}
	return s
}

// All yields the indexes in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(w*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
