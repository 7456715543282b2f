package statedb

import (
	"iter"
	"math"
	"sort"
)

// table is a sorted list of leaves in the undo log: a B-tree that is written once. An inner
// record has a leaf for each child, with the child's last path, and its pointer in place of a hash.
type table struct {
	Root   pointer
	Levels uint8 // 0 if it is empty
}

type tableWriter struct {
	*disk
	levels [][]leaf // the unfinished record of each
}

func (d *disk) writeTable(leaves []leaf) table {
	w := tableWriter{disk: d}
	for i := range leaves {
		w.add(0, &leaves[i])
	}
	return w.finish()
}

func (w *tableWriter) add(level int, l *leaf) {
	if level == len(w.levels) {
		w.levels = append(w.levels, nil)
	}
	if len(w.levels[level]) == w.limits.tableLeaves {
		w.seal(level)
	}
	w.levels[level] = append(w.levels[level], *l)
}

func (w *tableWriter) seal(level int) {
	record := w.levels[level]
	parent := leaf{path: record[len(record)-1].path}
	w.logs[undoLog].appendRecord(bytesOf(record)).put(parent.hash[:])
	w.levels[level] = record[:0]
	w.add(level+1, &parent)
}

func (w *tableWriter) finish() table {
	if len(w.levels) == 0 {
		return table{}
	}
	for level := 0; level < len(w.levels)-1; level++ {
		w.seal(level)
	}
	return table{w.logs[undoLog].appendRecord(bytesOf(w.levels[len(w.levels)-1])), uint8(len(w.levels))}
}

// scanBytes are read at a time from a table that is read whole.
const scanBytes = 64 << 10

// cursor is a place in a table.
type cursor struct {
	*disk
	levels [][]leaf   // what is left of a record at each, from the root down
	ahead  *readAhead // nil if it reads through the cache
}

// readAhead is for a long scan, which would only empty the cache. A table's records are nearly adjacent, and end with its root.
type readAhead struct {
	want
	end   uint64
	space arena
}

// read returns bytes that last until the next call, if they are of the lowest level.
func (c *cursor) read(p pointer, level int) ([]byte, error) {
	a := c.ahead
	if a == nil {
		return c.cached(p)
	}
	if level < len(c.levels)-1 {
		return c.record(undoLog, p)
	}
	if p.At < a.at || p.At+uint64(p.Size) > a.at+uint64(a.size) {
		a.space.reset()
		wants := [1]want{{at: p.At, size: int(min(a.end-p.At, max(scanBytes, uint64(p.Size))))}}
		if a.want = (want{}); c.readAll(undoLog, wants[:], &a.space) != nil { // the file may end sooner
			return c.record(undoLog, p)
		}
		a.want = wants[0]
	}
	return c.logs[undoLog].checked(p, a.data[p.At-a.at:][:p.Size])
}

// seek starts at the first path that begins with at least some bits.
func (d *disk) seek(t table, first uint64, scanning bool) (cursor, error) {
	c := cursor{disk: d, levels: make([][]leaf, t.Levels)}
	if scanning {
		c.ahead = &readAhead{end: t.Root.At + uint64(t.Root.Size)}
	}
	return c, c.descend(0, t.Root, first)
}

func (c *cursor) descend(level int, p pointer, first uint64) error {
	for ; level < len(c.levels); level++ {
		data, err := c.read(p, level)
		if err != nil {
			return err
		}
		record := recordsIn[leaf](data)
		record = record[sort.Search(len(record), func(i int) bool { return record[i].path.bits() >= first }):]
		if c.levels[level] = record; len(record) == 0 {
			break
		}
		p = pointerIn(record[0].hash[:])
	}
	return nil
}

// current is nil at the end.
func (c *cursor) current() *leaf {
	if n := len(c.levels); n > 0 && len(c.levels[n-1]) > 0 {
		return &c.levels[n-1][0]
	}
	return nil
}

func (c *cursor) advance() error {
	for level := len(c.levels) - 1; level >= 0; level-- {
		if c.levels[level] = c.levels[level][1:]; len(c.levels[level]) > 0 {
			return c.descend(level+1, pointerIn(c.levels[level][0].hash[:]), 0)
		}
	}
	return nil
}

// merge yields, in order, the leaves whose paths begin with first to last. Of those with one path it
// yields that of the earliest table. If that is all of them, each lasts only until the next.
func (d *disk) merge(tables []table, first, last uint64) iter.Seq2[*leaf, error] {
	return func(yield func(*leaf, error) bool) {
		cursors, heads := make([]cursor, len(tables)), make([]*leaf, len(tables))
		for i, t := range tables {
			var err error
			if cursors[i], err = d.seek(t, first, last-first == math.MaxUint64); err != nil {
				yield(nil, err)
				return
			}
			heads[i] = cursors[i].current()
		}
		var previous path
		for i, begun := lowest(heads, last), false; i >= 0; i, begun = lowest(heads, last), true {
			if (!begun || !heads[i].path.equals(&previous)) && !yield(heads[i], nil) {
				return
			}
			previous = heads[i].path
			if err := cursors[i].advance(); err != nil {
				yield(nil, err)
				return
			}
			heads[i] = cursors[i].current()
		}
	}
}

// lowest finds the first leaf with the lowest path that begins with at most bits, or returns -1.
func lowest(leaves []*leaf, bits uint64) int {
	best := -1
	for i, l := range leaves {
		if l == nil {
			continue
		}
		if b := l.path.bits(); b < bits || b == bits && (best < 0 || l.path.compare(&leaves[best].path) < 0) {
			best, bits = i, b
		}
	}
	return best
}

// lookUp returns nil if a table lacks a path.
func (d *disk) lookUp(t table, p *path) (*leaf, error) {
	c, err := d.seek(t, p.bits(), false)
	for ; err == nil && c.current() != nil && c.current().path.bits() == p.bits(); err = c.advance() {
		if c.current().path == *p {
			return c.current(), nil
		}
	}
	return nil, err
}
