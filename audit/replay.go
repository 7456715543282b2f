package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"strings"
)

var zero = blob(strings.Repeat("\x00", 32))

func hash(b blob) blob {
	sum := sha256.Sum256([]byte(b))
	return blob(sum[:])
}

func be(n int64, size int) blob { return blob(binary.BigEndian.AppendUint64(nil, uint64(n))[8-size:]) }

// A tree is a state. It never changes, so each block keeps its own.
type tree struct {
	path, value blob // of a leaf
	halves      [2]*tree
	cached      blob
}

func bit(path blob, depth int) byte { return path[depth/8] >> (7 - depth%8) & 1 }

// with returns the tree after a write. An empty value deletes.
func (t *tree) with(path, value blob, depth int) *tree {
	var next tree
	switch {
	case t == nil || t.path == path:
		if value == "" {
			return nil
		}
		return &tree{path: path, value: value}
	case t.path != "":
		next.halves[bit(t.path, depth)] = t
	default:
		next.halves = t.halves
	}
	side := bit(path, depth)
	next.halves[side] = next.halves[side].with(path, value, depth+1)
	for i, half := range next.halves {
		if next.halves[1-i] == nil && (half == nil || half.path != "") {
			return half
		}
	}
	return &next
}

func (t *tree) get(key blob) blob {
	path := hash(key)
	for depth := 0; t != nil && t.path != path; depth++ {
		t = t.halves[bit(path, depth)]
	}
	if t == nil {
		return ""
	}
	return t.value
}

func (t *tree) root() blob {
	switch {
	case t == nil:
		return zero
	case t.cached != "":
	case t.path != "":
		t.cached = hash("\x00" + t.path + hash(t.value))
	default:
		t.cached = hash("\x01" + t.halves[0].root() + t.halves[1].root())
	}
	return t.cached
}

func orEmpty(b *blob) blob {
	if b == nil {
		return ""
	}
	return *b
}

// A link is a block that the audit has replayed from genesis and found valid.
type link struct {
	header
	parent *link
	far    *link // the nearest ancestor at a multiple of stride, if known
	state  *tree
	diff   []write
	seen   int64
}

const stride = 64

// at returns the ancestor at a height, or nil.
func (l *link) at(height int64) *link {
	for l != nil && l.Height != height {
		if l.far != nil && l.far.Height >= height {
			l = l.far
		} else {
			l = l.parent
		}
	}
	return l
}

func (l *link) contains(other *link) bool { return l.at(other.Height) == other }

// fork returns the last block that both chains have.
func (l *link) fork(other *link) *link {
	height := min(l.Height, other.Height)
	for l, other = l.at(height), other.at(height); l != other; {
		l, other = l.parent, other.parent
	}
	return l
}

// above lists the blocks after an ancestor, lowest first.
func (l *link) above(ancestor *link) []ref {
	refs := make([]ref, l.Height-ancestor.Height)
	for ; l != ancestor; l = l.parent {
		refs[l.Height-ancestor.Height-1] = l.ref
	}
	return refs
}

func (l *link) beats(other *link) bool {
	return l.Weight > other.Weight || (l.Weight == other.Weight && l.Hash < other.Hash)
}

// networkAt is the chain id and block 0's hash, as a header of the height has them.
func (g genesis) networkAt(height int64) blob {
	if height == 0 {
		return be(g.ChainID, 8) + zero
	}
	return g.network()
}

// network is the chain id and block 0's hash, which every signature is bound to.
func (g genesis) network() blob {
	body := hash("") + be(0, 4)
	block0 := "tessel/header\x02" + g.networkAt(0) + be(0, 8) + hash(g.Sequencers[0].PublicKey+g.FinalityKey) + be(g.Block0.Time, 8) + be(0, 8) +
		hash(body) + be(int64(len(body)), 4) + hash("") + be(0, 4) + zero + zero
	return be(g.ChainID, 8) + hash(block0)
}

// wellFormed rebuilds the raw header from the block's parts, as docs/protocol gives it.
func (g genesis) wellFormed(b block) error {
	h := b.Header
	var diff, body []byte
	written := map[blob]bool{}
	for _, w := range b.Diff {
		value := orEmpty(w.Value)
		if written[w.Key] || w.Key == "" || len(w.Key) > 256 || len(value) > 1<<16 || (w.Value != nil && value == "") {
			return errors.New("a write breaks the rules")
		}
		written[w.Key] = true
		diff = append(diff, be(int64(len(w.Key)), 2)+be(int64(len(value)), 4)+w.Key+value...)
	}
	body = append(body, hash(blob(diff))+be(int64(len(b.Diff)), 4)...)
	for _, tx := range b.Transactions {
		body = append(body, be(int64(len(tx)), 4)+tx...)
	}
	raw := "tessel/header\x02" + g.networkAt(h.Height) + be(h.Height, 8) + h.Parent + be(h.Time, 8) + be(h.Weight, 8) +
		hash(blob(body)) + be(int64(len(body)), 4) + hash(blob(diff)) + be(int64(len(diff)), 4) + h.StateRoot
	switch {
	case b.Transactions == nil || b.Diff == nil:
		return errors.New("a list is null")
	case len(body)+len(diff) > 1<<20:
		return errors.New("it is too large")
	case len(h.Raw) != 246 || h.Raw[:214] != raw || hash(h.Raw) != h.Hash:
		return errors.New("its parts do not give its hash")
	}
	return nil
}

// extend replays a block on its parent.
func (g genesis) extend(parent *link, b block) (*link, error) {
	h := b.Header
	if err := g.wellFormed(b); err != nil {
		return nil, err
	}
	if h.Height == 0 {
		if h.Parent != hash(g.Sequencers[0].PublicKey+g.FinalityKey) || h.Time != g.Block0.Time || h.StateRoot != zero {
			return nil, errors.New("it is not the genesis file's")
		}
		return &link{header: h}, nil
	}
	var key blob
	for _, s := range g.Sequencers {
		if s.FromHeight <= h.Height {
			key = s.PublicKey
		}
	}
	if !ed25519.Verify([]byte(key), []byte(h.Hash), []byte(h.Signature)) {
		return nil, errors.New("its signature is wrong")
	}
	if parent == nil || h.Height != parent.Height+1 || h.Weight <= parent.Weight {
		return nil, errors.New("it does not follow a valid parent")
	}
	state := parent.state
	for _, w := range b.Diff {
		state = state.with(hash(w.Key), orEmpty(w.Value), 0)
	}
	if state.root() != h.StateRoot {
		return nil, errors.New("its state root is wrong")
	}
	l := &link{header: h, parent: parent, far: parent.far, state: state, diff: b.Diff}
	if parent.Height%stride == 0 {
		l.far = parent
	}
	return l, nil
}
