package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// backlogHeights are looked up at once, whenever fewer than that are wanted. It is a second of 1 Gbit/s in blocks of 128 KB.
const backlogHeights = 1024

// backlog is final blocks below the tree's root that the node has never had, and goes on asking for while it fetches a state.
// They are only saved: whoever applies them or takes them out of a gap judges them.
type backlog struct {
	next, last uint64                // the heights that have yet to be looked up
	wanted     []storage.LostPayload // lowest first
	reading    bool
	sparing    bool
	resumeAt   uint64 // the count of commits at which what has arrived is saved
}

// SeekBacklog has the final blocks from one height to another fetched, lowest first, and reports whether all are saved.
// Call it at each step with the same heights, until EndBacklog. If sparing, it leaves room for a second state.
func (r *Repairer) SeekBacklog(first, last uint64, sparing bool) (saved bool) {
	if r.backlog == nil {
		r.backlog = &backlog{next: first, last: last, sparing: sparing, resumeAt: r.saver.Flush()}
	}
	b := r.backlog
	settled := r.saver.Counters().Commits >= b.resumeAt
	if b.next <= b.last && !b.reading && len(b.wanted) < backlogHeights && (settled || b.next > first) {
		r.lookUp(b)
	}
	return b.next > b.last && len(b.wanted) == 0 && settled
}

// EndBacklog stops asking for them.
func (r *Repairer) EndBacklog() { r.backlog = nil }

// errNoRoom keeps the blocks out of the room that the download needs. If they lost the race there, neither could be finished.
var errNoRoom = errors.New("the disk has no room for them beside the new state")

// lookUp stays under way for ever if there is no room, or if a header is lost, since only a node with a state repairs those.
func (r *Repairer) lookUp(b *backlog) {
	b.reading = true
	run, first, last := r.saver.FinalRun(), b.next, min(b.next+backlogHeights-1, b.last)
	asked := payloadBytes(b.wanted)
	var found []storage.LostPayload
	var err error
	r.loop.Do(machine.Read, machine.Cost{ReadBytes: int(last-first+1) * chain.HeaderBytes}, func() {
		var line []blockstore.Entry
		line, err = storage.ReadFinal(r.store, run, first, last)
		for _, e := range line {
			if parts := blockstore.Payload &^ e.Parts; parts != 0 {
				found = append(found, storage.LostPayload{Header: e.Header, Parts: parts})
			}
		}
		if err == nil && len(found) > 0 && b.sparing && !r.state.Spares(asked+payloadBytes(found)) {
			err = errNoRoom
		}
	}, func() {
		if err != nil {
			r.loop.Log.Warn("the blocks that the node has missed cannot be asked for", "err", err)
			return
		}
		b.reading, b.next, b.wanted = false, last+1, append(b.wanted, found...)
	})
}

func payloadBytes(blocks []storage.LostPayload) (bytes int64) {
	for _, b := range blocks {
		bytes += int64(b.Header.PayloadBytes())
	}
	return bytes
}

// find is the index of a wanted block, or -1. The backlog may be nil.
func (b *backlog) find(block chain.Ref) int {
	if b == nil {
		return -1
	}
	i, found := slices.BinarySearchFunc(b.wanted, block.Height, func(w storage.LostPayload, height uint64) int { return cmp.Compare(w.Header.Height, height) })
	if !found || b.wanted[i].Header.Ref() != block {
		return -1
	}
	return i
}

// takeBacklog reports whether a put is of the backlog, and wanted.
func (r *Repairer) takeBacklog(put blockstore.Put) bool {
	b := r.backlog
	i := b.find(put.Header.Ref())
	if i < 0 {
		return false
	}
	if b.wanted[i].Parts &^= put.Parts; b.wanted[i].Parts == 0 {
		b.wanted = slices.Delete(b.wanted, i, i+1)
	}
	b.resumeAt = r.saver.Flush()
	return true
}
