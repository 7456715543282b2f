package fetch

import (
	"math"
	"slices"
	"time"
)

// A power cut may cost two seconds' worth of downloads, and a commit may take any time. So once
// blocks have waited for the disk, the fetcher counts bytes: those that are unsaved and those that
// are asked for, at the pace at which answers are really arriving. It withdraws what is beyond that.
const (
	// slowSave is the wait from which it counts. A disk that is quicker never holds up a download.
	slowSave = 500 * time.Millisecond
	// unsavedWorth is short of two seconds by what the pace may be out by.
	unsavedWorth = 1800 * time.Millisecond
	// dueWithin is how soon an answer that cannot be withdrawn must be expected, to count.
	dueWithin = 4 * time.Second
	// paceMemory is short, so that a fall is known before two seconds' worth has come.
	paceMemory = 250 * time.Millisecond
)

// pace is the rate at which answers arrive while any are awaited. Unlike a meter, it does not sink in a pause.
type pace struct {
	average           // over paceMemory
	steady  average   // over steadyMemory
	arrived int       // since the last sample
	since   time.Time // when that was, or when the first byte could come after a pause
}

// sample takes in what has arrived.
func (p *pace) sample(now time.Time) {
	took := now.Sub(p.since).Seconds()
	if p.arrived == 0 || took <= 0 {
		return
	}
	p.add(p.arrived, took, paceMemory)
	p.steady.add(p.arrived, took, steadyMemory)
	p.arrived, p.since = 0, now
}

// average is a rate, as two sums that decay.
type average struct{ bytes, seconds float64 }

func (a *average) add(bytes int, seconds float64, memory time.Duration) {
	keep := math.Exp(-seconds / memory.Seconds())
	a.bytes, a.seconds = a.bytes*keep+float64(bytes), a.seconds*keep+seconds
}

// worth is the bytes that arrive in some time.
func (a *average) worth(d time.Duration) int {
	rate := float64(thinnestLink)
	if a.seconds > 0 {
		rate = max(rate, a.bytes/a.seconds)
	}
	return int(rate * d.Seconds())
}

// boundUnsaved withdraws the latest requests for blocks, if their answers would leave too much
// unsaved. Downloads then pause until a commit has made room.
func (f *Fetcher) boundUnsaved(now time.Time) {
	unsaved, wait := f.chain.Unsaved()
	if wait < slowSave || unsaved < f.pausedAt {
		f.pausedAt = 0
	}
	if wait < slowSave {
		return
	}
	f.slowSaveAt = now
	room := f.pace.worth(unsavedWorth) - unsaved
	for _, r := range f.requests {
		if r.bringsBlocks() && r.mustFinish() && r.supplier.remaining(r, now) < dueWithin {
			room -= r.bytes
		}
	}
	for _, r := range f.requests {
		switch {
		case !r.bringsBlocks() || r.mustFinish():
		case r.bytes <= room, f.stillFits(r):
			room -= r.bytes
		default:
			f.withdraw(r, now, unsaved)
		}
	}
	f.boundSecondAnswers(now, unsaved, now.Add(-wait))
}

// boundSecondAnswers lets each peer exceed the worth by one block, and not by two: the last one,
// which is still unsaved, and the next. A peer whose request it withdraws has just supplied, so none is starved.
func (f *Fetcher) boundSecondAnswers(now time.Time, unsaved int, unsavedSince time.Time) {
	room := f.pace.worth(unsavedWorth) - unsaved
	for _, s := range f.suppliers {
		if s.suppliedSince(unsavedSince) {
			room += s.blockBytes
		}
	}
	for _, r := range f.requests {
		if !r.bringsBlocks() || !r.mustFinish() || r.answered || !r.supplier.suppliedSince(unsavedSince) || f.stillFits(r) {
			continue
		}
		if r.bytes <= room {
			room -= r.bytes
		} else {
			f.withdraw(r, now, unsaved)
		}
	}
}

// withdraw cancels a request, and pauses downloads until fewer bytes are unsaved than now.
func (f *Fetcher) withdraw(r *request, now time.Time, unsaved int) {
	if r == r.supplier.requests[0] {
		r.supplier.cutShort = true
	}
	r.excuse(now)
	f.cancel(r)
	f.pausedAt = unsaved
}

// excuse spares the peer of a request that is being withdrawn, if an earlier one stays for it to be judged by.
// Otherwise it must seem to be at work. Junk looks like work too, so that holds only for
// the requests that were open at the first such withdrawal since it supplied a block.
func (r *request) excuse(now time.Time) {
	s := r.supplier
	earlier := s.requests[:slices.Index(s.requests, r)]
	if slices.ContainsFunc(earlier, (*request).bringsBlocks) {
		r.excused = true
		return
	}
	// Defence: a slow disk excuses only a peer that also supplies.
	if !s.suppliedAt.Before(s.withdrawnAt) {
		s.withdrawnAt = now
	}
	atWork := len(earlier) > 0 || r.flows(now)
	r.excused = atWork && !r.sentAt.After(s.withdrawnAt)
}

func (r *request) bringsBlocks() bool { return len(r.needs) > 0 && !r.cancelled }

// mustFinish reports that r is not to be withdrawn. What has come of an answer is lost with it, so
// a single block might otherwise never end.
func (r *request) mustFinish() bool {
	return len(r.needs) == 1 && r == r.supplier.requests[0]
}
