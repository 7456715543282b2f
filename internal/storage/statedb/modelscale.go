package statedb

import "strconv"

// modelScale is set only by the linker, and only to measure. With N, buckets and extents are an Nth of their size, so that a
// state has the tree, the memory and the checkpoints of one N times as large. It is no gain. See journal/joining-at-scale.md.
var modelScale string

func init() {
	if n, _ := strconv.Atoi(modelScale); n > 1 {
		l := &defaultLimits
		l.bucketBytes, l.extentBytes, l.groupBytes = l.bucketBytes/n, l.extentBytes/n, min(l.groupBytes, l.bucketBytes/n/2)
		l.minSweepPerLeaf, l.maxSweepPerLeaf = l.minSweepPerLeaf/int64(n), l.maxSweepPerLeaf/int64(n)
	}
}
