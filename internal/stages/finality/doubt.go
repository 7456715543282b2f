package finality

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// A new finality key takes away trust, and no data. What the node has applied stays final. The rest of the former key's
// runs is in doubt until the headers from a certificate of the new key have come down to it, as they do after any routine change.
// Meanwhile the node keeps those runs and a download that rests on them, but builds nothing on them: it takes no
// payload, ends no snapshot and begins no skip. A contradiction is then no reason to halt. It has the runs in doubt forgotten.

const (
	// linkTimeout is how long a node that could skip a gap in its headers waits for them, as it would for a block.
	linkTimeout = 30 * time.Second
	// outageTime is several polls of a quiet network. The wait begins again if no peer was heard for so long.
	outageTime = 15 * time.Second
)

// fitDoubted takes out of the runs all that is in doubt and that the highest certificate cannot vouch for, and lists the rest.
func (p *Plan) fitDoubted() error {
	if !p.Doubted || len(p.Final) == 0 {
		p.Doubted = false
		return nil
	}
	if !p.nothingBuilt() {
		p.undoSkip()
	}
	var kept, all []blockstore.Run
	var cut []int // indexes in all
	var built uint64
	for i, run := range p.Final {
		end, err := p.lastStanding(run, i == 0, p.Checkpoint)
		if err != nil {
			return err
		} else if i == 0 {
			built = end.Height
		}
		if end != run.End() && p.mayBeVouchedFor(run) {
			p.Doubts, end = append(p.Doubts, run.Last), run.End()
		}
		if end.Hash != (chain.Hash{}) {
			standing := run
			standing.Last, standing.Hash = end.Height, end.Hash
			kept, all = append(kept, standing), append(all, standing)
			run.First, run.Parent, run.Certified = end.Height+1, end.Hash, 0
		}
		if end != run.End() {
			cut, all = append(cut, len(all)), append(all, run)
		}
	}
	imported, importing := p.state.Importing()
	aside, setAside := p.state.Aside()
	for _, index := range cut {
		loses := func(download statedb.Progress) bool {
			_, stands := storage.RunAt(kept, download.Highest)
			return download.Highest > built && (!stands || hasChunksIn(download, all[index]))
		}
		p.uncertified = append(p.uncertified, &forgottenRun{p.Earlier, all, index, importing && loses(imported), setAside && !loses(aside)})
	}
	p.Final, p.Ceiling = kept, min(p.Ceiling, built)
	p.Doubted = len(p.Doubts) > 0
	p.urgent = p.urgent || len(cut) > 0 || !p.Doubted
	return nil
}

// mayBeVouchedFor reports whether a run has headers that lie on the way from the highest certificate down to the checkpoint.
func (p *Plan) mayBeVouchedFor(run blockstore.Run) bool {
	return !p.config.ForgetDoubted && !run.Empty() && p.Certificate != nil && p.config.Checkpoint.Height < run.Last && run.Last < p.Certificate.Block.Height
}

// hasChunksIn reports whether a download may have chunks of a run's blocks.
func hasChunksIn(download statedb.Progress, run blockstore.Run) bool {
	lowest := download.Lowest
	for _, attempt := range download.Former {
		lowest = min(lowest, attempt.Lowest)
	}
	return !run.Empty() && lowest <= run.Last && run.First <= download.Highest
}

// doubts is the state of the runs that are in doubt.
type doubts struct {
	held    bool     // see Doubts
	ends    []uint64 // of those that no certificate of the key in force has been found to follow
	givenUp bool

	gaps                uint64 // the sum of the heights down to which the runs above them have come
	stillSince, heardAt time.Time
}

// Doubt takes Plan.Doubts. Call it before Resume.
func (t *Tracker) Doubt(ends []uint64) { t.doubts.ends = slices.Clone(ends) }

// Doubts reports that some final headers rest on a former finality key, so that nothing may be built on any.
func (t *Tracker) Doubts() bool { return t.doubts.held }

// GivesUpDoubted reports that those must be forgotten, by a start with Config.ForgetDoubted.
func (t *Tracker) GivesUpDoubted() bool { return t.Doubts() && (t.doubts.givenUp || t.Halted()) }

// reviewDoubts ends them once the key in force has certified every such run.
func (t *Tracker) reviewDoubts() {
	d := &t.doubts
	if !d.held || d.givenUp || t.lacksRules {
		return
	}
	d.ends = slices.DeleteFunc(d.ends, func(end uint64) bool {
		run, held := storage.RunAt(t.runs, end)
		return !held || end <= run.Certified
	})
	if len(d.ends) == 0 {
		d.held = false
		t.saver.SaveProgress()
		t.loop.After(0, func() {}) // for the steps that have waited
	}
}

// Heard notes that some peer has sent something, and reports whether that ends the wait for the headers. No
// peer need have those below its own checkpoint, and a node that has had a state and has a checkpoint can do without them.
func (t *Tracker) Heard() bool {
	d := &t.doubts
	if !d.held || d.givenUp || t.terms.Checkpoint.Height == 0 || t.saver.Durable().Applied == 0 {
		return false
	}
	now, gaps := t.loop.Now(), uint64(0)
	for i, run := range t.runs[1:] {
		if slices.ContainsFunc(d.ends, t.runs[i].Has) {
			gaps += run.First
		}
	}
	if gaps != d.gaps || now.Sub(d.heardAt) > outageTime {
		d.gaps, d.stillSince = gaps, now
	}
	d.heardAt, d.givenUp = now, now.Sub(d.stillSince) > linkTimeout
	return d.givenUp
}
