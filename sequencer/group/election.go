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
	*core
	recovery *recovery
	pace     pace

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
func (e *election) silentSince() time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	if contact := e.raft.LastContact(); contact.After(e.heardAt) {
		return contact
	}
	return e.heardAt
}

// watchSilence has Raft look at its timer when that is due, which it does whenever its timeout is shortened.
func (e *election) watchSilence() {
	for left := e.cfg.Timeout; e.pause(left); {
		if left = e.raft.ReloadableConfig().HeartbeatTimeout - time.Since(e.silentSince()); left > 0 {
			continue
		}
		if e.follows() {
			e.retime(func(c *raft.ReloadableConfig) { c.HeartbeatTimeout++ })
			e.retime(func(c *raft.ReloadableConfig) { c.HeartbeatTimeout-- })
		}
		left = e.cfg.Timeout
	}
}

func (e *election) retime(edit func(*raft.ReloadableConfig)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	config := e.raft.ReloadableConfig()
	edit(&config)
	config.ElectionTimeout = max(config.ElectionTimeout, config.HeartbeatTimeout)
	_ = e.raft.ReloadConfig(config) // it is valid
}

// allowElection sets how many times Config.Timeout an election may take, and gives Raft the present pace.
func (e *election) allowElection(timeouts uint64) {
	e.retime(func(c *raft.ReloadableConfig) {
		_, c.HeartbeatTimeout = e.timeouts()
		c.ElectionTimeout = max(time.Duration(min(timeouts, voteTimeouts))*e.cfg.Timeout, time.Duration(e.needed.Load()))
	})
}

// timeVote returns what to call once a vote has been granted. If that was too late for its round, as with slow
// disks or starved processors, later rounds get longer. A member that was only paused stretches them at most fourfold.
func (e *election) timeVote() (granted func()) {
	asked, allowed := time.Now(), e.raft.ReloadableConfig().ElectionTimeout
	return func() {
		if took := time.Since(asked); took > allowed {
			e.needed.Store(max(e.needed.Load(), int64(2*min(took, 2*allowed))))
		}
	}
}

// considerPreVote returns once Raft can answer a candidate, or fails if that is to yield. It waits until this
// member has heard its leader again or has missed it too, since a refusal costs the candidate a whole round.
func (e *election) considerPreVote(c candidate) error {
	since := e.silentSince()
	e.briefly(func() bool { return !e.follows() || e.silentSince() != since })
	own := candidate{e.store.last(), e.self.ID()}
	if e.recovery.allows(own.log) && e.ownRoster().voters().index(own.id) >= 0 {
		_ = e.rank(own)
	}
	return e.rank(c)
}

// rank notes a candidate, and fails if a better one stands in this first round.
func (e *election) rank(c candidate) error {
	since := e.silentSince()
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.favouredAt.Before(since) || !e.favourite.outranks(c) {
		e.favourite, e.favouredAt = c, time.Now()
	} else if time.Since(since) < 2*e.cfg.Timeout {
		return errOutranked
	}
	return nil
}
