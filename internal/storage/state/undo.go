package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Every ref heads a list of undo records, newest first, one for each block
// above finality that wrote to its subtree. A bucket's record holds the entries
// as they were before, and a page's the hashes. A link alone shows whether its
// record is of a block after a given one (undoindex.go). So the past needs no
// index, and no memory.
//
// A bucket is split by the first block of a window that writes to it, far enough
// to be within its limits at every height of the window. That block's record
// lists all that the bucket had before, and everything that the bucket splits
// into inherits the list. An entry that the block left alone is listed only by its
// path, or one small write could cost 64 KiB of undo. So the past of a bucket is the
// list of any one of its descendants, together with those of the descendants that
// such entries have gone to. No record is larger than a bucket, and whoever follows
// a list holds no more than two buckets at a time.

// link is an undo record's offset. Its low bits are the place of its block in the window.
// Zero ends a list.
type link uint64

const (
	placeBits = 12
	// maxUndoBlocks bounds a window above finality. It is several times the usual lag.
	maxUndoBlocks = 1 << placeBits
	// backwards marks a link on disk whose offset counts back from the record that
	// holds it. A task does not know where in the log its records will lie.
	backwards link = 1 << 63
	// undoHintBytes fetches nearly any record in one read.
	undoHintBytes = 640
)

func linkTo(offset uint64, place int32) link { return link(offset<<placeBits | uint64(place)) }

func (l link) offset() uint64 { return uint64(l &^ backwards >> placeBits) }
func (l link) place() int32   { return int32(l & (1<<placeBits - 1)) }

// from turns a link within a run of records into one in the log, once the run has been appended at base.
func (l link) from(base uint64) link { return l + link(base<<placeBits) }

func readUndo(undo *log, at link, space *scratch) (older link, body []byte, err error) {
	record, err := undo.read(addressOf(at.offset(), undoHintBytes), space)
	if err != nil {
		return 0, nil, err
	}
	older = link(le.Uint64(record))
	if older&backwards != 0 {
		older = linkTo(at.offset()-older.offset(), older.place())
	}
	return older, record[8:], nil
}

// walkUndo visits the records of a list that lie beyond a mark, and returns
// the first that does not. A body is valid only during its visit.
func walkUndo(undo *log, at link, m mark, visit func(body []byte)) (_ link, err error) {
	if !m.precedes(at) {
		return at, nil
	}
	space := spaces.Get().(*scratch)
	defer spaces.Put(space)
	for m.precedes(at) {
		var body []byte
		space.reset()
		at, body, err = readUndo(undo, at, space)
		if err != nil {
			return 0, err
		}
		visit(body)
	}
	return at, nil
}

// beginUndo starts the next record of a draft's list, which is for the block at a place.
func (t *task) beginUndo(d *draft, place int32) {
	t.undone.begin()
	here, older := uint64(t.undone.start), d.undo
	if d.pending&needsUndoAddress != 0 {
		older = backwards | linkTo(here-older.offset(), older.place())
	}
	t.undone.b = le.AppendUint64(t.undone.b, uint64(older))
	d.undo, d.pending = linkTo(here, place), d.pending|needsUndoAddress
}

// overwritten is an entry as it was before a block wrote to it.
type overwritten struct {
	block int32
	entry
}

// A bucket's undo record begins with one of these bytes.
const (
	// The entries that a block wrote to follow.
	overwrittenEntries = iota
	// A block split the bucket. A count and so many paths follow, of entries that it left
	// alone, and then all the other entries.
	allEntries
)

const (
	pathBytes = len(chain.Hash{})
	// maxCopiedBytes is the largest entry that a split copies though it is unchanged.
	// Its path would save too little for the reading that it costs.
	maxCopiedBytes = 2 * pathBytes
)

// cutBucketUndo takes a record apart.
func cutBucketUndo(body []byte) (split bool, unchanged []chain.Hash, entries []byte) {
	if body[0] == overwrittenEntries {
		return false, nil, body[1:]
	}
	unchanged, body = make([]chain.Hash, body[1]), body[2:]
	for i := range unchanged {
		unchanged[i], body = chain.Hash(body), body[pathBytes:]
	}
	return true, unchanged, body
}

