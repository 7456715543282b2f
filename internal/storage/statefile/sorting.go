package statefile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// sorting turns the piles of one subtree into chunks, in memory.
type sorting struct {
	prefix            proof.Prefix
	piles             []pile
	count, entryBytes int64
	chunkBytes        int64

	entries []byte // as they came
}

// item stands for an entry while it is sorted.
type item struct {
	bits, line uint64
	start, end int
}

const itemBytes = 32

// hashedChunk is a chunk that lacks its siblings.
type hashedChunk struct {
	prefix  proof.Prefix
	entries []byte
	count   int
	hash    chain.Hash
}

func (s *sorting) memoryBytes() int64 { return 2*s.entryBytes + itemBytes*s.count }

func (s *sorting) key(it item) []byte { return firstWrite(s.entries[it.start:it.end]).Key }

func (s *sorting) run() ([]hashedChunk, error) {
	s.entries = make([]byte, 0, s.entryBytes)
	items := make([]item, 0, s.count)
	for i := range s.piles {
		err := s.piles[i].drain(func(line uint64, w chain.Write) error {
			start := len(s.entries)
			s.entries = w.Append(s.entries)
			items = append(items, item{pathBits(w.Key), line, start, len(s.entries)})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(items, func(a, b item) int {
		if a.bits != b.bits {
			return cmp.Compare(a.bits, b.bits)
		}
		pathA, pathB := proof.PathOf(s.key(a)), proof.PathOf(s.key(b))
		return cmp.Or(bytes.Compare(pathA[:], pathB[:]), cmp.Compare(a.line, b.line))
	})
	for i := 1; i < len(items); i++ {
		if a, b := items[i-1], items[i]; a.bits == b.bits && bytes.Equal(s.key(a), s.key(b)) {
			return nil, repeated(s.key(a), a.line, b.line)
		}
	}
	return s.cut(nil, s.prefix, items)
}

func repeated(key []byte, line, other uint64) error {
	return fmt.Errorf("key %#x is on line %d and again on line %d; each key may come only once", key, min(line, other), max(line, other))
}

// cut appends the chunks of a subtree, whose items are sorted.
func (s *sorting) cut(chunks []hashedChunk, prefix proof.Prefix, items []item) ([]hashedChunk, error) {
	var size int64
	for _, it := range items {
		size += int64(it.end - it.start)
	}
	if size <= s.chunkBytes || len(items) == 1 {
		entries := make([]byte, 0, size)
		for _, it := range items {
			entries = append(entries, s.entries[it.start:it.end]...)
		}
		return append(chunks, hashedChunk{prefix, entries, len(items), proof.EntriesHash(entries, len(items), int(prefix.Len))}), nil
	}
	if prefix.Len == proof.MaxPrefixBits {
		return nil, errCrowded(prefix)
	}
	mid := sort.Search(len(items), func(i int) bool { return items[i].bits >= prefix.Child(1).Bits })
	chunks, err := s.cut(chunks, prefix.Child(0), items[:mid])
	if err != nil {
		return nil, err
	}
	return s.cut(chunks, prefix.Child(1), items[mid:])
}
