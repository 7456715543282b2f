package offline

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/outage"
	"github.com/tessel-network/tessel/proof"
)

// Report is what a check has found.
type Report struct {
	Headers       int `json:"headers"`       // whose signatures passed
	Blocks        int `json:"blocks"`        // whose payloads match their headers
	Keys          int `json:"keys"`          // that hash to the state root
	Invalid       int `json:"invalid"`       // blocks that the node has judged invalid
	DamagedBlocks int `json:"damagedBlocks"` // or missing
	Skipped       int `json:"skipped"`       // blocks up to the base that the node has yet to fetch
	// Unmarked counts those of the damaged blocks that are whole, and have lost only the record that marks them final.
	Unmarked int `json:"unmarked,omitempty"`
	// Heights covers the damaged blocks. If they are very scattered, it covers some sound ones too.
	Heights      blockstore.Spans `json:"damagedHeights"`
	DamagedState bool             `json:"damagedState"`
	// Faults counts the files and records of the blocks that were lost or unreadable. The log names them.
	Faults uint64 `json:"faults"`

	verdicts []chain.Ref // the invalid blocks
	mended   bool        // all the state's damage is mended by opening it, or is in the snapshot of a skip
	incoming bool        // that snapshot is damaged
}

// Sound reports whether nothing is damaged.
func (r Report) Sound() bool { return r.DamagedBlocks == 0 && !r.DamagedState && r.Faults == 0 }

func (r *Report) damaged(height uint64) {
	r.DamagedBlocks++
	r.Heights = r.Heights.With(height, height)
}

// Check reads every header, payload and key, and verifies them as it would a
// peer's: signatures, links, hashes and the state root.
func (d *Data) Check(ctx context.Context) (r Report, err error) {
	p := d.progress()
	runs := slices.Concat(p.Earlier, p.Final)
	applied := max(reached(p), d.state.Oldest())
	top := max(d.store.Top(), p.Final[0].Last, applied)
	if first := p.Final[0]; applied == 0 && first.First > 0 && first.First == first.Last && !d.hasHeader(first.End()) {
		runs = slices.Delete(runs, len(p.Earlier), len(p.Earlier)+1) // the checkpoint's own header has yet to come
	} else if applied == 0 && first.First > 0 && first.First < first.Last && first.First == p.Checkpoint.Height && !d.hasHeader(p.Checkpoint) {
		runs[len(p.Earlier)].First++ // likewise, though the headers above it have come
	}
	var parent *chain.Header
	for last := max(slices.Concat(p.Earlier, p.Final)[0].First, 1) - 1; last < top; {
		first := last + 1
		if first > applied {
			first = d.nextOfInterest(first, top, runs)
		}
		d.Progress("blocks", first, top)
		last = first + min(stride-1, top-first)
		entries, err := storage.HideVoid(d.store, p).Entries(first, last)
		if err = errors.Join(err, d.store.CheckHeadless(first, last), ctx.Err()); err != nil {
			return r, err
		}
		errs := inParallel(entries, func(e blockstore.Entry) error { return d.checkEntry(p, applied, e) })
		if i := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, outage.Err) }); i >= 0 {
			return r, errs[i]
		}
		for i := range last - first + 1 {
			height := first + i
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
			if slices.ContainsFunc(runs, func(run blockstore.Run) bool { return run.Has(height) }) {
				if sound && whole && final == nil {
					r.Unmarked++
				}
				sound = sound && final != nil && (parent == nil || final.Parent == parent.Hash())
				parent = final
			} else {
				parent = nil
			}
			switch lacking := !whole && height <= applied && isPromised(p, height); {
			case sound && lacking && isSkipped(p, height):
				r.Skipped++
			case !sound || lacking:
				r.damaged(height)
			}
		}
	}
	if err := d.checkCertificates(); err != nil {
		return r, err
	}
	stats, err := d.store.Stats()
	if err != nil {
		return r, err
	}
	r.Faults = stats.Damaged - d.repaired
	r.Keys, err = d.checkState(ctx)
	r.DamagedState = errors.Is(err, statedb.ErrCorrupt) || errors.Is(err, proof.ErrUnproved)
	if r.DamagedState {
		err = nil
	} else if d.state.Store().Mended() != nil || d.stateIsMissing(p) {
		r.DamagedState, r.mended = true, true
	}
	if err != nil {
		return r, err
	}
	err = d.state.CheckIncoming(ctx)
	r.incoming = errors.Is(err, statedb.ErrCorrupt)
	if r.incoming {
		err = nil
	}
	if !r.DamagedState && (r.incoming || d.state.IncomingMendedAtOpen() != nil) {
		r.DamagedState, r.mended = true, true // the state itself is sound, and stays
	}
	return r, err
}

// checkCertificates reads those that wait for their headers. The store counts a damaged file as a fault.
func (d *Data) checkCertificates() error {
	heights, err := d.store.UncomparedHeights()
	for _, span := range heights {
		for height := span.First; err == nil && span.First <= height && height <= span.Last; height = blockstore.UncomparedStretch(height).Last + 1 {
			_, err = d.store.Uncompared(height)
		}
	}
	return err
}

// stateIsMissing reports whether the state's directory was gone, and nothing has been built in it since.
func (d *Data) stateIsMissing(p blockstore.Progress) bool {
	return d.state.WasAbsent() && max(p.Applied, p.Checked.Height) > 0 && d.state.Head().Height == 0
}

// nextOfInterest is the first height, from one up to the top, at which something is saved or a run says that it must be.
func (d *Data) nextOfInterest(height, top uint64, runs []blockstore.Run) uint64 {
	next := top
	if saved, ok := d.store.BottomAbove(height); ok {
		next = min(next, saved)
	}
	for _, run := range runs {
		if run.Last >= height {
			next = min(next, max(run.First, height))
		}
	}
	return next
}

func (d *Data) hasHeader(block chain.Ref) bool {
	entries, _ := d.store.Entries(block.Height, block.Height) // the check will meet any error again
	return slices.ContainsFunc(entries, func(e blockstore.Entry) bool { return e.Header.Ref() == block })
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

// isSkipped reports whether a block up to the base is in a saved gap, and the node has never had it.
func isSkipped(p blockstore.Progress, height uint64) bool {
	return height <= p.Base.Height && p.Gaps.Has(height) && !p.Lost.Has(height)
}

func (d *Data) checkEntry(p blockstore.Progress, applied uint64, e blockstore.Entry) error {
	h := e.Header
	if e.Parts.Has(blockstore.Final) && h.Height <= applied && isPromised(p, h.Height) && !isSkipped(p, h.Height) {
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
	if err := errors.Join(d.state.DamageAtOpen(), d.state.Damage(), d.state.Store().Scrub(ctx), d.state.Store().CompareCopies(ctx)); err != nil {
		return 0, err
	}
	if _, importing := d.state.Importing(); importing {
		return 0, nil // it has no root yet, and the node checks the whole when it is complete
	}
	view, err := d.state.View(statedb.Latest)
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
