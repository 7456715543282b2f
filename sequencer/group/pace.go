package group

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// A leader that is lost within so many timeouts of its election was short-lived. After shortLeads of those running, each doubles the timeout.
	shortLeadTimeouts, shortLeads = 10, 3
	maxDoublings                  = 4
	// calmTime without an election halves it again.
	calmTime = 30 * time.Second
)

// pace stretches Config.Timeout while one leader after another is lost as soon as it is elected, as when
// processors are so busy that no heartbeat returns in time. Nothing here decides safety.
type pace struct {
	mu        sync.Mutex
	doublings int
	short     int       // how many leads running have been
	term      uint64    // of the last election that was no handover
	since     time.Time // that election, or the last halving
	ledAt     time.Time // when a leader was last known
	ledHere   bool      // it was this member, or this member has stood since

	beats sync.Map // from a raft.ServerID to the *beat that is under way
}

// noteElection takes a request for a vote, from or to this member.
func (e *election) noteElection(m *raft.RequestVoteRequest, own bool) {
	p := &e.pace
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ledHere = own || (p.ledHere && m.Term <= p.term)
	if m.LeadershipTransfer || m.Term <= p.term {
		return
	}
	if p.term == 0 || p.ledAt.Sub(p.since) > shortLeadTimeouts*e.cfg.Timeout<<p.doublings {
		p.short = 0
	} else if p.short++; p.short >= shortLeads && p.doublings < maxDoublings {
		p.doublings++
		e.cfg.Log.Warn("leaders are lost as soon as they are elected, so this member waits longer for the next; check the members' processors and links", "timeout", e.cfg.Timeout<<p.doublings)
	}
	p.term, p.since = m.Term, time.Now()
}

// noteLeader is called regularly while one is known.
func (p *pace) noteLeader(isSelf bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ledAt, p.ledHere = time.Now(), isSelf; p.doublings > 0 && time.Since(p.since) > calmTime {
		p.doublings, p.since = p.doublings-1, time.Now()
	}
}

// timeouts are how long this member waits for a follower and for a leader. One that has lost its own lead
// stands again as soon as ever, since the others may still be waiting for it. Raft also spaces heartbeats by the second.
func (e *election) timeouts() (lease, silence time.Duration) {
	e.pace.mu.Lock()
	defer e.pace.mu.Unlock()
	if lease = e.cfg.Timeout << e.pace.doublings; e.pace.ledHere {
		return lease, e.cfg.Timeout
	}
	return lease, lease
}

// beat is a heartbeat on its way. Reply and err may be read once done is closed.
type beat struct {
	term   uint64
	sentAt time.Time
	done   chan struct{}
	reply  raft.AppendEntriesResponse
	err    error
}

// heartbeat stretches Raft's lease, which cannot be set anew. While an answer may still come in time,
// Raft is given a refusal in its place. That counts as contact, but acknowledges nothing.
func (t *transport) heartbeat(id raft.ServerID, to raft.ServerAddress, m *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	g := t.group
	lease, _ := g.election.timeouts()
	earlier, _ := g.election.pace.beats.LoadAndDelete(id)
	if lease == g.cfg.Timeout {
		return t.urgent.AppendEntries(id, to, m, reply)
	}
	b, _ := earlier.(*beat)
	if b == nil || b.term != m.Term {
		b = &beat{term: m.Term, sentAt: time.Now(), done: make(chan struct{})}
		go func() {
			defer close(b.done)
			b.err = t.votes.AppendEntries(id, to, m, &b.reply)
		}()
	}
	for {
		select {
		case <-b.done:
			*reply = b.reply
			return b.err
		case <-time.After(g.cfg.Timeout / 10):
			if time.Since(b.sentAt) < lease {
				g.election.pace.beats.Store(id, b)
				*reply = raft.AppendEntriesResponse{Term: m.Term}
				return nil
			}
		}
	}
}
