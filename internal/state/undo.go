package state

import "github.com/tessel-network/tessel/chain"

// Every ref heads a list of undo records, newest first, one for each block
// above finality that wrote to its subtree. A bucket's record holds the entries
// as they were before, and a page's the hashes. Just before a block's records
// comes a landmark that describes its parent. The landmark's address is the
// parent's mark: a subtree has changed since then exactly if its newest record
// lies beyond the mark. So the past needs no index, and no memory.
//
// The pages and buckets that a bucket splits into all inherit its list.

// walkUndo visits the records of a list that lie beyond a mark, and returns
// the first that does not.
func walkUndo(undo *log, at, mark address, space *scratch, visit func(body []byte)) (address, error) {
	for at >= mark {
		record, err := undo.read(at, space)
		if err != nil {
			return 0, err
		}
		at = address(le.Uint64(record))
		visit(record[8:])
	}
	return at, nil
}

func appendBucketUndo(out *records, older address, items []item) address {
	out.begin()
	out.b = le.AppendUint64(out.b, uint64(older))
	for i := range items {
		if len(items[i].writes) > 0 {
			out.b = appendEntry(out.b, items[i].before)
		}
	}
	return out.end()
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
const pageUndoBytes = 1 + 1 + 32

func appendPageUndo(out *records, older address, refs []ref, written int) address {
	out.begin()
	out.b = le.AppendUint64(out.b, uint64(older))
	slot := 0
	for i := range refs {
		r := &refs[i]
		if written>>slot&(1<<r.slots()-1) != 0 {
			tag := byte(slot) | byte(r.keys)<<pageBits
			if r.isPage {
				tag |= 0x80
			}
			out.b = append(append(out.b, tag, r.depth), r.hash[:]...)
		}
		slot += r.slots()
	}
	return out.end()
}

// refsAt returns the hashes and the shape that a page had at a mark.
func refsAt(undo *log, page *ref, refs []ref, mark address, space *scratch) ([]ref, error) {
	if page.undo < mark {
		return refs, nil
	}
	var bySlot [pageSlots]ref
	slot := 0
	for _, r := range refs {
		bySlot[slot] = r
		slot += r.slots()
	}
	_, err := walkUndo(undo, page.undo, mark, space, func(body []byte) {
		for ; len(body) > 0; body = body[pageUndoBytes:] {
			tag := body[0]
			bySlot[tag%pageSlots] = ref{
				keys: population(tag >> pageBits & 3), isPage: tag&0x80 != 0, depth: body[1], hash: chain.Hash(body[2:]),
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

// Landmarks form a skip list, in which any height is a few dozen reads away.
const (
	skipLevels = 5
	skipBits   = 4

	landmarkBytes = 8 + 32 + refBytes + 8*skipLevels
)

// landmark describes the tree at a block.
type landmark struct {
	block chain.Ref
	root  ref // of an ancestor's, only the hash and the shape still mean anything
	// back[i] is the landmark of the nearest ancestor whose height is a
	// multiple of 16^i.
	back [skipLevels]address
}

func (l *landmark) append(b []byte) []byte {
	b = appendRef(append(le.AppendUint64(b, l.block.Height), l.block.Hash[:]...), &l.root)
	for _, a := range l.back {
		b = le.AppendUint64(b, uint64(a))
	}
	return b
}

func decodeLandmark(b []byte) landmark {
	l := landmark{block: chain.Ref{Height: le.Uint64(b), Hash: chain.Hash(b[8:])}, root: decodeRef(b[40:])}
	for i := range l.back {
		l.back[i] = address(le.Uint64(b[40+refBytes+8*i:]))
	}
	return l
}

// plant writes the landmark, and returns the links that its child needs.
func (l *landmark) plant(undo *log) ([skipLevels]address, error) {
	var out records
	out.begin()
	out.b = l.append(out.b)
	at := out.end()
	base, err := undo.append(&out)
	back := l.back
	for i := range back {
		if l.block.Height%(1<<(i*skipBits)) == 0 {
			back[i] = at.from(base)
		}
	}
	return back, err
}

// unchanged is the mark of the head: no record lies beyond it.
const unchanged = ^address(0)

// ancestor finds the landmark and the mark of a retained height.
func (l landmark) ancestor(undo *log, height uint64) (_ landmark, mark address, err error) {
	var space scratch
	for mark = unchanged; l.block.Height > height; space.reset() {
		i := skipLevels - 1
		for (l.block.Height-1)>>(i*skipBits)<<(i*skipBits) < height {
			i--
		}
		mark = l.back[i]
		record, err := undo.read(mark, &space)
		if err != nil {
			return l, 0, err
		}
		l = decodeLandmark(record)
	}
	return l, mark, nil
}
