package check

import (
	"crypto/sha256"

	"github.com/tessel-network/tessel/chain"
)

// stateTree knows every key's value at every block, on every branch. It is
// written to be obviously right: a binary trie that only grows, whose leaves
// list all the writes to their key.
type stateTree struct {
	root     *trie
	hashedAt *block // the block for which clean nodes hold their hashes
}

type key struct {
	path   chain.Hash
	writes []write // parents before children
}

type write struct {
	by    *block
	value chain.Hash // zero for a delete
}

type trie struct {
	key      *key // set in leaves only
	children [2]*trie
	clean    bool
	present  uint8 // keys with a value below here: 0, 1, or 2 for more
	hash     chain.Hash
}

func bit(path *chain.Hash, depth int) int { return int(path[depth/8] >> (7 - depth%8) & 1) }

func (s *stateTree) write(b *block, diff *chain.Diff) {
	for w := range diff.Writes() {
		k := s.touch(sha256.Sum256(w.Key))
		k.writes = append(k.writes, write{b, valueHash(w.Value)})
		b.written = append(b.written, k)
	}
}

func valueHash(value []byte) chain.Hash {
	if value == nil {
		return chain.Hash{}
	}
	return sha256.Sum256(value)
}

// touch finds or makes a key, and forgets the hashes above it.
func (s *stateTree) touch(path chain.Hash) *key {
	slot := &s.root
	for depth := 0; *slot != nil; depth++ {
		t := *slot
		t.clean = false
		if t.key != nil {
			if t.key.path == path {
				return t.key
			}
			t.children[bit(&t.key.path, depth)], t.key = &trie{key: t.key}, nil
		}
		slot = &t.children[bit(&path, depth)]
	}
	*slot = &trie{key: &key{path: path}}
	return (*slot).key
}

// valueAt is the hash of a key's value, or zero if it has none.
func (s *stateTree) valueAt(name []byte, b *block) chain.Hash {
	path, t := chain.Hash(sha256.Sum256(name)), s.root
	for depth := 0; t != nil && t.key == nil; depth++ {
		t = t.children[bit(&path, depth)]
	}
	if t == nil || t.key.path != path {
		return chain.Hash{}
	}
	return t.key.valueAt(b)
}

func (k *key) valueAt(b *block) chain.Hash {
	for i := len(k.writes) - 1; i >= 0; i-- {
		if b.extends(k.writes[i].by) {
			return k.writes[i].value
		}
	}
	return chain.Hash{}
}

func (s *stateTree) rootAt(b *block) chain.Hash {
	fork := commonAncestor(s.hashedAt, b)
	for _, side := range []*block{s.hashedAt, b} {
		for ; side != fork; side = side.parent {
			for _, k := range side.written {
				s.touch(k.path)
			}
		}
	}
	s.hashedAt = b
	_, root := s.root.hashAt(b)
	return root
}

func (t *trie) hashAt(b *block) (present uint8, hash chain.Hash) {
	switch {
	case t == nil:
		return 0, chain.Hash{}
	case t.clean:
	case t.key != nil:
		t.present, t.hash = 0, chain.Hash{}
		if value := t.key.valueAt(b); value != (chain.Hash{}) {
			t.present, t.hash = 1, hashOf(0, t.key.path, value)
		}
	default:
		nLeft, left := t.children[0].hashAt(b)
		nRight, right := t.children[1].hashAt(b)
		t.present = min(nLeft+nRight, 2)
		switch {
		case t.present == 2:
			t.hash = hashOf(1, left, right)
		case nLeft == 1:
			t.hash = left
		default:
			t.hash = right
		}
	}
	t.clean = true
	return t.present, t.hash
}

func hashOf(prefix byte, a, b chain.Hash) chain.Hash {
	buf := [1 + 2*len(a)]byte{prefix}
	copy(buf[1:], a[:])
	copy(buf[1+len(a):], b[:])
	return sha256.Sum256(buf[:])
}
