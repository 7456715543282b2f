package view

import (
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Picture is all that the View knows. It never changes once it is published.
type Picture struct {
	Status
	Keys     *chain.Genesis  // under the best rules record that has been verified, which may not be in force yet
	HasState bool            // at Head
	Recent   []*chain.Header // see stage.Head.Recent
	Seen     []time.Duration // when each of those was first seen, after the start
	Final    []blockstore.Run
	Unlinked []blockstore.Run // the final runs above a gap
	Start    uint64
	HeldBase chain.Ref // see history.History.HeldBase
	Kept     blockstore.Retention
	Applied  uint64 // the highest final block that the node has ever applied
	Doing    Doing
	// Deciding says that the node refuses only until one read, which is due, shows whether it may answer.
	Deciding bool
	// Patching says that damage to the state would be replaced at the head. Patches rises whenever some has been.
	Patching bool
	Patches  uint64

	Unconfirmed blockstore.Spans // heights in Final that are not served; see storage.Unconfirmed

	left       []*chain.Header // blocks that were on the head's chain, oldest departure first
	leftOnDisk []Line          // those that did not fit in left, or had left memory before they left the chain
	superseded chan struct{}   // closed once there is a later one; nil if readers never wait
}

// Doing is what is being done about the state, for the reason that a syncing node gives.
type Doing struct {
	Snapshot string // the step that a snapshot is at, or empty if there is none
	Repair   string // what a state that cannot be used is waiting for, or empty
	Spilling bool   // a batch too large for memory is being applied
}

// Freshness is the rules of package liveness that depend on when a reader asks. Any goroutine may call them.
type Freshness interface {
	Age(block, pace Sighting, now time.Time) time.Duration
	FinalAge(f FinalDates, now time.Time) time.Duration
	Staleness(s Status, now time.Time) Staleness
}

// Config is what a View reads from.
type Config struct {
	Store     storage.Store
	State     storage.State
	Genesis   *chain.Block // at height 0
	First     *chain.Block // nil unless the chain begins higher
	Start     time.Time
	Now       func() time.Time
	Freshness Freshness
	// StateHistory is how many blocks below the finalized one queries are answered at.
	StateHistory uint64
	// ScanTime is the longest that Held keeps one block's state. Zero is no limit.
	ScanTime time.Duration
	// Timeout starts the timer until which a reader may wait for the next picture. If
	// it is nil, none waits.
	Timeout func() <-chan time.Time
	// Wake, unless nil, has the stages take a turn. Only a reader that may wait calls it.
	Wake func()
	// Check applies the rules that need no state, on any goroutine.
	Check func(*chain.Block) error
}

// Writer is the stages' side of a View.
type Writer struct {
	view       *View
	recovered  sync.Once
	frozen     *Picture
	noted      []Line    // by NoteLeft, since the last picture
	notedAbove chain.Ref // the parent of the last of those
}

// NewWriter makes a View, which must not be used before the first Publish.
func NewWriter(c Config) *Writer {
	return &Writer{view: &View{store: c.Store, state: c.State, genesis: c.Genesis, first: c.First, config: c, recovered: make(chan struct{})}}
}

// View is the readers' side.
func (w *Writer) View() *View { return w.view }

// Latest is the picture that readers go by, or nil before the first. Any goroutine may call it.
func (w *Writer) Latest() *Picture { return w.view.latest.Load() }

// Publish replaces the latest picture, and wakes the readers that wait for a new one.
func (w *Writer) Publish(p *Picture) {
	if old := w.frozen; old != nil {
		p.Recent, p.Seen, p.Finalized, p.Head = old.Recent, old.Seen, old.Finalized, old.Head
		p.Base, p.Saved = old.Base, old.Saved
	}
	before := w.Latest()
	if before != nil {
		p.left, p.leftOnDisk = p.leftSince(before, w.noted)
		w.noted = nil
	}
	if w.view.config.Timeout != nil {
		p.superseded = make(chan struct{})
	}
	w.view.latest.Store(p)
	if before != nil && before.superseded != nil {
		close(before.superseded)
	}
}

// Freeze has later pictures repeat the latest one's head and saved heights, until Thaw.
// So a node that skips ahead does not report less than a restart would find.
func (w *Writer) Freeze() {
	w.view.holds.endForSkip()
	if w.frozen == nil {
		w.frozen = w.Latest()
	}
}

// Frozen is the picture that is being repeated, or nil.
func (w *Writer) Frozen() *Picture { return w.frozen }

// Thaw undoes Freeze.
func (w *Writer) Thaw() { w.frozen = nil }

// MarkRecovered closes View.Recovered, unless it has done so.
func (w *Writer) MarkRecovered() { w.recovered.Do(func() { close(w.view.recovered) }) }

// HasDamage reports whether TakeDamage would return any.
func (w *Writer) HasDamage() bool { return w.view.damage.Load() != nil }

// TakeDamage returns, once, the last damage that a reader has found, or nil.
func (w *Writer) TakeDamage() error {
	if err := w.view.damage.Swap(nil); err != nil {
		return *err
	}
	return nil
}
