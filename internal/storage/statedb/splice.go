package statedb

import "math/bits"

// A record of the pages may be a 256th of them all, so two unrelated faults can strike it in both copies, and leave each byte sound in one.

const (
	// faultGapBytes in which the copies agree are taken to lie between two faults.
	faultGapBytes = 64
	// maxFaults bounds the tries to 1,024. So a wrong one passes the checksum of one such record in four million.
	maxFaults = 10
)

// splicedRecord takes each stretch in which the copies of a record differ from one or the other, until it has its checksum. Otherwise it returns nil.
func (d *disk) splicedRecord(p pointer) []byte {
	d.closing.RLock()
	defer d.closing.RUnlock()
	if d.closed {
		return nil
	}
	w := want{at: p.At, size: int(p.Size)}
	one, other := d.logs[pageLog].readableOf(w), d.logs[mirrorLog].readableOf(w)
	if one == nil || other == nil {
		return nil
	}
	type stretch struct{ first, last int }
	var faults []stretch
	for i := range one {
		switch n := len(faults); {
		case one[i] == other[i]:
		case n > 0 && i-faults[n-1].last <= faultGapBytes:
			faults[n-1].last = i
		case n == maxFaults:
			return nil
		default:
			faults = append(faults, stretch{i, i})
		}
	}
	for try := uint(1); try < 1<<len(faults); try++ { // in the order of a Gray code
		f := faults[bits.TrailingZeros(try)]
		for i := f.first; i <= f.last; i++ {
			one[i], other[i] = other[i], one[i]
		}
		if checksum(one) == p.Sum {
			return one
		}
	}
	return nil
}
