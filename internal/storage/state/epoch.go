package state

import "math"

// epochBits divides a log into epochs of 1 MiB, the unit in which the tree
// remembers how old its records are. Segments start on an epoch.
const epochBits = 20

// epoch is the low bits of an epoch's number. It wraps, like a TCP sequence number, so two can be
// compared only by its methods. That is safe because a tree's records span far less than 2 PiB.
type epoch uint32

// noEpoch is that of a subtree without records. It is newer than any other.
const noEpoch epoch = math.MaxUint32

// epochAt is the epoch of an offset. Where that would be noEpoch it is the one before,
// which only has the record cleaned sooner.
func epochAt(offset uint64) epoch { return min(epoch(offset>>epochBits), noEpoch-1) }

func epochOf(a address) epoch { return epochAt(a.offset()) }

// older returns the older of two epochs.
func (e epoch) older(other epoch) epoch {
	if other == noEpoch || (e != noEpoch && int32(e-other) < 0) {
		return e
	}
	return other
}

// below reports whether the epoch ends at or before an offset. Nothing is below zero.
func (e epoch) below(offset uint64) bool {
	return offset != 0 && e != noEpoch && int32(e-epoch(offset>>epochBits)) < 0
}

// start is the first offset of the epoch, in a log with an end. For noEpoch it is that end.
func (e epoch) start(end uint64) uint64 {
	last := end >> epochBits
	if !e.below((last + 1) << epochBits) {
		return end
	}
	return (last - uint64(epoch(last)-e)) << epochBits
}
