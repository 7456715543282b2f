package state

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/batchhash"
	"github.com/tessel-network/tessel/proof"
)

// provableBlocks is how many of the newest blocks have proofs whatever they cost.
const provableBlocks = 32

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

	err error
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
	w.View, w.nodes, w.top, w.scanning, w.err = nil, w.nodes[:0], nil, false, nil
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

// overQuarters is for a page that keeps them, and is as it was at the view's block.
func (w *walker) overQuarters(at position, page *ref) *node {
	return w.overParts(at, 0, len(page.quarters()), func(q int, n *node) {
		n.now = page.held()[q*quarterSlots:][:quarterSlots]
		n.then, n.quarter, n.hash, n.keys = n.now, true, page.quarters()[q], keysOf(n.now)
	})
}

// overGroups is for a bucket that is as it was at the view's block.
func (w *walker) overGroups(at position, refs []ref) *node {
	if w.fetch(refs); w.err != nil {
		return &node{}
	}
	b := new(bucket)
	b.decode(w.fetched[refs[0].at])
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
	// A scan unfolds everything, which is quicker in larger pieces.
	full, asThen := &node{}, !w.scanning && len(n.now) == 1 && !w.mark.precedes(n.now[0].undo) && n.now[0].isPage == n.then[0].isPage
	switch {
	case w.err != nil || n.keys == none:
	case n.quarter:
		full = w.aboveBuckets(n.at, n.now, n.then)
	case n.group != nil:
		leaves, entries := w.byPath(n.group.entries(nil), n.at)
		full = w.withinBucket(n.at, leaves, entries)
	case asThen && n.now[0].quarters() != nil:
		full = w.overQuarters(n.at, &n.now[0])
	case asThen && !n.now[0].isPage:
		full = w.overGroups(n.at, n.now)
	case n.then[0].isPage:
		var now, then []ref
		if now, w.err = n.now[0].open(w.store.tree, &w.space); w.err == nil {
			then, w.err = refsAt(w.store.undo, &n.now[0], now, w.mark, &w.space)
		}
		if w.err == nil && w.scanning {
			w.fetch(now)
		}
		if w.err == nil {
			full = w.aboveBuckets(n.at, now, then)
		}
	default:
		leaves, entries := w.byPath(w.contents(n.now), n.at)
		full = w.withinBucket(n.at, leaves, entries)
	}
	if w.err == nil && full.hash != n.hash {
		w.err, full = corrupt("a subtree at block %s does not have its recorded hash", w.Block), &node{}
	}
	*n = *full
	return n
}

// contents returns the entries that a subtree had at the view's block, and
// perhaps some that its neighbours had.
func (w *walker) contents(now []ref) []entry {
	entries := make([]entry, 0, w.store.limits.bucketEntries)
	before, seen := map[string][]byte{}, map[link]bool{}
	var undone []undoRecord
	buckets := 0
	w.eachBucket(now, func(r *ref) {
		if buckets++; buckets > w.store.limits.regrown && w.age >= provableBlocks {
			w.err = fmt.Errorf("%w: the state has grown too much since block %s to prove anything there", ErrNotRetained, w.Block)
			return
		}
		if w.fetched[r.at] == nil {
			w.fetch([]ref{*r})
		}
		if w.err != nil {
			return
		}
		var b bucket
		b.decode(w.fetched[r.at])
		for g := range b.groups {
			entries = b.groups[g].entries(entries)
		}
		// Buckets that were once one share the older part of their lists.
		for next := r.undo; w.err == nil && w.mark.precedes(next) && !seen[next]; {
			record := undoRecord{at: next}
			next, record.body, w.err = readUndo(w.store.undo, next, &w.space)
			undone, seen[record.at] = append(undone, record), true
		}
	})
	sort.Slice(undone, func(i, j int) bool { return undone[i].at > undone[j].at })
	for _, u := range undone {
		overlayEntries(before, u.body)
	}
	entries = slices.DeleteFunc(entries, func(e entry) bool { _, changed := before[string(e.key)]; return changed })
	for key, value := range before {
		if value != nil {
			entries = append(entries, entry{[]byte(key), value})
		}
	}
	return entries
}

// fetch reads the buckets among some refs together.
func (w *walker) fetch(refs []ref) {
	var f fetcher
	for _, r := range refs {
		if r.isPage {
			r.at = 0
		}
		f.add(r.at)
	}
	w.err = f.run(w.store.tree, &w.space)
	for i, r := range refs {
		if !r.isPage {
			w.fetched[r.at] = &f.buckets[i]
		}
	}
}

type undoRecord struct {
	at   link
	body []byte
}

// byPath hashes and sorts the entries that lie in a subtree, and drops the others.
func (w *walker) byPath(all []entry, at position) ([]proof.Leaf, []entry) {
	hashed, order := make([]proof.Leaf, len(all)), make([]int, 0, len(all))
	for i, e := range all {
		w.batch.Add((*[32]byte)(&hashed[i].Path), e.key)
		w.batch.Add((*[32]byte)(&hashed[i].Hash), e.value)
	}
	w.batch.Flush()
	for i := range hashed {
		if path, hash := (*[32]byte)(&hashed[i].Path), (*[32]byte)(&hashed[i].Hash); at.holds(&hashed[i].Path) {
			w.batch.AddPair(hash, proof.LeafDomain, path, hash)
			order = append(order, i)
		}
	}
	w.batch.Flush()
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(hashed[i].Path[:], hashed[j].Path[:]) })
	leaves, entries := make([]proof.Leaf, len(order)), make([]entry, len(order))
	for to, from := range order {
		leaves[to], entries[to] = hashed[from], all[from]
	}
	return leaves, entries
}

func (w *walker) eachBucket(refs []ref, visit func(*ref)) {
	for i := 0; w.err == nil && i < len(refs); i++ {
		if !refs[i].isPage {
			visit(&refs[i])
		} else if inner, err := refs[i].open(w.store.tree, &w.space); err != nil {
			w.err = err
		} else {
			w.eachBucket(inner, visit)
		}
	}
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
