package statedb

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Damage whose hash is known is replaced at the head, which stays where it is, with its history.
//
// A page that has lost a bucket cannot be rewritten, so every later write to it is among its waiting leaves. The
// bucket's entries at any block since the page was written, under those leaves, therefore have the bucket's
// present hash. So it does not matter how far the head has moved since they were asked for, nor who sent them.
//
// A logged value is known by its leaf's hash, at the head or in history, and is written again as a valueCopy.

// Want asks for the entries under a prefix at a height. Those at a later one will do unless the lost keys have changed by then.
type Want struct {
	Prefix proof.Prefix
	Height uint64
}

// Part is said to be the entries under a prefix, encoded as in a diff. Nothing in it is trusted.
type Part struct {
	Prefix  proof.Prefix
	Entries []byte
}

// Supply is what a call of Patch is given.
type Supply struct {
	Parts []Part
	// Losing, unless nil, are the blocks from above Ancestor up to the head, if peers may have left those.
	// Nothing is then wanted above Ancestor, and their diffs make up for that.
	Losing   Blocks
	Ancestor uint64
	// Again has all that was found lost read once more. Finality or a reorg may have made it needless.
	Again bool
}

// Patched is the outcome of a call of Patch.
type Patched struct {
	Taken int // buckets and values that the parts have supplied
	Wants []Want
}

// Patchable reports, without waiting, that the store has met no damage that Patch cannot replace.
// It also says whether any has been met that Patch has yet to look into.
func (s *Store) Patchable() (patchable, news bool) {
	vs := s.versions
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return !vs.needsSalvage && vs.head.Importing == nil, len(vs.losses) > 0
}

// Patch looks into the damage that has been met since the last call, replaces what it can of that, and says what is still wanted.
// Once nothing is wanted, Damage is nil. A checkpoint begins at once. A Branch from before the call keeps the damage.
func (s *Store) Patch(from Supply) (result Patched, err error) {
	w, changed := s.writer, false
	err = w.locked(func(head *version, final uint64) error {
		if head.Importing != nil {
			return fmt.Errorf("%w: it is being imported, and cannot be patched", ErrCorrupt)
		}
		if head.History.Oldest < head.oldestGiven(final) { // or the scrub would go on reading history that no peer has
			w.publish(head, final, false)
		}
		p := patcher{Store: s, final: final, Supply: from, own: ownWrites{blocks: from.Losing}}
		if from.Losing == nil {
			p.Ancestor = head.Block.Height
		}
		err := p.run()
		for err == nil && p.own.readAsked(p.Parts) {
			p.Again = true
			err = p.run()
		}
		if result, changed = p.Patched, p.Taken > 0 || p.rewritten; changed {
			w.replaced.Store(true)
		}
		if err != nil || len(w.awaited) > 0 {
			return err
		}
		w.prefetched.Store(nil) // it may have the bytes of a read that has since come right
		if damage := s.versions.replacedAll(); damage != nil {
			w.mended.CompareAndSwap(nil, &damage)
		}
		return nil
	})
	if err != nil || !changed {
		return result, err
	}
	s.upkeep.wakeAll()
	if w.inline {
		err = s.Flush()
	}
	return result, err
}

// awaitedLoss is a loss that has been looked into.
type awaitedLoss struct {
	loss
	wants []Want
	// buckets are the entries of those that have been supplied, by address, until the page has all.
	buckets map[uint64][]byte
}

// patcher is one call of Patch. It holds the lock on changes.
type patcher struct {
	*Store
	Patched
	final uint64
	Supply
	queue     []*awaitedLoss
	seen      map[proof.Prefix]bool // the pages that this call has read
	own       ownWrites
	rewritten bool
}

func (p *patcher) run() error {
	w := p.writer
	p.queue, w.awaited, p.Wants, p.seen = w.awaited, nil, nil, map[proof.Prefix]bool{}
	known := map[loss]bool{}
	for _, a := range p.queue {
		known[a.loss] = true
	}
	for _, l := range p.versions.takeLosses() {
		if !known[l] {
			p.queue = append(p.queue, &awaitedLoss{loss: l})
		}
	}
	wanted := map[Want]bool{}
	for i := 0; i < len(p.queue); i++ {
		a := p.queue[i]
		if p.Again || len(a.wants) == 0 || slices.ContainsFunc(a.wants, p.isAnswered) {
			if err := p.examine(a); err != nil {
				return err
			}
		}
		// Losses that want the same are one, however many heights they were met at.
		before := len(p.Wants)
		for _, want := range a.wants {
			if !wanted[want] {
				p.Wants, wanted[want] = append(p.Wants, want), true
			}
		}
		if len(p.Wants) > before {
			w.awaited = append(w.awaited, a)
		}
		if (len(p.Wants) > maxLosses && !p.own.isAsked()) || len(w.copies.all()) > maxCopies {
			return fmt.Errorf("%w: too much of it is lost to be patched", ErrCorrupt)
		}
	}
	return nil
}

