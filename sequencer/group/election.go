package group

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// glance is how often a wait looks at a part of Raft's state whose changes Raft does not report.
const glance = 2 * time.Millisecond

var errOutranked = errors.New("a better candidate stands")

// election makes the first election after a leader's loss prompt. Nothing here decides safety.
//
// Raft looks for silence at random times, and so notices it after one to three timeouts. Here a follower
// notices after exactly one. That deposes no more leaders: one that has had no majority for so long has stepped down.
// But all followers then stand at once, so in that first round each yields to the best candidate that it has heard of.
// Later rounds are left to Raft's random timers, as the best may be unable to win.
type election struct {
	mu         sync.Mutex // also held while Raft's timeouts are changed
	heardAt    time.Time  // from a leader, though Raft may have been too busy to notice
	favourite  candidate
	favouredAt time.Time

	needed atomic.Int64 // the time.Duration that late votes have shown an election to need; zero under a leader
}

// candidate is the better for a later log, and then for a lower ID.
type candidate struct {
	log logPosition
	id  string
}

func (c candidate) outranks(d candidate) bool {
	return d.log.before(c.log) || (d.log == c.log && c.id < d.id)
}

func (e *election) hearLeader() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.heardAt = time.Now()
}

// silentSince is when this member last heard a leader, or gave its vote.
func (g *Group) silentSince() time.Time {
	g.election.mu.Lock()
	defer g.election.mu.Unlock()
	if contact := g.raft.LastContact(); contact.After(g.election.heardAt) {
		return contact
	}
	return g.election.heardAt
}

func (g *Group) follows() bool {
	leader, _ := g.raft.LeaderWithID()
	return leader != "" && g.raft.State() == raft.Follower
}

// watchSilence has Raft look at its timer when that is due, which it does whenever its timeout is shortened.
func (g *Group) watchSilence() {
	for left := g.cfg.Timeout; g.pause(left); {
		if left = g.raft.ReloadableConfig().HeartbeatTimeout - time.Since(g.silentSince()); left > 0 {
			continue
		}
		if g.follows() {
			g.retime(func(c *raft.ReloadableConfig) { c.HeartbeatTimeout++ })
			g.retime(func(c *raft.ReloadableConfig) { c.HeartbeatTimeout-- })
		}
		left = g.cfg.Timeout
	}
}

func (g *Group) retime(edit func(*raft.ReloadableConfig)) {
	g.election.mu.Lock()
	defer g.election.mu.Unlock()
	config := g.raft.ReloadableConfig()
	edit(&config)
	config.ElectionTimeout = max(config.ElectionTimeout, config.HeartbeatTimeout)
	_ = g.raft.ReloadConfig(config) // it is valid
}

// allowElection sets how many times Config.Timeout an election may take, and gives Raft the present pace.
func (g *Group) allowElection(timeouts uint64) {
	g.retime(func(c *raft.ReloadableConfig) {
		_, c.HeartbeatTimeout = g.timeouts()
		c.ElectionTimeout = max(time.Duration(min(timeouts, voteTimeouts))*g.cfg.Timeout, time.Duration(g.election.needed.Load()))
	})
}

// timeVote returns what to call once a vote has been granted. If that was too late for its round, as with slow
// disks or starved processors, later rounds get longer. A member that was only paused stretches them at most fourfold.
func (g *Group) timeVote() (granted func()) {
	asked, allowed := time.Now(), g.raft.ReloadableConfig().ElectionTimeout
	return func() {
		if took := time.Since(asked); took > allowed {
			g.election.needed.Store(max(g.election.needed.Load(), int64(2*min(took, 2*allowed))))
		}
	}
}

// considerPreVote returns once Raft can answer a candidate, or fails if that is to yield. It waits until this
// member has heard its leader again or has missed it too, since a refusal costs the candidate a whole round.
func (g *Group) considerPreVote(c candidate) error {
	since := g.silentSince()
	g.briefly(func() bool { return !g.follows() || g.silentSince() != since })
	own := candidate{g.store.last(), g.self.ID()}
	if g.recovery.allows(own.log) && g.ownRoster().voters().index(own.id) >= 0 {
		_ = g.rank(own)
	}
	return g.rank(c)
}

// rank notes a candidate, and fails if a better one stands in this first round.
func (g *Group) rank(c candidate) error {
	since, e := g.silentSince(), &g.election
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.favouredAt.Before(since) || !e.favourite.outranks(c) {
		e.favourite, e.favouredAt = c, time.Now()
	} else if time.Since(since) < 2*g.cfg.Timeout {
		return errOutranked
	}
	return nil
}
