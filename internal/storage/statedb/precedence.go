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
	applying     bool
	began, ended time.Time     // the turn of the blocks, and the last of them
	hurrying     int           // callers who are waiting for upkeep
	pressed      bool          // blocks will soon have to
	changed      chan struct{} // is closed when a wait may be over
}

func newPrecedence() *precedence { return &precedence{changed: make(chan struct{})} }

func (p *precedence) change(do func()) {
	if p != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		do()
		close(p.changed)
		p.changed = make(chan struct{})
	}
}

// take is called with the lock on changes.
func (p *precedence) take() (release func()) {
	p.change(func() {
		if p.applying = true; time.Since(p.ended) > 4*briefGap {
			p.began = time.Now()
		}
	})
	return func() { p.change(func() { p.applying, p.ended = false, time.Now() }) }
}

// hurry lets upkeep go at full speed while somebody waits for it.
func (p *precedence) hurry() (done func()) {
	p.change(func() { p.hurrying++ })
	return func() { p.change(func() { p.hurrying-- }) }
}

// press does so from one block to the next, if they would otherwise soon be waiting.
func (p *precedence) press(pressed bool) { p.change(func() { p.pressed = pressed }) }

func (p *precedence) isHurried() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.urgent()
}

// urgent is called with the lock.
func (p *precedence) urgent() bool { return p.hurrying > 0 || p.pressed }

// yield returns once no block is being applied, or blocks have had their turn. It must not be called amid one.
// It reports whether the next may come at any moment, and should find the disk free.
func (p *precedence) yield() (expected bool) {
	for p != nil {
		p.mu.Lock()
		applying, hurried, changed := p.applying, p.urgent(), p.changed
		left, gap := longestTurn-time.Since(p.began), time.Since(p.ended)
		p.mu.Unlock()
		switch {
		case !hurried && !applying && gap >= briefGap:
			return gap < longestGap
		case hurried || left <= 0:
			return false
		case !applying:
			left = min(left, briefGap-gap)
		}
		select {
		case <-changed:
		case <-time.After(left):
		}
	}
	return false
}
