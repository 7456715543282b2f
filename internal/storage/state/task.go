package state

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// task is one goroutine's share of an update. It walks a subtree from left to
// right, leaving for each part a timeline on one stack and new refs on another.
// Those are drafts until finish has done the hashing and the writing.
type task struct {
	*update
	timelines
	drafts  []draft
	placed  []placement // drafts that have their place in a page; children first
	owed    []owedQuarters
	changes []change // of refs whose pages are yet to be replaced

	space       scratch
	out, undone unfilled // for the tree's log and the undo log

	// What survey found, in the order in which visit comes to it.
	ahead                  fetcher
	pages                  []openedPage
	bucketsSeen, pagesSeen int
	waited                 bool // the reads took so long that they must have gone to the disk

	// Reused from one bucket to the next.
	old         bucket
	writes      []write
	level       []warming
	reverse     []write
	items       []item
	entries     []entry
	overwritten []overwritten

	divisible  bool // see weigh
	grown      growth
	movedBytes int64
	touched    uint8 // keeps the compiler from dropping the reads that warm a page
}

// draft is a ref that may lack its hash, and whose addresses may be relative
// to the task's records.
type draft struct {
	ref
	cell    cell
	pending pending
	kept    page // if set, the draft is these refs as they were
}

// pending is what finish has to do to a draft besides hashing it.
type pending uint8

const (
	needsAddress pending = 1 << iota
	needsUndoAddress
	needsEpoch    // of a new page, from its refs
	needsEviction // a new page that does not stay in memory
)

type placement struct {
	ref     *ref
	cell    cell
	pending pending
}

// unfilled is records with holes where hashes belong.
type unfilled struct {
	records
	holes []hole
}

type hole struct {
	offset int
	cell   cell
}

func (u *unfilled) reset() { u.records, u.holes = records{b: u.b[:0]}, u.holes[:0] }

// leaveHole appends room for a cell that has been asked for.
func (u *unfilled) leaveHole(c cell) {
	u.holes = append(u.holes, hole{len(u.b), c})
	u.b = append(u.b, make([]byte, len(chain.Hash{}))...)
}

func (u *unfilled) fill(hashes []chain.Hash) *records {
	for _, h := range u.holes {
		*(*chain.Hash)(u.b[h.offset:]) = hashes[h.cell]
	}
	return &u.records
}

// work reads all that the task needs, and then updates the subtree.
func (t *task) work(refs []ref, at position, handles []handle) error {
	if err := t.weigh(len(handles) * taskBytesPerWrite); err != nil {
		return err
	}
	t.writes = t.window.gather(t.writes, handles)
	writes, size := t.writes, 0
	for i := range writes {
		size += len(writes[i].key) + len(writes[i].value)
	}
	if t.keepUndo {
		size *= 2 // a value that the window overwrites is held again in an undo record
	}
	if err := t.weigh(size); err != nil {
		return err
	}
	if t.atTip() {
		t.warm(refs, at.depth, writes)
	}
	start := time.Now()
	if err := t.survey(refs, at.depth, writes); err != nil {
		return err
	}
	if err := t.ahead.run(t.tree, &t.space, t.weigh); err != nil {
		return err
	}
	if time.Since(start) > time.Duration(1+len(t.ahead.buckets))*missTime {
		t.waited = true
	}
	return t.visit(refs, at, writes)
}

// survey walks the subtree as visit will, to open its pages and list its buckets, so
// that the buckets can be read together.
func (t *task) survey(refs []ref, depth int, writes []write) error {
	if len(writes) == 0 && !t.sweepsAny(refs) {
		return nil
	}
	if err := t.weigh((len(t.pages) + len(t.ahead.buckets)) * taskBytesPerVisit); err != nil {
		return err
	}
	switch {
	case len(refs) == 1 && !refs[0].isPage:
		t.ahead.add(refs[0].at)
		return nil
	case len(refs) == 1:
		if refs[0].first == nil {
			t.scan.reach(refs[0].at)
		}
		p, err := t.openPage(&refs[0], &t.space)
		if err != nil {
			return err
		}
		t.pages, refs = append(t.pages, p), p.refs
		// In a window a page is seldom in a cache. This loop fetches all of its
		// lines at once, where the recursion would wait for each in turn.
		for i := range refs {
			t.touched += refs[i].depth
		}
	}
	left, right := halves(refs, depth)
	mid := leftward(writes, depth)
	if err := t.survey(left, depth+1, writes[:mid]); err != nil {
		return err
	}
	return t.survey(right, depth+1, writes[mid:])
}

