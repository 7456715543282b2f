package group

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// learner lets a standby of three commit an entry as soon as it has saved it, half a round trip before its leader can.
// So a block is released by whichever member is first, and waits for no starved one.
// Once the leader has saved it too, an entry of the leader's own term is on a majority. A message says so by lacking unsavedWord.
//
// But the leader may have come back on an old disk while its message was on its way. It would have learnt nothing of the entry
// from this member, and could elect the third. A member that starts calls every other before it votes. So after the save, the
// leader must be known to have led that term since its last such call. Any later one hears of the entry. See journal/standbys-release.md.
type learner struct {
	mu      sync.Mutex
	members map[string]lastRun // by ID
}

// lastRun is what shows whether a member has restarted.
type lastRun struct {
	startingAt time.Time // when it last called without knowing its bound
	askedAt    time.Time // when it was last asked, and said that it leads
	term       uint64    // in that answer
}

func (l *learner) edit(id string, edit func(*lastRun)) lastRun {
	l.mu.Lock()
	defer l.mu.Unlock()
	run := l.members[id]
	edit(&run)
	l.members[id] = run
	return run
}

// noteStarting must come before the caller's answer is made.
func (l *learner) noteStarting(caller Member) {
	l.edit(caller.ID(), func(run *lastRun) { run.startingAt = time.Now() })
}

func (l *learner) noteReport(of Member, theirs report, askedAt time.Time) {
	l.edit(of.ID(), func(run *lastRun) {
		if theirs.Leads && theirs.Reach > 0 && askedAt.After(run.askedAt) { // 28fb20fa tells no reach
			run.askedAt, run.term = askedAt, theirs.Term
		}
	})
}

func (l *learner) remembers(id string, term uint64) bool {
	run := l.edit(id, func(*lastRun) {})
	return run.term == term && run.askedAt.After(run.startingAt)
}

// deliverEntries gives Raft a leader's message, and then tells it of the commit if this member's save has completed one.
func (t *transport) deliverEntries(rpc raft.RPC, m *raft.AppendEntriesRequest, last logPosition) error {
	g := t.group
	reply, err := tellRaft[raft.AppendEntriesResponse](t, m, nil)
	if err != nil {
		return err
	}
	if reply.Success {
		*knowsWordsIn(reply) = true
	}
	if rpc.Respond(reply, nil); string(*wordOf(m)) == unsavedWord {
		return nil
	}
	members := g.ownRoster()
	isPair := len(members) == 3 && len(members.voters()) == 3 && members.index(g.self.String()) >= 0 && members.index(string(m.Addr)) >= 0
	if reply.Success && last.Term == m.Term && isPair && g.learner.remembers(string(m.ID), m.Term) {
		_, _ = tellRaft[raft.AppendEntriesResponse](t, &raft.AppendEntriesRequest{ // Raft refuses it in any later term
			RPCHeader: m.RPCHeader, Term: m.Term, PrevLogEntry: last.Index, PrevLogTerm: last.Term, LeaderCommitIndex: last.Index,
		}, nil)
	}
	return nil
}