// addBucketUndo adds a record to a bucket's list for each block after since that changed it.
func (t *task) addBucketUndo(d *draft, items []item, since int32) {
	if !t.keepUndo {
		return
	}
	all := t.overwritten[:0]
	for i := range items {
		before := items[i].before
		for j := range items[i].writes {
			w := &items[i].writes[j]
			if w.block > since && (before.value != nil || w.value != nil) {
				all = append(all, overwritten{w.block, before})
			}
			before = w.entry
		}
	}
	slices.SortFunc(all, func(a, b overwritten) int { return cmp.Compare(a.block, b.block) })
	t.overwritten = all
	for len(all) > 0 {
		block := all[0].block
		t.beginUndo(d, block)
		t.undone.b = append(t.undone.b, overwrittenEntries)
		for ; len(all) > 0 && all[0].block == block; all = all[1:] {
			t.undone.b = appendEntry(t.undone.b, all[0].entry)
		}
		t.undone.end()
	}
}

// addSplitUndo adds the record of the block that splits a bucket, given all its items.
func (t *task) addSplitUndo(d *draft, block int32, items []item) {
	if !t.keepUndo {
		return
	}
	t.beginUndo(d, block)
	listed := func(it *item) bool {
		return it.before.size() > maxCopiedBytes && (len(it.writes) == 0 || it.writes[0].block > block)
	}
	t.undone.b = append(t.undone.b, allEntries, 0)
	count := len(t.undone.b) - 1
	for i := range items {
		if listed(&items[i]) {
			t.undone.b = append(t.undone.b, items[i].path[:]...)
			t.undone.b[count]++
		}
	}
	for i := range items {
		if items[i].before.value != nil && !listed(&items[i]) {
			t.undone.b = appendEntry(t.undone.b, items[i].before)
		}
	}
	t.undone.end()
}

// pastBucket is a bucket on its way back along its undo list.
type pastBucket struct {
	entries []entry
	// elsewhere are the paths of further entries, which a split has moved to other buckets.
	elsewhere []chain.Hash
}

// undo takes the bucket back over one record.
func (b *pastBucket) undo(body []byte) {
	split, unchanged, before := cutBucketUndo(body)
	if split {
		after := b.entries
		b.entries, b.elsewhere = after[:0], unchanged
		for _, e := range after {
			if b.found(e.key) {
				b.entries = append(b.entries, e)
			}
		}
	}
	for len(before) > 0 {
		var e entry
		e, before = cutEntry(before)
		if i := indexOfKey(b.entries, e.key); i >= 0 {
			b.entries = slices.Delete(b.entries, i, i+1)
		}
		b.found(e.key)
		if e.value != nil {
			b.add(e)
		}
	}
}

func (b *pastBucket) add(e entry) {
	b.entries = append(b.entries, entry{bytes.Clone(e.key), bytes.Clone(e.value)})
}

// found takes a key off the list of those that are elsewhere, and says whether it was on it.
func (b *pastBucket) found(key []byte) bool {
	if len(b.elsewhere) == 0 {
		return false
	}
	i := slices.Index(b.elsewhere, proof.PathOf(key))
	if i >= 0 {
		b.elsewhere = slices.Delete(b.elsewhere, i, i+1)
	}
	return i >= 0
}

// entriesAt takes the entries of a tree's bucket back to a mark, in place, and returns the
// undo record that was then its newest. If the bucket has been split off since,
// they are the entries of the one that it came from.
func (d *disk) entriesAt(root *ref, entries []entry, newest link, m mark) ([]entry, link, error) {
	b := pastBucket{entries: entries}
	older, err := walkUndo(d.undo, newest, m, b.undo)
	for err == nil && len(b.elsewhere) > 0 {
		err = d.bringBack(&b, root, b.elsewhere[0], m)
	}
	return b.entries, older, err
}

