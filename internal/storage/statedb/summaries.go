package statedb

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
)

// maxSummaries of one level are remembered, half from each end of history. So memory is bounded however long
// finality stalls. A read in the middle of such a stall meets up to 16 times as many tables of the level below.
const maxSummaries = 2048

// summaries are the undo of whole spans of blocks, each merged from the sixteen spans below it. They only make
// the past quicker to read: any may be missing.
//
// Invariants: a summary is named by the record of its last block, so it holds for every version
// whose history has that record. It lies after its blocks in the log, and so outlives them.
type summaries struct {
	*disk
	mu    sync.RWMutex
	known map[spanID]undo
}

type spanID struct {
	Last  pointer
	Level int
}

type summary struct {
	spanID
	undo
}

// longest finds the longest summary below some level that starts at a block, and does not lead past a height.
func (s *summaries) longest(block pointer, height, to uint64, levels int) (u undo, level int) {
	for level = levels - 1; level > 0; level-- {
		if linkedHeight(height, level) == height && height-spanBlocks(level) >= to {
			if u, ok := s.find(spanID{block, level}); ok {
				return u, level
			}
		}
	}
	return undo{}, 0
}

func (s *summaries) find(id spanID) (undo, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	u, ok := s.known[id]
	return u, ok
}

// above forgets the summaries that lead below a height, or are too many, and lists the rest.
func (s *summaries) above(oldest uint64) (list []summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.known, func(_ spanID, u undo) bool { return u.To < oldest })
	var levels [spanLevels][]summary
	for id, u := range s.known {
		levels[id.Level] = append(levels[id.Level], summary{id, u})
	}
	for _, level := range levels {
		slices.SortFunc(level, func(a, b summary) int { return cmp.Compare(a.Last.At, b.Last.At) })
		for i, each := range level {
			if i < maxSummaries/2 || len(level)-i <= maxSummaries/2 {
				list = append(list, each)
			} else {
				delete(s.known, each.spanID)
			}
		}
	}
	return list
}

// catchUp summarizes the spans of a history that have ended since the last summary of their level.
func (s *summaries) catchUp(ctx context.Context, height uint64, h history) error {
	for level := 1; level < spanLevels; level++ {
		var due []summary
		for at, p := linkedHeight(height, level), h.Links[level]; at >= h.Oldest+spanBlocks(level); at -= spanBlocks(level) {
			if _, ok := s.find(spanID{p, level}); ok {
				break
			}
			r, err := s.cached(p)
			if err != nil {
				return err
			}
			due, p = append(due, summary{spanID{p, level}, undo{To: at - spanBlocks(level)}}), blockRecord(r).links()[level]
		}
		for _, each := range slices.Backward(due) {
			if err := s.summarize(ctx, each); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *summaries) summarize(ctx context.Context, span summary) error {
	parts, err := s.wayBack(span.To+spanBlocks(span.Level), links{span.Last}, span.To, span.Level)
	if err != nil {
		return err
	}
	if span.Leaves, err = s.mergeTables(ctx, parts.leaves()); err != nil {
		return err
	}
	if span.Marks, err = s.mergeTables(ctx, parts.marks()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.known[span.spanID] = span.undo
	return nil
}

func (d *disk) mergeTables(ctx context.Context, tables []table) (table, error) {
	w, merged := tableWriter{disk: d}, 0
	for l, err := range d.merge(tables, 0, math.MaxUint64) {
		if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return table{}, err
		}
		if merged++; merged%(writebackBytes/leafBytes) == 1 {
			d.catchUp(undoLog)
		}
		w.add(0, l)
	}
	t := w.finish()
	return t, d.logs[undoLog].flush()
}
