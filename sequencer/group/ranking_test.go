package group

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// offersOver counts how often, in so many surveys, a leader would pass the lead to another member that says the same each time.
func offersOver(t *testing.T, surveys int, own time.Duration, edit func(theirs *report, self Member)) (offers int) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		self, other := Member{make(ed25519.PublicKey, 32), "a:1"}, Member{append(make(ed25519.PublicKey, 31), 1), "b:1"}
		n, members := &ranking{offers: map[string]offer{}}, rosterOf(configurationOf([]Member{self, other}))
		theirs := report{cost: cost{Reach: 20 * time.Millisecond}, Standing: journal.Standing{Open: true, Current: true}}
		edit(&theirs, self)
		for range surveys {
			if _, due := n.consider(true, 7, self, members, answers{self.String(): {report: report{cost: cost{Reach: own}}}, other.String(): {report: theirs}}); due {
				offers++
			}
			theirs.Chosen = choice{} // as after its restart
			time.Sleep(surveyPeriod)
		}
	})
	return offers
}

func TestTheLeadIsOfferedOnlyToAClearlyNearerMemberThatIsReadyAndEverLessOften(t *testing.T) {
	const far, hour = 90 * time.Millisecond, 3600
	same := func(*report, Member) {}
	if early, soon, all := offersOver(t, steadySurveys, far, same), offersOver(t, 10, far, same), offersOver(t, hour, far, same); early != 0 || soon != 1 || all > 8 {
		t.Errorf("it has offered the lead %d times at once, %d in 10 s and %d in an hour", early, soon, all)
	}
	for name, edit := range map[string]func(*report, Member){
		"it is hardly nearer":           func(r *report, _ Member) { r.Reach = 70 * time.Millisecond },
		"it is of an older release":     func(r *report, _ Member) { r.Reach = 0 },
		"it cannot build":               func(r *report, _ Member) { r.Unfit = "no" },
		"it has not caught up":          func(r *report, _ Member) { r.Standing.Current = false },
		"it has just passed the lead":   func(r *report, _ Member) { r.Resting = true },
		"the operator chose the leader": func(r *report, self Member) { r.Chosen = choice{self.ID(), 7} },
	} {
		if offersOver(t, hour, far, edit) > 0 {
			t.Error("it has offered the lead though", name)
		}
	}
}

// farLink holds up what is written.
type farLink struct{ net.Conn }

func (d farLink) Write(p []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return d.Conn.Write(p)
}

func TestTheLeadLeavesAFarMemberThatHasInheritedIt(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	far := c.machines[2]
	for _, m := range c.machines {
		m.cfg.Timeout = time.Second
		m.cfg.wrap = func(to Member, conn net.Conn) net.Conn {
			if m == far || to.Address == far.Address {
				return farLink{conn}
			}
			return conn
		}
	}
	c.found()
	c.eventually("the far member leads", func() bool {
		leader, _ := c.roles()
		if leader != far {
			_ = leader.group().succession.passLeadTo(t.Context(), far.Member, false) // it is tried again
		}
		return leader == far
	})
	c.eventually("the lead returns", func() bool {
		c.commit(1)
		return !far.leads()
	})
	c.settle()
}

func TestAnHeirThatHearsNoMajorityIsNotTakenForTheNearest(t *testing.T) {
	f, reaches := &fitness{others: map[string]heardStanding{}}, []time.Duration{0, 90 * time.Millisecond, 20 * time.Millisecond}
	var heirs roster
	for i, reach := range reaches {
		heirs = append(heirs, seat{Member: Member{append(make(ed25519.PublicKey, 31), byte(i)), "a:1"}})
		f.learn(heirs[i].Member, answer{report: report{cost: cost{Reach: reach}}}, time.Now())
	}
	for i, heir := range f.fitFirst(heirs) {
		if theirs, _ := f.of(heir.Member); theirs.cost.Reach != reaches[len(reaches)-1-i] {
			t.Errorf("heir %d has a reach of %s", i, theirs.cost.Reach)
		}
	}
}

func TestANamedHeirKnowsOfTheChoiceThoughItsPredecessorStopsAtOnce(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	var heir *machine
	var term uint64
	c.eventually("a handover takes one election", func() bool {
		leader, others := c.roles()
		heir, term = others[0], leader.group().raft.CurrentTerm()+1
		done := leader.group().Handover(t.Context(), heir.Address) == nil && heir.group().raft.CurrentTerm() == term
		if done {
			c.kill(leader)
		}
		return done
	})
	if chosen := heir.group().report().Chosen; chosen != (choice{heir.ID(), term}) {
		t.Errorf("no running member knows who was chosen for term %d: %v", term, chosen)
	}
}

