package storage

import (
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// A header on disk is believed to be final only if hashes link it to an anchor:
// the end of its run, or a header that was marked final when it was linked. Being
// alone at its height proves nothing, since a lost or stale file can leave only
// the rival there.

// walkHeights bounds the headers that are in memory on the way to an anchor.
const walkHeights = 4096

// ReadFinal reads the headers from first to last in a saved run. If any is lost
// it fails with a *LostHeaders.
func ReadFinal(store Store, run blockstore.Run, first, last uint64) ([]blockstore.Entry, error) {
	entries, err := store.Entries(first, last)
	if err != nil {
		return nil, err
	}
	tip, marked := markedAt(entries, last)
	if !marked || last == run.Last {
		tip, err = finalAt(store, run, last)
	}
	if err != nil {
		return nil, err
	}
	if tip.Height < first && first <= last {
		return nil, fmt.Errorf("header %d is not known to be final: the run ends at %d", first, run.Last)
	}
	return lineTo(tip, first, entries)
}

// markedAt finds the block at a height that is marked final, if just one is.
func markedAt(entries []blockstore.Entry, height uint64) (block chain.Ref, ok bool) {
	count := 0
	for i := len(entries) - 1; i >= 0 && entries[i].Header.Height >= height; i-- {
		if e := entries[i]; e.Header.Height == height && e.Parts.Has(blockstore.Final) {
			block = e.Header.Ref()
			count++
		}
	}
	return block, count == 1
}

// finalAt names the final block at a height, by walking down from the next anchor.
func finalAt(store Store, run blockstore.Run, height uint64) (chain.Ref, error) {
	tip, err := anchorAbove(store, run, height)
	for err == nil && tip.Height > height {
		first := tip.Height + 1 - min(tip.Height-height, walkHeights)
		var entries []blockstore.Entry
		entries, err = store.Entries(first, tip.Height)
		if err == nil {
			entries, err = lineTo(tip, first, entries)
		}
		if err == nil {
			tip = entries[0].Header.ParentRef()
		}
	}
	return tip, err
}

func anchorAbove(store Store, run blockstore.Run, height uint64) (chain.Ref, error) {
	for step := uint64(1); height+1 < run.Last; step = min(2*step, walkHeights) {
		last := min(height+step, run.Last-1)
		entries, err := store.Entries(height+1, last)
		if err != nil {
			return chain.Ref{}, err
		}
		for i, e := range entries {
			if i+1 < len(entries) && entries[i+1].Header.Height == e.Header.Height {
				continue
			}
			if block, ok := markedAt(entries[:i+1], e.Header.Height); ok {
				return block, nil
			}
		}
		height = last
	}
	return run.End(), nil
}

// lineTo picks from entries a tip and its ancestors down to a height, or fails
// with a *LostHeaders.
func lineTo(tip chain.Ref, first uint64, entries []blockstore.Entry) ([]blockstore.Entry, error) {
	line := make([]blockstore.Entry, tip.Height-first+1)
	for i := len(entries) - 1; tip.Height >= first; i-- {
		if i < 0 || entries[i].Header.Height < tip.Height {
			lost := &LostHeaders{Tip: tip, First: first, Last: tip.Height}
			if i >= 0 {
				lost.First = entries[i].Header.Height + 1
			}
			return nil, lost
		}
		if h := entries[i].Header; h.Ref() == tip {
			line[h.Height-first] = entries[i]
			tip = h.ParentRef()
		}
	}
	return line, nil
}

// ReadFinalHeader reads one header in a saved run. Block 0 is never saved, so the
// caller supplies it.
func ReadFinalHeader(store Store, genesis *chain.Header, run blockstore.Run, height uint64) (*chain.Header, error) {
	if height == 0 {
		return genesis, nil
	}
	line, err := ReadFinal(store, run, height, height)
	if err != nil {
		return nil, err
	}
	return line[0].Header, nil
}

// ReadApplied reads the headers from first to last on the chain of a block at which the
// state can be read, final or not. It fails as ReadFinal and State.Ancestor do.
func ReadApplied(store Store, st State, of chain.Ref, first, last uint64) ([]blockstore.Entry, error) {
	tip, err := st.Ancestor(of, last)
	if err != nil {
		return nil, err
	}
	return ReadLine(store, tip, first)
}

// ReadLine reads a block's header and those of its ancestors from a height up. If any is
// lost it fails with a *LostHeaders.
func ReadLine(store Store, tip chain.Ref, first uint64) ([]blockstore.Entry, error) {
	entries, err := store.Entries(first, tip.Height)
	if err != nil {
		return nil, err
	}
	return lineTo(tip, first, entries)
}

// RunAt finds the run that holds a height.
func RunAt(runs []blockstore.Run, height uint64) (blockstore.Run, bool) {
	for _, r := range runs {
		if r.Has(height) {
			return r, true
		}
	}
	return blockstore.Run{}, false
}

// LinkedRuns lists the runs that the node has built on, lowest first.
func LinkedRuns(p blockstore.Progress) []blockstore.Run {
	if len(p.Earlier) == 0 {
		return p.Final[:1] // without allocating, as every event asks
	}
	return append(slices.Clip(p.Earlier), p.Final[0])
}

// Unconfirmed lists the heights of the earlier runs whose blocks may be of another chain than the head's, since
// only a replaced checkpoint has vouched for them. They are not served until the headers above have linked them.
func Unconfirmed(earlier []blockstore.Run) (heights blockstore.Spans) {
	for _, run := range earlier {
		heights = heights.With(max(run.Certified+1, run.First), run.Last)
	}
	return heights
}

// FirstInvalid is the lowest final block from first to last that is marked invalid, or zero.
func FirstInvalid(store Store, first, last uint64) (chain.Ref, error) {
	const marks = blockstore.Final | blockstore.Invalid
	if first > last {
		return chain.Ref{}, nil
	}
	heights, err := store.Marked(first, last, marks)
	if err != nil {
		return chain.Ref{}, err
	}
	for _, height := range heights {
		entries, err := store.Entries(height, height)
		if err != nil {
			return chain.Ref{}, err
		}
		for _, e := range entries {
			if e.Parts.Has(marks) {
				return e.Header.Ref(), nil
			}
		}
	}
	return chain.Ref{}, nil
}

// JudgeHeader says why a saved block is invalid, if its mark or its header shows that. The parent may be nil.
func JudgeHeader(e blockstore.Entry, parent *chain.Header) error {
	switch {
	case e.Parts.Has(blockstore.Invalid):
		return fmt.Errorf("%w: it was refused when it came", chain.ErrInvalid)
	case parent != nil:
		return e.Header.CheckParent(parent)
	}
	return e.Header.CheckLimits()
}
