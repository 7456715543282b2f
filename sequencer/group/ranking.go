package group

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// tripSamples are one for each survey. The least of them leaves out queues and waits for a processor.
	tripSamples = 10
	// usualWork is what sending and saving add to a commit's round trip on a sound machine, at the most.
	usualWork = 50 * time.Millisecond
	// A member is slow by the least of slowSurveys medians, each of one survey period. It remembers those for slowMemory,
	// and four times as long after each term that was shorter than that, up to longestMemory. So a slow member is tried ever less often.
	slowSurveys, slowMemory, longestMemory = 3, 2 * time.Minute, 4 * time.Hour
	// savesInCommit are the leader's, a member's, and the leader's in its journal.
	savesInCommit = 3
	// A member is better if it saves both leastGain and a quarter of the leader's cost, in steadySurveys running.
	leastGain     = 15 * time.Millisecond
	steadySurveys = 5
	// unknownReach stands for that of a member which hears no majority, or is of an older release.
	unknownReach = time.Hour
	// A member that has passed the lead on does not want it back for restTime, in which it may be stopped.
	restTime = time.Minute
	// If the lead does not stay with a member that seemed better, it is next offered after firstRetry, and then after twice as long each time.
	firstRetry, lastRetry = 30 * time.Second, 30 * time.Minute
)

// ranking gives the lead to the member whose commits would cost least. Nothing here decides safety. See journal/slow-leaders.md.
//
// The cost is a member's reach, which is the round trip to its nearest majority, and its drag, which is what a commit takes beyond
// that and usualWork. A member knows its drag from its commits, if it has led lately, and otherwise only from its disk.
type ranking struct {
	mu        sync.Mutex
	commits   durations // of the last term that it led
	ledTerm   uint64
	ledSince  time.Time
	memory    time.Duration // for commits
	saves     durations
	trips     map[string][]time.Duration // by key and address, the latest last
	chosen    choice                     // the last by a command that has named this member
	offeredTo string                     // by this member, last
	made      offer

	// These belong to Group.watch.
	term, keptTerm uint64           // that this member leads, and that it leads by the operator's choice
	surveys        int              // in a row that have shown a better member
	offers         map[string]offer // by ID
}

// durations are those of one kind of work.
type durations struct {
	fresh   []time.Duration // since the last survey
	medians []time.Duration // of the last survey periods that had any
	lastAt  time.Time
}

func (d *durations) endPeriod(memory time.Duration) {
	if time.Since(d.lastAt) > memory {
		d.medians = nil
	}
	if len(d.fresh) > 0 {
		slices.Sort(d.fresh)
		d.medians, d.fresh, d.lastAt = appendLast(slowSurveys, d.medians, d.fresh[len(d.fresh)/2]), nil, time.Now()
	}
}

// steady is what the work has taken throughout, or zero if that is not known.
func (d *durations) steady() time.Duration {
	if len(d.medians) < slowSurveys {
		return 0
	}
	return slices.Min(d.medians)
}

// took notes some work that has just ended.
func (r *ranking) took(d *durations, began time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d.fresh = appendLast(maxProposals, d.fresh, time.Since(began))
}

// lastCommit is how long this member's commits have taken lately, or zero.
func (r *ranking) lastCommit() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Max(slices.Concat([]time.Duration{0}, r.commits.medians, r.commits.fresh))
}

// cost is a member's, as it tells the others.
type cost struct {
	Reach time.Duration `json:",omitzero"` // zero if it hears no majority
	Drag  time.Duration `json:",omitzero"`
}

func (c cost) total() time.Duration { return cmp.Or(c.Reach, unknownReach) + c.Drag }

// choice is an operator's, of the leader of a term.
type choice struct {
	ID   string
	Term uint64
}

// offer is the last time that the lead was passed to a member that seemed better.
type offer struct {
	at    time.Time
	pause time.Duration // until the next
}

// offered is a member's last offer as it tells the others, since any of them may lead next.
type offered struct {
	ID         string
	Ago, Pause time.Duration
}

func (r *ranking) lastOffer() offered {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offeredTo == "" {
		return offered{}
	}
	return offered{r.offeredTo, time.Since(r.made.at), r.made.pause}
}

