package blockstore

import (
	"fmt"
	"slices"
	"sort"
)

// maxSpans bounds a Spans, which is saved with every Progress.
const maxSpans = 256

// Span is the heights from First to Last, both included.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

func (s Span) String() string {
	if s.First == s.Last {
		return fmt.Sprint(s.First)
	}
	return fmt.Sprintf("%d-%d", s.First, s.Last)
}

// Spans is a set of heights, as rising spans that do not touch. Its methods never
// change it, so it can be shared.
type Spans []Span

// from is the position of the first span that ends at or above a height.
func (s Spans) from(height uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= height })
}

// Has reports whether a height is in the set.
func (s Spans) Has(height uint64) bool {
	i := s.from(height)
	return i < len(s) && s[i].First <= height
}

// Count is the number of heights in the set.
func (s Spans) Count() (count uint64) {
	for _, span := range s {
		count += span.Last - span.First + 1
	}
	return count
}

// Without is the set less the heights from first to last.
func (s Spans) Without(first, last uint64) Spans {
	from := s.from(first)
	to := from
	for to < len(s) && s[to].First <= last {
		to++
	}
	if from == to || first > last {
		return s
	}
	rest := slices.Clone(s[:from])
	if s[from].First < first {
		rest = append(rest, Span{s[from].First, first - 1})
	}
	if s[to-1].Last > last {
		rest = append(rest, Span{last + 1, s[to-1].Last})
	}
	return append(rest, s[to:]...)
}

// With is the set and the heights from first to last. To stay within maxSpans it
// also takes in the heights between its closest spans, so it never loses one.
func (s Spans) With(first, last uint64) Spans {
	if first > last {
		return s
	}
	rest := s.Without(first, last)
	more := slices.Insert(slices.Clone(rest), rest.from(first), Span{first, last})
	for len(more) > 1 {
		closest := 1
		distance := func(i int) uint64 { return more[i].First - more[i-1].Last }
		for i := 2; i < len(more); i++ {
			if distance(i) < distance(closest) {
				closest = i
			}
		}
		if distance(closest) > 1 && len(more) <= maxSpans {
			break
		}
		more[closest-1].Last = more[closest].Last
		more = slices.Delete(more, closest, closest+1)
	}
	return more
}
