package group

import (
	"slices"
	"sync"
	"time"
)

const (
	// tripSamples are one for each survey. The least of them leaves out queues and waits for a processor.
	tripSamples = 10
	// A member is nearer if it saves both leastGain and a quarter of a commit's round trip, in steadySurveys running.
	leastGain     = 15 * time.Millisecond
	steadySurveys = 5
	// unknownReach stands for that of a member which hears no majority, or is of an older release.
	unknownReach = time.Hour
	// A member that has passed the lead on does not want it back for restTime, in which it may be stopped.
	restTime = time.Minute
	// If the lead does not stay with a nearer member, it is next offered after firstRetry, and then after twice as long each time.
	firstRetry, lastRetry = 30 * time.Second, 30 * time.Minute
)

// nearest returns the lead to the member that commits soonest, which is the one whose majority is the nearest. Nothing here decides safety.
// See journal/nearest-leader.md.
type nearest struct {
	mu        sync.Mutex
	trips     map[string][]time.Duration // by key and address, the latest last
	chosen    choice                     // the last by a command that has named this member
	offeredTo string                     // by this member, last
	made      offer

	// These belong to Group.watch.
	term, keptTerm uint64           // that this member leads, and that it leads by the operator's choice
	surveys        int              // in a row that have shown a nearer member
	offers         map[string]offer // by ID
}

// choice is an operator's, of the leader of a term.
type choice struct {
	ID   string
	Term uint64
}

// offer is the last time that the lead was passed to a nearer member.
type offer struct {
	at    time.Time
	pause time.Duration // until the next
}

// offered is a member's last offer as it tells the others, since any of them may lead next.
type offered struct {
	ID         string
	Ago, Pause time.Duration
}

func (n *nearest) lastOffer() offered {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.offeredTo == "" {
		return offered{}
	}
	return offered{n.offeredTo, time.Since(n.made.at), n.made.pause}
}

// note takes the time that a member has needed to answer, which is zero if it has not.
func (n *nearest) note(m Member, trip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if last := n.trips[m.String()]; trip > 0 {
		n.trips[m.String()] = append(last[max(0, len(last)+1-tripSamples):], trip)
	} else {
		delete(n.trips, m.String())
	}
}

func (n *nearest) choose(c choice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.chosen = c
}

// reach is the round trip that a commit of this member's would take, or zero if it hears no majority.
func (n *nearest) reach(members roster) (time.Duration, choice) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var trips []time.Duration
	for _, s := range members.voters() {
		if samples := n.trips[s.Member.String()]; len(samples) > 0 {
			trips = append(trips, slices.Min(samples))
		}
	}
	if others := members.majority() - 1; others > 0 && others <= len(trips) {
		return slices.Sorted(slices.Values(trips))[others-1], n.chosen
	}
	return 0, n.chosen
}

// returnLead follows each survey.
func (g *Group) returnLead(heard answers) {
	lead, _ := g.Lead()
	if heir, ok := g.nearest.consider(lead.Mine, lead.Term, g.self, g.ownRoster(), heard); ok {
		g.cfg.Log.Info("passing the lead to a member that is nearer to a majority", "address", heir.Address)
		g.running.Go(func() {
			if err := g.passLeadTo(g.ctx, heir, true); err != nil {
				g.cfg.Log.Info("the nearer member has not taken the lead", "error", err)
			}
		})
	}
}

// consider names the member to pass the lead to now, if any.
func (n *nearest) consider(leads bool, term uint64, self Member, members roster, heard answers) (heir Member, due bool) {
	for _, theirs := range heard {
		if o := theirs.Offered; o.ID != "" && o.Ago < time.Since(n.offers[o.ID].at) {
			n.offers[o.ID] = offer{time.Now().Add(-o.Ago), o.Pause}
		}
	}
	own, _ := heard.from(self)
	best := own.Reach - max(leastGain, own.Reach/4)
	for _, s := range members.voters() {
		theirs := heard.of(s)
		if theirs.Chosen == (choice{self.ID(), term}) {
			n.keptTerm = term
		}
		ready := theirs.Standing.Open && theirs.Standing.Current && theirs.Unfit == "" && theirs.Waiting == "" && !theirs.Resting
		if last := n.offers[s.Member.ID()]; ready && theirs.Reach > 0 && theirs.Reach < best && time.Since(last.at) >= last.pause {
			heir, best = s.Member, theirs.Reach
		}
	}
	if !leads || term == n.keptTerm || heir.Key == nil || term != n.term {
		n.term, n.surveys = term, 0
		return heir, false
	} else if n.surveys++; n.surveys < steadySurveys {
		return heir, false
	}
	last := n.offers[heir.ID()]
	if time.Since(last.at) > last.pause+lastRetry/3 {
		last.pause = 0
	}
	n.surveys, n.offers[heir.ID()] = 0, offer{time.Now(), min(max(2*last.pause, firstRetry), lastRetry)}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.offeredTo, n.made = heir.ID(), n.offers[heir.ID()]
	return heir, true
}
