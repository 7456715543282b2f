package state

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
	"github.com/tessel-network/tessel/proof"
)

// walker unfolds, as far as it is asked to, the binary tree of a view. After an
// error every subtree that it has yet to unfold looks empty.
type walker struct {
	*View
	space scratch
	batch batchhash.Batch
	nodes []node // the first few, which are all that a proof needs
	top   *node

	scanning bool // most of each page's buckets will be unfolded
	fetched  map[address]*bucketRecords

	rehashedBytes int // see rehash
	err           error
}

// node is a subtree at the view's block.
type node struct {
	at   position
	hash chain.Hash
	keys population

	// Above the buckets, these tile the subtree now and at the view's block.
	now, then []ref
	// Within one, these are its contents, by path.
	entries []entry
	// A quarter of a page or a group of a bucket has its hash from there, and is
	// hashed itself only if it is unfolded.
	quarter bool
	group   *group

	children [2]*node
}

var walkers = sync.Pool{New: func() any {
	return &walker{nodes: make([]node, 0, 512), fetched: map[address]*bucketRecords{}}
}}

func (v *View) walker() *walker {
	w := walkers.Get().(*walker)
	w.View = v
	return w
}

func (w *walker) close() {
	clear(w.nodes)
	if len(w.fetched) > 8 {
		w.fetched = map[address]*bucketRecords{}
	}
	clear(w.fetched)
	w.space.reset()
	w.View = nil
	w.nodes = w.nodes[:0]
	w.top = nil
	w.scanning = false
	w.err = nil
	w.rehashedBytes = 0
	walkers.Put(w)
}

func (w *walker) newNode(at position) *node {
	if len(w.nodes) == cap(w.nodes) {
		return &node{at: at}
	}
	w.nodes = w.nodes[:len(w.nodes)+1]
	n := &w.nodes[len(w.nodes)-1]
	n.at = at
	return n
}

func (w *walker) root() *node {
	if w.top == nil {
		w.top = w.aboveBuckets(position{}, []ref{w.now}, []ref{w.then})
	}
	return w.top
}

func (w *walker) aboveBuckets(at position, now, then []ref) *node {
	n := w.newNode(at)
	n.now, n.then = now, then
	if len(then) == 1 {
		n.hash, n.keys = then[0].hash, then[0].keys
		return n
	}
	nowLeft, nowRight := halves(now, at.depth)
	left, right := halves(then, at.depth)
	n.join(w.aboveBuckets(at.child(0), nowLeft, left), w.aboveBuckets(at.child(1), nowRight, right))
	return n
}

func (w *walker) withinBucket(at position, leaves []proof.Leaf, entries []entry) *node {
	n := w.newNode(at)
	n.entries = entries
	if len(leaves) == 1 {
		n.hash, n.keys = leaves[0].Hash, one
	} else if len(leaves) > 1 {
		mid := sort.Search(len(leaves), func(i int) bool { return proof.Bit(&leaves[i].Path, at.depth) == 1 })
		n.join(w.withinBucket(at.child(0), leaves[:mid], entries[:mid]), w.withinBucket(at.child(1), leaves[mid:], entries[mid:]))
	}
	return n
}

func (n *node) join(left, right *node) {
	n.children = [2]*node{left, right}
	n.hash, n.keys = parentHash(left.hash, right.hash, left.keys, right.keys)
}

// parentHash joins two siblings. A lone leaf stands for its parent.
func parentHash(left, right chain.Hash, leftKeys, rightKeys population) (chain.Hash, population) {
	switch {
	case leftKeys.plus(rightKeys) == many:
		return proof.InnerHash(left, right), many
	case leftKeys == one:
		return left, one
	}
	return right, rightKeys
}

// overParts returns the node above equal parts of a subtree, which it has filled in.
func (w *walker) overParts(at position, first, parts int, fill func(i int, part *node)) *node {
	n := w.newNode(at)
	if parts == 1 {
		fill(first, n)
	} else {
		n.join(w.overParts(at.child(0), first, parts/2, fill), w.overParts(at.child(1), first+parts/2, parts/2, fill))
	}
	return n
}

// overQuarters builds a page's node from the stored hashes of its quarters. The page
// must be unchanged since the view's block.
func (w *walker) overQuarters(at position, page *ref) *node {
	return w.overParts(at, 0, len(page.quarters()), func(q int, n *node) {
		n.now = page.held()[q*quarterSlots:][:quarterSlots]
		n.then, n.quarter = n.now, true
		n.hash, n.keys = page.quarters()[q], keysOf(n.now)
	})
}

// overGroups builds a bucket's node from the stored hashes of its groups. The bucket
// must be unchanged since the view's block.
func (w *walker) overGroups(at position, refs []ref) *node {
	b := w.bucket(&refs[0])
	if w.err != nil {
		return &node{}
	}
	return w.overParts(at, 0, groups, func(i int, n *node) {
		if g := &b.groups[i]; g.keys != none {
			n.group, n.hash, n.keys = g, *g.hash, g.keys
		}
	})
}

