package state

import (
	"bytes"
	"slices"

	"github.com/tessel-network/tessel/proof"
)

// Undoing blocks restores the tree's shape as well as its contents. Whatever a
// bucket has split into since the mark is dropped, and the bucket is made again
// from its undo list, and those of the buckets that its entries went to. So the work
// is in proportion to that of the blocks.

// openedPage is a page as an update finds it.
type openedPage struct {
	refs []ref
	undo link   // the list that the page's successor continues
	lost growth // negative: what has been dropped from refs
}

// growth is how much more a tree has than an earlier one.
type growth struct{ buckets, liveBytes int64 }

// openPage reads a page and, if blocks are being undone, gives it the shape
// that it had at the mark.
func (u *update) openPage(r *ref, space *scratch) (openedPage, error) {
	now, err := r.open(u.tree, space)
	if err != nil || !u.rewinds(r) {
		return openedPage{refs: now, undo: r.undo}, err
	}
	then, older, err := refsAt(u.undo, r, now, *u.rewindTo)
	if err != nil {
		return openedPage{}, err
	}
	p := openedPage{refs: then, undo: older}
	for i := range then {
		n := 0
		for slots := then[i].slots(); slots > 0; n++ {
			slots -= now[n].slots()
		}
		if n == 1 && now[0].isPage == then[i].isPage {
			then[i] = now[0]
		} else {
			then[i], err = u.unsplit(now[:n], then[i].depth, &p.lost)
			if err != nil {
				return openedPage{}, err
			}
		}
		now = now[n:]
	}
	return p, nil
}

// unsplit returns an empty bucket in place of all that it split into. Its undo
// list leads to the contents that it had before.
func (u *update) unsplit(now []ref, depth uint8, lost *growth) (ref, error) {
	space := spaces.Get().(*scratch)
	defer spaces.Put(space)
	descendant, err := firstBucket(u.tree, now, space)
	if err != nil {
		return ref{}, err
	}
	lost.buckets++
	return ref{depth: depth, epoch: noEpoch, undo: descendant.undo}, u.drop(now, lost, space)
}

// drop takes a subtree out of the tree's totals.
func (u *update) drop(refs []ref, lost *growth, space *scratch) error {
	for i := range refs {
		space.reset()
		if refs[i].isPage {
			inner, err := refs[i].open(u.tree, space)
			if err != nil {
				return err
			}
			if err := u.drop(inner, lost, space); err != nil {
				return err
			}
			continue
		}
		lost.buckets--
		if refs[i].at == 0 {
			continue
		}
		record, err := u.tree.read(refs[i].at, space)
		if err != nil {
			return err
		}
		h, _ := cutBucketHeader(record)
		lost.liveBytes -= liveBytes(h.size)
	}
	return nil
}

// firstBucket finds the leftmost bucket of a subtree.
func firstBucket(tree *log, refs []ref, space *scratch) (_ *ref, err error) {
	for refs[0].isPage {
		refs, err = refs[0].open(tree, space)
		if err != nil {
			return nil, err
		}
	}
	return &refs[0], nil
}

// reversal returns the writes that take the loaded bucket back to the mark, and
// the undo record that is then its newest.
func (t *task) reversal(newest link) ([]write, link, error) {
	t.entries = t.old.entries(t.entries[:0])
	now := t.entries
	then, older, err := t.entriesAt(t.rewindFrom, slices.Clone(now), newest, *t.rewindTo)
	if err != nil {
		return nil, 0, err
	}
	t.reverse = t.reverse[:0]
	for _, e := range changesBetween(now, then) {
		t.reverse = append(t.reverse, write{proof.PathOf(e.key), 0, e})
	}
	sortWrites(t.reverse)
	return t.reverse, older, nil
}

// changesBetween lists the deletions and puts that make one bucket's entries into another's.
func changesBetween(from, to []entry) (changes []entry) {
	for _, e := range from {
		if !hasKey(to, e.key) {
			changes = append(changes, entry{key: e.key})
		}
	}
	for _, e := range to {
		if i := indexOfKey(from, e.key); i < 0 || !bytes.Equal(from[i].value, e.value) {
			changes = append(changes, e)
		}
	}
	return changes
}
