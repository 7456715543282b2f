package stages

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
)

// A header on disk is believed to be final only if hashes link it to an anchor:
// the end of its run, or a header that was marked final when it was linked. Being
// alone at its height proves nothing, since a lost or stale file can leave only
// the rival there.

// walkHeights bounds the headers that are in memory on the way to an anchor.
const walkHeights = 4096

// readFinal reads the headers from first to last in a saved run. If any is lost
// it fails with a *lostHeaders.
func readFinal(store Store, run blockstore.Run, first, last uint64) ([]blockstore.Entry, error) {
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
			tip = parentOf(entries[0].Header)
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
	return chain.Ref{Height: run.Last, Hash: run.Hash}, nil
}

// lineTo picks from entries a tip and its ancestors down to a height, or fails
// with a *lostHeaders.
func lineTo(tip chain.Ref, first uint64, entries []blockstore.Entry) ([]blockstore.Entry, error) {
	line := make([]blockstore.Entry, tip.Height-first+1)
	for i := len(entries) - 1; tip.Height >= first; i-- {
		if i < 0 || entries[i].Header.Height < tip.Height {
			gap := Gap{Tip: tip, First: first, Last: tip.Height}
			if i >= 0 {
				gap.First = entries[i].Header.Height + 1
			}
			return nil, &lostHeaders{gap}
		}
		if h := entries[i].Header; h.Ref() == tip {
			line[h.Height-first] = entries[i]
			tip = parentOf(h)
		}
	}
	return line, nil
}
