package statedb

import (
	"sync"
	"time"
)

const (
	// A block comes in parts, with at most briefGap between two.
	briefGap = time.Millisecond
	// Blocks that leave no gap for longestTurn are a backlog, which has to share the disk.
	longestTurn = 200 * time.Millisecond
	// After longestGap the chain is taken to be quiet, or the node to be replaying it.
	longestGap = 5 * time.Second
)

// precedence keeps upkeep off the disk while a block is being applied. Upkeep asks before each megabyte or so,
// and so its bursts, which grow with the state, are spread over the gaps between blocks. The nil one never waits.
type precedence struct {
	mu           sync.Mutex
	done         chan struct{} // nil unless a block is being applied
	began, ended time.Time     // the turn of the blocks, and the last of them
}

// take is called with the lock on changes.
func (p *precedence) take() (release func()) {
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done = make(chan struct{}); time.Since(p.ended) > 4*briefGap {
		p.began = time.Now()
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		close(p.done)
		p.done, p.ended = nil, time.Now()
	}
}

// yield returns once no block is being applied, or blocks have had their turn. It must not be called amid one.
// It reports whether the next may come at any moment, and should find the disk free.
func (p *precedence) yield() (expected bool) {
	for p != nil {
		p.mu.Lock()
		done, left, gap := p.done, longestTurn-time.Since(p.began), time.Since(p.ended)
		p.mu.Unlock()
		switch {
		case done == nil && gap >= briefGap:
			return gap < longestGap
		case left <= 0:
			return false
		case done == nil:
			time.Sleep(briefGap - gap)
		default:
			select {
			case <-done:
			case <-time.After(left):
			}
		}
	}
	return false
}
