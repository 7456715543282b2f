package group

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// voteTimeouts is how many times Config.Timeout an election may take, unless votes are seen to need longer.
const voteTimeouts = 4

// leadership is who leads, as the sequencer is told.
type leadership struct {
	*core
	election *election

	queued    atomic.Int64                  // proposals that Raft has yet to take
	lastGiven atomic.Pointer[chan struct{}] // is closed when it has taken them all

	// deciding is held while the lead is being confirmed or passed on.
	deciding    sync.Mutex
	ledTerm     uint64 // the last in which a leader was known, which deciding guards
	awaitedTerm uint64 // the last that this member was elected for, likewise
	// failedAt is where the log ended when a handover to a member last failed, by ID. Deciding guards it too.
	failedAt map[string]logPosition
	stuckFor atomic.Int64 // the time.Duration for which a handover has kept Raft from taking entries, since it last took one

	mu      sync.Mutex
	lead    journal.Lead
	changed chan struct{}
}

// Lead implements journal.Log.
func (g *Group) Lead() (journal.Lead, <-chan struct{}) { return g.leadership.told() }

func (l *leadership) told() (journal.Lead, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lead, l.changed
}

func (l *leadership) announce(lead journal.Lead) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		lead = journal.Lead{Term: l.lead.Term}
	}
	if lead != l.lead {
		l.cfg.Log.Info("the group's lead", "leader", lead.Leader, "term", lead.Term, "mine", lead.Mine)
		close(l.changed)
		l.lead, l.changed = lead, make(chan struct{})
	}
}

// doubtLead has confirmLead claim the lead anew, unless that is being confirmed or passed on.
func (l *leadership) doubtLead() {
	if l.deciding.TryLock() {
		defer l.deciding.Unlock()
		lead, _ := l.told()
		lead.Mine = false
		l.announce(lead)
	}
}

// followLead announces each change, until the member stops.
func (l *leadership) followLead() {
	events := make(chan raft.Observation, 1)
	l.raft.RegisterObserver(raft.NewObserver(events, false, nil))
	for {
		err, began := l.confirmLead(), time.Now()
		select {
		case <-events:
		case <-time.After(retryPause):
		case <-l.ctx.Done():
			return
		}
		// Raft can wait for ever for a member that failed in two handovers running, and then takes no entry in any later term.
		limit := commitTimeout + 2*voteTimeouts*l.cfg.Timeout // a handover has two steps, each as long as an election
		waited := min(time.Since(began), time.Second)         // or else this process was paused
		if errors.Is(err, raft.ErrLeadershipTransferInProgress) && l.stuckFor.Add(int64(waited)) > int64(limit) {
			l.stop(errors.New("a handover of the lead is stuck; start this member again"))
		}
	}
}

// confirmLead claims the lead only once the journal has all that was proposed before.
func (l *leadership) confirmLead() error {
	l.deciding.Lock()
	defer l.deciding.Unlock()
	leader, _ := l.raft.LeaderWithID()
	_, address, _ := strings.Cut(string(leader), "@")
	lead := journal.Lead{Term: l.raft.CurrentTerm(), Leader: address, Elected: l.leads()}
	if leader != "" || l.ledTerm == 0 {
		l.ledTerm = lead.Term
	}
	if leader != "" {
		l.election.needed.Store(0)
		l.election.pace.noteLeader(lead.Elected)
	}
	l.election.allowElection(lead.Term - l.ledTerm) // or slow disks would fail every election
	if told, _ := l.told(); lead.Elected && told.Mine && told.Term == lead.Term {
		return nil
	}
	l.announce(lead)
	if !lead.Elected {
		return nil
	}
	if err := l.ownRoster().checkMajority(); err != nil {
		return err
	}
	if err := l.awaitEarlierEntries(lead.Term); err != nil {
		return err
	}
	level := l.replica.level()
	if l.raft.CurrentTerm() != lead.Term {
		return nil
	}
	if !level && l.await(l.raft.VerifyLeader()) == nil {
		l.stop(errDiverged)
	}
	lead.Mine = level
	l.announce(lead)
	return nil
}

// awaitEarlierEntries returns once the journal has every entry of a leader's log. After a handover it mostly has them already.
func (l *leadership) awaitEarlierEntries(term uint64) error {
	if term > l.awaitedTerm { // or else a proposal or a handover may be under way
		l.awaitedTerm = term
		for began := time.Now(); l.raft.State() == raft.Leader && time.Since(began) < commitTimeout; {
			if l.queued.Load() == 0 && l.hasAppliedAll() && l.replica.level() {
				return nil
			} else if !l.pause(glance) {
				break
			}
		}
	}
	err := l.await(l.raft.Barrier(commitTimeout))
	if err == nil {
		l.stuckFor.Store(0)
	}
	return err
}
