package monitor

const (
	// leastEvidence is how many seconds make more than a wild guess.
	leastEvidence = 4
	// After stalledAfter seconds without a move, no time can honestly be named.
	stalledAfter = 20
	// steadiness is the share of the time left over which a change of mind is spread.
	steadiness = 0.1
	// nearBlocks is how far a node may be behind, and yet answer.
	nearBlocks = 3
	// A target that gains more blocks than this in a second is news of an older tip.
	fastestTip = 32
)

// forecast says how long a catch-up will still take. The link and the state work
// side by side, so that is the longer of two times: to apply all that is left,
// and to download all that is left and then apply what could not be before.
// Each is an amount, known from the headers, over a rate that is measured apart
// from the other's, less the pace of the tip.
type forecast struct {
	outlook outlook

	last  reading
	now   totals
	past  past
	begun bool // the headers are linked, or blocks are coming all the same
	// strayBytes are saved beyond a gap. Pruned peers supply the newest blocks
	// long before an archive has got to them.
	strayBytes float64
	// Importing so many bytes has brought in so large a share of a snapshot.
	importedBytes, importedShare float64
	busyThen                     float64 // reading.busy when the state last moved
	longestStep                  float64 // of those between two moves
	movedAt                      float64
}

func (f *forecast) observe(r reading) {
	before := f.last
	if f.last = r; len(f.past) == 0 {
		f.busyThen, f.movedAt, before = r.busy, r.at, r
	}
	received, worked := r.receivedSince(before) > 0, r.busy > before.busy
	if received || r.headersMissing < before.headersMissing || worked && (r.applied != before.applied || f.running() < 3*f.longestStep) {
		f.movedAt = r.at
	}
	if !f.begun && (received || worked) && (r.headersMissing <= nearBlocks || r.saved.bytes > before.saved.bytes) {
		f.begun, f.past = true, nil
	}
	f.noteTotals(before, r)
	if (r.stateMissing > 0) != (before.stateMissing > 0) || r.applied.bytes < before.applied.bytes {
		f.busyThen = r.busy // places now count from another start
	} else {
		f.strayBytes += r.payloadBytes - before.payloadBytes - (r.saved.bytes - before.saved.bytes)
		f.noteApplied(before, r)
	}
	f.strayBytes = min(max(f.strayBytes, 0), r.target.above(r.saved).bytes)
	f.past.add(f.now)
	f.steady(f.judge(), r.at-before.at)
}

func (f *forecast) noteTotals(before, r reading) {
	now, elapsed := &f.now, r.at-before.at
	now.at, now.read = r.at, r.readBytes
	now.heights = heights{now.heights.tip, r.target.blocks - r.headersMissing, r.saved.blocks, r.applied.blocks}
	if gained := r.target.blocks - before.target.blocks; gained > 0 && gained <= fastestTip*elapsed {
		now.heights.tip += gained
	}
	now.waiting += elapsed * max(min(r.saved.bytes, r.certified.bytes)-r.applied.bytes, 0)
	if r.held+before.held == 0 && (before.stateMissing > allImported || f.missing(before) > before.blockBytes()) {
		now.link.add(effort{r.receivedSince(before), elapsed})
	}
	if r.stateMissing > 0 && before.stateMissing > 0 {
		f.importedBytes += r.stateBytes - before.stateBytes
		f.importedShare += before.stateMissing - r.stateMissing
	}
}

// steady counts the outlook down, and draws it towards a new one. The work of a
// second, or a share of a window, is too uneven to be shown as it is.
func (f *forecast) steady(o outlook, elapsed float64) {
	if was := f.outlook.all - elapsed; was > o.all/2 && was < o.all*2 {
		o.all = was + (o.all-was)*min(elapsed/(steadiness*min(was, f.run())), 1)
		o.download = min(o.download, o.all)
	}
	f.outlook = o
}

// missing is the payload that is still to be downloaded.
func (f *forecast) missing(r reading) float64 { return r.target.above(r.saved).bytes - f.strayBytes }

// running is how long the state has worked since it last moved.
func (f *forecast) running() float64 { return f.last.busy - f.busyThen }

// noteApplied learns nothing from a step that has blocks of both kinds.
func (f *forecast) noteApplied(before, r reading) {
	if r.applied.bytes == before.applied.bytes {
		return
	}
	step := effort{r.applied.above(before.applied).work(), r.busy - f.busyThen}
	switch f.busyThen, f.longestStep = r.busy, max(f.longestStep, step.seconds); {
	case r.applied.blocks <= r.certified.blocks:
		f.now.replay.add(step)
		f.now.spread += step.work * min(max(before.spread, leastSpread), mostSpread)
	case before.applied.blocks+nearBlocks >= before.certified.blocks:
		f.now.lone.add(step)
	}
}

// run is the seconds that the past covers, or zero if it says nothing of the future.
func (f *forecast) run() float64 {
	if len(f.past) == 0 || f.now.at-f.past[0].at < leastEvidence || f.now.at-f.movedAt > stalledAfter {
		return 0
	}
	return f.now.at - f.past[0].at
}

func (f *forecast) ago(seconds float64) totals {
	return f.past.before(func(t totals) bool { return t.at <= f.now.at-seconds })
}

// pace is in blocks a second.
func (f *forecast) pace() heights {
	if f.run() == 0 {
		return heights{}
	}
	first, then, now := f.past[0], f.ago(max(f.run()/2, leastLookBack)), f.now.heights
	rate := func(now, was float64) float64 { return max(now-was, 0) / (f.now.at - then.at) }
	return heights{
		tip:     (now.tip - first.heights.tip) / f.run(),
		headers: rate(now.headers, then.heights.headers),
		saved:   rate(now.saved, then.heights.saved),
		applied: rate(now.applied, then.heights.applied),
	}
}
