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
func (g *Group) Lead() (journal.Lead, <-chan struct{}) {
	l := &g.leadership
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lead, l.changed
}

func (g *Group) announce(lead journal.Lead) {
	l := &g.leadership
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.ctx.Err() != nil {
		lead = journal.Lead{Term: l.lead.Term}
	}
	if lead != l.lead {
		g.cfg.Log.Info("the group's lead", "leader", lead.Leader, "term", lead.Term, "mine", lead.Mine)
		close(l.changed)
		l.lead, l.changed = lead, make(chan struct{})
	}
}

// doubtLead has confirmLead claim the lead anew, unless that is being confirmed or passed on.
func (g *Group) doubtLead() {
	if g.leadership.deciding.TryLock() {
		defer g.leadership.deciding.Unlock()
		lead, _ := g.Lead()
		lead.Mine = false
		g.announce(lead)
	}
}

// followLead announces each change, until the member stops.
func (g *Group) followLead() {
	events := make(chan raft.Observation, 1)
	g.raft.RegisterObserver(raft.NewObserver(events, false, nil))
	for {
		err, began := g.confirmLead(), time.Now()
		select {
		case <-events:
		case <-time.After(retryPause):
		case <-g.ctx.Done():
			return
		}
		// Raft can wait for ever for a member that failed in two handovers running, and then takes no entry in any later term.
		limit := commitTimeout + 2*voteTimeouts*g.cfg.Timeout // a handover has two steps, each as long as an election
		waited := min(time.Since(began), time.Second)         // or else this process was paused
		if errors.Is(err, raft.ErrLeadershipTransferInProgress) && g.leadership.stuckFor.Add(int64(waited)) > int64(limit) {
			g.stop(errors.New("a handover of the lead is stuck; start this member again"))
		}
	}
}

// leads is false while a write hangs, since Raft then cannot learn of a successor.
func (g *Group) leads() bool { return g.raft.State() == raft.Leader && g.checkDisk() == nil }

// confirmLead claims the lead only once the journal has all that was proposed before.
func (g *Group) confirmLead() error {
	g.leadership.deciding.Lock()
	defer g.leadership.deciding.Unlock()
	leader, _ := g.raft.LeaderWithID()
	_, address, _ := strings.Cut(string(leader), "@")
	lead := journal.Lead{Term: g.raft.CurrentTerm(), Leader: address, Elected: g.leads()}
	if leader != "" || g.leadership.ledTerm == 0 {
		g.leadership.ledTerm = lead.Term
	}
	if leader != "" {
		g.election.needed.Store(0)
		g.pace.noteLeader(lead.Elected)
	}
	g.allowElection(lead.Term - g.leadership.ledTerm) // or slow disks would fail every election
	if told, _ := g.Lead(); lead.Elected && told.Mine && told.Term == lead.Term {
		return nil
	}
	g.announce(lead)
	if !lead.Elected {
		return nil
	}
	if err := g.ownRoster().checkMajority(); err != nil {
		return err
	}
	if err := g.awaitEarlierEntries(lead.Term); err != nil {
		return err
	}
	level := g.replica.level()
	if g.raft.CurrentTerm() != lead.Term {
		return nil
	}
	if !level && g.await(g.raft.VerifyLeader()) == nil {
		g.stop(errDiverged)
	}
	lead.Mine = level
	g.announce(lead)
	return nil
}

// awaitEarlierEntries returns once the journal has every entry of a leader's log. After a handover it mostly has them already.
func (g *Group) awaitEarlierEntries(term uint64) error {
	if term > g.leadership.awaitedTerm { // or else a proposal or a handover may be under way
		g.leadership.awaitedTerm = term
		for began := time.Now(); g.raft.State() == raft.Leader && time.Since(began) < commitTimeout; {
			if g.queued.Load() == 0 && g.hasAppliedAll() && g.replica.level() {
				return nil
			} else if !g.pause(glance) {
				break
			}
		}
	}
	err := g.await(g.raft.Barrier(commitTimeout))
	if err == nil {
		g.leadership.stuckFor.Store(0)
	}
	return err
}

// applied is the index in the log up to which the journal has been given every entry.
func (g *Group) applied() uint64 {
	snapshot, _, _ := g.store.Open(stateName)
	return max(g.replica.applied.Load(), snapshot.Index)
}

func (g *Group) hasAppliedAll() bool {
	for index := g.store.last().Index; index > g.applied(); index-- {
		if entry := new(raft.Log); g.store.GetLog(index, entry) != nil || entry.Type == raft.LogCommand {
			return false
		}
	}
	return true
}
