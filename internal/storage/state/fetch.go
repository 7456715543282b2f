package state

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Records this close are fetched together. Copying readGapBytes costs about
	// one system call, and reading prefetchGapBytes about one disk operation.
	readGapBytes     = 1 << 10
	prefetchGapBytes = 8 << 10
	maxSpanBytes     = 128 << 10
	// missTime is longer than a read from the page cache and shorter than one
	// from a disk. A wrong guess costs only some hints to the kernel.
	missTime = 30 * time.Microsecond
	// missesToHint slow reads show that the rest are on the disk too. One alone is
	// usually an interrupt.
	missesToHint = 3
)

// fetcher reads the records of many buckets in the order of the log. Neighbours
// in the tree were mostly written side by side, so a window needs far fewer
// reads than it has buckets, and a disk gets many requests at once.
type fetcher struct {
	buckets []bucketRecords
	wanted  []wantedRecord
	scan    *readAhead // may be nil
	cold    bool       // the records are unlikely to be in the page cache
}

// bucketRecords are the contents of a bucket's records, newest first.
type bucketRecords [maxPatches + 1][]byte

type wantedRecord struct {
	at     address
	bucket int
}

func (f *fetcher) reset() {
	clear(f.buckets)
	f.buckets, f.wanted = f.buckets[:0], f.wanted[:0]
}

func (f *fetcher) add(newest address) {
	if newest != 0 {
		f.wanted = append(f.wanted, wantedRecord{newest, len(f.buckets)})
	}
	f.buckets = append(f.buckets, bucketRecords{})
}

// run reads every bucket's newest record, then the ones that those name, and so
// on. Before each round it asks weigh whether it may hold so many bytes.
func (f *fetcher) run(tree *log, space *scratch, weigh func(bytes int) error) error {
	bytes := 0
	for age := 0; len(f.wanted) > 0; age++ {
		for _, w := range f.wanted {
			bytes += w.at.sizeHint()
		}
		if err := weigh(bytes); err != nil {
			return err
		}
		slices.SortFunc(f.wanted, func(a, b wantedRecord) int { return cmp.Compare(a.at, b.at) })
		for _, w := range f.wanted {
			f.scan.reach(w.at)
		}
		if err := f.round(tree, space, age); err != nil {
			return err
		}
		older := f.wanted[:0]
		for _, w := range f.wanted {
			if h, _ := cutBucketHeader(f.buckets[w.bucket][age]); h.older != 0 {
				older = append(older, wantedRecord{h.older, w.bucket})
			}
		}
		f.wanted = older
	}
	return nil
}

// readBuckets reads a few buckets together, given their newest records.
func readBuckets(tree *log, newest []address, space *scratch) ([]bucketRecords, error) {
	var f fetcher
	for _, at := range newest {
		f.add(at)
	}
	err := f.run(tree, space, func(int) error { return nil })
	return f.buckets, err
}

// round reads the wanted records, which are each bucket's record of one age. Once reads
// turn out to be slow, it has the kernel prefetch the rest.
func (f *fetcher) round(tree *log, space *scratch, age int) error {
	start := time.Now()
	last := time.Duration(0)
	misses := 0
	if f.cold {
		misses = missesToHint
		prefetch(tree, f.wanted)
	}
	for rest := f.wanted; len(rest) > 0; {
		n, size := span(rest, readGapBytes)
		first := rest[0].at.offset()
		data, salt, err := tree.readBytes(first, space.take(size))
		for _, w := range rest[:n] {
			body, ok := salt.contentsOf(data[min(len(data), int(w.at.offset()-first)):], w.at.offset())
			if err == nil && !ok { // in the next segment, larger than its hint, or damaged
				body, err = tree.read(w.at, space)
			}
			f.buckets[w.bucket][age] = body
		}
		rest = rest[n:]
		if err != nil {
			return err
		}
		if misses == missesToHint {
			continue
		}
		now := time.Since(start)
		if now-last > missTime+time.Duration(size/2) {
			misses++
		}
		last = now
		if misses == missesToHint {
			prefetch(tree, rest)
		}
	}
	return nil
}

func prefetch(tree *log, wanted []wantedRecord) {
	for len(wanted) > 0 {
		n, size := span(wanted, prefetchGapBytes)
		tree.prefetch(wanted[0].at.offset(), size)
		wanted = wanted[n:]
	}
}

// span says how many of the leading records are worth one read, and its size.
func span(wanted []wantedRecord, gapBytes int) (n, size int) {
	for first := wanted[0].at.offset(); n < len(wanted) && size < maxSpanBytes; n++ {
		at := wanted[n].at
		if at.offset()-first > uint64(size+gapBytes) {
			break
		}
		size = int(at.offset()-first) + at.sizeHint()
	}
	return n, size
}