// note takes the time that a member has needed to answer, which is zero if it has not.
func (r *ranking) note(m Member, trip time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := r.trips[m.String()]; trip > 0 {
		r.trips[m.String()] = appendLast(tripSamples, last, trip)
	} else {
		delete(r.trips, m.String())
	}
}

func (r *ranking) choose(c choice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.chosen = c
}

// own is this member's cost, and the operator's last choice of it.
func (r *ranking) own(members roster) (c cost, _ choice) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var trips []time.Duration
	for _, s := range members.voters() {
		if samples := r.trips[s.Member.String()]; len(samples) > 0 {
			trips = append(trips, slices.Min(samples))
		}
	}
	if others := members.majority() - 1; others > 0 && others <= len(trips) {
		c.Reach = slices.Sorted(slices.Values(trips))[others-1]
		c.Drag = max(0, max(r.commits.steady()-c.Reach, savesInCommit*r.saves.steady())-usualWork)
	}
	return c, r.chosen
}

// endPeriod comes before each survey.
func (r *ranking) endPeriod(leads bool, term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if leads && term != r.ledTerm {
		r.memory = min(4*max(r.memory, slowMemory/4), longestMemory)
		r.ledTerm, r.ledSince, r.commits.medians = term, time.Now(), nil
	} else if leads && time.Since(r.ledSince) > slowMemory {
		r.memory = slowMemory
	}
	r.commits.endPeriod(r.memory)
	r.saves.endPeriod(slowMemory)
}

// improveLead follows each survey.
func (h *succession) improveLead(heard answers) {
	lead, _ := h.leadership.told()
	if heir, ok := h.ranking.consider(lead.Mine, lead.Term, h.self, h.ownRoster(), heard); ok {
		own, _ := heard.from(h.self)
		h.cfg.Log.Info("passing the lead to a member that should commit sooner", "address", heir.Address, "round_trip", own.Reach, "slow_by", own.Drag)
		h.running.Go(func() {
			if err := h.passLeadTo(h.ctx, heir, true); err != nil {
				h.cfg.Log.Info("that member has not taken the lead", "error", err)
			}
		})
	}
}

// consider names the member to pass the lead to now, if any.
func (r *ranking) consider(leads bool, term uint64, self Member, members roster, heard answers) (heir Member, due bool) {
	for _, theirs := range heard {
		if o := theirs.Offered; o.ID != "" && o.Ago < time.Since(r.offers[o.ID].at) {
			r.offers[o.ID] = offer{time.Now().Add(-o.Ago), o.Pause}
		}
	}
	own, _ := heard.from(self)
	if slices.ContainsFunc(members, func(s seat) bool { return heard.of(s).Chosen == choice{self.ID(), term} }) {
		r.keptTerm = term
	}
	if term == r.keptTerm { // the operator has accepted its distance
		own.Reach = 0
	}
	best := own.Reach + own.Drag
	best -= max(leastGain, best/4)
	for _, s := range members.voters() {
		theirs, last := heard.of(s), r.offers[s.Member.ID()]
		ready := theirs.Standing.Open && theirs.Standing.Current && theirs.Unfit == "" && theirs.Waiting == "" && !theirs.Resting
		// One that has led since, and has passed the lead on by this rule, knows its cost.
		proven := theirs.Offered.ID != "" && theirs.Offered.Ago < min(time.Since(last.at), slowMemory)
		if ready && s.Member.ID() != self.ID() && theirs.total() < best && (proven || time.Since(last.at) >= last.pause) {
			heir, best = s.Member, theirs.total()
		}
	}
	if !leads || heir.Key == nil || term != r.term {
		r.term, r.surveys = term, 0
		return heir, false
	} else if r.surveys++; r.surveys < steadySurveys {
		return heir, false
	}
	last := r.offers[heir.ID()]
	if time.Since(last.at) > last.pause+lastRetry/3 {
		last.pause = 0
	}
	r.surveys, r.offers[heir.ID()] = 0, offer{time.Now(), min(max(2*last.pause, firstRetry), lastRetry)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offeredTo, r.made = heir.ID(), r.offers[heir.ID()]
	return heir, true
}