// unfold reads a node that is just a hash, and checks what it finds against
// that. The node then has children or entries, unless it is empty.
func (w *walker) unfold(n *node) *node {
	if len(n.then) != 1 && !n.quarter && n.group == nil {
		return n
	}
	// The stored hashes of quarters and groups serve if nothing has changed since the view's
	// block. A scan does not use them: it unfolds everything, which is quicker in larger pieces.
	useStored := !w.scanning && len(n.now) == 1 && !w.mark.precedes(n.now[0].undo) && n.now[0].isPage == n.then[0].isPage
	full := &node{}
	mended, isMended := w.disk.mended[n.at]
	switch {
	case w.err != nil || n.keys == none:
	case isMended:
		leaves, entries := byPath(&w.batch, mended)
		full = w.withinBucket(n.at, leaves, entries)
	case n.quarter:
		full = w.aboveBuckets(n.at, n.now, n.then)
	case n.group != nil:
		leaves, entries := byPath(&w.batch, n.group.entries(nil))
		full = w.withinBucket(n.at, leaves, entries)
	case useStored && n.now[0].quarters() != nil:
		full = w.overQuarters(n.at, &n.now[0])
	case useStored && !n.now[0].isPage:
		full = w.overGroups(n.at, n.now)
	case n.then[0].isPage:
		var now, then []ref
		now, w.err = n.now[0].open(w.disk.tree, &w.space)
		if w.err == nil {
			then, _, w.err = refsAt(w.disk.undo, &n.now[0], now, w.mark)
		}
		if w.err == nil && w.scanning {
			w.fetchAhead(now)
		}
		if w.err == nil {
			full = w.aboveBuckets(n.at, now, then)
		}
	default:
		leaves, entries := byPath(&w.batch, w.contents(n.now))
		full = w.withinBucket(n.at, leaves, entries)
	}
	if w.err == nil && full.hash != n.hash {
		w.err, full = corrupt("a subtree at block %s does not have its recorded hash", w.Block), &node{}
	}
	*n = *full
	return n
}

// contents returns the entries that a bucket had at the view's block, given the
// refs that now tile its subtree.
func (w *walker) contents(now []ref) (entries []entry) {
	var r *ref
	r, w.err = firstBucket(w.disk.tree, now, &w.space)
	if w.err != nil {
		return nil
	}
	entries = w.bucket(r).entries(make([]entry, 0, w.disk.limits.bucketEntries))
	if w.err == nil {
		entries, _, w.err = w.disk.entriesAt(&w.now, entries, r.undo, w.mark)
	}
	return entries
}

// bucket reads one, unless it has been fetched ahead. After an error it is empty.
func (w *walker) bucket(r *ref) *bucket {
	b := new(bucket)
	records := w.fetched[r.at]
	delete(w.fetched, r.at)
	if records == nil {
		var read []bucketRecords
		read, w.err = readBuckets(w.disk.tree, []address{r.at}, &w.space)
		if w.err != nil {
			return b
		}
		records = &read[0]
	}
	b.decode(records)
	return b
}

// fetchAhead reads together those of a page's buckets that a scan is sure to need.
// If that fails they are read one by one, so that the error is met at the bucket that has it.
func (w *walker) fetchAhead(refs []ref) {
	var newest []address
	for i := range refs {
		if r := &refs[i]; !r.isPage && r.at != 0 && !w.mark.precedes(r.undo) {
			newest = append(newest, r.at)
		}
	}
	read, err := readBuckets(w.disk.tree, newest, &w.space)
	for i := 0; err == nil && i < len(newest); i++ {
		w.fetched[newest[i]] = &read[i]
	}
}

// byPath hashes a bucket's entries, and sorts them.
func byPath(batch *batchhash.Batch, all []entry) ([]proof.Leaf, []entry) {
	hashed, order := make([]proof.Leaf, len(all)), make([]int, len(all))
	for i, e := range all {
		batch.Add((*[32]byte)(&hashed[i].Path), e.key)
		batch.Add((*[32]byte)(&hashed[i].Hash), e.value)
	}
	batch.Flush()
	for i := range hashed {
		path, hash := (*[32]byte)(&hashed[i].Path), (*[32]byte)(&hashed[i].Hash)
		batch.AddPair(hash, proof.LeafDomain, path, hash)
		order[i] = i
	}
	batch.Flush()
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(hashed[i].Path[:], hashed[j].Path[:]) })
	leaves, entries := make([]proof.Leaf, len(order)), make([]entry, len(order))
	for to, from := range order {
		leaves[to], entries[to] = hashed[from], all[from]
	}
	return leaves, entries
}

// only returns the entry of a subtree that has one key.
func (w *walker) only(n *node) (entry, bool) {
	for w.unfold(n).keys == one {
		if len(n.entries) == 1 {
			return n.entries[0], true
		}
		n = n.children[n.children[1].keys]
	}
	return entry{}, false
}

// nearest finds the key at a path or else the closest to it on one side, 0 for
// the left, with the siblings on the way. It returns nil if there is none.
func (w *walker) nearest(n *node, path *chain.Hash, side int, siblings []chain.Hash) *proof.Branch {
	if w.unfold(n).keys != many {
		e, ok := w.only(n)
		if at := proof.PathOf(e.key); !ok || bytes.Compare(at[:], path[:]) == 1-2*side {
			return nil
		}
		return &proof.Branch{Key: e.key, Value: e.value, Siblings: siblings}
	}
	first := 1 - side
	if n.at.holds(path) {
		first = proof.Bit(path, n.at.depth)
	}
	found := w.nearest(n.children[first], path, side, append(siblings, n.children[1-first].hash))
	if found == nil && first != side {
		found = w.nearest(n.children[side], path, side, append(siblings, n.children[first].hash))
	}
	return found
}
