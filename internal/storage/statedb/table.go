package statedb

import (
	"iter"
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

// recordReader is disk.cached, or disk.uncached for a long scan that would only empty the cache.
type recordReader func(pointer) ([]byte, error)

func (d *disk) uncached(p pointer) ([]byte, error) { return d.record(undoLog, p) }

// cursor has what is left of a record at each level of a table, from the root down.
type cursor [][]leaf

// descend loads the levels from one down, each from its first path that begins with at least first.
func (c cursor) descend(read recordReader, level int, p pointer, first uint64) error {
	for ; level < len(c); level++ {
		data, err := read(p)
		if err != nil {
			return err
		}
		record := recordsIn[leaf](data)
		c[level] = record[sort.Search(len(record), func(i int) bool { return record[i].path.bits() >= first }):]
		if len(c[level]) == 0 {
			break
		}
		p = pointerIn(c[level][0].hash[:])
	}
	return nil
}

// current is nil at the end.
func (c cursor) current() *leaf {
	if len(c) == 0 || len(c[len(c)-1]) == 0 {
		return nil
	}
	return &c[len(c)-1][0]
}

func (c cursor) advance(read recordReader) error {
	for level := len(c) - 1; level >= 0; level-- {
		if c[level] = c[level][1:]; len(c[level]) > 0 {
			return c.descend(read, level+1, pointerIn(c[level][0].hash[:]), 0)
		}
	}
	return nil
}

// merge yields, in order, the leaves whose paths begin with first to last. Of those with one path it
// yields that of the earliest table.
func merge(read recordReader, tables []table, first, last uint64) iter.Seq2[*leaf, error] {
	return func(yield func(*leaf, error) bool) {
		cursors, heads := make([]cursor, len(tables)), make([]*leaf, len(tables))
		for i, t := range tables {
			cursors[i] = make(cursor, t.Levels)
			if err := cursors[i].descend(read, 0, t.Root, first); err != nil {
				yield(nil, err)
				return
			}
			heads[i] = cursors[i].current()
		}
		var previous *leaf
		for i := lowest(heads, last); i >= 0; i = lowest(heads, last) {
			if (previous == nil || !heads[i].path.equals(&previous.path)) && !yield(heads[i], nil) {
				return
			}
			if err := cursors[i].advance(read); err != nil {
				yield(nil, err)
				return
			}
			previous, heads[i] = heads[i], cursors[i].current()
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
	var levels [8][]leaf
	c := append(cursor(levels[:0]), make(cursor, t.Levels)...)
	err := c.descend(d.cached, 0, t.Root, p.bits())
	for ; err == nil && c.current() != nil && c.current().path.bits() == p.bits(); err = c.advance(d.cached) {
		if c.current().path == *p {
			return c.current(), nil
		}
	}
	return nil, err
}
