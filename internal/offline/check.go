package offline

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/proof"
)

// maxListed bounds the damaged heights that are listed, and left for the node to
// fetch again in one go. A disk with more than this needs replacing.
const maxListed = 1024

// Report is what a check has found.
type Report struct {
	Headers       int      `json:"headers"` // whose signatures passed
	Blocks        int      `json:"blocks"`  // whose payloads match their headers
	Keys          int      `json:"keys"`    // that hash to the state root
	Invalid       int      `json:"invalid"` // blocks that the sequencer got wrong; no fault of the disk's
	DamagedBlocks int      `json:"damagedBlocks"`
	Heights       []uint64 `json:"damagedHeights"` // the first of them
	DamagedState  bool     `json:"damagedState"`
}

// Sound reports whether nothing is damaged.
func (r Report) Sound() bool { return r.DamagedBlocks == 0 && !r.DamagedState }

func (r *Report) damaged(height uint64) {
	if r.DamagedBlocks++; len(r.Heights) < maxListed {
		r.Heights = append(r.Heights, height)
	}
}

// Check reads every header, payload and key, and verifies them as it would a
// peer's: signatures, links, hashes and the state root.
func (d *Data) Check(ctx context.Context) (r Report, err error) {
	p := d.progress()
	top := max(d.store.Top(), p.Final[0].Last)
	var parent *chain.Header
	for first := max(p.Final[0].First, 1); first <= top; first += stride {
		d.Progress("blocks", first, top)
		last := min(first+stride-1, top)
		entries, err := d.store.Entries(first, last)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return r, err
		}
		errs := inParallel(entries, func(e blockstore.Entry) error { return d.checkEntry(p, e) })
		for height := first; height <= last; height++ {
			final := slices.ContainsFunc(p.Final, func(run blockstore.Run) bool { return run.First <= height && height <= run.Last })
			var header *chain.Header
			sound := true
			for ; len(entries) > 0 && entries[0].Header.Height == height; entries, errs = entries[1:], errs[1:] {
				header, sound = entries[0].Header, sound && errs[0] == nil
				r.count(entries[0], errs[0])
			}
			if !sound || final && (header == nil || parent != nil && header.Parent != parent.Hash()) {
				r.damaged(height)
			}
			if parent = header; !final {
				parent = nil
			}
		}
	}
	r.Keys, err = d.checkState(ctx)
	if r.DamagedState = errors.Is(err, state.ErrCorrupt) || errors.Is(err, proof.ErrUnproved); r.DamagedState {
		err = nil
	}
	return r, err
}

func (r *Report) count(e blockstore.Entry, err error) {
	if err != nil {
		return
	}
	if r.Headers++; e.Parts.Has(blockstore.Payload) {
		r.Blocks++
	}
	if e.Parts.Has(blockstore.Invalid) {
		r.Invalid++
	}
}

func (d *Data) checkEntry(p blockstore.Progress, e blockstore.Entry) error {
	h := e.Header
	if h.Height > p.Base.Height && h.Height <= min(p.Final[0].Last, d.state.Head().Height) && p.Kept.Keeps(h.Height) {
		e.Parts |= blockstore.Payload // promised, so it must be there
	}
	if e.Parts.Has(blockstore.Body) {
		if body, err := d.store.Body(h.Ref()); err != nil || body.Hash() != h.BodyHash {
			return errors.Join(chain.ErrMismatch, err)
		}
	}
	if e.Parts.Has(blockstore.Diff) {
		if diff, err := d.store.Diff(h.Ref()); err != nil || diff.Hash() != h.DiffHash {
			return errors.Join(chain.ErrMismatch, err)
		}
	}
	return d.Genesis.VerifyHeader(h)
}

// checkState hashes the whole state, and counts its keys.
func (d *Data) checkState(ctx context.Context) (keys int, err error) {
	if _, importing := d.state.Importing(); importing {
		return 0, nil
	}
	view, err := d.state.View(state.Latest)
	if err != nil {
		return 0, err
	}
	defer view.Close()
	entries, err := d.store.Entries(view.Block.Height, view.Block.Height)
	for _, e := range entries {
		if e.Header.Ref() == view.Block && e.Header.StateRoot != view.Root {
			return 0, fmt.Errorf("the state at block %s: %w", view.Block, proof.ErrUnproved)
		}
	}
	for rest := []proof.Prefix{{}}; len(rest) > 0 && err == nil; err = ctx.Err() {
		d.Progress("state", rest[0].Bits>>32, 1<<32)
		chunk, err := view.Export(rest[0], proof.MaxChunkBytes)
		if err == nil {
			err = chunk.Verify(view.Root)
		}
		if err != nil {
			return keys, err
		}
		for w := range chunk.Writes() {
			if path := proof.PathOf(w.Key); chunk.Prefix.Holds(&path) {
				keys++
			}
		}
		rest = append(rest[0].Without(chunk.Prefix), rest[1:]...)
	}
	return keys, err
}

// Repair has the node mend what a check has found, when it next runs. It will
// fetch damaged blocks again, and build a damaged state from its own blocks or,
// if it has pruned them, from its peers' state.
func (d *Data) Repair(r Report) error {
	if r.DamagedState {
		if err := d.state.Reset(); err != nil {
			return err
		}
	}
	p := d.progress()
	p.Damaged = r.Heights
	return d.store.Commit(&blockstore.Batch{Progress: &p})
}

// inParallel calls check for every item, on all cores.
func inParallel[T any](items []T, check func(T) error) []error {
	errs := make([]error, len(items))
	var workers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for first := range min(cores, len(items)) {
		workers.Go(func() {
			for i := first; i < len(items); i += cores {
				errs[i] = check(items[i])
			}
		})
	}
	workers.Wait()
	return errs
}
