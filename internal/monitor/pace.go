package monitor

import "time"

const (
	// A rate is taken over the later half of a stage's run, so it grows
	// steadier as the run grows longer, and still forgets a slow start.
	leastPaceWindow = 6 * time.Second
	// paceMarks is about how many marks a window keeps, however long it is.
	paceMarks = 64
	// A stage that has not moved for stalledAfter, and for three of its usual
	// steps, has no time left that could honestly be named.
	stalledAfter = 20 * time.Second
	// blockWorkBytes is what an empty block costs, as so much payload.
	blockWorkBytes = 2 << 10
	// tipCost is how many times longer a block takes to apply above finality,
	// alone and with undo, than in a window. Reference history measured 4.3 to 5.5.
	tipCost = 5
)

type mark struct {
	at                    time.Time
	done, total           uint64
	doneBytes, totalBytes uint64        // zero for a stage that does not go by payload
	busy                  time.Duration // spent applying; zero for the other stages
}

// pace estimates when a stage will finish. Stages move in steps that can be
// minutes apart, so it measures from step to step, and counts down in between.
type pace struct {
	began time.Time // of the first step
	marks []mark    // at steps; the last is the latest
	last  mark      // the latest observation
	gap   time.Duration
}

func (p *pace) start(at mark) { p.began, p.marks = at.at, []mark{at} }

func (p *pace) observe(now mark) {
	before := p.last
	switch p.last = now; {
	case before.at.IsZero() || now.done == before.done:
		return
	case now.done < before.done:
		*p = pace{last: now}
		return
	case len(p.marks) == 0:
		p.start(now) // the first step may hold work of any length
		return
	}
	n, window := len(p.marks), max(leastPaceWindow, now.at.Sub(p.began)/2)
	p.gap = max(now.at.Sub(p.marks[n-1].at), p.gap*3/4)
	if n > 1 && p.marks[n-1].at.Sub(p.marks[n-2].at) < window/paceMarks {
		p.marks = p.marks[:n-1]
	}
	p.marks = append(p.marks, now)
	for len(p.marks) > 2 && now.at.Sub(p.marks[1].at) >= window {
		p.marks = p.marks[1:]
	}
}

// estimate returns the rate and the time left, each zero if it cannot tell.
// Final is the count of blocks up to finality.
func (p *pace) estimate(now mark, final uint64) (perSecond float64, left time.Duration) {
	if len(p.marks) < 2 {
		return 0, 0
	}
	first, last := p.marks[0], p.marks[len(p.marks)-1]
	waited, span := now.at.Sub(last.at), last.at.Sub(first.at)
	if waited > max(stalledAfter, 3*p.gap) || span <= 0 {
		return 0, 0
	}
	did, ahead := float64(last.done-first.done), float64(minus(now.total, last.done))
	perSecond = did / span.Seconds()
	gained := did - float64(minus(last.total, first.total)) // the tip moves on meanwhile
	if gained <= 0 || span < leastPaceWindow && did < ahead/10 {
		return perSecond, 0 // a few early blocks would make a wild guess
	}
	// A stage goes on at its pace, unless its own work would take longer. The
	// state's does near the end, where it must slow down.
	work := func(done uint64) float64 { return float64(done + (tipCost-1)*minus(done, final)) }
	own := (last.busy - first.busy).Seconds() * (work(now.total) - work(last.done)) / (work(last.done) - work(first.done))
	seconds := max(span.Seconds()*ahead/did, own) * did / gained * sizeAhead(first, last, now)
	left = time.Duration(min(seconds, 1e9) * float64(time.Second))
	return perSecond, max(left-min(waited, p.gap), time.Second)
}

// sizeAhead is how many times larger the blocks that are left are than those
// from first to last.
func sizeAhead(first, last, now mark) float64 {
	if last.doneBytes <= first.doneBytes || now.totalBytes <= last.doneBytes || now.total <= last.done {
		return 1
	}
	behind := (last.doneBytes - first.doneBytes) / (last.done - first.done)
	ahead := (now.totalBytes - last.doneBytes) / (now.total - last.done)
	return float64(ahead+blockWorkBytes) / float64(behind+blockWorkBytes)
}
