// Package backoff times a verdict that hides its own evidence, such as that a link is too thin, once the node spares that link.
// Only dropping the verdict shows whether it still holds. So it is soon dropped, and stands longer only if it soon recurs.
package backoff

import "time"

// Rule says how long a verdict stands.
type Rule struct {
	First, Longest time.Duration
	// One that recurs within Soon of its end stands Growth times as long as the last.
	Soon   time.Duration
	Growth int
}

// Verdict is the state of one. Times count from any fixed moment. The zero value has never been reached.
type Verdict struct{ length, until time.Duration }

// Reach begins the verdict, or begins its time again if it stands.
func (v *Verdict) Reach(now time.Duration, r Rule) {
	switch {
	case v.length == 0 || now >= v.until+r.Soon:
		v.length = r.First
	case now >= v.until:
		v.length = min(time.Duration(r.Growth)*v.length, r.Longest)
	}
	v.until = now + v.length
}

// Stands reports that the verdict is not yet to be tried again.
func (v *Verdict) Stands(now time.Duration) bool { return v.length > 0 && now < v.until }

// End notes that the verdict, which other evidence has kept beyond its time, is dropped now.
func (v *Verdict) End(now time.Duration) { v.until = now }
