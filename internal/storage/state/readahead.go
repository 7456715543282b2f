package state

import "sync/atomic"

const (
	// Once there is a write for every denseBucketsPerWrite buckets, reading the whole log
	// in order is quicker than seeking out the records that are needed.
	denseBucketsPerWrite = 8
	// extentBits gives a disk requests long enough for its full speed. Extents do
	// not straddle segments, which start on an epoch.
	extentBits   = epochBits - 1
	extentsAhead = 2
)

// readAhead has the kernel fetch a log in long extents, for an update that writes
// to much of the tree. Tasks run in path order, so each earlier update left its
// records in that order too, and this one reads the log as a few forward scans.
// Each extent is asked for once, which bounds the waste where that is not so.
type readAhead struct {
	log   *log
	first uint64
	asked []atomic.Uint32 // a bit for each extent from the first
}

// readAheadIfDense prepares an update of a version for so many writes.
func (u *update) readAheadIfDense(v *version, writes int) {
	if !u.atTip() && int64(writes)*denseBucketsPerWrite >= v.buckets {
		first := v.treeFloor() >> extentBits
		u.scan = &readAhead{u.tree, first, make([]atomic.Uint32, (v.treeEnd>>extentBits-first)/32+1)}
	}
}

// load brings some whole extents of a log into the page cache, and waits for them.
func (l *log) load(from uint64, bytes int) {
	to := from + uint64(bytes)
	for at := from; at < to; at += 1 << extentBits {
		l.prefetch(at, 1<<extentBits)
	}
	_, _, _ = l.readBytes(to-1, make([]byte, 1)) // whoever needs the bytes will meet any error
}

// reach says that a record is about to be read. It does nothing on nil.
func (r *readAhead) reach(at address) {
	if r == nil {
		return
	}
	for i := range uint64(1 + extentsAhead) {
		extent := at.offset()>>extentBits + i
		word, bit := (extent-r.first)/32, uint32(1)<<((extent-r.first)%32)
		if word < uint64(len(r.asked)) && r.asked[word].Load()&bit == 0 && r.asked[word].Or(bit)&bit == 0 {
			r.log.prefetch(extent<<extentBits, 1<<extentBits)
		}
	}
}
