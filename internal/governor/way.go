package governor

import (
	"sync"
	"time"
)

const (
	// Bulk data holds back for wayLinger after each live message, but for no more
	// than maxWay in any wayPeriod, whatever peers make the node send.
	wayLinger = 120 * time.Millisecond
	maxWay    = 400 * time.Millisecond
	wayPeriod = time.Second
	// wayBytesPerSecond goes on meanwhile. It is three times the growth of the
	// chain: a peer that gets no more than that has nothing to spare.
	wayBytesPerSecond = 1536 << 10
)

// RightOfWay holds back all of a node's governors while a new block leaves it.
// A block is gone before any of them could notice it.
type RightOfWay struct {
	mu           sync.Mutex
	since, until time.Time
}

// Sending notes a live message.
func (r *RightOfWay) Sending(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.since) >= wayPeriod {
		r.since = now
	}
	if now.Sub(r.since)+wayLinger <= maxWay {
		r.until = now.Add(wayLinger)
	}
}

func (r *RightOfWay) held(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now.Before(r.until)
}
