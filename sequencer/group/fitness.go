package group

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	// standingTime is for how long a member's word counts. It outlasts a survey that waits for a silent member.
	standingTime = 2*surveyPeriod + dialTimeout
	// returnTime is how soon a lead must come back to show that its heir could not build after all.
	returnTime = 30 * time.Second
	// shownKeys of the genesis file keep a report far below maxCallBytes.
	shownKeys = 32
)

var errNoSequencer = errors.New("its sequencer is not open")

// fitness is what the members' sequencers have shown of themselves. It decides who should lead, and never who may.
type fitness struct {
	mu       sync.Mutex
	obstacle func() error // nil unless a sequencer is open
	own      journal.Standing
	others   map[string]heardStanding // by key and address
	passedAt time.Time
}

type heardStanding struct {
	journal.Standing
	bound   logPosition // see recovery
	cost    cost
	askedAt time.Time // zero once it has failed to answer
}

func (s heardStanding) counts() bool { return time.Since(s.askedAt) < standingTime }

// ShowObstacle implements journal.Log.
func (g *Group) ShowObstacle(obstacle func() error) {
	g.fitness.mu.Lock()
	defer g.fitness.mu.Unlock()
	g.fitness.obstacle, g.fitness.own = obstacle, journal.Standing{}
}

// ShowStanding implements journal.Log.
func (g *Group) ShowStanding(own journal.Standing) {
	g.fitness.mu.Lock()
	defer g.fitness.mu.Unlock()
	g.fitness.own = own
}

// Others implements journal.Log.
func (g *Group) Others() (heard []journal.Standing, majority int) {
	members := g.ownRoster()
	for _, s := range members.voters() {
		if theirs, ok := g.fitness.of(s.Member); ok {
			heard = append(heard, theirs.Standing)
		}
	}
	return heard, members.majority()
}

// Absent implements journal.Log.
func (g *Group) Absent() (last []journal.Standing) {
	voters := g.ownRoster().voters()
	g.fitness.mu.Lock()
	defer g.fitness.mu.Unlock()
	for _, s := range voters {
		if theirs, answered := g.fitness.others[s.Member.String()]; answered && !theirs.counts() {
			last = append(last, theirs.Standing)
		}
	}
	return last
}

// Current implements journal.Log.
func (g *Group) Current() bool {
	own, _ := g.standing()
	if !own.Current && !g.leads() { // it may be catching up through a block that the group has given up
		return false
	}
	members := g.ownRoster()
	needed := members.majority()
	if own.Current {
		needed--
	}
	// The entry that made another member current may have left the tip that this one still has.
	applied := g.applied()
	for _, s := range members.voters() {
		if theirs, _ := g.fitness.of(s.Member); theirs.Current && applied > theirs.bound.Index {
			needed--
		}
	}
	return needed <= 0
}

// Released implements journal.Log.
func (g *Group) Released() bool {
	own, _ := g.standing()
	others, majority := g.Others()
	released, restarted := false, 0
	for _, s := range append(others, own) {
		if !s.Current {
			released, restarted = released || s.Released, restarted+1
		}
	}
	return released && restarted < majority && len(others)+1 >= majority
}

// standing is the sequencer's part of this member's report.
func (g *Group) standing() (own journal.Standing, unfit string) {
	f := &g.fitness
	f.mu.Lock()
	own, obstacle := f.own, f.obstacle
	f.mu.Unlock()
	bound, known := g.recovery.bound()
	own.Current = known && g.replica.moved.Load() > bound.Index
	own.Released = !own.Current && g.recovery.released.Load()
	own.Sequencers, own.RulesKeys = lastKeys(g.cfg.Genesis.Sequencers), g.cfg.Genesis.Rules.ID()
	err := errNoSequencer
	if own.Open = obstacle != nil; own.Open {
		err = obstacle()
	}
	if err != nil {
		unfit = fmt.Sprintf("it cannot build: %.1000s", err)
	}
	return own, unfit
}

// lastKeys are those of a genesis file that members show each other.
func lastKeys(keys []chain.Sequencer) []chain.Sequencer { return keys[max(0, len(keys)-shownKeys):] }

// learn takes another member's answer.
func (f *fitness) learn(m Member, got answer, askedAt time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last, known := f.others[m.String()]
	switch got.Standing.Fit = got.Unfit == ""; {
	case askedAt.Before(last.askedAt), got.err != nil && !known:
	case got.err != nil:
		f.others[m.String()] = heardStanding{Standing: last.Standing}
	default:
		f.others[m.String()] = heardStanding{got.Standing, got.Bound, got.cost, askedAt}
	}
}

// learnKeys takes those that a member names when it calls. One that has restarted calls before it takes part
// in Raft, so no leader is left to count its votes without knowing of its new genesis file.
func (f *fitness) learnKeys(m Member, keys []chain.Sequencer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := f.others[m.String()]; len(keys) > 0 && digestOf(keys) != digestOf(last.Sequencers) {
		f.others[m.String()] = heardStanding{Standing: journal.Standing{Sequencers: keys, Listening: true}, askedAt: time.Now()}
	}
}

func (f *fitness) of(m Member) (_ heardStanding, heard bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if theirs := f.others[m.String()]; theirs.counts() {
		return theirs, true
	}
	return heardStanding{}, false
}

func (f *fitness) sincePassed() time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.passedAt)
}

// fitFirst puts the heirs that could build before the others, and of those one that would clearly commit sooner. A member can be wrong about that, as about its key.
// So a lead that has come back goes round in the given order, and reaches them all.
func (f *fitness) fitFirst(heirs roster) roster {
	f.mu.Lock()
	cameBack := time.Since(f.passedAt) < returnTime
	f.passedAt = time.Now()
	f.mu.Unlock()
	var first, rest roster
	for _, heir := range heirs {
		if theirs, _ := f.of(heir.Member); theirs.Fit || cameBack {
			first = append(first, heir)
		} else {
			rest = append(rest, heir)
		}
	}
	if !cameBack {
		slices.SortStableFunc(first, func(a, b seat) int {
			ours, _ := f.of(a.Member)
			theirs, _ := f.of(b.Member)
			return cmp.Compare(ours.cost.total()/leastGain, theirs.cost.total()/leastGain)
		})
	}
	return append(first, rest...)
}

// passUnattendedLead gives the lead to a member with a sequencer while this one has none, and to a fit one
// while this one's journal has lost a file. An open sequencer sees to any other obstacle itself.
func (g *Group) passUnattendedLead() {
	for g.pause(retryPause) {
		if lead, _ := g.Lead(); !lead.Mine {
			continue
		}
		own, _ := g.standing()
		others, _ := g.Others()
		if !own.Open && slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Open }) {
			_ = g.PassLead(g.ctx) // it is tried again
		} else if g.holdings.check() != nil && slices.ContainsFunc(others, func(s journal.Standing) bool { return s.Fit }) {
			_ = g.succession.passLead(g.ctx, "", true)
		}
	}
}
