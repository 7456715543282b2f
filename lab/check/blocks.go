package check

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

const (
	longAgo = time.Duration(math.MinInt64 / 2)
	never   = time.Duration(math.MaxInt64 / 2)

	// sampledKeys is how many of a block's keys are kept to be asked for.
	sampledKeys = 16
)

type block struct {
	chain.Ref
	parent           *block
	line             *line
	weight, timeMs   uint64
	root             chain.Hash
	challenge        chain.Challenge
	bodyLen, diffLen uint32
	invalid          bool // itself or through an ancestor
	signedAt         time.Duration
	firstHeld        time.Duration // when some node first had it as, or below, its head
	written          []*key
	sample           [][]byte
}

// line is a run of blocks, each the first child of the one before.
type line struct{ blocks []*block }

// best is the tip, unless the line ends in blocks that add no weight.
func (l *line) best() *block {
	i := len(l.blocks) - 1
	for i > 0 && l.blocks[i-1].beats(l.blocks[i]) {
		i--
	}
	return l.blocks[i]
}

func (l *line) tip() *block { return l.blocks[len(l.blocks)-1] }

// at returns b's ancestor at a height, or nil if b is lower.
func (b *block) at(height uint64) *block {
	if height > b.Height {
		return nil
	}
	l := b.line
	for height < l.blocks[0].Height {
		l = l.blocks[0].parent.line
	}
	return l.blocks[height-l.blocks[0].Height]
}

// extends reports whether other is b or one of its ancestors.
func (b *block) extends(other *block) bool { return b.at(other.Height) == other }

func (b *block) conflicts(other *block) bool { return !b.extends(other) && !other.extends(b) }

func (b *block) beats(other *block) bool {
	return b.weight > other.weight || (b.weight == other.weight && bytes.Compare(b.Hash[:], other.Hash[:]) < 0)
}

func commonAncestor(a, b *block) *block {
	for a.line != b.line {
		if a.line.blocks[0].Height < b.line.blocks[0].Height {
			a, b = b, a
		}
		a = a.line.blocks[0].parent
	}
	if a.Height < b.Height {
		return a
	}
	return b
}

// blockTree is everything that was ever signed.
type blockTree struct {
	genesis   *chain.Genesis
	byHash    map[chain.Hash]*block
	byAttempt map[uint64]*block
	lines     []*line
	covering  []*block                   // those with a challenge
	named     map[chain.Challenge]uint64 // the height that each names as final
	height    uint64                     // the greatest
	final     *block
	conflict  bool // certificates contradict each other, or name an invalid block
	state     *stateTree
}

func newBlockTree(cfg Config) *blockTree {
	h := cfg.Genesis.Block().Header
	zero := &block{Ref: h.Ref(), line: new(line), timeMs: h.TimeMs, signedAt: longAgo, firstHeld: longAgo}
	zero.line.blocks = []*block{zero}
	t := &blockTree{genesis: cfg.Genesis, byHash: map[chain.Hash]*block{zero.Hash: zero}, byAttempt: make(map[uint64]*block), lines: []*line{zero.line}, final: zero}
	t.named = make(map[chain.Challenge]uint64)
	if !cfg.NoReplay {
		t.state = &stateTree{hashedAt: zero}
	}
	return t
}

// add returns nil if the block cannot be attached. No node may then adopt it.
func (t *blockTree) add(b *chain.Block, at time.Duration) *block {
	h := b.Header
	if known := t.byHash[h.Hash()]; known != nil {
		return known
	}
	parent := t.byHash[h.Parent]
	if parent == nil || h.Height != parent.Height+1 {
		return nil
	}
	added := &block{
		Ref: h.Ref(), parent: parent, line: parent.line, weight: h.Weight, timeMs: h.TimeMs, root: h.StateRoot, bodyLen: h.BodyLen, diffLen: h.DiffLen,
		invalid: parent.invalid || h.Weight <= parent.weight, signedAt: at, firstHeld: never, challenge: h.Challenge,
	}
	if h.Challenge != (chain.Challenge{}) {
		t.covering = append(t.covering, added)
	}
	if parent.line.tip() != parent {
		added.line = new(line)
		t.lines = append(t.lines, added.line)
	}
	added.line.blocks = append(added.line.blocks, added)
	t.byHash[added.Hash] = added
	t.height = max(t.height, added.Height)
	if run := segment.RunOf(h); run.Count > 0 {
		t.byAttempt[run.Attempt] = added
	}
	if t.state != nil {
		t.state.write(added, b.Diff)
		if at != longAgo {
			added.sample = sampleKeys(b.Diff)
		}
	}
	return added
}

func (t *blockTree) addAndJudge(b *chain.Block, at time.Duration) error {
	added := t.add(b, at)
	if added == nil {
		return errors.New("it does not follow a known block")
	}
	err := errors.Join(t.genesis.VerifyHeader(b.Header), b.Check())
	if err == nil && added.invalid {
		err = errors.New("it adds no weight, or its parent is invalid")
	}
	if err == nil && t.state != nil {
		if root := t.state.rootAt(added); root != added.root {
			err = fmt.Errorf("its state root should be %s", root)
		}
	}
	added.invalid = err != nil
	return err
}

func (t *blockTree) certify(b *block) {
	switch {
	case b == nil || b.invalid || b.conflicts(t.final):
		t.conflict = true
	case b.Height > t.final.Height:
		t.final = b
	}
}

// excluded reports whether finality rules the block out.
func (t *blockTree) excluded(b *block) bool { return b.conflicts(t.final) }

// only returns the highest block that any chain of the given height must have.
func (t *blockTree) only(height uint64) *block {
	var common *block
	for _, l := range t.lines {
		if b := l.tip().at(height); b != nil && common == nil {
			common = b
		} else if b != nil {
			common = commonAncestor(common, b)
		}
	}
	return common
}

// sampleKeys copies a few keys, deleted ones first.
func sampleKeys(diff *chain.Diff) (keys [][]byte) {
	for _, deleted := range []bool{true, false} {
		limit := len(keys) + sampledKeys/2
		for w := range diff.Writes() {
			if (w.Value == nil) == deleted && len(keys) < limit {
				keys = append(keys, bytes.Clone(w.Key))
			}
		}
	}
	return keys
}

// ContestedKey draws a key that was written on one side of one of the latest
// forks, where a faulty unwind would show. It returns nil if it finds none.
func (c *Checker) ContestedKey(rng *rand.Rand) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	forks := c.chain.lines[1:]
	if len(forks) == 0 {
		return nil
	}
	side := forks[len(forks)-1-rng.IntN(min(len(forks), 3))].blocks
	if parent := side[0].parent; rng.IntN(4) > 0 {
		side = parent.line.blocks[side[0].Height-parent.line.blocks[0].Height:]
	}
	if keys := side[rng.IntN(min(len(side), 32))].sample; len(keys) > 0 {
		return keys[rng.IntN(len(keys))]
	}
	return nil
}
