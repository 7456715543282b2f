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

// forecast says how long a catch-up will still take. The headers say how much is
// left. This file keeps totals of what the link and the state have done, outlook.go
// makes rates of those, and rehearsal.go plays the rest at those rates.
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
	diffShare                    float64 // of the latest window's payload
	labour                       labour  // now.state, and the step that is under way
	longestStep                  float64 // of those between two moves
	startedAt, movedAt           float64
}

func (f *forecast) observe(r reading) {
	before := f.last
	f.now.linked = r.linked()
	if !f.begun {
		r = f.likely(r)
	}
	if f.last = r; len(f.past) == 0 {
		f.startedAt, f.movedAt, before = r.at, r.at, r
	}
	received, worked := r.receivedSince(before) > 0, r.busy > before.busy
	if received || r.headersMissing < before.headersMissing || worked && (r.applied != before.applied || f.running() < 3*f.longestStep) {
		f.movedAt = r.at
	}
	if !f.begun && (received || worked) && (r.headersMissing <= nearBlocks || r.saved.bytes > before.saved.bytes) {
		f.begun, f.past = true, nil
	}
	f.noteTotals(before, r)
	if (r.stateMissing > 0) == (before.stateMissing > 0) && r.applied.bytes >= before.applied.bytes { // or places now count from another start
		f.strayBytes += r.payloadBytes - before.payloadBytes - (r.saved.bytes - before.saved.bytes)
		f.noteLabour(before, r)
	}
	f.strayBytes = min(max(f.strayBytes, 0), r.target.above(r.saved).bytes)
	f.past.add(f.now)
	f.steady(f.judge(), r.at-before.at)
}

// likely corrects the size of the blocks that have no header yet. The stages take
// them to be like all that have one. But headers are linked from the top down, and
// a chain's early blocks are more like the latest to be linked.
func (f *forecast) likely(r reading) reading {
	if f.run() == 0 {
		return r
	}
	all := f.now.linked
	if lately := all.above(f.ago(f.run() / 2).linked); lately.blocks > 0 {
		excess := r.headersMissing * (all.bytes/all.blocks - lately.bytes/lately.blocks)
		r.target.bytes, r.certified.bytes = r.target.bytes-excess, r.certified.bytes-excess
	}
	return r
}

func (f *forecast) noteTotals(before, r reading) {
	now, elapsed, received := &f.now, r.at-before.at, r.receivedSince(before)
	now.at, now.saved, now.wire, now.cpu = r.at, r.saved, r.wireBytes, r.cpu
	now.heights = heights{now.heights.tip, r.target.blocks - r.headersMissing, r.saved.blocks, r.applied.blocks}
	if gained := r.target.blocks - before.target.blocks; gained > 0 && gained <= fastestTip*elapsed {
		now.heights.tip += gained
	}
	// Waiting for the newest blocks says nothing of the link.
	fetching := before.target.above(before.saved).blocks > nearBlocks && f.missing(before) > before.blockBytes()
	if r.held+before.held == 0 && (fetching || before.stateMissing > allImported) {
		now.link.add(effort{received, elapsed})
	}
	if received > 0 && r.busy == before.busy && before.headersMissing <= nearBlocks {
		now.intake.add(effort{received, r.cpu - before.cpu})
	}
	if r.stateMissing > 0 && before.stateMissing > 0 {
		f.importedBytes += r.stateBytes - before.stateBytes
		f.importedShare += before.stateMissing - r.stateMissing
	}
}

// noteLabour counts a step of the state: the rest of one window, and some of the next.
func (f *forecast) noteLabour(before, r reading) {
	l, step := &f.labour, r.applied.above(before.applied)
	if seconds := r.busy - before.busy; seconds > 0 {
		share := min(seconds/(r.at-before.at), 1)
		l.seconds, l.cpu = l.seconds+seconds, l.cpu+share*(r.cpu-before.cpu)
		l.received, l.read = l.received+share*r.receivedSince(before), l.read+r.readBytes-before.readBytes
	}
	if r.window > 0 {
		f.diffShare = r.windowDiffs / r.window
	}
	if step.bytes == 0 {
		return
	}
	rest := min(step.bytes, before.windowLeft)
	next := max(r.window, step.bytes-rest)
	ofWindows := func(cost func(live, bytes float64) float64) float64 {
		return rest/max(before.window, 1)*cost(before.live, before.window) + (step.bytes-rest)/max(next, 1)*cost(r.live, next)
	}
	l.bytes += step.bytes
	l.work += step.work()*(1+undoCost*truth(r.head()+r.window > r.certified.bytes)) + ofWindows(touching)
	l.swept += ofWindows(sweep)
	l.finished, l.grown = l.finished+r.head()-before.head(), l.grown+r.live-before.live
	f.longestStep, f.now.state = max(f.longestStep, f.running()), *l
}

// steady counts the outlook down, and draws it towards a new one. The work of a
// second, or a share of a window, is too uneven to be shown as it is.
func (f *forecast) steady(o outlook, elapsed float64) {
	was := f.outlook.all - elapsed
	if f.now.at-f.past[0].at < leastEvidence { // the blocks have only just begun
		o.all, o.download = max(was, 0), max(f.outlook.download-elapsed, 0)
	} else if was > o.all/2 && was < o.all*2 {
		o.all = was + (o.all-was)*min(elapsed/(steadiness*min(was, f.now.at-f.startedAt)), 1)
		o.download = min(o.download, o.all)
	}
	f.outlook = o
}

// missing is the payload that is still to be downloaded.
func (f *forecast) missing(r reading) float64 { return r.target.above(r.saved).bytes - f.strayBytes }

// running is how long the state has worked since it last moved.
func (f *forecast) running() float64 { return f.labour.seconds - f.now.state.seconds }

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
