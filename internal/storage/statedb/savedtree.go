package statedb

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/proof"
)

// savedTree says where a checkpoint's shards are in the page log. Each is a whole copy under a chain of deltas.
type savedTree struct {
	shards map[proof.Prefix]savedShard
	logEnd uint64 // of the page log, once they had been written
	credit int64  // bytes of whole copies that are due
}

type savedShard struct {
	pointer
	floor uint64 // the lowest address that it needs
	bytes int64  // about what opening it reads
}

const (
	// At most a byte of whole copies is written for so many other bytes of the page log. That can keep the log three trees long.
	deltasPerCopy = 2
	// It may be about maxLogTrees long, which leaves room to copy each shard when that is cheapest. See journal/joining-at-scale.md.
	maxLogTrees = 5
	// A copy is worth making if it cuts what opening reads of its shard by this factor.
	leastCopyGain = 2
	// deltaWeight is what the smallest delta counts for, since it takes a read.
	deltaWeight = 4 << 10
)

// shard is a subtree that a manifest points to.
type shard struct {
	*node
	at proof.Prefix
}

func shardsOf(list []shard, n *node, at proof.Prefix, levels uint8) []shard {
	if !n.isInner() || at.Len == levels {
		return append(list, shard{n, at})
	}
	return shardsOf(shardsOf(list, n.child[0], at.Child(0), levels), n.child[1], at.Child(1), levels)
}

// savedAs notes where the shards of a tree that has just been opened are.
func (d *disk) savedAs(root *node) *savedTree {
	saved := &savedTree{shards: map[proof.Prefix]savedShard{}, logEnd: d.logs[pageLog].end.Load()}
	for _, s := range shardsOf(nil, root, proof.Prefix{}, d.limits.residentLevels) {
		if s.stored { // half of its age is a guess that holds if the shards take turns
			saved.add(s, d.limits.indexBytes(s.totals)+int64(saved.logEnd-s.oldest[pageLog])/2>>d.limits.residentLevels)
		}
	}
	return saved
}

func (t *savedTree) add(s shard, bytes int64) {
	t.shards[s.at] = savedShard{pointerIn(s.data), s.oldest[pageLog], bytes}
}

func (t *savedTree) floor() uint64 {
	floor := uint64(noAddress)
	for _, s := range t.shards {
		floor = min(floor, s.floor)
	}
	return floor
}

// treeSaver writes a version's shards for a checkpoint.
type treeSaver struct {
	*disk
	changes map[proof.Prefix][][]byte
	bases   map[proof.Prefix]savedShard // of the shards that need only a delta
	saved   *savedTree
	record  []byte
}

// newTreeSaver chooses the shards to be written whole: those for which that is cheaper or the only way, and a
// few of the rest. With afresh set it chooses all.
func (d *disk) newTreeSaver(v *version, afresh bool) *treeSaver {
	last, changes := v.ownRedo().sinceSaved()
	t := &treeSaver{disk: d, changes: changes, bases: map[proof.Prefix]savedShard{}, saved: &savedTree{shards: map[proof.Prefix]savedShard{}}}
	pages := d.logs[pageLog]
	end := pages.end.Load()
	lowest := max(pages.start(), d.exposedBelow.Load())
	var chained []shard
	grown := int64(end - last.logEnd)
	for _, s := range shardsOf(nil, v.root, proof.Prefix{}, d.limits.residentLevels) {
		size := int64(0)
		for _, each := range changes[s.at] {
			size += int64(len(each))
		}
		// An ancestor's checkpoint need not be the last, and then its files may be gone.
		base, ok := last.shards[s.at]
		if ok && !afresh && !s.stored && s.at.Len == d.limits.residentLevels && size < s.memoryBytes && base.floor >= lowest {
			size = max(size, min(size, 1)*min(deltaWeight, s.memoryBytes/4))
			base.bytes += size
			chained, t.bases[s.at] = append(chained, s), base
			grown += size
		} else if !s.stored { // it lengthens the log that the others hold on to
			grown += s.memoryBytes
		}
	}
	chained = t.worthCopying(chained, end, v.root.memoryBytes)
	credit := last.credit + grown/deltasPerCopy
	for ; len(chained) > 0 && credit >= chained[0].memoryBytes; chained = chained[1:] {
		credit -= chained[0].memoryBytes
		delete(t.bases, chained[0].at)
	}
	if len(chained) > 0 {
		t.saved.credit = credit
	}
	return t
}

// worthCopying returns those of some shards that are to be written whole, the most urgent first. They are the ones that would shrink
// most: the sweep has just been through them, so few leaves wait there. But they are the oldest, if the log would otherwise grow too long.
func (t *treeSaver) worthCopying(chained []shard, logEnd uint64, treeBytes int64) []shard {
	slices.SortStableFunc(chained, func(a, b shard) int { return cmp.Compare(t.bases[a.at].floor, t.bases[b.at].floor) })
	copied := int64(0)
	for _, s := range chained {
		if copied += s.memoryBytes; int64(logEnd-t.bases[s.at].floor)+(deltasPerCopy+1)*copied > maxLogTrees*treeBytes {
			return chained
		}
	}
	gain := func(s shard) float64 { return float64(t.bases[s.at].bytes) / float64(s.memoryBytes) }
	slices.SortStableFunc(chained, func(a, b shard) int { return cmp.Compare(gain(b), gain(a)) })
	return slices.DeleteFunc(chained, func(s shard) bool { return gain(s) < leastCopyGain })
}

// save appends what stands for a shard.
func (t *treeSaver) save(b []byte, s shard) []byte {
	bytes := s.memoryBytes
	if base, ok := t.bases[s.at]; ok {
		bytes = base.bytes
		if changes := t.changes[s.at]; len(changes) > 0 {
			t.record = append(append(t.record[:0], deltaTag), make([]byte, pointerBytes)...)
			base.put(t.record[1:])
			for _, each := range slices.Backward(changes) {
				t.record = append(t.record, each...)
			}
			base.pointer = t.logs[pageLog].appendRecord(t.record)
		}
		s.node = &node{data: make([]byte, pointerBytes), marked: s.marked, totals: s.totals, hash: s.hash}
		s.stored, s.oldest[pageLog] = true, base.floor
		base.put(s.data)
	}
	s.node = t.storeInSteps(s.node, s.at.Len)
	t.saved.add(s, bytes)
	t.saved.logEnd = t.logs[pageLog].end.Load()
	return t.encode(b, s.node, s.at.Len, s.at.Len)
}

// storeInSteps stores a subtree a megabyte at a time, between blocks.
func (t *treeSaver) storeInSteps(n *node, depth uint8) *node {
	if n.isInner() && n.memoryBytes > t.limits.taskBytes {
		n = t.storeBelow(n, depth)
	}
	n = t.aside().store(n, depth)
	t.catchUp(pageLog, mirrorLog)
	return n
}

// storeBelow stores the inner nodes that hang from the record of an inner node.
func (t *treeSaver) storeBelow(n *node, depth uint8) *node {
	child := n.child
	for side, c := range child {
		if c.isInner() && (depth+1)%recordLevels == 0 {
			child[side] = t.storeInSteps(c, depth+1)
		} else if c.isInner() {
			child[side] = t.storeBelow(c, depth+1)
		}
	}
	return t.aside().withChildren(n, child, depth)
}
