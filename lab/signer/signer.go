// Package signer plays the sequencer and the settlement watcher of a scenario.
//
// What it signs depends only on the plan and on the calls that it gets, never
// on a clock, so several hosts that share the challenges can each run a copy and agree on every hash.
package signer

import (
	"crypto/sha256"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/segment"
)

// Roots computes state roots along one branch at a time.
type Roots interface {
	// Push applies a diff, and returns the root after it.
	Push(*chain.Diff) chain.Hash
	// Pop undoes the last Push that has not been undone.
	Pop()
	// Forget says that no more than so many Pops will come without a Push.
	Forget(keep int)
}

// BulkRoots is a Roots that is faster for many diffs at once.
type BulkRoots interface {
	Roots
	// PushAll calls seal with each root in turn, to learn the block that was made
	// of it. No Pop will go below the height final.
	PushAll(diffs []*chain.Diff, final uint64, seal func(i int, root chain.Hash) chain.Ref)
}

// Output is what to hand to the sequencer's node, in this order.
type Output struct {
	Blocks      []Signed
	Certificate *chain.Certificate // may be nil
	Early       []Early            // of the next block, in order of time
}

// Signed is a new block.
type Signed struct {
	*chain.Block
	// Segments are to be handed over right before the block.
	Segments  []*segment.Segment
	Bulk      bool // part of a branch that was signed at once
	Defective bool // breaks a rule by itself
	Streamed  bool // Segments are only its last
}

// Signer holds the keys and the recent blocks of every branch.
type Signer struct {
	refchain.Network

	plan  *scenario.Plan
	zero  time.Time
	rand  *rand.Rand
	roots Roots

	inGroup bool

	tip, final  *link
	rooted      *link // where roots stands
	abandoned   *link
	open        *attempt // the block that is being streamed, if any
	certificate *chain.Certificate
	challenge   chain.Challenge
	rivals      []*link // valid blocks that may beat the tip
	forks       uint64
	attempts    uint64

	halted, finalityHalted int // events in force
}

// link is a block in its branch. Parents are cut off a little below finality.
type link struct {
	*chain.Block
	parent  *link
	after   refchain.Workload
	invalid bool // itself or through an ancestor
}

// keptBelowFinality lets a branch fork below the finalized block, and a node
// that was down for a few blocks be handed them even when finality is instant.
const keptBelowFinality = 64

// New starts at genesis. Zero is the wall-clock time of the plan's time zero.
func New(plan *scenario.Plan, roots Roots, zero time.Time) *Signer {
	s := &Signer{Network: NetworkOf(plan), plan: plan, zero: zero, rand: plan.Rand("signer"), roots: roots, inGroup: plan.Signers() != nil}
	s.tip = &link{Block: s.Genesis.Block(), after: newWorkload(plan)}
	s.final, s.rooted = s.tip, s.tip
	return s
}

// Postpone moves time zero later, for a run that took long to make its history.
func (s *Signer) Postpone(zero time.Time) { s.zero = zero }

// Tip is the head of the chain that the signer builds on.
func (s *Signer) Tip() *chain.Header { return s.tip.Header }

// Certificate is the highest so far, or nil.
func (s *Signer) Certificate() *chain.Certificate { return s.certificate }

// Workload stands at the tip, and draws queries.
func (s *Signer) Workload() refchain.Workload { return s.tip.after }

func shapeOf(z scenario.Size) refchain.Shape {
	if z.Kind == scenario.HistoryBlock {
		return refchain.Shape{Writes: z.Writes, BodyBytes: int(z.Bytes) * 25 / 76, Bursty: true}
	}
	return refchain.Shape{Writes: z.Writes, Bytes: int(z.Bytes)}
}

// nextPayload moves a workload on by one block.
func (s *Signer) nextPayload(w *refchain.Workload, size scenario.Size) refchain.Payload {
	if size.Kind != scenario.RecordedBlock {
		return w.NextPayload(shapeOf(size))
	}
	w.Skip(refchain.Shape{})
	return refchain.Payload{Writes: s.plan.Chain.RecordedDiff(w.Height)}
}

// History signs the plan's history, which ends as the warm-up begins. Its
// blocks have no chunks. It must be run to its end before anything else.
func (s *Signer) History() iter.Seq[*chain.Block] {
	return func(yield func(*chain.Block) bool) {
		for s.tip.Header.Height < uint64(s.plan.Chain.HistoryBlocks()) {
			links := s.draftHistory()
			s.signHistory(links)
			for _, l := range links {
				if !yield(l.Block) {
					return
				}
			}
			s.finalize()
		}
	}
}

// draftHistory makes the payloads of the next batch of blocks.
func (s *Signer) draftHistory() (links []*link) {
	const batchBytes, batchBlocks = 128 << 20, 1 << 16
	var shapes []refchain.Shape
	c, w := s.plan.Chain, s.tip.after
	for i, bytes := int(s.tip.Header.Height), 0; i < c.HistoryBlocks() && bytes < batchBytes && len(links) < batchBlocks; i++ {
		size := scenario.SizeOf(c.History, i, s.rand.Float64())
		links, shapes = append(links, &link{Block: new(chain.Block), after: w}), append(shapes, shapeOf(size))
		w.Skip(shapeOf(size))
		bytes += int(size.Bytes)
	}
	onEveryCore(len(links), func(i int) { links[i].Body, links[i].Diff = links[i].after.Next(shapes[i]) })
	return links
}

