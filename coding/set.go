package coding

import (
	"iter"
	"math/bits"
)

// Set is a set of chunk indexes, or of stripes. Unlike an array, a struct of two
// words stays in registers.
type Set struct{ Low, High uint64 }

var _ = [Total]bool([2 * 64]bool{}) // two words are enough

// Everything holds every index.
func Everything() Set { return Set{^uint64(0), ^uint64(0)} }

// First holds the indexes below n.
func First(n int) Set { return Set{1<<uint(n) - 1, 1<<uint(max(0, n-64)) - 1} }

func only(i int) Set { return Set{1 << uint(i), 1 << uint(i-64)} }

// Has reports whether i is in the set.
func (s Set) Has(i int) bool { return !s.And(only(i)).Empty() }

// Add puts i in the set.
func (s *Set) Add(i int) { *s = s.Or(only(i)) }

// Remove takes i out of the set.
func (s *Set) Remove(i int) { *s = s.Without(only(i)) }

// Empty reports whether the set holds nothing.
func (s Set) Empty() bool { return s.Low|s.High == 0 }

// Len counts the set.
func (s Set) Len() int { return bits.OnesCount64(s.Low) + bits.OnesCount64(s.High) }

// Or is the union.
func (s Set) Or(t Set) Set { return Set{s.Low | t.Low, s.High | t.High} }

// And is the intersection.
func (s Set) And(t Set) Set { return Set{s.Low & t.Low, s.High & t.High} }

// Without is the difference.
func (s Set) Without(t Set) Set { return Set{s.Low &^ t.Low, s.High &^ t.High} }

// All yields the indexes in rising order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for w, word := range [...]uint64{s.Low, s.High} {
			for ; word != 0; word &= word - 1 {
				if !yield(w*64 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