// The near member crashes whenever it is given the lead, and any other then wins the election.
func TestTheOffersToANearerMemberGrowRareThoughEachIsAnotherLeaders(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const hours = 6
		var all []Member
		var states []*ranking
		for i := range byte(5) {
			all, states = append(all, Member{append(make(ed25519.PublicKey, 31), i), "a:1"}), append(states, &ranking{offers: map[string]offer{}})
		}
		members, random := rosterOf(configurationOf(all)), rand.New(rand.NewPCG(1, 1))
		leader, term := 0, uint64(1)
		for range hours * 3600 {
			heard := answers{all[4].String(): {report: report{cost: cost{Reach: 20 * time.Millisecond}, Standing: journal.Standing{Open: true, Current: true}}}}
			for i, n := range states[:4] {
				heard[all[i].String()] = answer{report: report{cost: cost{Reach: 90 * time.Millisecond}, Offered: n.lastOffer()}}
			}
			offered := false
			for i, n := range states[:4] {
				_, due := n.consider(i == leader, term, all[i], members, heard)
				offered = offered || due
			}
			if time.Sleep(surveyPeriod); offered {
				leader, term = random.IntN(4), term+1
			}
		}
		if offers := term - 1; offers < 2*hours || offers > 6+2*hours {
			t.Errorf("the chain was stopped %d times in %d hours", offers, hours)
		}
	})
}

// leadsOver plays three members of which the first two are near, and the first leads. Commit says what one takes under each at some time.
// It returns how often the lead has passed, and for how many seconds each has had it.
func leadsOver(t *testing.T, period time.Duration, chosen bool, save time.Duration, commit func(leader int, at time.Duration) time.Duration) (passes int, led [3]int) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		var all []Member
		for i := range byte(3) {
			all = append(all, Member{append(make(ed25519.PublicKey, 31), i), "a:1"})
		}
		members, leader, term := rosterOf(configurationOf(all)), 0, uint64(1)
		var states [3]ranking
		for i, reach := range []time.Duration{20, 20, 90} {
			states[i].offers, states[i].trips = map[string]offer{}, map[string][]time.Duration{}
			states[i].note(all[(i+1)%3], reach*time.Millisecond)
		}
		if chosen {
			states[0].choose(choice{all[0].ID(), term})
		}
		for began := time.Now(); time.Since(began) < period; time.Sleep(surveyPeriod) {
			led[leader]++
			states[leader].took(&states[leader].commits, time.Now().Add(-commit(leader, time.Since(began))))
			heard := answers{}
			for i := range states {
				r := &states[i]
				r.took(&r.saves, time.Now().Add(-save))
				r.endPeriod(i == leader, term)
				own := report{Offered: r.lastOffer(), Standing: journal.Standing{Open: true, Current: true}}
				own.cost, own.Chosen = r.own(members)
				heard[all[i].String()] = answer{report: own}
			}
			next := leader
			for i := range states {
				if heir, due := states[i].consider(i == leader, term, all[i], members, heard); due {
					next = int(heir.Key[31])
				}
			}
			if next != leader {
				leader, term, passes = next, term+1, passes+1
			}
		}
	})
	return passes, led
}

func steadyCommits(ms ...time.Duration) func(int, time.Duration) time.Duration {
	return func(leader int, _ time.Duration) time.Duration { return ms[leader] * time.Millisecond }
}

func TestALeaderWhoseCommitsStaySlowPassesTheLeadThoughItWasChosen(t *testing.T) {
	for _, chosen := range []bool{false, true} {
		if passes, led := leadsOver(t, time.Hour, chosen, 0, steadyCommits(600, 45, 115)); passes != 1 || led[0] > 10 || led[2] > 0 {
			t.Errorf("the lead has passed %d times, and they have led for %v s", passes, led)
		}
	}
}

func TestShortSpellsOfSlowCommitsMoveNoLead(t *testing.T) {
	spells := func(_ int, at time.Duration) time.Duration {
		return map[bool]time.Duration{true: time.Second, false: 45 * time.Millisecond}[at%(8*time.Second) < 5*time.Second]
	}
	if passes, _ := leadsOver(t, time.Hour, false, 0, spells); passes > 0 {
		t.Errorf("the lead has passed %d times", passes)
	}
}

func TestTheLeadStaysWhenAllDisksAreSlow(t *testing.T) {
	if passes, _ := leadsOver(t, time.Hour, false, 60*time.Millisecond, steadyCommits(230, 230, 300)); passes > 0 {
		t.Errorf("the lead has passed %d times", passes)
	}
}

func TestWhenAllAreSlowTheLeadSettlesOnTheBestAndSeldomMoves(t *testing.T) {
	const hours = 12
	for best, commits := range [][]time.Duration{{300, 600, 900}, {600, 300, 900}, {900, 600, 300}, {600, 600, 600}} {
		passes, led := leadsOver(t, hours*time.Hour, false, 0, steadyCommits(commits...))
		t.Log(commits, passes, led)
		if passes > 3*hours || (best < len(led) && led[best] < hours*3600*99/100) {
			t.Errorf("with commits of %d ms the lead has passed %d times, and they have led for %v s", commits, passes, led)
		}
	}
}
