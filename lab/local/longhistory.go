package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/scenario"
)

const (
	// longHistory blocks would take minutes to feed to a node one by one.
	longHistory = 5000
	// The signer's state is not what is measured, so it gets room to be quick.
	signerStateBytes = 2 << 30
	commitBytes      = 32 << 20
)

// isLong reports whether a history is written straight to disk. That gives a
// node all of it or none, in the format of this build.
func isLong(p *scenario.Plan) bool {
	return p.Chain.HistoryBlocks() >= longHistory && !slices.ContainsFunc(p.Scenario.Nodes, func(g scenario.Group) bool { return g.Behind > 0 })
}

// storedRoots is a signer.Roots on the node's own state store, for states too
// large for a tree in memory. After its first error it does nothing.
type storedRoots struct {
	*statedb.Store
	options statedb.Options
	err     error
}

func newStoredRoots(r *run) *storedRoots {
	genesis := refchain.NewNetwork(r.plan.Seed).Genesis.Block().Header.Ref()
	s := &storedRoots{options: statedb.Options{FS: vfs.Default, Dir: filepath.Join(r.Dir, "signer"), Genesis: genesis, MemoryBytes: signerStateBytes}}
	s.Store, s.err = statedb.Open(s.options)
	return s
}

func (s *storedRoots) PushAll(diffs []*chain.Diff, final uint64, seal func(i int, root chain.Hash) chain.Ref) {
	if s.err == nil {
		s.Finalize(final)
		s.err = s.Produce(context.Background(), diffs, func(i int, root chain.Hash) (chain.Ref, error) { return seal(i, root), nil })
	}
}

func (s *storedRoots) Push(diff *chain.Diff) (root chain.Hash) {
	next := chain.Ref{Height: s.Head().Height + 1}
	s.PushAll([]*chain.Diff{diff}, 0, func(_ int, computed chain.Hash) chain.Ref {
		root = computed
		return next
	})
	return root
}

func (s *storedRoots) Pop() {
	if s.err == nil {
		s.err = s.Unwind(s.Head().Height - 1)
	}
}

func (s *storedRoots) Forget(keep int) { s.Finalize(s.Head().Height - uint64(keep)) }

// copyTo shares the state's files with a data directory, and carries on.
func (s *storedRoots) copyTo(dir string) error {
	if err := errors.Join(s.err, s.Close()); err != nil {
		return err
	}
	fs, err := faultfs.New(faultfs.Options{}) // which copies a shared file before changing it
	s.options.FS = fs
	if err := errors.Join(err, faultfs.Share(s.options.Dir), faultfs.Copy(dir, s.options.Dir)); err != nil {
		return err
	}
	s.Store, s.err = statedb.Open(s.options)
	return s.err
}

// writeHistory signs a long history straight into a data directory, of which
// each node that starts with data gets a copy.
func (r *run) writeHistory(ctx context.Context) error {
	dir := filepath.Join(r.Dir, "history")
	defer os.RemoveAll(dir)
	r.say("signing %d blocks of history", r.plan.Chain.HistoryBlocks())
	if err := errors.Join(r.roots.err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(dir, "blocks"), Genesis: r.roots.options.Genesis.Hash})
	if err != nil {
		return err
	}
	if err := errors.Join(r.fill(ctx, store), store.Close()); err != nil {
		return err
	}
	if err := errors.Join(faultfs.Share(dir), r.roots.copyTo(filepath.Join(dir, "state"))); err != nil {
		return err
	}
	for _, m := range r.members {
		if m.Group.Data == scenario.AllData {
			if err := m.copyDir(m.dir, dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// fill saves one batch while the next is being signed.
func (r *run) fill(ctx context.Context, store *blockstore.Store) error {
	saved := make(chan error, 1)
	saved <- nil
	batch, bytes := new(blockstore.Batch), 0
	var unfinal []*chain.Header
	for b := range r.chain.History() {
		r.noteHistory(b)
		batch.Puts = append(batch.Puts, blockstore.Put{Header: b.Header, Parts: blockstore.Whole, Body: b.Body, Diff: b.Diff})
		unfinal = append(unfinal, b.Header)
		if uint64(len(unfinal)) > r.plan.Chain.FinalityLag {
			batch.Puts = append(batch.Puts, blockstore.Put{Header: unfinal[0], Parts: blockstore.Final})
			unfinal = unfinal[1:]
		}
		bytes += chain.HeaderBytes + b.Header.PayloadBytes()
		if bytes < commitBytes {
			continue
		}
		if err := errors.Join(<-saved, ctx.Err()); err != nil {
			return err
		}
		go func(full *blockstore.Batch) {
			saved <- errors.Join(store.Commit(full), store.Compact(blockstore.Retention{}))
		}(batch)
		batch, bytes = new(blockstore.Batch), 0
	}
	if c := r.chain.Certificate(); c != nil {
		r.checker.Certified(c)
		batch.Progress = &blockstore.Progress{Certificate: c, Final: []blockstore.Run{{Last: c.Block.Height, Hash: c.Block.Hash}}}
	}
	return errors.Join(<-saved, store.Commit(batch), store.Compact(blockstore.Retention{}))
}
