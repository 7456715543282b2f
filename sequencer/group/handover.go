package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// succession takes two round trips out of a handover. Raft's own way goes on beside it, and the election is as ever.
//
// Raft tells the heir to stand once that has acknowledged the last entry. Here the word follows that entry on its
// connection, as soon as it is committed. And the heir need not ask where its predecessor's log ends.
type succession struct {
	heir        atomic.Value // the raft.ServerID that is yet to be told to stand
	predecessor atomic.Value // the one that has told this member
}

const (
	standWord = "stand"
	// heirPatience lets four heirs be tried within callTimeout.
	heirPatience = 5 * time.Second
)

var errNoHeir = errors.New("no member has taken the lead")

// wordOf is where a message has room for one.
func wordOf(m *raft.AppendEntriesRequest) *[]byte {
	//lint:ignore SA1019 Raft still carries the field, and no longer reads it.
	return &m.Leader
}

// PassLead implements journal.Log. It chooses the next member, in the order of their keys, that has caught up,
// and prefers those that could build and commit soon.
func (g *Group) PassLead(ctx context.Context) error {
	if g.raft.State() != raft.Leader {
		return nil
	}
	return g.passLead(ctx, "", false)
}

// passLead is to a named member, or to the next. Building says that the sequencer has not stopped.
func (g *Group) passLead(ctx context.Context, name string, building bool) error {
	voters := g.ownRoster().voters()
	own := voters.index(g.self.ID())
	heirs := slices.Concat(voters[own+1:], voters[:max(own, 0)])
	if name != "" {
		i := voters.index(name)
		if i < 0 {
			return fmt.Errorf("%s is not a voting member", name)
		}
		term := g.raft.CurrentTerm()
		if i == own {
			g.ranking.choose(choice{g.self.ID(), term})
			return nil
		}
		// The heir keeps the choice, since this member may be stopped as soon as it has handed over.
		if _, err := g.call(ctx, voters[i].Member, request{Op: opReport, Chosen: choice{voters[i].Member.ID(), term + 1}}); err != nil {
			return fmt.Errorf("%w; %s: %w", errNoHeir, voters[i].Member.Address, err)
		}
		heirs = voters[i : i+1]
	} else {
		heirs = g.fitness.fitFirst(heirs)
	}
	failures := errNoHeir
	for _, heir := range heirs {
		err := g.passLeadTo(ctx, heir.Member, building)
		if err == nil || g.raft.State() != raft.Leader {
			return nil
		}
		failures = fmt.Errorf("%w; %s: %w", failures, heir.Member.Address, err)
	}
	return failures
}

func (g *Group) passLeadTo(ctx context.Context, heir Member, building bool) error {
	theirs, err := g.awaitHeir(ctx, heir, building)
	if err != nil {
		return err
	}
	g.leadership.deciding.Lock()
	defer g.leadership.deciding.Unlock()
	if !g.leadership.failedAt[heir.ID()].before(theirs.Last) { // Raft would take no entry until it did
		return errors.New("it has saved nothing since the last handover to it failed")
	}
	if last := g.raft.LastIndex(); building { // so that on a fast chain the gap does not begin with most of an interval
		g.briefly(func() bool { return g.raft.LastIndex() > last })
	}
	g.announce(journal.Lead{Term: g.raft.CurrentTerm()})
	g.succession.heir.Store(raft.ServerID(heir.ID()))
	defer g.succession.heir.Store(raft.ServerID(""))
	g.allowElection(voteTimeouts) // which Raft also gives the heir to receive the last blocks
	if err = g.await(g.raft.LeadershipTransferToServer(heir.server())); err != nil {
		g.leadership.failedAt[heir.ID()] = g.store.last()
	}
	return err
}

// awaitHeir returns an heir's report, unless it is behind. The chain stops for as long as the heir then needs to
// catch up, so while blocks are being built it first gets some time to come within one entry.
func (g *Group) awaitHeir(ctx context.Context, heir Member, building bool) (report, error) {
	for began := time.Now(); ; {
		last := g.store.last()
		got, err := g.call(ctx, heir, request{Op: opReport})
		lacks := last.Index - min(got.Report.Last.Index, last.Index)
		switch {
		case err != nil:
			return report{}, err
		case building && lacks > 1 && time.Since(began) < heirPatience && g.pause(retryPause):
		case !g.isLevel(got.Report) || (building && lacks > batchEntries):
			return report{}, fmt.Errorf("it has not caught up, and lacks %d entries", lacks)
		default:
			return got.Report, nil
		}
	}
}

// briefly waits for something, for up to Config.Timeout.
func (g *Group) briefly(holds func() bool) {
	for began := time.Now(); !holds() && time.Since(began) < g.cfg.Timeout && g.pause(glance); {
	}
}

// tellHeir adds the word to stand to the first message for the heir that follows the whole log.
func (g *Group) tellHeir(to raft.ServerID, m *raft.AppendEntriesRequest) {
	if len(m.Entries) > 0 || m.PrevLogEntry != g.raft.LastIndex() || !g.succession.heir.CompareAndSwap(to, raft.ServerID("")) {
		return
	}
	g.briefly(func() bool { return g.raft.CommitIndex() >= m.PrevLogEntry })
	// A commit of a later term would be of another leader's entries.
	if committed := g.raft.CommitIndex(); committed == m.PrevLogEntry && committed == g.raft.LastIndex() && g.raft.CurrentTerm() == m.Term {
		m.LeaderCommitIndex, *wordOf(m) = committed, []byte(standWord)
	}
}

// stand has Raft begin an election, after a message with the word.
func (t *transport) stand(m *raft.AppendEntriesRequest) {
	g := t.group
	if end := g.store.last(); m.Term != g.raft.CurrentTerm() || end != (logPosition{m.PrevLogTerm, m.LeaderCommitIndex}) {
		return
	}
	g.succession.predecessor.Store(raft.ServerID(m.ID))
	_ = t.admit(raft.RPC{Command: &raft.TimeoutNowRequest{RPCHeader: m.RPCHeader}, RespChan: make(chan raft.RPCResponse, 1)})
}
