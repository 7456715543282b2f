package monitor

import "math"

const (
	// A rate is taken over as many seconds as it has to hold for, but at least
	// leastLookBack, and never over the start of the run, which is not typical.
	leastLookBack = 10
	mostLookBack  = 0.8 // of the run
	// A link that has been changedBy times faster or slower for changedFor seconds
	// has changed, and what it did before no longer counts.
	changedBy  = 1.5
	changedFor = 60
	// The blocks above finality come last, so their cost must be guessed until
	// then. A unit of work took 100 to 130 ns on one core and 25 to 50 on four,
	// which was 3 to 5 times as long as in a window. The guess is between the two.
	loneSeconds = 100e-9
	loneScaling = 0.75 // the power of the cores by which that falls
	windowGain  = 3.5
	// With the state on disk they also wait for each read, however many the cores.
	coldLoneSeconds = 150e-9
	// The cost of a write goes with a power of its window's spread, which was
	// measured with the state in the page cache, and with it on disk. Below the
	// bounds the state is a minor cost, and above them a window reads only part of it.
	cachedPower, coldPower  = 0.2, 0.45
	leastSpread, mostSpread = 1, 32
)

// outlook is in seconds from now. Zero is unknown, and infinity never.
type outlook struct{ headers, download, all float64 }

func (f *forecast) judge() (o outlook) {
	r, run := f.last, f.run()
	if run > 0 && f.begun && (r.stateMissing == 0 || f.importedShare > 0) {
		o = f.at(f.rates(run * mostLookBack))
		o = f.at(f.rates(min(max(o.all, leastLookBack), run*mostLookBack)))
	}
	if pace := f.pace(); pace.headers > pace.tip {
		o.headers = r.headersMissing / (pace.headers - pace.tip)
	}
	return o
}

// rates are what the past says of the future.
type rates struct {
	tip                float64 // bytes a second
	link, replay, lone float64 // seconds for a byte, or for a unit of work
	slowing            float64 // of replay, on average until it ends
	waiting            float64 // final bytes that are usually saved and not applied
}

func (f *forecast) rates(lookBack float64) (v rates) {
	r, now, then := f.last, f.now, f.ago(lookBack)
	v.slowing, v.tip = 1, f.pace().tip*r.blockBytes()
	v.waiting = (now.waiting - then.waiting) / (now.at - then.at)
	v.link = f.linkOver(lookBack)
	for back := lookBack / 4; back >= changedFor; back /= 4 {
		if lately := f.linkOver(back); lately > v.link*changedBy || lately < v.link/changedBy {
			v.link = lately
		}
	}
	usual, cold := loneSeconds/math.Pow(r.cores, loneScaling), 0.0
	if v.replay = usual / windowGain; now.replay.work > 0 {
		v.replay, v.slowing, cold = f.replayLately()
	}
	// The guess counts as some work that was measured, so that one slow block is no surprise.
	lone, guessed := now.lone, max(r.top().work()/8, 1)
	lone.add(effort{guessed, guessed * (math.Sqrt(usual*v.replay*windowGain) + cold*coldLoneSeconds)})
	v.lone = lone.since(f.past.before(func(t totals) bool { return t.lone.work <= now.lone.work/4 }).lone)
	return v
}

// replayLately is the seconds that a unit of work has taken, how many times longer
// it will take as the state grows and its windows do not, and the share of the
// state that came from the disk.
func (f *forecast) replayLately() (seconds, slowing, cold float64) {
	r, now := f.last, f.now
	lookBack := min(max(r.certified.above(r.applied).work(), now.replay.work/8), now.replay.work/2)
	then := f.past.before(func(t totals) bool { return t.replay.work <= now.replay.work-lookBack })
	spread := (now.spread - then.spread) / (now.replay.work - then.replay.work)
	cold = min((now.read-then.read)/(now.spread-then.spread), 1)
	power := cachedPower + cold*(coldPower-cachedPower)
	// Windows that were smaller than planned, for want of blocks, will stay so.
	return now.replay.since(then.replay), math.Pow(max(min(r.spreadAhead, mostSpread)/spread, 1), power), cold
}

// linkOver is the seconds that a byte has taken, or zero if the link was never the limit.
func (f *forecast) linkOver(seconds float64) float64 {
	then := f.past.before(func(t totals) bool { return t.link.seconds <= f.now.link.seconds-seconds }).link
	if then.seconds == f.now.link.seconds {
		return 0
	}
	return f.now.link.since(then)
}

// chase is how long some work takes while the tip adds to it.
func (v rates) chase(work, secondsEach float64) float64 {
	if work <= 0 {
		return 0
	}
	if gain := 1 - v.tip*secondsEach; gain > 0 {
		return work * secondsEach / gain
	}
	return math.Inf(1)
}

func (f *forecast) at(v rates) (o outlook) {
	r := f.last
	final, top, missing := r.certified.above(r.applied), r.top(), f.missing(r)
	if r.stateMissing > 0 { // nothing can be applied until it is complete
		o.download = v.chase(missing+r.stateMissing*f.importedBytes/f.importedShare, v.link)
		o.all = o.download + v.chase(final.work()+v.tip*o.download, v.replay) + v.chase(top.work(), v.lone)
		return o
	}
	o.all = max(v.chase(final.work(), v.replay*v.slowing)+v.chase(top.work(), v.lone)-min(f.running(), f.longestStep), 1)
	if missing <= 0 {
		return o
	}
	o.download = v.chase(missing, v.link)
	stray := min(f.strayBytes, top.bytes)
	after := min(v.waiting+f.strayBytes-stray, final.bytes)*v.replay + top.work()*v.lone - (top.bytes-stray)*v.link
	o.all = max(o.all, o.download+v.chase(max(after/v.lone, stray), v.lone))
	return o
}

// losing returns the rates of a run that has for a while been no faster than the tip.
func (f *forecast) losing() *rates {
	if f.run() < changedFor || !math.IsInf(f.outlook.all, 1) {
		return nil
	}
	return new(f.rates(f.run() * mostLookBack))
}