// bringBack adds to a bucket the entries that have gone to the bucket along a path.
func (d *disk) bringBack(b *pastBucket, root *ref, path chain.Hash, m mark) error {
	space := spaces.Get().(*scratch)
	defer spaces.Put(space)
	space.reset()
	r, err := bucketAlong(d.tree, root, &path, space)
	if err != nil {
		return err
	}
	records, err := readBuckets(d.tree, []address{r.at}, space)
	if err != nil {
		return err
	}
	var now bucket
	now.decode(&records[0])
	other := pastBucket{entries: now.entries(nil)}
	if _, err := walkUndo(d.undo, r.undo, m, other.undo); err != nil {
		return err
	}
	for _, e := range other.entries {
		if b.found(e.key) {
			b.add(e)
		}
	}
	if slices.Contains(b.elsewhere, path) {
		return corrupt("an undo record in %s lists the path %s, which the tree does not have", d.undo.dir, path)
	}
	return nil
}

// valueAt returns a key's value at a mark, if its bucket's list has it. The first block
// after the mark to write the key recorded it, and one that split the bucket may have.
func valueAt(undo *log, key []byte, path *chain.Hash, newest link, m mark) (value []byte, recorded bool, err error) {
	_, err = walkUndo(undo, newest, m, func(body []byte) {
		split, unchanged, entries := cutBucketUndo(body)
		before, found := findEntry(entries, key)
		if found || (split && !slices.Contains(unchanged, *path)) {
			value, recorded = bytes.Clone(before), true
		}
	})
	return value, recorded, err
}

// A page's undo record has, for each ref that changed, a byte with its first
// slot, population and kind, then its depth and its hash.
const (
	pageUndoBytes = 1 + 1 + 32
	pageTag       = 0x80
)

// change is a ref as it was before a block wrote to it, until its page records that.
type change struct {
	block      int32
	tag, depth uint8
	hash       cell
}

// hashedChange is a change outside a circuit.
type hashedChange struct {
	change
	hash chain.Hash
}

// noteChanges stacks the changes that the blocks after since made to the ref whose
// timeline is on top.
func (t *task) noteChanges(at *position, isPage bool, since int32) {
	if !t.keepUndo {
		return
	}
	timeline := t.top()
	for i, m := range timeline[1:] {
		if m.block > since {
			t.noteChange(at, isPage, m.block, timeline[i])
		}
	}
}

// noteChange stacks what a ref was before a block.
func (t *task) noteChange(at *position, isPage bool, block int32, before moment) {
	if !t.keepUndo || at.depth == 0 {
		return
	}
	tag := uint8(bitsAt(&at.path, (at.depth-1)/pageBits*pageBits, pageBits)) | uint8(before.keys)<<pageBits
	if isPage {
		tag |= pageTag
	}
	t.want(before.hash)
	t.changes = append(t.changes, change{block, tag, uint8(at.depth), before.hash})
}

// addPageUndo takes the changes from first on, and adds a record to a page's list
// for each of their blocks.
func (t *task) addPageUndo(d *draft, first int) {
	all := t.changes[first:]
	slices.SortStableFunc(all, func(a, b change) int { return cmp.Compare(a.block, b.block) })
	t.changes = t.changes[:first]
	for len(all) > 0 {
		block := all[0].block
		t.beginUndo(d, block)
		for ; len(all) > 0 && all[0].block == block; all = all[1:] {
			t.undone.b = append(t.undone.b, all[0].tag, all[0].depth)
			t.undone.leaveHole(all[0].hash)
		}
		t.undone.end()
	}
}

// refsAt returns the hashes and the shape that a page had at a mark, and the
// undo record that was then its newest.
func refsAt(undo *log, page *ref, refs []ref, m mark) ([]ref, link, error) {
	if !m.precedes(page.undo) {
		return refs, page.undo, nil
	}
	var bySlot [pageSlots]ref
	slot := 0
	for _, r := range refs {
		bySlot[slot] = r
		slot += r.slots()
	}
	older, err := walkUndo(undo, page.undo, m, func(body []byte) {
		for ; len(body) > 0; body = body[pageUndoBytes:] {
			tag := body[0]
			bySlot[tag%pageSlots] = ref{
				keys: population(tag >> pageBits & 3), isPage: tag&pageTag != 0, depth: body[1], hash: chain.Hash(body[2:]),
			}
		}
	})
	// Blocks only ever split buckets, so an older ref hides the newer ones in its slots.
	then := make([]ref, 0, len(refs))
	for slot := 0; slot < pageSlots; slot += bySlot[slot].slots() {
		then = append(then, bySlot[slot])
	}
	return then, older, err
}
