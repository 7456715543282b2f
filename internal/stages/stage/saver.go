package stage

import (
	"fmt"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// The saver is how a block is saved.
//
// Put queues parts of a block. Whatever is queued during one commit goes into the next,
// so many arrivals share one fsync. The stages' progress is written in the same commit
// as the headers that it names. A part counts as saved, and listeners hear of it, only
// once that commit has returned.
//
// cursor.go follows how far each stage is saved, barrier.go lets a stage wait until what
// it knows is saved, and compact.go lets the store drop what is no longer kept.

const (
	// lingerTime is how long a lone header or certificate waits to share the
	// fsync of a payload. Saved at once, it would often make that payload wait.
	lingerTime = 750 * time.Millisecond
	// maxUnsavedAge is when a slow disk pauses downloads, however little is unsaved.
	// The fetcher bounds the answers that are then on their way; see Unsaved.
	maxUnsavedAge = time.Second
	// maxTrickleBytes of fetched headers are too few to be worth a pause.
	maxTrickleBytes = 128 * chain.HeaderBytes
	// inFlightBytes is more than can have been asked for when downloads pause.
	// Only what arrives beyond that is dropped.
	inFlightBytes = 256 << 20
)

// Saver owns all writes to the block store.
//
// Invariants: at most one commit is under way. Durable, and the Saved parts in the
// blocks' notes, grow only when a commit has succeeded.
type Saver struct {
	loop        *Loop
	store       storage.Store
	tree        *Tree
	memoryBytes int

	next   batch
	linger machine.Timer // nil unless next is waiting for a payload to join it

	committing  *batch // nil unless a commit is under way
	lastBarrier Barrier

	reservedBytes  int                           // see Reserve
	unsavedOutside int                           // puts for blocks that are not in the tree
	spare          func([]chain.Ref) []chain.Ref // see Spare
	spared         []chain.Ref
	durable        blockstore.Progress
	counters       SaverCounters

	headers, bodies, diffs cursor
	detachedHeight         uint64
	compaction             compaction
	pruner                 Pruner // nil until PruneWith
}

// batch is what one commit writes.
type batch struct {
	blockstore.Batch
	nodes      []*Node // of each Put; nil for a block that is not in the tree
	bytes      int
	oldBytes   int // of headers that are neither the newest nor saved again with a mark, and so were asked for
	progressed bool
	urgent     bool
	hurriedAt  time.Time // when it became urgent
	spare      func([]chain.Ref) []chain.Ref
	spared     []chain.Ref // of Discards, by its job
	written    bool        // set by its job
	err        error       // likewise
}

func (b *batch) empty() bool { return len(b.Puts) == 0 && !b.progressed }

// trickle reports that the batch has little but new headers, marks and the progress, which come however long downloads pause.
func (b *batch) trickle() bool {
	hasPayload := func(p blockstore.Put) bool { return p.Parts&blockstore.Payload != 0 }
	return b.oldBytes <= maxTrickleBytes && !slices.ContainsFunc(b.Puts, hasPayload)
}

// SaverCounters count since the start.
type SaverCounters struct{ Headers, PayloadBytes, Commits uint64 }

// NewSaver starts from the progress that is on disk. Downloads pause while memoryBytes wait to be saved.
func NewSaver(l *Loop, store storage.Store, tree *Tree, durable blockstore.Progress, memoryBytes int) *Saver {
	return &Saver{
		loop: l, store: store, tree: tree, memoryBytes: memoryBytes, durable: durable,
		headers: cursor{part: blockstore.Header},
		bodies:  cursor{part: blockstore.Body},
		diffs:   cursor{part: blockstore.Diff},
	}
}

// Size is the bytes that a put carries.
func Size(p blockstore.Put) (bytes int) {
	if p.Parts.Has(blockstore.Header) {
		bytes += chain.HeaderBytes
	}
	if p.Body != nil {
		bytes += len(p.Body.Bytes())
	}
	if p.Diff != nil {
		bytes += len(p.Diff.Bytes())
	}
	return bytes
}

// Put queues parts of a block. The node is nil for a block that is not in the tree.
func (s *Saver) Put(n *Node, p blockstore.Put) {
	s.next.Puts = append(s.next.Puts, p)
	s.next.nodes = append(s.next.nodes, n)
	s.next.bytes += Size(p)
	if n == nil || (n != s.tree.Heaviest() && !n.Notes.Held().Has(blockstore.Header)) {
		s.next.oldBytes += Size(p)
	}
	if n == nil || p.Parts&blockstore.Payload != 0 {
		s.Hurry()
	}
	if n == nil {
		s.unsavedOutside++
	} else {
		n.Notes.Hold(p.Parts)
	}
}

// Discard has the next commit delete blocks that finality has ruled out.
func (s *Saver) Discard(blocks ...chain.Ref) { s.next.Discards = append(s.next.Discards, blocks...) }

// Spare has commits put off the deletion of the blocks that a function picks, until it is called with nil. The function runs in their jobs.
func (s *Saver) Spare(pick func(discards []chain.Ref) []chain.Ref) {
	if s.spare = pick; pick == nil && len(s.spared) > 0 {
		s.Discard(s.spared...)
		s.SaveProgress() // as deletions alone wait for some other commit
		s.spared = nil
	}
}

// SaveProgress has the next commit write the stages' progress.
func (s *Saver) SaveProgress() { s.next.progressed = true }

// Hurry has the next commit start without lingering.
func (s *Saver) Hurry() {
	if !s.next.urgent {
		s.next.urgent, s.next.hurriedAt = true, s.loop.Now()
	}
}

// HurryQueued is Hurry if anything is lingering, and reports whether it was.
func (s *Saver) HurryQueued() bool {
	lingering := !s.next.empty() && !s.next.urgent
	if lingering {
		s.Hurry()
	}
	return lingering
}

// Flush is Hurry, and returns the count of commits at which all that is queued will be saved.
func (s *Saver) Flush() uint64 {
	s.Hurry()
	if s.Committing() {
		return s.counters.Commits + 2
	}
	return s.counters.Commits + 1
}

// Due reports whether Commit should be called now. If the batch can wait, it sets a timer.
func (s *Saver) Due() bool {
	switch {
	case s.Committing():
		return false
	case s.next.urgent:
		return true
	case !s.next.empty() && s.linger == nil:
		s.linger = s.loop.After(lingerTime, func() {
			s.linger = nil
			if !s.next.empty() {
				s.Hurry()
			}
		})
	}
	return false
}

// Commit writes what is queued, with the progress if that has changed, and calls
// done once it is durable. The progress must not be changed afterwards.
func (s *Saver) Commit(progress blockstore.Progress, done func()) {
	if s.linger != nil {
		s.linger.Stop()
		s.linger = nil
	}
	b := s.takeNext(progress)
	if s.pruner != nil && s.pruner.KeepsReserve() {
		b.Keep = new(s.needed(progress.Kept))
	}
	s.committing = b
	if b.trickle() {
		// If its wait for the last commit counted, a slow disk would be Busy for as long as the chain grows.
		b.hurriedAt = s.loop.Now()
	}
	var err error
	s.loop.Do(machine.Save, machine.Cost{SavedBytes: b.bytes, Fsyncs: 3}, func() { err = s.write(b) }, func() {
		s.committing = nil
		if err != nil {
			s.loop.Fail(err)
			return
		}
		s.committed(b)
		s.spared = append(s.spared, b.spared...)
		done()
		s.FindDetachedHeaders()
	})
}

// takeNext ends the batch that is being gathered.
func (s *Saver) takeNext(progress blockstore.Progress) *batch {
	b := s.next
	s.next, b.spare = batch{}, s.spare
	if b.progressed || progress.Kept != s.durable.Kept || !progress.HighWater.Equal(s.durable.HighWater) {
		b.Progress = &progress
	}
	return &b
}

// write commits a batch, or says what came of that if it has been tried.
func (s *Saver) write(b *batch) error {
	if !b.written {
		b.written = true
		if b.spare != nil && len(b.Discards) > 0 {
			b.spared = b.spare(b.Discards)
			b.Discards = slices.DeleteFunc(b.Discards, func(block chain.Ref) bool { return slices.Contains(b.spared, block) })
		}
		if err := s.store.Commit(&b.Batch); err != nil {
			b.err = fmt.Errorf("saving blocks: %w", err)
		}
	}
	return b.err
}

// Drain writes what is still queued, and blocks while it does. It is for a clean stop,
// once the loop has stopped and its jobs have ended or been dropped. It also reports a commit that failed during the stop.
func (s *Saver) Drain(progress blockstore.Progress) error {
	if b := s.committing; b != nil {
		if err := s.write(b); err != nil {
			return err
		}
	}
	if progress.Applied > s.durable.Applied { // which rises with no commit of its own
		s.next.progressed = true
	}
	if s.next.empty() {
		return nil
	}
	return s.write(s.takeNext(progress))
}

func (s *Saver) committed(b *batch) {
	s.counters.Commits++
	s.compaction.savedBytes += b.bytes
	for i, p := range b.Puts {
		s.saved(b.nodes[i], p)
	}
	if b.Progress == nil {
		return
	}
	if c := b.Progress.Certificate; c != s.durable.Certificate {
		s.loop.NotifyCertified(c)
	}
	s.durable = *b.Progress
}

func (s *Saver) saved(n *Node, p blockstore.Put) {
	if p.Parts.Has(blockstore.Header) {
		s.counters.Headers++
	} else {
		s.counters.PayloadBytes += uint64(Size(p))
	}
	if n == nil {
		s.unsavedOutside--
		s.compaction.savedBytes += markBytes
		return
	}
	n.Notes.MarkSaved(p.Parts)
	if p.Parts&blockstore.Payload != 0 && n.Notes.Saved().Has(blockstore.Whole) {
		s.loop.NotifySaved(p.Header)
	}
}

// Durable is the progress as it was last saved. Its slices must not be changed.
func (s *Saver) Durable() blockstore.Progress { return s.durable }

// Latest is Durable as it will be once the commit that is under way, if any, has returned.
func (s *Saver) Latest() blockstore.Progress {
	if s.Committing() && s.committing.Progress != nil {
		return *s.committing.Progress
	}
	return s.durable
}

// FinalRun is the saved run of final headers that the state builds on.
func (s *Saver) FinalRun() blockstore.Run { return s.durable.Final[0] }

// Counters reports what has been saved since the start.
func (s *Saver) Counters() SaverCounters { return s.counters }

// Committing reports whether a commit is under way.
func (s *Saver) Committing() bool { return s.committing != nil }

// SavingOutsideTree reports whether anything is on its way to disk for a block that is not in the tree.
func (s *Saver) SavingOutsideTree() bool { return s.unsavedOutside > 0 }

// Reserve counts downloaded bytes that wait in memory for some other job, until Release.
func (s *Saver) Reserve(bytes int) { s.reservedBytes += bytes }

// Release undoes Reserve.
func (s *Saver) Release(bytes int) { s.reservedBytes -= bytes }

func (s *Saver) bytesInMemory() int {
	bytes := s.next.bytes + s.reservedBytes
	if s.Committing() {
		bytes += s.committing.bytes
	}
	return bytes
}

// Unsaved is the bytes that a power cut would lose, and how long the oldest have waited for the disk.
func (s *Saver) Unsaved() (bytes int, wait time.Duration) {
	if !s.Committing() {
		return s.next.bytes, 0
	}
	return s.next.bytes + s.committing.bytes, s.loop.Now().Sub(s.committing.hurriedAt)
}

// Busy reports that saving has fallen behind, so that no more should be asked for.
func (s *Saver) Busy() bool {
	// A block's worth of the commit is not counted. Otherwise a budget of about a
	// block would have the download and the disk take turns.
	spared := 0
	if s.Committing() {
		spared = min(s.committing.bytes, chain.MaxPayloadBytes)
	}
	return s.StalledFor(maxUnsavedAge) || s.bytesInMemory()-spared >= s.memoryBytes
}

// StalledFor reports whether the commit that is under way has been awaited for longer than d.
func (s *Saver) StalledFor(d time.Duration) bool {
	return s.Committing() && s.loop.Now().Sub(s.committing.hurriedAt) > d
}

// Full reports that more has arrived since Busy turned true than can have been asked for.
// Further payloads are then dropped, except at the tip.
func (s *Saver) Full() bool { return s.bytesInMemory() >= s.memoryBytes+inFlightBytes }
