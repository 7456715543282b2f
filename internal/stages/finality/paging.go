package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/blocktree"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Extent is the size of some blocks.
type Extent struct{ Blocks, Bytes uint64 }

func (e *Extent) add(h *chain.Header) {
	e.Blocks++
	e.Bytes += uint64(h.PayloadBytes())
}

func (e *Extent) remove(h *chain.Header) {
	bytes := uint64(h.PayloadBytes())
	if e.Blocks <= 1 || e.Bytes < bytes {
		*e = Extent{}
		return
	}
	e.Blocks--
	e.Bytes -= bytes
}

// Evicted is the blocks whose headers have left memory since the start, and not come back.
func (t *Tracker) Evicted() Extent { return t.evicted }

// Evict drops from memory the distant final headers that are now on disk.
func (t *Tracker) Evict() {
	t.leaving = slices.DeleteFunc(t.leaving, func(n *blocktree.Node) bool {
		if n.Attached() || n.Height <= t.window.Horizon() || t.tree.Get(n.Ref()) != n {
			return true
		}
		_, durable := storage.RunAt(t.saver.Durable().Final, n.Height)
		if !durable || n.Notes.Held() != n.Notes.Saved() || n.Notes.Checking() {
			return false
		}
		t.tree.Remove(n)
		t.evicted.add(n.Header)
		return true
	})
	if len(t.leaving) == 0 {
		t.leaving = nil
	}
}

// Load brings final headers back into memory as the head nears them.
func (t *Tracker) Load() {
	run, best := t.saver.FinalRun(), t.tree.Best()
	if !t.head.Recovered() && t.runs[0].Last > run.Last {
		t.saver.Barrier() // the former head may be in a run that has only now been joined
	}
	first := best.Height + 1
	last := min(run.Last, best.Height+t.window.PageHeaders())
	if first > last || last > t.window.Horizon() || t.loading || t.tree.Unfolding() || !t.head.Rooted() || t.Unreadable() {
		return
	}
	for n := range t.tree.At(first) {
		if n.Notes.Final() {
			t.HaltOnInvalid(n.Ref()) // were it alive, it would be on the best chain
			return
		}
	}
	t.loading = true
	var line []blockstore.Entry
	var err error
	t.loop.Do(machine.Read, machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		line, err = storage.ReadFinal(t.store, run, first, last)
	}, func() {
		t.loading = false
		if !t.loop.Succeeded(err) {
			return
		}
		for _, e := range line {
			if n := t.tree.Get(e.Header.Ref()); n != nil {
				n.Notes.MarkFinal()
			} else if e.Header.Height > t.tree.Root().Height {
				t.Add(e).Notes.MarkFinal()
				t.evicted.remove(e.Header)
			}
		}
	})
}

// Lost is the final headers that are gone from the disk, and without which the head
// cannot move, or nil. It must not be changed.
func (t *Tracker) Lost() *storage.LostHeaders { return t.lost }

// Lose sets Lost, so that those headers are fetched again. The caller has checked Unreadable.
func (t *Tracker) Lose(lost storage.LostHeaders) { t.lost = &lost }

// Unreadable reports that reading final headers from disk would fail again, because
// some are lost or are being saved anew.
func (t *Tracker) Unreadable() bool { return t.lost != nil || t.saver.SavingOutsideTree() }

// Restore saves again those of the headers that are Lost, and counts them.
func (t *Tracker) Restore(headers []*chain.Header) (count int) {
	t.lost, count = t.Resave(t.lost, headers)
	return count
}

// Resave saves the headers that belong at the top of a lost stretch of the head's chain,
// which may be nil. It returns what is left of the stretch, or nil.
func (t *Tracker) Resave(lost *storage.LostHeaders, headers []*chain.Header) (_ *storage.LostHeaders, count int) {
	for _, h := range slices.Backward(headers) {
		if lost == nil || h.Ref() != lost.Tip {
			continue
		}
		parts := blockstore.Header
		if h.Height <= t.runs[0].Last {
			parts |= blockstore.Final
		}
		t.saver.Put(nil, blockstore.Put{Header: h, Parts: parts})
		count++
		lost.Tip, lost.Last = h.ParentRef(), h.Height-1
		if lost.Last < lost.First {
			lost = nil
		}
	}
	return lost, count
}
