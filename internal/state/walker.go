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
	n.children, n.keys = [2]*node{left, right}, left.keys.plus(right.keys)
	switch {
	case n.keys == many:
		n.hash = proof.InnerHash(left.hash, right.hash)
	case left.keys == one:
		n.hash = left.hash
	default:
		n.hash = right.hash
	}
}

// unfold reads a node that is just a ref, and checks what it finds against the
// ref's hash. The node then has children or entries, unless it is empty.
func (w *walker) unfold(n *node) *node {
	if len(n.then) != 1 {
		return n
	}
	full := &node{}
	switch {
	case w.err != nil || n.keys == none:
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
	before, seen := map[string][]byte{}, map[address]bool{}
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
		for next := r.undo; w.err == nil && next >= w.mark && !seen[next]; {
			this := next
			seen[this] = true
			next, w.err = walkUndo(w.store.undo, this, this, &w.space, func(body []byte) { undone = append(undone, undoRecord{this, body}) })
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
	at   address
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