// leftward counts the writes that turn left at a depth.
func leftward(writes []write, depth int) (n int) {
	for n < len(writes) && proof.Bit(&writes[n].path, depth) == 0 {
		n++
	}
	return n
}

// visit updates the subtree that refs tile.
func (t *task) visit(refs []ref, at position, writes []write) error {
	if len(writes) == 0 && !t.sweepsAny(refs) {
		t.keep(refs, at.depth)
		return nil
	}
	if len(refs) > 1 {
		left, right := halves(refs, at.depth)
		mid := leftward(writes, at.depth)
		if err := t.visit(left, at.child(0), writes[:mid]); err != nil {
			return err
		}
		if err := t.visit(right, at.child(1), writes[mid:]); err != nil {
			return err
		}
		t.merge()
		return nil
	}
	if refs[0].isPage {
		return t.visitPage(&refs[0], at, writes)
	}
	if err := t.visitBucket(&refs[0], at, writes); err != nil {
		return err
	}
	return t.weigh(len(t.out.b) + len(t.undone.b) + len(t.hashes)*taskBytesPerCell)
}

func (t *task) visitPage(old *ref, at position, writes []write) error {
	p, first := t.pages[t.pagesSeen], t.stackMark()
	t.pagesSeen++
	t.grown.buckets += p.lost.buckets
	t.grown.liveBytes += p.lost.liveBytes
	if len(p.refs) == pageSlots && t.resident.holds(at) {
		quarters, err := t.visitQuarters(old, p.refs, at, writes)
		if err != nil {
			return err
		}
		t.replacePage(old, p.undo, at, first, &quarters)
		return nil
	}
	if err := t.visit(p.refs, at, writes); err != nil {
		return err
	}
	t.replacePage(old, p.undo, at, first, nil)
	return nil
}

// stackMark is where a page's drafts and changes begin on the task's stacks.
type stackMark struct{ drafts, changes int }

func (t *task) stackMark() stackMark { return stackMark{len(t.drafts), len(t.changes)} }

// keep stacks a subtree that does not change.
func (t *task) keep(refs []ref, depth int) {
	m := t.fold(refs, depth)
	t.push(m.hash, m.keys)
	t.drafts = append(t.drafts, draft{kept: refs})
}

func (t *task) fold(refs []ref, depth int) moment {
	if len(refs) == 1 {
		return moment{beforehand, t.known(&refs[0].hash, refs[0].keys), refs[0].keys}
	}
	left, right := halves(refs, depth)
	return t.join(beforehand, t.fold(left, depth+1), t.fold(right, depth+1))
}

// adopt stacks what another task made.
func (t *task) adopt(o outcome) {
	t.starts = append(t.starts, len(t.moments))
	for i := range o.history {
		s := &o.history[i]
		t.moments = append(t.moments, moment{s.block, t.known(&s.hash, s.keys), s.keys})
	}
	for i := range o.changes {
		c := o.changes[i].change
		c.hash = t.given(&o.changes[i].hash)
		t.changes = append(t.changes, c)
	}
	t.drafts = append(t.drafts, draft{kept: o.refs})
}

// replacePage makes the drafts and changes from first on into the successor of a
// page, which continues an undo list. quarters may be nil.
func (t *task) replacePage(old *ref, undo link, at position, first stackMark, quarters *[4]cell) {
	t.top()[0] = moment{beforehand, t.known(&old.hash, old.keys), old.keys}
	t.makePage(draft{ref: ref{undo: undo}}, at, first, quarters)
	t.noteChanges(&at, true, beforehand)
}

func (t *task) makePage(d draft, at position, first stackMark, quarters *[4]cell) {
	t.addPageUndo(&d, first.changes)
	d.isPage = true
	d.hold(t.place(t.drafts[first.drafts:], quarters != nil))
	if quarters != nil {
		t.oweQuarters(&d.ref, quarters)
	}
	d.pending |= needsEpoch
	if !t.resident.holds(at) {
		d.pending |= needsEviction
	}
	t.drafts = t.drafts[:first.drafts]
	t.addDraft(d, at)
}

