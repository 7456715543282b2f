package statedb

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
	"github.com/tessel-network/tessel/proof"
)

// circuit is hashing that is first described, and then done a level at a time, so that the
// processor always has many independent hashes to work on.
type circuit struct {
	batch   batchhash.Batch
	gates   uint32                              // in use
	hashes  [][32]byte                          // by gate
	halves  [][2]cell                           // likewise, if it is a pair
	due     [8*len(path{}) + 1][]batchhash.Pair // by level
	levels  int
	moments []moment
	stack   []stacked
}

// cell is a subtree in a circuit. The zero cell is the empty subtree.
type cell struct {
	gate  uint32
	keys  count
	level uint8 // 0 if its hash was given
}

func (c *circuit) reset() {
	c.gates, c.moments, c.stack = 0, c.moments[:0], c.stack[:0]
	c.newGate() // the empty subtree's, whose hash stays zero
	for ; c.levels > 0; c.levels-- {
		c.due[c.levels-1] = c.due[c.levels-1][:0]
	}
}

// newGate returns a gate with anything in it.
func (c *circuit) newGate() uint32 {
	if int(c.gates) == len(c.hashes) {
		c.grow()
	}
	c.gates++
	return c.gates - 1
}

func (c *circuit) grow() {
	more := len(c.hashes)/2 + 64
	c.hashes, c.halves = append(c.hashes, make([][32]byte, more)...), append(c.halves, make([][2]cell, more)...)
}

// given is a subtree whose hash is known.
func (c *circuit) given(hash *chain.Hash, keys count) cell {
	if keys == none {
		return cell{}
	}
	i := c.newGate()
	c.hashes[i] = *hash
	return cell{gate: i, keys: keys}
}

// pair is the subtree with two halves.
func (c *circuit) pair(left, right cell) cell {
	if left.keys+right.keys < many {
		if left.keys == one {
			return left
		}
		return right
	}
	i, level := c.newGate(), max(left.level, right.level)
	c.halves[i][0], c.halves[i][1] = left, right
	c.due[level] = append(c.due[level], batchhash.Pair{Digest: i, Left: left.gate, Right: right.gate})
	c.levels = max(c.levels, int(level)+1)
	return cell{i, many, level + 1}
}

// run does the hashing that has been described.
func (c *circuit) run() {
	for level, due := range c.due[:c.levels] {
		c.batch.SumPairs(c.hashes, proof.InnerDomain, due)
		c.due[level] = due[:0]
	}
	c.levels = 0
}

// hashOf is valid after run.
func (c *circuit) hashOf(x cell) chain.Hash { return c.hashes[x.gate] }

// timeline is a subtree through a window of blocks: what it is at first, and after each later
// block that writes to it. In a window of one block it is just a cell.
type timeline struct {
	first    cell
	from, to uint32 // in the circuit's moments
}

type moment struct {
	block int32
	cell  cell
}

func (c *circuit) last(t timeline) cell {
	if t.from == t.to {
		return t.first
	}
	return c.moments[t.to-1].cell
}

// join is pair for timelines.
func (c *circuit) join(left, right timeline) timeline {
	a, b := left.first, right.first
	t := timeline{first: c.pair(a, b), from: uint32(len(c.moments))}
	for l, r := c.moments[left.from:left.to], c.moments[right.from:right.to]; len(l)+len(r) > 0; {
		var block int32
		if len(r) == 0 || len(l) > 0 && l[0].block <= r[0].block {
			block, a, l = l[0].block, l[0].cell, l[1:]
		} else {
			block = r[0].block
		}
		if len(r) > 0 && r[0].block == block {
			b, r = r[0].cell, r[1:]
		}
		c.moments = append(c.moments, moment{block, c.pair(a, b)})
	}
	t.to = uint32(len(c.moments))
	return t
}

// precede extends a timeline that begins at a block back to the window's start.
func (c *circuit) precede(before cell, block int32, t timeline) timeline {
	from := uint32(len(c.moments))
	c.moments = append(append(c.moments, moment{block, t.first}), c.moments[t.from:t.to]...)
	return timeline{before, from, uint32(len(c.moments))}
}

// keyed is the timeline of one key.
type keyed struct {
	path *path
	timeline
}

// subtree describes the subtree at a depth that holds some keys, which are in path order.
func (c *circuit) subtree(keys []keyed, depth int) timeline {
	switch len(keys) {
	case 0:
		return timeline{}
	case 1:
		return keys[0].timeline
	}
	n := 0
	for n < len(keys) && keys[n].path.side(depth) == 0 {
		n++
	}
	return c.join(c.subtree(keys[:n], depth+1), c.subtree(keys[n:], depth+1))
}

type stacked struct {
	timeline
	depth uint8
}

// fold joins tiles, as they are added from left to right, into the subtree that they cover.
// Folds may nest.
type fold struct {
	*circuit
	bottom int
}

func (c *circuit) newFold() fold { return fold{c, len(c.stack)} }

func (f fold) add(t timeline, depth uint8) {
	n := len(f.stack)
	for ; n > f.bottom && f.stack[n-1].depth == depth; n, depth = n-1, depth-1 {
		if left := &f.stack[n-1]; left.from == left.to && t.from == t.to {
			t.first = f.pair(left.first, t.first)
		} else {
			t = f.join(left.timeline, t)
		}
	}
	f.stack = append(f.stack[:n], stacked{t, depth})
}

// addTiles is add for a run of subtrees that do not change. Most of the tiles that a write meets are such.
func (f fold) addTiles(tiles []tile) {
	c, stack := f.circuit, f.stack
	for i := range tiles {
		x, depth, n := c.given(&tiles[i].hash, tiles[i].keys), tiles[i].depth, len(stack)
		for ; n > f.bottom && stack[n-1].depth == depth && stack[n-1].from == stack[n-1].to; n, depth = n-1, depth-1 {
			x = c.pair(stack[n-1].first, x)
		}
		if stack = stack[:n]; n == cap(stack) || n > f.bottom && stack[n-1].depth == depth {
			f.stack = stack
			f.add(timeline{first: x}, depth)
			stack = f.stack
			continue
		}
		stack = stack[:n+1]
		top := &stack[n]
		top.first, top.from, top.to, top.depth = x, 0, 0, depth
	}
	f.stack = stack
}

func (f fold) result() timeline {
	t := f.stack[f.bottom].timeline
	f.stack = f.stack[:f.bottom]
	return t
}

// entry is an encoded write, with its hashes once hashEntries has run.
type entry struct {
	raw              []byte
	keyHash, leafSum chain.Hash
}

func (e *entry) path() *path { return (*path)(e.keyHash[:]) }

func appendEntries(list []entry, encoded []byte) []entry {
	for len(encoded) > 0 {
		_, _, size := splitEntry(encoded)
		list, encoded = append(list, entry{raw: encoded[:size]}), encoded[size:]
	}
	return list
}

func (c *circuit) hashEntries(list []entry) {
	for i := range list {
		e := &list[i]
		key, value, _ := splitEntry(e.raw)
		c.batch.Add((*[32]byte)(&e.keyHash), key)
		c.batch.Add((*[32]byte)(&e.leafSum), value)
	}
	c.batch.Flush()
	for i := range list {
		sum := (*[32]byte)(&list[i].leafSum)
		c.batch.AddPair(sum, proof.LeafDomain, (*[32]byte)(&list[i].keyHash), sum)
	}
	c.batch.Flush()
}
