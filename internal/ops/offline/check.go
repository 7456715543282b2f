package offline

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/proof"
)

// Report is what a check has found.
type Report struct {
	Headers       int `json:"headers"`       // whose signatures passed
	Blocks        int `json:"blocks"`        // whose payloads match their headers
	Keys          int `json:"keys"`          // that hash to the state root
	Invalid       int `json:"invalid"`       // blocks that the node has judged invalid
	DamagedBlocks int `json:"damagedBlocks"` // or missing
	// Heights covers the damaged blocks. If they are very scattered, it covers some sound ones too.
	Heights      blockstore.Spans `json:"damagedHeights"`
	DamagedState bool             `json:"damagedState"`

	verdicts []chain.Ref // the invalid blocks
}

// Sound reports whether nothing is damaged.
func (r Report) Sound() bool { return r.DamagedBlocks == 0 && !r.DamagedState }

func (r *Report) damaged(height uint64) {
	r.DamagedBlocks++
	r.Heights = r.Heights.With(height, height)
}

// Check reads every header, payload and key, and verifies them as it would a
// peer's: signatures, links, hashes and the state root.
func (d *Data) Check(ctx context.Context) (r Report, err error) {
	p := d.progress()
	runs := slices.Concat(p.Earlier, p.Final)
	top, applied := max(d.store.Top(), p.Final[0].Last), max(p.Applied, d.state.Head().Height)
	var parent *chain.Header
	for first := max(runs[0].First, 1); first <= top; first += stride {
		d.Progress("blocks", first, top)
		last := min(first+stride-1, top)
		entries, err := d.store.Entries(first, last)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return r, err
		}
		errs := inParallel(entries, func(e blockstore.Entry) error { return d.checkEntry(p, e) })
		for height := first; height <= last; height++ {
			var final *chain.Header
			sound, whole := true, false
			for ; len(entries) > 0 && entries[0].Header.Height == height; entries, errs = entries[1:], errs[1:] {
				e := entries[0]
				sound, whole = sound && errs[0] == nil, whole || e.Parts.Has(blockstore.Whole)
				if e.Parts.Has(blockstore.Final) {
					final = e.Header
				}
				r.count(e, errs[0])
			}
			if slices.ContainsFunc(runs, func(run blockstore.Run) bool { return run.First <= height && height <= run.Last }) {
				sound = sound && final != nil && (parent == nil || final.Parent == parent.Hash())
				parent = final
			} else {
				parent = nil
			}
			if !sound || (!whole && height <= applied && isPromised(p, height)) {
				r.damaged(height)
			}
		}
	}
	r.Keys, err = d.checkState(ctx)
	r.DamagedState = errors.Is(err, state.ErrCorrupt) || errors.Is(err, proof.ErrUnproved)
	if r.DamagedState {
		err = nil
	}
	return r, err
}

func (r *Report) count(e blockstore.Entry, err error) {
	if err != nil {
		return
	}
	r.Headers++
	if e.Parts.Has(blockstore.Payload) {
		r.Blocks++
	}
	if e.Parts.Has(blockstore.Invalid) {
		r.Invalid++
		r.verdicts = append(r.verdicts, e.Header.Ref())
	}
}

func isPromised(p blockstore.Progress, height uint64) bool {
	return height > p.Start && p.Kept.Keeps(height)
}

func (d *Data) checkEntry(p blockstore.Progress, e blockstore.Entry) error {
	h := e.Header
	if e.Parts.Has(blockstore.Final) && h.Height <= max(p.Applied, d.state.Head().Height) && isPromised(p, h.Height) {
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
	if err := errors.Join(d.state.DamageAtOpen(), d.state.Store().Scrub(ctx)); err != nil {
		return 0, err
	}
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

// Repair has the node fix what a check has found, when it next runs. It will
// fetch damaged blocks again, and build a damaged state from its own blocks or,
// if it has pruned them, from its sound parts and its peers. It will also judge again the
// blocks that it has found invalid, in case damage was the cause.
func (d *Data) Repair(r Report) error {
	if r.DamagedState {
		if err := d.state.Reset(); err != nil {
			return err
		}
	}
	p := d.progress()
	for _, span := range r.Heights {
		p.Gaps = p.Gaps.With(span.First, span.Last)
	}
	return d.store.Commit(&blockstore.Batch{Pardons: r.verdicts, Progress: &p})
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
