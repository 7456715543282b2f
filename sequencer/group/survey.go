package group

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const (
	surveyPeriod = time.Second
	// closeBehind is how many entries a member may lack and count as level: 3 s of the fastest chain.
	closeBehind = 32
)

// report is what a member says of itself.
type report struct {
	Address   string // by its own settings
	Term      uint64
	Last      logPosition
	Bounded   bool
	Bound     logPosition // see recovery
	Committed logPosition // as far as it knows, or heard at its start
	Roster    roster      // as of Last
	Newest    hearsay     // the latest log of those that have answered it
	Leads     bool
	Entries   uint64     // of the journal, forgotten or not
	Tip       chain.Hash `json:",omitzero"`
	Height    uint64
	Waiting   string // why it does not vote
	Unfit     string // why it could not build

	// See ranking.
	cost
	Resting bool    `json:",omitzero"`
	Chosen  choice  `json:",omitzero"`
	Offered offered `json:",omitzero"`

	Format int `json:",omitzero"` // of its log
	Knows  int `json:",omitzero"` // the latest format that its program reads

	BurstKey [32]byte `json:",omitzero"` // for datagrams to it

	Standing journal.Standing `json:",omitzero"` // of its sequencer
}

// hearsay is who belongs, by a log that ends at Last.
type hearsay struct {
	Last   logPosition
	Roster roster
}

func (r report) caughtUp() bool { return r.Bounded && !r.Last.before(r.Bound) }

func (r report) end() journal.Position { return journal.Position{Count: r.Entries, Tip: r.Tip} }

// answer is a report, or why there is none.
type answer struct {
	report
	err error
}

// answers include this member's own. They are by key and address, since a member's former machine has its key but not its promises.
type answers map[string]answer

func (a answers) from(m Member) (report, bool) {
	got, asked := a[m.String()]
	return got.report, asked && got.err == nil
}

// of is zero for a member that has not answered.
func (a answers) of(s seat) report { return a[s.Member.String()].report }

// elsewhere are the machines that have answered with a member's key, at other addresses.
func (a answers) elsewhere(m Member) (machines []Member) {
	for _, name := range slices.Sorted(maps.Keys(a)) {
		if address, ok := strings.CutPrefix(name, m.ID()+"@"); ok && address != m.Address && a[name].err == nil {
			machines = append(machines, Member{m.Key, address})
		}
	}
	return machines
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
	r := report{Committed: committed, Last: g.store.last(), Roster: g.ownRoster(), Leads: g.leads()}
	r.Address, r.Entries, r.Tip = g.self.Address, state.End.Count, state.End.Tip
	r.Format, r.Knows = int(g.links.format.Load()), g.cfg.knows
	r.Bound, r.Bounded = g.recovery.bound()
	r.Term, r.Newest = g.raft.CurrentTerm(), g.heard.Load().newest()
	if state.Tip != nil {
		r.Height = state.Tip.Height
	}
	r.Waiting = g.recovery.explain(r)
	if key := g.inbox.key.Load(); key != nil {
		r.BurstKey = key.secret
	}
	r.cost, r.Chosen = g.ranking.own(r.Roster)
	r.Resting, r.Offered = g.fitness.sincePassed() < restTime, g.ranking.lastOffer()
	r.Standing, r.Unfit = g.standing()
	if err := cmp.Or(g.checkDisk(), g.lag.check(r.Entries)); err != nil {
		r.Unfit = "it cannot build: " + err.Error()
	}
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
func (g *Group) roster() roster { return g.latest().Roster }

func (g *Group) latest() hearsay {
	heard := *g.heard.Load()
	newest := heard.newest()
	for name, got := range heard {
		if name != g.self.String() && newest.Last.before(got.Newest.Last) {
			newest = got.Newest
		}
	}
	if own := g.store.last(); !own.before(newest.Last) {
		return hearsay{own, g.ownRoster()}
	}
	return newest
}

func (g *Group) isMember(id string) bool { return g.roster().index(id) >= 0 }

// toAsk are the members, and the machines that may know better who those are.
func (g *Group) toAsk(members roster) roster {
	asked, answering := members, members.answering(*g.heard.Load())
	if bound, known := g.recovery.bound(); !known || g.store.last().before(bound) {
		for _, m := range g.cfg.Members {
			asked = asked.with(m)
		}
	}
	for _, m := range g.callers.recent() {
		if answering.index(m.ID()) < 0 {
			asked = asked.with(m)
		}
	}
	return asked
}

// survey asks every member for its report.
func (g *Group) survey(ctx context.Context) answers {
	members, all := g.roster(), answers{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, s := range g.toAsk(members) {
		if s.Member.String() == g.self.String() {
			continue
		}
		asking.Go(func() {
			began := time.Now()
			got, err := g.call(ctx, s.Member, request{Op: opReport})
			if ctx.Err() == nil && members.index(s.Member.String()) >= 0 && s.Member.ID() != g.self.ID() {
				g.bursts.learn(s.Member, got, time.Since(began))
				g.ranking.note(s.Member, got.trip)
				g.learner.noteReport(s.Member, got.Report, began)
				g.fitness.learn(s.Member, answer{got.Report, err}, began)
			}
			if got.Introduction != nil {
				g.links.keepIntroduction(s.Member, got.Introduction)
			}
			mu.Lock()
			defer mu.Unlock()
			all[s.Member.String()] = answer{got.Report, err}
		})
	}
	asking.Wait()
	var longest uint64
	for _, s := range members {
		if theirs := all.of(s); theirs.caughtUp() {
			longest = max(longest, theirs.Entries)
		}
	}
	g.lag.note(longest)
	all[g.self.String()] = answer{report: g.report()}
	g.heard.Store(&all)
	g.followFormat(g.roster(), all)
	return all
}

// surveyLatest asks again if the answers have named other members.
func (g *Group) surveyLatest(ctx context.Context) (roster, answers) {
	heard := g.survey(ctx)
	for _, s := range g.toAsk(g.roster()) {
		if _, asked := heard[s.Member.String()]; !asked {
			heard = g.survey(ctx)
			break
		}
	}
	return g.roster(), heard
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
		lead, _ := g.Lead()
		g.ranking.endPeriod(lead.Mine, lead.Term)
		heard := g.survey(g.ctx)
		g.lowerBound(heard)
		g.improveLead(heard)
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
