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
	*core
	surveyor   *surveyor
	election   *election
	leadership *leadership
	fitness    *fitness
	ranking    *ranking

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
	return g.succession.passLead(ctx, "", false)
}

// passLead is to a named member, or to the next. Building says that the sequencer has not stopped.
func (h *succession) passLead(ctx context.Context, name string, building bool) error {
	voters := h.ownRoster().voters()
	own := voters.index(h.self.ID())
	heirs := slices.Concat(voters[own+1:], voters[:max(own, 0)])
	if name != "" {
		i := voters.index(name)
		if i < 0 {
			return fmt.Errorf("%s is not a voting member", name)
		}
		term := h.raft.CurrentTerm()
		if i == own {
			h.ranking.choose(choice{h.self.ID(), term})
			return nil
		}
		// The heir keeps the choice, since this member may be stopped as soon as it has handed over.
		if _, err := h.surveyor.call(ctx, voters[i].Member, request{Op: opReport, Chosen: choice{voters[i].Member.ID(), term + 1}}); err != nil {
			return fmt.Errorf("%w; %s: %w", errNoHeir, voters[i].Member.Address, err)
		}
		heirs = voters[i : i+1]
	} else {
		heirs = h.fitness.fitFirst(heirs)
	}
	failures := errNoHeir
	for _, heir := range heirs {
		err := h.passLeadTo(ctx, heir.Member, building)
		if err == nil || h.raft.State() != raft.Leader {
			return nil
		}
		failures = fmt.Errorf("%w; %s: %w", failures, heir.Member.Address, err)
	}
	return failures
}

func (h *succession) passLeadTo(ctx context.Context, heir Member, building bool) error {
	theirs, err := h.awaitHeir(ctx, heir, building)
	if err != nil {
		return err
	}
	h.leadership.deciding.Lock()
	defer h.leadership.deciding.Unlock()
	if !h.leadership.failedAt[heir.ID()].before(theirs.Last) { // Raft would take no entry until it did
		return errors.New("it has saved nothing since the last handover to it failed")
	}
	if last := h.raft.LastIndex(); building { // so that on a fast chain the gap does not begin with most of an interval
		h.briefly(func() bool { return h.raft.LastIndex() > last })
	}
	h.leadership.announce(journal.Lead{Term: h.raft.CurrentTerm()})
	h.heir.Store(raft.ServerID(heir.ID()))
	defer h.heir.Store(raft.ServerID(""))
	// Raft gives the heir the time of an election to receive the last blocks. From a slow leader that takes longer.
	h.election.needed.Store(int64(max(time.Duration(h.election.needed.Load()), min(2*h.ranking.lastCommit(), commitTimeout/2))))
	h.election.allowElection(voteTimeouts)
	if err = h.await(h.raft.LeadershipTransferToServer(heir.server())); err != nil {
		h.leadership.failedAt[heir.ID()] = h.store.last()
	}
	return err
}

// awaitHeir returns an heir's report, unless it is behind. The chain stops for as long as the heir then needs to
// catch up, so while blocks are being built it first gets some time to come within one entry.
func (h *succession) awaitHeir(ctx context.Context, heir Member, building bool) (report, error) {
	for began := time.Now(); ; {
		committed := h.raft.CommitIndex() // later entries may be held up by this member itself
		got, err := h.surveyor.call(ctx, heir, request{Op: opReport})
		lacks := committed - min(got.Report.Last.Index, committed)
		switch {
		case err != nil:
			return report{}, err
		case building && lacks > 1 && time.Since(began) < heirPatience && h.pause(retryPause):
		case !h.isLevel(got.Report) || (building && lacks > batchEntries):
			return report{}, fmt.Errorf("it has not caught up, and lacks %d entries", lacks)
		default:
			return got.Report, nil
		}
	}
}

// tellHeir adds the word to stand to the first message for the heir that follows the whole log.
func (h *succession) tellHeir(to raft.ServerID, m *raft.AppendEntriesRequest) {
	if len(m.Entries) > 0 || m.PrevLogEntry != h.raft.LastIndex() || !h.heir.CompareAndSwap(to, raft.ServerID("")) {
		return
	}
	h.briefly(func() bool { return h.raft.CommitIndex() >= m.PrevLogEntry })
	// A commit of a later term would be of another leader's entries.
	if committed := h.raft.CommitIndex(); committed == m.PrevLogEntry && committed == h.raft.LastIndex() && h.raft.CurrentTerm() == m.Term {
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