// addDraft stacks the ref of the subtree whose timeline is on top.
func (t *task) addDraft(d draft, at position) {
	latest := t.latest()
	d.depth, d.keys, d.cell = uint8(at.depth), latest.keys, latest.hash
	t.drafts = append(t.drafts, d)
}

// place copies drafts into a new page, and notes which of its refs finish must complete.
func (t *task) place(drafts []draft, withQuarters bool) []ref {
	var refs page
	if withQuarters {
		refs = newFullPage()
	} else {
		n := 0
		for i := range drafts {
			n += max(1, len(drafts[i].kept))
		}
		refs = make(page, 0, n)
	}
	for i := range drafts {
		d := &drafts[i]
		if d.kept != nil {
			refs = append(refs, d.kept...)
		} else {
			refs = append(refs, d.ref)
			t.want(d.cell)
			t.placed = append(t.placed, placement{&refs[len(refs)-1], d.cell, d.pending})
		}
	}
	return refs
}

// finish hashes, writes, and completes the drafts.
func (t *task) finish() (outcome, error) {
	out := outcome{t.place(t.drafts, false), make([]hashedMoment, len(t.moments)), make([]hashedChange, len(t.changes))}
	for _, m := range t.moments {
		t.want(m.hash)
	}
	t.compute()
	for i, m := range t.moments {
		out.history[i] = hashedMoment{t.hashes[m.hash], m.block, m.keys}
	}
	for i, c := range t.changes {
		out.changes[i] = hashedChange{c, t.hashes[c.hash]}
	}
	t.fillQuarters()
	base, err := t.tree.append(t.out.fill(t.hashes))
	if err != nil {
		return out, err
	}
	undoBase, err := t.undo.append(t.undone.fill(t.hashes))
	if err != nil {
		return out, err
	}
	t.grow(t.grown)
	t.update.movedBytes.Add(t.movedBytes)
	return out, t.evict(t.complete(base, undoBase))
}

// complete fills in the placed refs, and returns those of pages to evict.
func (t *task) complete(base, undoBase uint64) (leaving []*ref) {
	for _, p := range t.placed {
		r := p.ref
		r.hash = t.hashes[p.cell]
		if p.pending&needsAddress != 0 {
			r.at = r.at.from(base)
			r.epoch = r.epoch.older(epochOf(r.at))
		}
		if p.pending&needsUndoAddress != 0 {
			r.undo = r.undo.from(undoBase)
		}
		if p.pending&needsEpoch != 0 {
			// An evicted page's own record will lie beyond the log's present end.
			r.epoch = noEpoch
			if p.pending&needsEviction != 0 {
				r.epoch = epochAt(t.tree.end.Load())
			}
			for i := range r.held() {
				r.epoch = r.epoch.older(r.held()[i].epoch)
			}
		}
		if p.pending&needsEviction != 0 {
			leaving = append(leaving, r)
		}
	}
	return leaving
}

// evict moves pages from memory to the log, the deepest first because a page
// holds the addresses of those below it.
func (t *task) evict(leaving []*ref) error {
	slices.SortStableFunc(leaving, func(a, b *ref) int { return int(b.depth) - int(a.depth) })
	for len(leaving) > 0 {
		n := 1
		for n < len(leaving) && leaving[n].depth == leaving[0].depth {
			n++
		}
		if err := t.evictLevel(leaving[:n]); err != nil {
			return err
		}
		leaving = leaving[n:]
	}
	return nil
}

func (t *task) evictLevel(level []*ref) error {
	// Pages below may still be in memory from when the tree was smaller. Older
	// versions share them, so it is copies of them that are evicted.
	var stragglers []*ref
	for _, r := range level {
		for i := range r.held() {
			if below := &r.held()[i]; below.first != nil {
				below.hold(slices.Clone(below.held()))
				stragglers = append(stragglers, below)
			}
		}
	}
	if err := t.evict(stragglers); err != nil {
		return err
	}
	t.out.reset()
	for _, r := range level {
		r.at = r.held().encode(&t.out.records)
		r.hold(nil)
	}
	base, err := t.tree.append(&t.out.records)
	for _, r := range level {
		r.at = r.at.from(base)
		r.epoch = r.epoch.older(epochOf(r.at))
	}
	return err
}
