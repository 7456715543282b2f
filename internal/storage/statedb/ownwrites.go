package statedb

import (
	"bytes"
	"maps"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

const (
	// maxOwnBytes bounds what ownWrites holds for buckets, which is far more than the buckets that a patch replaces.
	// Beyond it the losing blocks count as unreadable.
	maxOwnBytes = 8 << 20
	// ownWriteBytes is what a write takes in a map, beside its key and value.
	ownWriteBytes = 160
)

// ownWrites finds in the losing blocks what a patch needs of them. They may have millions of writes, so it holds only
// those that were asked for. A question gets no answer at first: readAsked then answers all in one pass, and the patch asks again.
type ownWrites struct {
	blocks Blocks // may be nil

	values  map[chain.Hash][]byte                 // entries, by their leaves' hashes; nil for one that no block has
	buckets map[proof.Prefix]map[path]chain.Write // the last write to each path

	askedPaths   map[path]bool
	askedBuckets map[proof.Prefix]map[path]chain.Write
	bytes        int
}

// entryOf is the entry of a leaf, or nil.
func (o *ownWrites) entryOf(l *leaf) []byte {
	entry, asked := o.values[l.hash]
	if !asked && o.blocks != nil {
		o.values, o.askedPaths = withEntry(o.values, l.hash, nil), withEntry(o.askedPaths, l.path, true)
	}
	return entry
}

// under has the last writes under a bucket's prefix. It leaves out the deletions of keys that no part has.
func (o *ownWrites) under(at proof.Prefix) map[path]chain.Write {
	if o.buckets[at] == nil && o.blocks != nil {
		writes := map[path]chain.Write{}
		o.buckets, o.askedBuckets = withEntry(o.buckets, at, writes), withEntry(o.askedBuckets, at, writes)
	}
	return o.buckets[at]
}

func withEntry[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	if m == nil {
		m = map[K]V{}
	}
	m[key] = value
	return m
}

func (o *ownWrites) isAsked() bool { return len(o.askedPaths)+len(o.askedBuckets) > 0 }

// readAsked reads the blocks, as far as they can be read, if there are new questions. It reports whether there were.
func (o *ownWrites) readAsked(parts []Part) bool {
	if !o.isAsked() {
		return false
	}
	offered := map[path]bool{}
	for _, part := range parts {
		for w := range chain.WritesOf(part.Entries) {
			offered[*pathOf(w.Key)] = true
		}
	}
	prefixes := slices.Collect(maps.Keys(o.askedBuckets))
	for b, err := range o.blocks {
		if err != nil || o.bytes > maxOwnBytes {
			break
		}
		for w := range b.Diff.Writes() {
			at := *pathOf(w.Key)
			if o.askedPaths[at] && w.Value != nil {
				o.noteValue(w)
			}
			for _, prefix := range prefixes {
				if prefix.Bits <= at.bits() && at.bits() <= lastOf(prefix.Bits, prefix.Len) {
					o.noteWrite(o.askedBuckets[prefix], at, w, offered[at])
				}
			}
		}
	}
	o.askedPaths, o.askedBuckets = nil, nil
	return true
}

func (o *ownWrites) noteValue(w chain.Write) {
	hash := proof.LeafOf(w.Key, w.Value).Hash
	if _, asked := o.values[hash]; asked {
		o.values[hash] = w.Append(nil)
	}
}

// noteWrite keeps a copy, so that the block's diff is not held.
func (o *ownWrites) noteWrite(writes map[path]chain.Write, at path, w chain.Write, offered bool) {
	size := func(w chain.Write) int { return ownWriteBytes + len(w.Key) + len(w.Value) }
	if earlier, ok := writes[at]; ok {
		o.bytes -= size(earlier)
		delete(writes, at)
	}
	if w.Value != nil || offered {
		writes[at] = chain.Write{Key: bytes.Clone(w.Key), Value: bytes.Clone(w.Value)}
		o.bytes += size(w)
	}
}
