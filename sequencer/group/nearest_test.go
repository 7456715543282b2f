package group

import (
	"crypto/ed25519"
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