// signHistory chains the drafts by hash, which needs no signature, and then
// signs them all at once.
func (s *Signer) signHistory(links []*link) {
	c := s.plan.Chain
	total, parent := uint64(c.HistoryBlocks()), s.tip.Header
	fields, diffs := make([]*chain.Fields, len(links)), make([]*chain.Diff, len(links))
	below, hash := &parent.Fields, parent.Hash()
	seal := func(i int, root chain.Hash) chain.Ref {
		fields[i] = s.childOf(below, hash, links[i].Block, -s.plan.Warmup-time.Duration(total-below.Height)*c.Interval)
		fields[i].StateRoot = root
		below, hash = fields[i], sha256.Sum256(fields[i].Raw())
		return chain.Ref{Height: below.Height, Hash: hash}
	}
	for i, l := range links {
		diffs[i] = l.Diff
	}
	if bulk, ok := s.roots.(BulkRoots); ok {
		bulk.PushAll(diffs, total-min(total, c.FinalityLag+keptBelowFinality), seal)
	}
	for i, diff := range diffs {
		if fields[i] == nil {
			seal(i, s.roots.Push(diff))
		}
	}
	onEveryCore(len(links), func(i int) { links[i].Header = fields[i].Sign(s.SequencerKey) })
	for _, l := range links {
		l.parent, s.tip = s.tip, l
	}
	s.rooted = s.tip
}

func onEveryCore(count int, do func(i int)) {
	var working sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for first := range cores {
		working.Go(func() {
			for i := first; i < count; i += cores {
				do(i)
			}
		})
	}
	working.Wait()
}

// Next signs the block that is due at a time, unless the sequencer is halted. If
// the chain is streamed, it also begins the following one. A block whose parent a
// reorg has replaced is dropped, and a whole one is signed in its place.
func (s *Signer) Next(at time.Duration) Output {
	open := s.open
	s.open = nil
	if s.halted > 0 {
		return Output{}
	}
	var signed Signed
	if open != nil && open.parent == s.tip {
		s.tip, signed = s.complete(open, at)
	} else {
		s.tip, signed = s.extend(s.tip, s.tip.after, at, 0, "")
	}
	out := Output{Blocks: []Signed{signed}, Certificate: s.finalize()}
	if s.plan.Chain.Stream {
		out.Early = s.begin(at)
	}
	return out
}

// Rewind forgets the block that is being streamed, and those above a height, which nobody may have seen.
func (s *Signer) Rewind(height uint64) {
	s.open = nil
	if tip := s.tip; height < tip.Header.Height {
		s.tip = tip.ancestor(height)
		s.rivals = slices.DeleteFunc(s.rivals, func(r *link) bool { return r == tip })
	}
}

// fields describes a link whose parent and payload are set, and moves the roots to it.
func (s *Signer) fields(l *link, at time.Duration) *chain.Fields {
	s.rootAt(l.parent)
	s.rooted = l
	fields := s.childOf(&l.parent.Header.Fields, l.parent.Header.Hash(), l.Block, at)
	fields.StateRoot = s.roots.Push(l.Diff)
	return fields
}

// childOf is the fields of a block, less its state root.
func (s *Signer) childOf(parent *chain.Fields, parentHash chain.Hash, b *chain.Block, at time.Duration) *chain.Fields {
	return &chain.Fields{
		Network: s.Genesis.Network(), Height: parent.Height + 1, Parent: parentHash,
		TimeMs: uint64(s.zero.Add(at).UnixMilli()), Weight: parent.Weight + 1 + s.rand.Uint64N(s.plan.Chain.MaxWeight),
		BodyHash: b.Body.Hash(), BodyLen: uint32(len(b.Body.Bytes())),
		DiffHash: b.Diff.Hash(), DiffLen: uint32(len(b.Diff.Bytes())),
	}
}

func (s *Signer) rootAt(to *link) {
	var path []*link
	for s.rooted != to {
		if s.rooted.Header.Height >= to.Header.Height {
			s.roots.Pop()
			s.rooted = s.rooted.parent
		} else {
			path, to = append(path, to), to.parent
		}
	}
	for _, l := range slices.Backward(path) {
		s.roots.Push(l.Diff)
		s.rooted = l
	}
}

// ancestor returns l's ancestor at a height, or the lowest that is still kept.
func (l *link) ancestor(height uint64) *link {
	for l.Header.Height > height && l.parent != nil {
		l = l.parent
	}
	return l
}

func (s *Signer) finalize() *chain.Certificate {
	height, lag := s.tip.Header.Height, s.plan.Chain.FinalityLag
	if s.finalityHalted > 0 || height <= s.final.Header.Height+lag {
		return nil
	}
	s.final = s.tip.ancestor(height - lag)
	s.certificate = chain.SignCertificate(s.Genesis.Network(), s.final.Header.Ref(), s.FinalityKey)
	s.rootAt(s.tip)
	oldest := s.final.ancestor(s.final.Header.Height - min(s.final.Header.Height, keptBelowFinality))
	oldest.parent = nil
	s.roots.Forget(int(height - oldest.Header.Height))
	return s.certificate
}

// Unheld lists, lowest first, the blocks of the tip's chain above the highest
// one that a node holds: what to hand again to a node that was down.
func (s *Signer) Unheld(holds func(chain.Ref) bool) (blocks []*chain.Block) {
	for l := s.tip; l != nil && l.Header.Height > 0 && !holds(l.Header.Ref()); l = l.parent {
		blocks = append(blocks, l.Block)
	}
	slices.Reverse(blocks)
	return blocks
}