func (p *patcher) isAnswered(want Want) bool {
	return slices.ContainsFunc(p.Parts, func(part Part) bool { return part.Prefix == want.Prefix })
}

// examine replaces what it can of a loss, and sets its wants.
func (p *patcher) examine(a *awaitedLoss) error {
	a.wants = nil
	head := p.writer.tip()
	a.height = min(max(a.height, head.oldestGiven(p.final)), head.Block.Height)
	view, err := p.lookBack(head, a.height)
	if err != nil {
		return err
	}
	r := p.disk.newReader(view.past)
	defer r.release()
	_, err = r.candidates(head.root, 0, &a.path)
	if lost, ok := errors.AsType[*lostError](err); ok {
		err = p.replaceValues(a, lost.values, a.height)
	}
	if err != nil {
		return err
	}
	n, at, err := p.disk.aside().pageAlong(head.root, &a.path)
	if err != nil {
		return err
	}
	return p.replacePage(a, r, n, at)
}

// replaceValues writes again those of some lost values that the parts have, and wants the rest.
func (p *patcher) replaceValues(a *awaitedLoss, lost []leaf, height uint64) error {
	log := p.disk.logs[valueLog]
	var copies []valueCopy
	for _, l := range lost {
		want := Want{proof.Prefix{Bits: l.path.bits(), Len: proof.MaxPrefixBits}, min(height, p.Ancestor)}
		if raw := p.entryOf(&l, want.Prefix); raw != nil {
			copies = append(copies, valueCopy{l.address(log.end.Load()), log.append(raw)})
		} else {
			a.wants = append(a.wants, want)
		}
	}
	if err := log.flush(); err != nil || len(copies) == 0 {
		return err
	}
	p.disk.copies.add(copies, log.start())
	p.Taken += len(copies)
	return nil
}

// entryOf is nil unless the supply has the entry of a leaf, which lies under a prefix.
func (p *patcher) entryOf(l *leaf, at proof.Prefix) []byte {
	for _, part := range p.Parts {
		if !part.Prefix.Covers(at) {
			continue
		}
		for w := range chain.WritesOf(part.Entries) {
			if w.Value != nil && proof.LeafOf(w.Key, w.Value).Hash == l.hash {
				return w.Append(nil)
			}
		}
	}
	return p.own.entryOf(l)
}

// replacement is all the entries that a page's buckets had, or others that give its hash under its waiting leaves.
type replacement struct {
	at      proof.Prefix
	entries []byte
}

// replaces reports whether a subtree has the page that a pass is to replace.
func (p *pass) replaces(at proof.Prefix) bool {
	return p.replacement != nil && at.Covers(p.replacement.at)
}

// replacePage rewrites one of the head's pages if it has lost buckets, and all of them have been supplied.
func (p *patcher) replacePage(a *awaitedLoss, r *reader, n *node, at proof.Prefix) error {
	if p.seen[at] {
		return nil
	}
	p.seen[at] = true
	pg, head, damaged, before := page(n.data), p.writer.tip(), false, len(a.wants)
	var entries []byte
	for _, b := range bucketsOf(nil, n, at) {
		place := pg.wantBucket(int(b.index))
		own, supplied := a.buckets[place.at]
		if supplied = supplied && place.size > 0; !supplied {
			var lost []proof.Prefix
			var err error
			if own, lost, err = r.readSound(pg, int(b.index), b.at); err == nil {
				entries = append(entries, own...)
				continue
			} else if !isUnreadable(err) {
				return err
			}
			if own, supplied = p.bucketFrom(b, own, lost); supplied {
				a.keep(place.at, own)
				p.Taken++
			} else {
				// The lowest height that will do suits a peer that is behind. Others answer at their finalized block.
				a.wants = append(a.wants, Want{b.at, min(pg.height(), p.Ancestor)})
			}
		}
		entries, damaged = append(entries, own...), true
		p.suspectNeighbours(pg, place, at, a.height)
	}
	if !damaged {
		return nil
	}
	err := r.values.read(r.disk, &r.circuit, &r.space, nil, pg.waiting(), make([][]byte, len(pg.waiting())))
	if lost, ok := errors.AsType[*lostError](err); ok {
		err = p.replaceValues(a, lost.values, head.Block.Height)
	}
	if err != nil || len(a.wants) > before {
		return err
	}
	a.buckets, p.rewritten = nil, true
	return p.writer.rewriteWith(&replacement{at, entries}, p.final)
}

