package state

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Every ref heads a list of undo records, newest first, one for each block
// above finality that wrote to its subtree. A bucket's record holds the entries
// as they were before, and a page's the hashes. A link alone shows whether its
// record is of a block after a given one (landmark.go). So the past needs no
// index, and no memory.
//
// The pages and buckets that a bucket splits into all inherit its list. Within
// a window, a bucket counts as split by the last block that wrote to it.

// link is an undo record's offset, above the place of its block in their window.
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

// from turns a link within some records into one in the log that took them.
func (l link) from(base uint64) link { return l + link(base<<placeBits) }

func readUndo(undo *log, at link, space *scratch) (older link, body []byte, err error) {
	record, err := undo.read(addressOf(at.offset(), undoHintBytes), space)
	if err != nil {
		return 0, nil, err
	}
	if older = link(le.Uint64(record)); older&backwards != 0 {
		older = linkTo(at.offset()-older.offset(), older.place())
	}
	return older, record[8:], nil
}

// walkUndo visits the records of a list that lie beyond a mark, and returns
// the first that does not.
func walkUndo(undo *log, at link, m mark, space *scratch, visit func(body []byte)) (_ link, err error) {
	for m.precedes(at) {
		var body []byte
		if at, body, err = readUndo(undo, at, space); err != nil {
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

// addBucketUndo adds a record to a bucket's list for each block that wrote to it.
func (t *task) addBucketUndo(d *draft, items []item) {
	all := t.overwritten[:0]
	for i := range items {
		before := items[i].before
		for j := range items[i].writes {
			w := &items[i].writes[j]
			all, before = append(all, overwritten{w.block, before}), w.entry
		}
	}
	slices.SortFunc(all, func(a, b overwritten) int { return cmp.Compare(a.block, b.block) })
	for t.overwritten = all; len(all) > 0; t.undone.end() {
		block := all[0].block
		for t.beginUndo(d, block); len(all) > 0 && all[0].block == block; all = all[1:] {
			t.undone.b = appendEntry(t.undone.b, all[0].entry)
		}
	}
}

func overlayEntries(values map[string][]byte, body []byte) {
	for len(body) > 0 {
		var e entry
		e, body = cutEntry(body)
		values[string(e.key)] = e.value
	}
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

// noteChanges stacks those of the ref whose timeline is on top.
func (t *task) noteChanges(old *ref, at *position) {
	if !t.keepUndo || at.depth == 0 {
		return
	}
	tag := uint8(bitsAt(&at.path, (at.depth-1)/pageBits*pageBits, pageBits))
	if old.isPage {
		tag |= pageTag
	}
	timeline := t.top()
	for i, m := range timeline[1:] {
		before := &timeline[i]
		t.want(before.hash)
		t.changes = append(t.changes, change{m.block, tag | uint8(before.keys)<<pageBits, old.depth, before.hash})
	}
}

// addPageUndo takes the changes from first on, and adds a record to a page's list
// for each of their blocks.
func (t *task) addPageUndo(d *draft, first int) {
	all := t.changes[first:]
	slices.SortFunc(all, func(a, b change) int { return cmp.Compare(a.block, b.block) })
	for t.changes = t.changes[:first]; len(all) > 0; t.undone.end() {
		block := all[0].block
		for t.beginUndo(d, block); len(all) > 0 && all[0].block == block; all = all[1:] {
			t.undone.b = append(t.undone.b, all[0].tag, all[0].depth)
			t.undone.leaveHole(all[0].hash)
		}
	}
}

// refsAt returns the hashes and the shape that a page had at a mark.
func refsAt(undo *log, page *ref, refs []ref, m mark, space *scratch) ([]ref, error) {
	if !m.precedes(page.undo) {
		return refs, nil
	}
	var bySlot [pageSlots]ref
	slot := 0
	for _, r := range refs {
		bySlot[slot] = r
		slot += r.slots()
	}
	_, err := walkUndo(undo, page.undo, m, space, func(body []byte) {
		for ; len(body) > 0; body = body[pageUndoBytes:] {
			tag := body[0]
			bySlot[tag%pageSlots] = ref{
				keys: population(tag >> pageBits & 3), isPage: tag&pageTag != 0, depth: body[1], hash: chain.Hash(body[2:]),
			}
		}
	})
	// Buckets only ever split, so an older ref hides the newer ones in its slots.
	var then []ref
	for slot := 0; slot < pageSlots; slot += bySlot[slot].slots() {
		then = append(then, bySlot[slot])
	}
	return then, err
}
