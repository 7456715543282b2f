package group

import (
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// maxStallDoublings make stallLimit longer than bulkTimeout, beyond which no link could commit.
	maxStallDoublings = 3
	// queuedStalls times the limit is how long an entry may wait behind others that do commit. By then its caller has given up.
	queuedStalls = 4
	// backoffTime is for how long a resignation lengthens the limit, and bars its member from offers of the lead.
	backoffTime = time.Minute
)

// progress holds the rule that a leader commits or leaves. Heartbeats show only that it is alive, and Raft would keep one whose
// entries do not arrive. So a leader that has waited stallLimit for a commit resigns: it falls silent, and the others elect another.
//
// If every link or disk is that slow, no leader does better. So each resignation doubles the limit, and every
// member goes by the longest that it has heard of. Nothing here decides safety.
type progress struct {
	mu         sync.Mutex
	doublings  int       // this member's, until
	until      time.Time // which slow commits put off
	resignedAt time.Time
	limit      time.Duration // that it had then
	entries    uint64        // of its journal then
}

// wait is for the commit of an entry of the log.
type wait struct {
	index uint64
	took  time.Duration
}

// advance begins to wait for the next entry, if there is one, once the last has been committed.
func (w *wait) advance(committed, next, last uint64, elapsed time.Duration) {
	if w.took += elapsed; w.index <= committed {
		*w = wait{index: min(next, last)}
	}
}

// watchCommits times them by Raft's indexes, so that a new leader's first entries count too.
func (g *Group) watchCommits() {
	var oldest, newest wait
	for looked := time.Now(); g.pause(retryPause); {
		elapsed := min(time.Since(looked), 2*retryPause) // or else this process was paused
		looked = time.Now()
		if g.raft.State() != raft.Leader || g.progress.checkResigned() != nil {
			oldest, newest = wait{}, wait{}
			continue
		}
		committed, last := g.raft.CommitIndex(), g.raft.LastIndex()
		oldest.advance(committed, committed+1, last, elapsed)
		newest.advance(committed, last, last, elapsed)
		shared := 0
		for _, theirs := range *g.surveyor.heard.Load() {
			shared = max(shared, theirs.Doublings)
		}
		if g.progress.note(max(oldest.took, newest.took/queuedStalls), shared, g.Journal().State().End.Count) {
			g.cfg.Log.Warn("giving up the lead, since no majority saves this member's entries in time; check its links to the others, and their disks", "waited", newest.took.Round(time.Second))
		}
	}
}

// note takes how long a leader has been waiting, and the most doublings that any member has. It reports whether the leader resigns.
func (p *progress) note(waited time.Duration, shared int, entries uint64) bool {
	if waited <= stallLimit {
		return false
	}
	doublings := min(max(p.backoff(), shared), maxStallDoublings)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doublings, p.until = doublings, time.Now().Add(backoffTime)
	if waited <= stallLimit<<doublings {
		return false
	}
	p.resignedAt, p.limit, p.entries = time.Now(), stallLimit<<doublings, entries
	p.doublings = min(doublings+1, maxStallDoublings)
	return true
}

// backoff is how often this member has the limit doubled.
func (p *progress) backoff() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.until) {
		return 0
	}
	return p.doublings
}

// checkResigned fails for long enough that the others can elect one of themselves.
func (p *progress) checkResigned() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failWithin(stallLimit)
}

// checkRecovered fails after a resignation, until the journal has grown.
func (p *progress) checkRecovered(entries uint64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if entries > p.entries {
		return nil
	}
	return p.failWithin(backoffTime)
}

func (p *progress) failWithin(d time.Duration) error {
	if time.Since(p.resignedAt) >= d {
		return nil
	}
	return fmt.Errorf("it gave up the lead, since no majority had saved its entry within %s; check its links to the others, and their disks", p.limit)
}

// checkProgress comes before all that a leader sends.
func (c *core) checkProgress() error {
	if err := c.checkDisk(); err != nil {
		return err
	}
	return c.progress.checkResigned()
}
