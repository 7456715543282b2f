package state

import (
	"math"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/batchhash"
	"github.com/tessel-network/tessel/proof"
)

// cell is a hash in a circuit. Cell 0 is the empty subtree's.
type cell int32

// circuit is hashing that is described first and done later. Only what is asked
// for gets computed, and level by level, so that the processor can hash many
// independent messages at once.
type circuit struct {
	hashes []chain.Hash
	gates  []gate
	values [][]byte
	levels [][]cell // what is wanted; each level needs only those before it
	batch  batchhash.Batch
}

// gate says how to compute a cell from two others, or from values[left].
type gate struct {
	left, right cell
	domain      uint8
	level       int16 // 0 if the hash is given
}

const (
	valueDomain = 0xff
	unwanted    = -1
)

func (c *circuit) reset() {
	c.hashes = append(c.hashes[:0], chain.Hash{})
	c.gates = append(c.gates[:0], gate{})
	c.values = c.values[:0]
	for i := range c.levels {
		c.levels[i] = c.levels[i][:0]
	}
}

// given adds a cell whose hash is known already.
func (c *circuit) given(hash *chain.Hash) cell {
	c.hashes, c.gates = append(c.hashes, *hash), append(c.gates, gate{})
	return cell(len(c.gates) - 1)
}

func (c *circuit) add(domain uint8, left, right cell) cell {
	c.hashes, c.gates = append(c.hashes, chain.Hash{}), append(c.gates, gate{left, right, domain, unwanted})
	return cell(len(c.gates) - 1)
}

func (c *circuit) leaf(path *chain.Hash, value []byte) cell {
	c.values = append(c.values, value)
	return c.add(proof.LeafDomain, c.given(path), c.add(valueDomain, cell(len(c.values)-1), 0))
}

// want asks for a cell and all that it depends on, and returns its level.
func (c *circuit) want(x cell) int16 {
	if level := c.gates[x].level; level != unwanted {
		return level
	}
	return c.schedule(x)
}

func (c *circuit) schedule(x cell) int16 {
	g := &c.gates[x]
	g.level = 1
	if g.domain != valueDomain {
		g.level += max(c.want(g.left), c.want(g.right))
	}
	for int(g.level) >= len(c.levels) {
		c.levels = append(c.levels, nil)
	}
	c.levels[g.level] = append(c.levels[g.level], x)
	return g.level
}

// compute fills in the hashes of the wanted cells.
func (c *circuit) compute() {
	at := func(x cell) *[32]byte { return (*[32]byte)(&c.hashes[x]) }
	for _, level := range c.levels {
		for _, x := range level {
			if g := &c.gates[x]; g.domain == valueDomain {
				c.batch.Add(at(x), c.values[g.left])
			} else {
				c.batch.AddPair(at(x), g.domain, at(g.left), at(g.right))
			}
		}
		c.batch.Flush()
	}
}

// beforehand stands for the block of a timeline's first moment, before the window.
const beforehand = -1

// moment is a subtree as one block of a window left it.
type moment struct {
	block int32
	hash  cell
	keys  population
}

// timelines is a stack of subtrees' histories over a window. Each has a moment
// for how the subtree was beforehand, and one for every block that wrote to it.
// Merging them up to the root gives every block's state root in one pass over
// the tree.
type timelines struct {
	circuit
	moments []moment
	starts  []int
}

func (t *timelines) reset() {
	t.circuit.reset()
	t.moments, t.starts = t.moments[:0], t.starts[:0]
}

// push starts a timeline.
func (t *timelines) push(hash cell, keys population) {
	t.starts = append(t.starts, len(t.moments))
	t.moments = append(t.moments, moment{beforehand, hash, keys})
}

func (t *timelines) top() []moment { return t.moments[t.starts[len(t.starts)-1]:] }

// latest is the top timeline's last moment.
func (t *timelines) latest() moment { return t.moments[len(t.moments)-1] }

// merge replaces the top two timelines, of siblings, with their parent's.
func (t *timelines) merge() {
	n, end := len(t.starts), len(t.moments)
	start, mid := t.starts[n-2], t.starts[n-1]
	t.starts = t.starts[:n-1]
	left, right := t.moments[start], t.moments[mid]
	t.moments[start] = t.join(beforehand, left, right)
	if end-start == 2 {
		t.moments = t.moments[:mid]
		return
	}
	for i, j := start+1, mid+1; i < mid || j < end; {
		block := int32(math.MaxInt32)
		if i < mid {
			block = t.moments[i].block
		}
		if j < end && t.moments[j].block <= block {
			right = t.moments[j]
			block = right.block
			j++
		}
		if i < mid && t.moments[i].block == block {
			left = t.moments[i]
			i++
		}
		m := t.join(block, left, right)
		t.want(m.hash)
		t.moments = append(t.moments, m)
	}
	t.moments = append(t.moments[:start+1], t.moments[end:]...)
}

func (t *timelines) join(block int32, left, right moment) moment {
	if keys := left.keys.plus(right.keys); keys != many {
		// At most one side is not cell 0, and a lone leaf stands for its parent.
		return moment{block, left.hash | right.hash, keys}
	}
	return moment{block, t.add(proof.InnerDomain, left.hash, right.hash), many}
}

// known gives the cell of a stored hash.
func (t *timelines) known(hash *chain.Hash, keys population) cell {
	if keys == none {
		return 0
	}
	return t.given(hash)
}