func (a *awaitedLoss) keep(address uint64, entries []byte) {
	if a.buckets == nil {
		a.buckets = map[uint64][]byte{}
	}
	a.buckets[address] = entries
}

// maxSectorBytes are what a disk loses at once.
const maxSectorBytes = 4096

// suspectNeighbours has the pages beside one looked into, if it has lost a bucket at that end of its extent.
// The sweep writes pages nearly in path order, so they may share the sector.
func (p *patcher) suspectNeighbours(pg page, lost want, at proof.Prefix, height uint64) {
	extent := pg.wantExtent()
	if lost.at-extent.at < maxSectorBytes {
		p.queue = append(p.queue, &awaitedLoss{loss: loss{pathAt(at.Bits - 1), height}})
	}
	if extent.size-int(lost.at-extent.at)-lost.size < maxSectorBytes {
		p.queue = append(p.queue, &awaitedLoss{loss: loss{pathAt(lastOf(at.Bits, at.Len) + 1), height}})
	}
}

// readSound returns the entries of a bucket's sound groups. If there are others, it says where they are, and why.
func (r *reader) readSound(pg page, index int, at proof.Prefix) (entries []byte, lost []proof.Prefix, damage error) {
	b, err := r.readBucket(pg, index, nil)
	if err != nil {
		return nil, []proof.Prefix{at}, err
	}
	first := at.Bits
	for i, g := range b.groups {
		own, err := r.group(&b, i)
		if entries = append(entries, own...); err != nil {
			lost, damage = append(lost, proof.Prefix{Bits: first, Len: g.depth}), cmp.Or(damage, err)
		}
		first = lastOf(first, g.depth) + 1
	}
	return entries, lost, damage
}

// bucketFrom adds what a part has under some prefixes to a bucket's sound entries. It reports whether any part then gives the bucket its hash.
func (p *patcher) bucketFrom(b part, sound []byte, lost []proof.Prefix) (entries []byte, ok bool) {
	for _, offered := range p.Parts {
		if offered.Prefix != b.at {
			continue
		}
		raws, hashes := map[path][]byte{}, map[path]chain.Hash{}
		put := func(w chain.Write, at *path) {
			if delete(hashes, *at); w.Value != nil {
				raws[*at], hashes[*at] = w.Append(nil), proof.LeafOf(w.Key, w.Value).Hash
			}
		}
		isLost := func(at *path) bool {
			return slices.ContainsFunc(lost, func(q proof.Prefix) bool { return q.Bits <= at.bits() && at.bits() <= lastOf(q.Bits, q.Len) })
		}
		for w := range chain.WritesOf(offered.Entries) {
			if at := pathOf(w.Key); isLost(at) {
				put(w, at)
			}
		}
		for at, w := range p.own.under(b.at) {
			if isLost(&at) {
				put(w, &at)
			}
		}
		for w := range chain.WritesOf(sound) {
			put(w, pathOf(w.Key))
		}
		for _, l := range b.leaves {
			delete(raws, l.path) // the hash says nothing of what lies under a waiting leaf
			if hashes[l.path] = l.hash; l.size() == 0 {
				delete(hashes, l.path)
			}
		}
		var leaves []proof.Leaf
		entries = nil
		for _, at := range slices.SortedFunc(maps.Keys(hashes), func(a, b path) int { return a.compare(&b) }) {
			l := proof.Leaf{Hash: hashes[at]}
			copy(l.Path[:], at[:])
			leaves, entries = append(leaves, l), append(entries, raws[at]...)
		}
		// Defence: what replaces a lost bucket has the hash that the node knows for it.
		if proof.SubtreeHash(leaves, int(b.at.Len)) == page(b.node.data).buckets()[b.index].hash {
			return entries, true
		}
	}
	return nil, false
}

// rewriteWith sweeps one of the head's pages, from a replacement for its buckets.
func (w *writer) rewriteWith(r *replacement, final uint64) error {
	head := w.tip()
	p := w.newPass(head, head.Block.Height, nil)
	p.replacement, p.keepSplits, w.speculation = r, head.oldestGiven(final) < head.Block.Height, nil
	v, _, err := w.derive(head, p, nil, 0)
	if err != nil {
		return err
	}
	if v.root.hash != head.root.hash {
		return wrongHash(r.at)
	}
	w.publish(v, final, true) // as a switch, since the head's ancestors have the old buckets
	return nil
}
