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
		n, members := &nearest{offers: map[string]offer{}}, rosterOf(configurationOf([]Member{self, other}))
		theirs := report{Reach: 20 * time.Millisecond, Standing: journal.Standing{Open: true, Current: true}}
		edit(&theirs, self)
		for range surveys {
			if _, due := n.consider(true, 7, self, members, answers{self.String(): {report: report{Reach: own}}, other.String(): {report: theirs}}); due {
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
			_ = leader.group().passLeadTo(t.Context(), far.Member, false) // it is tried again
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
		f.learn(heirs[i].Member, answer{report: report{Reach: reach}}, time.Now())
	}
	for i, heir := range f.fitFirst(heirs) {
		if theirs, _ := f.of(heir.Member); theirs.reach != reaches[len(reaches)-1-i] {
			t.Errorf("heir %d has a reach of %s", i, theirs.reach)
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
		var states []*nearest
		for i := range byte(5) {
			all, states = append(all, Member{append(make(ed25519.PublicKey, 31), i), "a:1"}), append(states, &nearest{offers: map[string]offer{}})
		}
		members, random := rosterOf(configurationOf(all)), rand.New(rand.NewPCG(1, 1))
		leader, term := 0, uint64(1)
		for range hours * 3600 {
			heard := answers{all[4].String(): {report: report{Reach: 20 * time.Millisecond, Standing: journal.Standing{Open: true, Current: true}}}}
			for i, n := range states[:4] {
				heard[all[i].String()] = answer{report: report{Reach: 90 * time.Millisecond, Offered: n.lastOffer()}}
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
