package statedb

import "strconv"

// modelScale is set only by the linker, and only to measure. With N, buckets and extents are an Nth of their size, so that a
// state has the tree, the memory and the checkpoints of one N times as large. It is no gain. See journal/joining-at-scale.md.
var modelScale string

// modelDivisor is that N. Values do not shrink with the buckets, so they make an Nth of the sweep due.
var modelDivisor int64 = 1

func init() {
	if n, _ := strconv.Atoi(modelScale); n > 1 {
		l := &defaultLimits
		modelDivisor = int64(n)
		l.bucketBytes, l.extentBytes, l.groupBytes = l.bucketBytes/n, l.extentBytes/n, min(l.groupBytes, l.bucketBytes/n/2)
		l.minSweepPerLeaf, l.maxSweepPerLeaf = l.minSweepPerLeaf/modelDivisor, l.maxSweepPerLeaf/modelDivisor
	}
}
