package statedb

import (
	"slices"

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
	for level := range c.due {
		c.due[level] = c.due[level][:0]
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
	return c.pairAt(c.newGate(), left, right)
}

// pairAt is pair for halves with many keys between them, and a gate that is new.
func (c *circuit) pairAt(gate uint32, left, right cell) cell {
	level := max(left.level, right.level)
	halves := &c.halves[gate]
	halves[0], halves[1] = left, right
	c.due[level] = append(c.due[level], batchhash.Pair{Digest: gate, Left: left.gate, Right: right.gate})
	return cell{gate, many, level + 1}
}

// run does the hashing that has been described.
func (c *circuit) run() {
	for level := range c.due {
		if due := c.due[level]; len(due) > 0 {
			c.batch.SumPairs(c.hashes, proof.InnerDomain, due)
			c.due[level] = due[:0]
		}
	}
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
	if left.from == left.to && right.from == right.to {
		return timeline{first: c.pair(left.first, right.first)}
	}
	return c.joinMoments(left, right)
}

func (c *circuit) joinMoments(left, right timeline) timeline {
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
	first := keys[0].path
	fork, n := max(first.shared(keys[len(keys)-1].path), depth), 1
	for _, k := range keys[1 : len(keys)-1] {
		n += 1 - k.path.side(fork)
	}
	t := keys[0].timeline
	if n > 1 {
		t = c.subtree(keys[:n], fork+1)
	}
	if t = c.join(t, c.subtree(keys[n:], fork+1)); fork == depth {
		return t
	}
	for fork--; fork >= depth; fork-- {
		var halves [2]timeline
		halves[first.side(fork)] = t
		t = c.join(halves[0], halves[1])
	}
	return t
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
		t = f.join(f.stack[n-1].timeline, t)
	}
	f.stack = append(f.stack[:n], stacked{t, depth})
}

// addTiles is add for a run of subtrees that do not change. Most of the tiles that a write meets are such.
func (f fold) addTiles(tiles []tile) {
	for len(tiles) > 0 {
		tiles = f.addSomeTiles(tiles)
	}
}

// addSomeTiles makes no call in its loop, until it meets a sibling that changes or a subtree of under two keys. It returns the rest.
func (f fold) addSomeTiles(tiles []tile) []tile {
	c := f.circuit
	for int(c.gates)+2*len(tiles)+len(c.stack) > len(c.hashes) {
		c.grow()
	}
	hashes, gate, stack, n := c.hashes, c.gates, slices.Grow(c.stack, len(tiles)), len(c.stack)
	stack = stack[:cap(stack)]
	for i := range tiles {
		t := &tiles[i]
		x, depth := cell{}, t.depth
		if t.keys != none {
			hashes[gate], x = t.hash, cell{gate: gate, keys: t.keys}
			gate++
		}
		for ; n > f.bottom && stack[n-1].depth == depth; n, depth, gate = n-1, depth-1, gate+1 {
			left := &stack[n-1]
			if left.from != left.to || left.first.keys+x.keys < many {
				c.gates, c.stack = gate, stack[:n]
				f.add(timeline{first: x}, depth)
				return tiles[i+1:]
			}
			x = c.pairAt(gate, left.first, x)
		}
		top := &stack[n]
		top.first, top.from, top.to, top.depth = x, 0, 0, depth
		n++
	}
	c.gates, c.stack = gate, stack[:n]
	return nil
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
