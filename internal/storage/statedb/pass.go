package statedb

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// errCrowded asks for a shorter window, as this one would take too much memory.
var errCrowded = errors.New("too many of a window's writes are to one page")

// pass makes a new tree from an old one. It is the only way in which keys change: blocks,
// windows of them, speculation, unwinding, imports and the sweep are all passes.
type pass struct {
	trees
	workers *workers
	sources [][]byte
	window  bool   // the edits are of more than one block
	height  uint64 // no edit is of a later block
	// Extents and stored nodes below these addresses are written again.
	extentFloor, pageFloor uint64
	prefetched             *prefetched // may be nil
	storeCopies            bool        // changed pages leave memory
	keepUndo               bool

	// What it has done.
	addedLeaves, loggedBytes, overflowBytes, copiedBytes atomic.Int64

	undoLeaves []*[]leaf // of each task, in path order
	mu         sync.Mutex
	undoMarks  []leaf
	err        error
}

// outcome is a new subtree, and its hash after the first block and each later one that writes to it.
type outcome struct {
	node    *node // nil after an error
	digests []digest
}

type digest struct {
	hash  chain.Hash
	block int32
	keys  count
}

// run applies sorted edits to a subtree.
func (p *pass) run(n *node, at proof.Prefix, edits []edit) (result outcome, err error) {
	p.visit(n, at, edits, func(_ *worker, o outcome) { result = o })
	p.workers.wait()
	return result, cmp.Or(p.flush(), p.err)
}

// undo returns what the edits have replaced.
func (p *pass) undo() (u reverseDiff) {
	total := 0
	for _, part := range p.undoLeaves {
		total += len(*part)
	}
	u.leaves = make([]leaf, 0, total)
	for _, part := range p.undoLeaves {
		u.leaves = append(u.leaves, *part...)
	}
	u.marks = p.undoMarks
	slices.SortFunc(u.marks, func(a, b leaf) int { return cmp.Compare(a.path.bits(), b.path.bits()) })
	return u
}

func (p *pass) fail(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.err = cmp.Or(p.err, err)
}

func (p *pass) addMarks(marks ...leaf) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.undoMarks = append(p.undoMarks, marks...)
}

// isDue says whether a subtree has anything to be written again.
func (p *pass) isDue(n *node) bool {
	return p.extentFloor|p.pageFloor != 0 && (n.oldest[extentLog] < p.extentFloor || n.oldest[pageLog] < p.pageFloor)
}

// visit cuts a subtree's work into tasks, and starts them in path order, so that what they
// write is nearly in that order too. Whichever ends last calls done.
func (p *pass) visit(old *node, at proof.Prefix, edits []edit, done func(*worker, outcome)) {
	if len(edits) > p.limits.taskEdits || p.isDue(old) && old.extentBytes > p.limits.taskBytes {
		n, err := p.load(old, at.Len)
		if err != nil {
			p.fail(err)
			return
		}
		if n.isInner() {
			p.fork(old, n, at, edits, done)
			return
		}
		if p.window && len(edits) > p.limits.crowdEdits {
			p.fail(errCrowded)
			return
		}
	}
	undo := new([]leaf)
	if p.keepUndo {
		*undo = make([]leaf, 0, len(edits))
		p.undoLeaves = append(p.undoLeaves, undo)
	}
	p.workers.start(at.Len == 0 || len(edits) == 0 && !p.isDue(old), func(w *worker) {
		o, err := w.runTask(p, old, at, edits, undo)
		if err != nil {
			p.fail(err)
			return
		}
		done(w, o)
	})
}

// fork visits the halves of n, which is old in memory.
func (p *pass) fork(old, n *node, at proof.Prefix, edits []edit, done func(*worker, outcome)) {
	if p.keepUndo && len(edits) > 0 && isMarked(at) {
		p.addMarks(markOf(old, at))
	}
	var parts [2]outcome
	var ended atomic.Int32
	for side, edits := range halves(edits, at) {
		p.visit(n.child[side], at.Child(side), edits, func(w *worker, o outcome) {
			parts[side] = o
			if ended.Add(1) < 2 {
				return
			}
			w.circuit.reset()
			t := w.join(w.timelineOf(parts[0].digests), w.timelineOf(parts[1].digests))
			w.run()
			next := p.newInner(parts[0].node, parts[1].node, at.Len)
			next.hash = w.hashOf(w.last(t))
			if old.stored {
				next = p.store(next, at.Len)
			}
			parts = [2]outcome{}
			done(w, outcome{next, w.digestsOf(t)})
		})
	}
}

// digestsOf takes a timeline out of a circuit that has run.
func (c *circuit) digestsOf(t timeline) []digest {
	list := append(make([]digest, 0, 1+t.to-t.from), digest{c.hashOf(t.first), 0, t.first.keys})
	for _, m := range c.moments[t.from:t.to] {
		list = append(list, digest{c.hashOf(m.cell), m.block, m.cell.keys})
	}
	return list
}

func (c *circuit) timelineOf(list []digest) timeline {
	t := timeline{first: c.given(&list[0].hash, list[0].keys), from: uint32(len(c.moments))}
	for i := 1; i < len(list); i++ {
		c.moments = append(c.moments, moment{list[i].block, c.given(&list[i].hash, list[i].keys)})
	}
	t.to = uint32(len(c.moments))
	return t
}
