package recovery

import (
	"errors"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/applier"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// The patcher has damaged parts of the state replaced from peers, while the node stays at its head and answers for
// all other keys. The state checks what comes against hashes that it still has, so no peer is trusted.
//
// Damage that has no known hash, or that no peer supplies in time, is left to Recovery.

const (
	// PatchPatience is for how long peers may supply nothing new.
	PatchPatience = 10 * time.Second
	// lonePatience is that of a node that hears nobody. One that has just started finds its former peers in less.
	lonePatience = 4 * time.Second
	// reviewInterval is how often what is still lost is read again, and a block that waits is tried again.
	reviewInterval = time.Second
	// restTime after each job leaves the state to the blocks, however many readers meet the damage.
	restTime = 5 * time.Millisecond
	// maxFutile times a block may fail on damage that cannot then be found.
	maxFutile = 3
	// maxLosingBytes of blocks that peers have left are held in memory by a job.
	maxLosingBytes = 32 << 20
	// pageBytes are about what is read for each part.
	pageBytes = 128 << 10
)

// Patcher is the stage.
//
// Invariant: the applier is paused only while Covers holds, and then for at most reviewInterval and a job.
type Patcher struct {
	stage.Defaults
	loop     *stage.Loop
	state    storage.State
	tree     *stage.Tree
	head     *stage.Head
	applier  *applier.Applier
	repairer *history.Repairer
	enabled  bool

	episode  episode
	working  bool   // a job, or the rest after it, is under way
	patches  uint64 // jobs that have replaced something, or have ended an episode
	reported string // the last damage that was logged
	futile   int    // failures in a row of the block after futileAt
	futileAt chain.Ref
}

// episode lasts from when damage is met until none is left.
type episode struct {
	began      time.Time             // zero if there is none
	suppliedAt time.Time             // or when parts were first wanted
	met        map[proof.Prefix]bool // wants that have ended once; a part of a page that stays damaged may be wanted again
	wants      []statedb.Want
	parts      []statedb.Part // for the next job
	fork       *stage.Node    // losingFork at the last job
	taken      int
	review     machine.Timer
	reviewDue  bool
	blocked    bool // a job of the applier has failed
	heard      bool // some peer has sent something
	givenUp    bool
}

// NewPatcher makes the stage. Unless it is enabled, it covers nothing.
func NewPatcher(s *stage.Shared, h *history.History, a *applier.Applier, enabled bool) *Patcher {
	return &Patcher{loop: s.Loop, state: s.State, tree: s.Tree, head: s.Head, applier: a, repairer: h.Repairer(), enabled: enabled}
}

// Covers reports that any damage to the state is this stage's to deal with.
func (p *Patcher) Covers() bool {
	if !p.enabled || p.episode.givenUp || !p.head.HasState() {
		return false
	}
	patchable, _ := p.state.Patchable()
	return patchable
}

// Await takes a job that has failed on damage, and reports whether it will be tried again after a patch.
func (p *Patcher) Await() bool {
	if !p.Covers() || p.state.Damage() == nil {
		return false
	}
	p.block(true)
	return true
}

func (p *Patcher) block(blocked bool) {
	p.episode.blocked = blocked
	p.applier.Pause(blocked)
}

// Wants lists the parts to ask for. The slice must not be changed.
func (p *Patcher) Wants() []statedb.Want { return p.episode.wants }

// Offer takes an answer for one of those.
func (p *Patcher) Offer(part statedb.Part) {
	if e := &p.episode; slices.ContainsFunc(e.wants, func(w statedb.Want) bool { return w.Prefix == part.Prefix }) {
		e.parts = append(e.parts, part)
		p.loop.React()
	}
}

// Heard notes a message from any peer.
func (p *Patcher) Heard() { p.episode.heard = len(p.episode.wants) > 0 }

// Resuming keeps a start from ending below the head that the saved blocks lead to.
func (p *Patcher) Resuming() bool { return p.episode.blocked }

// Report lets readers wait for a patch.
func (p *Patcher) Report(picture *view.Picture) {
	picture.Patching, picture.Patches = p.enabled && !p.episode.givenUp, p.patches
}

// Step starts a job if there is new damage, an answer, or a review that is due.
func (p *Patcher) Step() {
	e := &p.episode
	if !p.enabled || p.working {
		return
	}
	damage := p.state.Damage()
	if damage == nil || !p.Covers() {
		p.end(e.givenUp && damage != nil)
		return
	}
	isNew, fork := e.began.IsZero(), p.losingFork()
	if _, news := p.state.Patchable(); p.loop.StateBusy() || !(isNew || news || e.reviewDue || len(e.parts) > 0 || fork != e.fork) {
		return
	}
	if isNew {
		e.began, e.met = p.loop.Now(), map[proof.Prefix]bool{}
	}
	if isNew && damage.Error() != p.reported { // a reader of an earlier version may meet what has been replaced
		p.reported = damage.Error()
		p.repairer.Report(damage)
	}
	p.run(fork)
}

func (p *Patcher) end(givenUp bool) {
	if p.episode.review != nil {
		p.episode.review.Stop()
	}
	p.block(false)
	p.episode = episode{givenUp: givenUp}
}

// losingFork is where the best chain leaves the state's, or nil if it does not, or too far back.
func (p *Patcher) losingFork() *stage.Node {
	at := p.head.Applied()
	if fork := p.tree.Fork(at, p.tree.Best()); fork != nil && fork != at && at.BytesSince(fork) <= maxLosingBytes {
		return fork
	}
	return nil
}

func (p *Patcher) run(fork *stage.Node) {
	e := &p.episode
	supply, reviewed := statedb.Supply{Parts: e.parts, Again: e.reviewDue || fork != e.fork}, e.reviewDue
	cost := machine.Cost{ReadBytes: (1 + len(e.parts)) * pageBytes}
	if at := p.head.Applied(); fork != nil {
		supply.Ancestor = fork.Height
		supply.Losing, _ = p.applier.Blocks(p.tree.Stretch(fork, at, at.Height))
		cost.ReadBytes += int(at.BytesSince(fork))
	}
	e.parts, e.reviewDue, e.fork, p.working = nil, false, fork, true
	p.applier.DropBranch()
	began := p.loop.Now()
	var result statedb.Patched
	var err error
	p.loop.DoState(cost, func() { result, err = p.state.Patch(supply) }, func() {
		p.loop.After(restTime, func() { p.working = false })
		switch {
		case errors.Is(err, statedb.ErrCorrupt):
			p.giveUp(err.Error())
		case p.loop.Succeeded(err):
			p.take(result, reviewed, began)
		}
	})
}

// advances reports that a job has supplied some want for the first time.
func (e *episode) advances(result statedb.Patched) bool {
	if result.Taken == 0 {
		return false
	}
	left, before := map[proof.Prefix]bool{}, len(e.met)
	for _, w := range result.Wants {
		left[w.Prefix] = true
	}
	for _, w := range e.wants {
		if !left[w.Prefix] {
			e.met[w.Prefix] = true
		}
	}
	return len(e.met) > before
}

// take follows a job, which had all that peers had sent when it began.
func (p *Patcher) take(result statedb.Patched, reviewed bool, began time.Time) {
	e, now := &p.episode, p.loop.Now()
	if e.advances(result) || len(e.wants) == 0 {
		e.suppliedAt = now
	}
	e.wants, e.taken = result.Wants, e.taken+result.Taken
	done := len(e.wants) == 0
	if at := p.state.Head(); at != p.futileAt || result.Taken > 0 {
		p.futile, p.futileAt = 0, at
	} else if done && e.blocked {
		p.futile++
	}
	if done || result.Taken > 0 {
		p.patches++
	}
	if done || result.Taken > 0 || reviewed {
		p.block(false)
	}
	switch {
	case p.futile >= maxFutile:
		p.giveUp("a block keeps failing on damage that cannot be found")
	case done:
		if e.taken > 0 {
			p.loop.Log.Info("the damaged parts of the state have been replaced from peers", "parts", e.taken, "took", now.Sub(e.began))
		}
		p.end(false)
	case began.Sub(e.suppliedAt) >= PatchPatience:
		p.giveUp("no peer has supplied them")
	case now.Sub(e.suppliedAt) >= lonePatience && !e.heard:
		p.giveUp("the node hears no peer")
	case e.review == nil:
		e.review = p.loop.After(reviewInterval, func() { e.review, e.reviewDue = nil, true })
	}
}

// giveUp leaves the damage to recovery, which learns of it from the state.
func (p *Patcher) giveUp(why string) {
	p.loop.Log.Warn("the damaged parts of the state cannot be replaced at the head, so the node will refuse queries while it repairs the whole", "why", why)
	p.end(true)
}
