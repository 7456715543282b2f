package monitor

import (
	"cmp"
	"math"
)

const (
	// A rate is taken over as many seconds as it has to hold for, but at least
	// leastLookBack, and never over the start of the run, which is not typical.
	leastLookBack = 10
	mostLookBack  = 0.8 // of the run
	// A link that has been changedBy times faster or slower for changedFor seconds
	// has changed, and what it did before no longer counts.
	changedBy  = 1.5
	changedFor = 60
	// A process that has had this share of its cores is limited by them.
	saturated = 0.75
	// leastHeaders is the share of the whole that headers must take, for their pace
	// to say anything of the blocks'.
	leastHeaders = 0.25
)

// outlook is in seconds from now. Zero is unknown, and infinity never.
type outlook struct{ headers, download, all float64 }

func (f *forecast) judge() outlook {
	run, headers := f.run(), f.headersLeft()
	if run == 0 || f.last.stateMissing > 0 && f.importedShare == 0 || !f.begun && headers == 0 {
		return outlook{headers: headers}
	}
	o := f.rehearse(f.rates(run * mostLookBack))
	// A few bad seconds, as when saving waits for a busy disk, are no ground for "never".
	if lately := f.rehearse(f.rates(min(max(o.all, leastLookBack), run*mostLookBack))); !math.IsInf(lately.all, 1) {
		o = lately
	}
	if o.headers = headers; !f.begun && run+headers < leastHeaders*(run+o.all) {
		return outlook{headers: headers}
	}
	return o
}

func (f *forecast) headersLeft() float64 {
	if pace := f.pace(); pace.headers > pace.tip {
		return f.last.headersMissing / (pace.headers - pace.tip)
	}
	return 0
}

// rates are what the past says of the future.
type rates struct {
	tip       float64 // bytes a second
	link      float64 // seconds for a byte; zero if the link was never the limit
	intake    float64 // seconds of the whole processor, for taking a byte in
	unit      float64 // seconds for a unit of work, with the processor to itself
	sweepCost float64 // units for reading a byte of a sweep, and waiting for it
	state     float64 // seconds that applying a byte has taken, all told
	growth    float64 // of the state, for a byte of payload
	diffShare float64 // of the payload
}

func (f *forecast) rates(lookBack float64) rates {
	r, now := f.last, f.now
	v := rates{tip: f.pace().tip * r.blockBytes(), diffShare: cmp.Or(f.diffShare, usualDiffShare)}
	if !f.begun {
		then := f.ago(lookBack)
		if v.link = (now.at - then.at) / (now.wire - then.wire); now.cpu-then.cpu > saturated*(now.at-then.at) {
			v.link *= signatureBound * math.Pow(r.cores, signatureScaling) * r.target.above(r.saved).density()
		}
		return v
	}
	v.link = f.linkOver(lookBack)
	for back := lookBack / 4; back >= changedFor; back /= 4 {
		if lately := f.linkOver(back); lately > v.link*changedBy || lately < v.link/changedBy {
			v.link = lately
		}
	}
	// A download that the processor limits takes longer for more blocks.
	if then := f.ago(lookBack); now.cpu-then.cpu > saturated*(now.at-then.at) && r.stateMissing == 0 {
		v.link *= r.target.above(r.saved).density() / now.saved.above(then.saved).density()
	}
	f.rateState(&v)
	return v
}

// rateState looks back over the later half of the work.
func (f *forecast) rateState(v *rates) {
	now := f.now.state
	did := now.since(f.past.before(func(t totals) bool { return t.state.work <= now.work/2 }).state)
	guess := guessBytes * usualUnit / f.last.cores
	work, own := did.work+readCost*did.read+guessBytes, did.seconds-did.waited()+guess
	// The seconds in which the state is idle give only a bound: a byte costs less when
	// the cores are full, and the whole of the error would be taken from the state.
	v.intake = min(f.now.intake.since(effort{-guessBytes, -intakeCost * guess}), intakeCost*own/(work+intakeCost*did.received))
	v.unit = (own - v.intake*did.received) / work
	v.sweepCost = readCost*did.cold() + did.waited()/(did.swept+1)/v.unit
	v.state, v.growth = did.seconds/max(did.bytes, 1), max(did.grown, 0)/max(did.finished, 1)
}

// linkOver is the seconds that a byte has taken, or zero if the link was never the limit.
func (f *forecast) linkOver(seconds float64) float64 {
	then := f.past.before(func(t totals) bool { return t.link.seconds <= f.now.link.seconds-seconds }).link
	if then.seconds == f.now.link.seconds {
		return 0
	}
	return f.now.link.since(then)
}

// losing returns the rates of a run that has for a while been no faster than the tip.
func (f *forecast) losing() *rates {
	if f.run() < changedFor || !math.IsInf(f.outlook.all, 1) {
		return nil
	}
	return new(f.rates(f.run() * mostLookBack))
}
