package finality

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages/stage"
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

// pager moves final headers between memory and the disk, and knows which the disk has lost.
type pager struct {
	*basis
	*runList
	*halts
	savedTop uint64        // the highest block that the disk had as final at the start
	leaving  []*stage.Node // final, and too far from the head to stay in memory
	evicted  Extent
	loading  bool
	lost     *storage.LostHeaders // one stretch at a time
}

// Evicted is the blocks whose headers have left memory since the start, and not come back.
func (p *pager) Evicted() Extent { return p.evicted }

// Evict drops from memory the distant final headers that are now on disk.
func (p *pager) Evict() {
	p.leaving = slices.DeleteFunc(p.leaving, func(n *stage.Node) bool {
		if n.Attached() || n.Height <= p.window.Horizon() || p.tree.Get(n.Ref()) != n {
			return true
		}
		_, durable := storage.RunAt(p.saver.Durable().Final, n.Height)
		if !durable || n.Notes.Held() != n.Notes.Saved() || n.Notes.Checking() {
			return false
		}
		p.tree.Remove(n)
		p.evicted.add(n.Header)
		return true
	})
	if len(p.leaving) == 0 {
		p.leaving = nil
	}
}

// Load brings final headers back into memory as the head nears them.
func (p *pager) Load() {
	run, best := p.saver.FinalRun(), p.tree.Best()
	// The former head may be in a saved run that has only now been joined. The start does not wait for finality that has come since, which may never pause.
	if !p.head.Recovered() && run.Last < min(p.runs[0].Last, p.savedTop) {
		p.saver.Barrier()
	}
	first := best.Height + 1
	last := min(run.Last, best.Height+p.window.PageHeaders())
	if first > last || last > p.window.Horizon() || p.loading || p.tree.Unfolding() || !p.head.Rooted() || p.Unreadable() {
		return
	}
	for n := range p.tree.At(first) {
		if n.Notes.Final() {
			p.HaltOnInvalid(n.Ref()) // were it alive, it would be on the best chain
			return
		}
	}
	p.loading = true
	var line []blockstore.Entry
	var err error
	p.loop.Do(machine.Read, machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		line, err = storage.ReadFinal(p.store, run, first, last)
	}, func() {
		p.loading = false
		if !p.loop.Succeeded(err) {
			return
		}
		for _, e := range line {
			if n := p.tree.Get(e.Header.Ref()); n != nil {
				n.Notes.MarkFinal()
			} else if e.Header.Height > p.tree.Root().Height {
				p.Add(e).Notes.MarkFinal()
				p.evicted.remove(e.Header)
			}
		}
	})
}

// Lost is the final headers that are gone from the disk, and without which the head
// cannot move, or nil. It must not be changed.
func (p *pager) Lost() *storage.LostHeaders { return p.lost }

// Lose sets Lost, so that those headers are fetched again. The caller has checked Unreadable.
func (p *pager) Lose(lost storage.LostHeaders) { p.lost = &lost }

// Unreadable reports that reading final headers from disk would fail again, because
// some are lost or are being saved anew.
func (p *pager) Unreadable() bool { return p.lost != nil || p.saver.SavingOutsideTree() }

// Restore saves again those of the headers that are Lost, and counts them.
func (p *pager) Restore(headers []*chain.Header) (count int) {
	p.lost, count = p.Resave(p.lost, headers)
	return count
}

// Resave saves the headers that belong at the top of a lost stretch of the head's chain,
// which may be nil. It returns what is left of the stretch, or nil.
func (p *pager) Resave(lost *storage.LostHeaders, headers []*chain.Header) (_ *storage.LostHeaders, count int) {
	for _, h := range slices.Backward(headers) {
		if lost == nil || h.Ref() != lost.Tip {
			continue
		}
		parts := blockstore.Header
		if h.Height <= p.runs[0].Last {
			parts |= blockstore.Final
		}
		p.saver.Put(nil, blockstore.Put{Header: h, Parts: parts})
		count++
		lost.Tip, lost.Last = h.ParentRef(), h.Height-1
		if lost.Last < lost.First {
			lost = nil
		}
	}
	return lost, count
}
