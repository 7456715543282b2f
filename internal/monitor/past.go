package monitor

import "slices"

// keptTotals bounds a past, however long the run.
const keptTotals = 128

// totals are sums since a catch-up began, so that any two give a rate.
type totals struct {
	at      float64
	heights heights
	saved   place
	linked  place   // the blocks ahead whose headers have come
	wire    float64 // bytes received
	cpu     float64 // seconds of the whole processor
	link    effort  // leaving out the time that it was held back, or had nothing to fetch
	intake  effort  // the same bytes and the processor's seconds, while the state was idle
	state   labour  // up to its last move
}

// labour is what the state has done, and what went on while it did.
type labour struct {
	bytes           float64 // of payload
	work, swept     float64 // see cost.go
	seconds, cpu    float64
	received, read  float64 // bytes, from peers and from the disk itself
	finished, grown float64 // the payload of whole windows, and what it added to the state
}

func (l labour) since(then labour) labour {
	return labour{
		l.bytes - then.bytes, l.work - then.work, l.swept - then.swept, l.seconds - then.seconds, l.cpu - then.cpu,
		l.received - then.received, l.read - then.read, l.finished - then.finished, l.grown - then.grown,
	}
}

// heights are of the tip and of each stage, or their rates.
type heights struct{ tip, headers, saved, applied float64 }

// effort is some work, and the seconds spent on it.
type effort struct{ work, seconds float64 }

func (e *effort) add(more effort) { e.work, e.seconds = e.work+more.work, e.seconds+more.seconds }

// since is the seconds that a unit of work has taken.
func (e effort) since(then effort) float64 { return (e.seconds - then.seconds) / (e.work - then.work) }

// past holds totals, oldest first, and the more sparsely the older they are.
type past []totals

func (p *past) add(now totals) {
	all := append(*p, now)
	if len(all) > keptTotals {
		gap := func(i int) float64 { return (all[i+1].at - all[i-1].at) / (now.at - all[i-1].at) }
		least := 1
		for i := 2; i < len(all)-1; i++ {
			if gap(i) < gap(least) {
				least = i
			}
		}
		all = slices.Delete(all, least, least+1)
	}
	*p = all
}

// before returns the latest totals that are old enough, or else the oldest.
func (p past) before(oldEnough func(totals) bool) totals {
	for _, t := range slices.Backward(p) {
		if oldEnough(t) {
			return t
		}
	}
	return p[0]
}
