package group

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	surveyPeriod = time.Second
	// closeBehind is how many entries a member may lack and count as level: 3 s of the fastest chain.
	closeBehind = 32
)

// report is what a member says of itself.
type report struct {
	Term      uint64
	Last      logPosition
	Bounded   bool
	Bound     logPosition // see recovery
	Committed logPosition // as far as it knows, or heard at its start
	Roster    roster      // as of Last
	Newest    hearsay     // the latest log of those that have answered it
	Leads     bool
	Entries   uint64 // of the journal, forgotten or not
	Height    uint64
	Waiting   string // why it does not vote
	Unfit     string // why it could not build

	BurstKey [32]byte `json:",omitzero"` // for datagrams to it

	Standing journal.Standing `json:",omitzero"` // of its sequencer
}

// hearsay is who belongs, by a log that ends at Last.
type hearsay struct {
	Last   logPosition
	Roster roster
}

func (r report) caughtUp() bool { return r.Bounded && !r.Last.before(r.Bound) }

// answer is a report, or why there is none.
type answer struct {
	report
	err error
}

// answers are by ID, and include this member's own.
type answers map[string]answer

func (a answers) from(m Member) (report, bool) {
	got, asked := a[m.ID()]
	return got.report, asked && got.err == nil
}

// newest is the latest of their logs.
func (a answers) newest() (newest hearsay) {
	for _, got := range a {
		if newest.Last.before(got.Last) {
			newest = hearsay{got.Last, got.Roster}
		}
	}
	return newest
}

func (g *Group) report() report {
	state := g.Journal().State()
	committed := g.recovery.noteCommitted(g.store.upTo(g.raft.CommitIndex()))
	r := report{Committed: committed, Last: g.store.last(), Roster: g.ownRoster(), Leads: g.raft.State() == raft.Leader, Entries: state.End.Count}
	r.Bound, r.Bounded = g.recovery.bound()
	r.Term, r.Newest = g.raft.CurrentTerm(), g.heard.Load().newest()
	if state.Tip != nil {
		r.Height = state.Tip.Height
	}
	r.Waiting, r.BurstKey = g.recovery.explain(r), g.inbox.key
	r.Standing, r.Unfit = g.standing()
	return r
}

// ownRoster is by this member's log, or by its settings while that is empty.
func (g *Group) ownRoster() roster {
	if r := rosterOf(g.raft.GetConfiguration().Configuration()); r != nil {
		return r
	}
	return rosterOf(configurationOf(g.cfg.Members))
}

// roster is by the latest log that this member has heard of, as the leader may have joined while it was away.
// That may be at second hand, if only members that it does not know yet have that log.
func (g *Group) roster() roster {
	heard := *g.heard.Load()
	newest := heard.newest()
	for id, got := range heard {
		if id != g.self.ID() && newest.Last.before(got.Newest.Last) {
			newest = got.Newest
		}
	}
	if g.store.last().before(newest.Last) {
		return newest.Roster
	}
	return g.ownRoster()
}

func (g *Group) isMember(id string) bool { return g.roster().index(id) >= 0 }

// survey asks every member for its report.
func (g *Group) survey(ctx context.Context) answers {
	asked := slices.Clone(g.roster())
	if _, known := g.recovery.bound(); !known { // the log may name only members that have since left or moved
		for _, m := range g.cfg.Members {
			if asked.index(m.String()) < 0 {
				asked = append(asked, seat{Member: m})
			}
		}
	}
	all := answers{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, s := range asked {
		if s.Member.ID() == g.self.ID() {
			continue
		}
		asking.Go(func() {
			began := time.Now()
			got, err := g.call(ctx, s.Member, request{Op: opReport})
			if ctx.Err() == nil {
				g.bursts.learn(s.Member, got.Report, time.Since(began))
				g.fitness.learn(s.Member, answer{got.Report, err}, began)
			}
			mu.Lock()
			defer mu.Unlock()
			if _, ok := all.from(s.Member); !ok {
				all[s.Member.ID()] = answer{got.Report, err}
			}
		})
	}
	asking.Wait()
	all[g.self.ID()] = answer{report: g.report()}
	g.heard.Store(&all)
	return all
}

// watch surveys the group until the member stops, and acts on what it hears.
func (g *Group) watch() {
	for !g.recover(g.survey(g.ctx)) {
		if !g.pause(retryPause) {
			return
		}
	}
	primed := map[string]bool{}
	for g.pause(surveyPeriod) {
		if err := g.Journal().ReadErr(); err != nil {
			g.stop(fmt.Errorf("reading the journal: %w", withAdvice(err)))
			return
		}
		heard := g.survey(g.ctx)
		g.lowerBound(heard)
		for _, s := range g.ownRoster() {
			id := s.Member.ID()
			theirs, ok := heard.from(s.Member)
			if !ok || id == g.self.ID() {
				primed[id] = false
				continue
			}
			g.running.Go(func() { g.links.raft.keepSpare(s.Member, surveyPeriod+dialTimeout) })
			g.running.Go(func() { g.bursts.raiseRate(s.Member) })
			switch {
			case g.raft.State() == raft.Leader:
				primed[id] = false // Raft closes the connection when it steps down
				if !s.Voter && g.isLevel(theirs) {
					g.promote(s.Member)
				}
			case time.Since(g.raft.LastContact()) < g.cfg.Timeout: // or an election may need the connections
				padding := 0
				if !primed[id] && g.bursts.haveFailed(id) {
					padding = primingBytes
				}
				primed[id] = g.transport.ping(s.Member, padding) == nil && (primed[id] || padding > 0)
			}
		}
	}
}

func (g *Group) isLevel(theirs report) bool {
	return theirs.caughtUp() && theirs.Last.Index+closeBehind >= g.store.last().Index
}
