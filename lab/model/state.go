package model

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

const (
	// flushBlocks is how far the durable head may trail, as the real one does.
	flushBlocks = 16
	// windowBytes is about what the real state asks for in its default memory.
	windowBytes = 32 << 20
)

var errNoSnapshots = errors.New("the model of the state has no keys to make a snapshot of")

// State is a storage.State. One goroutine at a time may use it.
type State struct {
	chain         *Chain
	head, durable *block
	final         uint64
}

// PowerCut takes the state back to what was durable.
func (s *State) PowerCut() { s.head = s.durable }

// Clone copies what is durable, to bring a node back later with an old disk.
func (s *State) Clone() *State { return &State{s.chain, s.durable, s.durable, s.final} }

// Head is the last block applied.
func (s *State) Head() chain.Ref { return s.head.Header.Ref() }

// Base is zero, as this state takes no snapshots.
func (s *State) Base() chain.Ref { return chain.Ref{} }

// Oldest is the lowest height that it can go back to.
func (s *State) Oldest() uint64 { return min(s.final, s.head.Header.Height) }

// Durable is the head after a power cut.
func (s *State) Durable() chain.Ref { return s.durable.Header.Ref() }

// Flush makes the head durable.
func (s *State) Flush() error {
	s.durable = s.head
	return nil
}

// WasAbsent is false, as this state is never lost.
func (s *State) WasAbsent() bool { return false }

// FoundDamage is false, likewise.
func (s *State) FoundDamage() bool { return false }

// Damage is nil, likewise.
func (s *State) Damage() error { return nil }

// Patchable is false, likewise.
func (s *State) Patchable() (patchable, news bool) { return false, false }

// Patch has nothing to replace.
func (s *State) Patch(statedb.Supply) (statedb.Patched, error) { return statedb.Patched{}, nil }

// WindowBytes is how many bytes of final diffs one Apply should be given.
func (s *State) WindowBytes() int { return windowBytes }

// Work reports no progress within a window.
func (s *State) Work() (diffBytes, liveBytes int64) { return 0, 0 }

// Stats is empty, as nothing is stored.
func (s *State) Stats() statedb.Stats { return statedb.Stats{} }

// Plan never asks for a window larger than memory.
func (s *State) Plan(uint64) statedb.Plan { return statedb.Plan{} }

// Finalize gives up reading and unwinding below a height.
func (s *State) Finalize(height uint64) { s.final = max(s.final, height) }

// Hold fails, since no simulated node is scanned.
func (s *State) Hold(uint64) (func(), error) { return nil, errors.ErrUnsupported }

// Overwritten fails, since no simulated node has subscribers.
func (s *State) Overwritten(chain.Ref, [][]byte, int, statedb.Waiter) ([][]byte, uint64, error) {
	return nil, 0, statedb.ErrNotRetained
}

// Cramped is false, as there is no disk.
func (s *State) Cramped() bool { return false }

// Replace empties the state, since a model has nothing to lose.
func (s *State) Replace() error {
	s.head, s.durable, s.final = s.chain.genesis, s.chain.genesis, 0
	return nil
}

// Apply moves the head over blocks, up to one with a wrong root.
func (s *State) Apply(ctx context.Context, blocks statedb.Blocks) (err error) {
	s.head, err = s.replay(ctx, s.head, blocks)
	s.flush()
	return err
}

// Speculate has nothing to do: Apply takes no time, and the stages say what it would cost.
func (s *State) Speculate(uint64, ...[]byte) {}

// Branch starts a private line of blocks at the head's ancestor at a height.
func (s *State) Branch(height uint64) (storage.Branch, error) {
	from, err := s.retained(height)
	if err != nil {
		return nil, err
	}
	return &branch{s, from}, nil
}

type branch struct {
	state *State
	head  *block
}

func (b *branch) Apply(ctx context.Context, blocks statedb.Blocks) (err error) {
	b.head, err = b.state.replay(ctx, b.head, blocks)
	return err
}

func (b *branch) Commit() error {
	b.state.head = b.head
	b.state.flush()
	return nil
}

func (b *branch) Discard() {}

// Unwind moves the head back to one of its ancestors.
func (s *State) Unwind(height uint64) error {
	b, err := s.retained(height)
	if err == nil {
		s.head = b
	}
	return err
}

func (s *State) flush() {
	if durable := s.durable.Header.Height; s.head.Header.Height >= durable+flushBlocks || s.final > durable {
		s.durable = s.head
	}
}

func (s *State) replay(ctx context.Context, at *block, blocks statedb.Blocks) (*block, error) {
	for next, err := range blocks {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return at, err
		}
		s.chain.mu.RLock()
		b := s.chain.byHash[next.Ref.Hash]
		wrongRoot := b != nil && b.wrongRoot
		s.chain.mu.RUnlock()
		switch {
		case b == nil || b.Header.Parent != at.Header.Hash() || next.Diff.Hash() != b.Header.DiffHash:
			return at, fmt.Errorf("block %s is unsaved, or does not follow %s", next.Ref, at.Header.Ref())
		case wrongRoot:
			return at, &statedb.WrongRootError{Block: next.Ref, Signed: next.Root}
		}
		at = b
	}
	return at, nil
}

func (s *State) retained(height uint64) (*block, error) {
	if height > s.head.Header.Height || height < s.Oldest() {
		return nil, statedb.ErrNotRetained
	}
	s.chain.mu.RLock()
	defer s.chain.mu.RUnlock()
	return s.chain.ancestor(s.head, height), nil
}

// Read finds every key absent, at any block that the real state could read at.
func (s *State) Read(at chain.Ref, keys [][]byte, prove bool, _ statedb.Waiter) (values, proofs [][]byte, err error) {
	if b, err := s.retained(at.Height); err != nil || b.Header.Hash() != at.Hash {
		return nil, nil, statedb.ErrNotRetained
	}
	if prove {
		proofs = make([][]byte, len(keys))
	}
	return make([][]byte, len(keys)), proofs, nil
}

// Ancestor names the block at a height on the chain of another.
func (s *State) Ancestor(of chain.Ref, height uint64) (chain.Ref, error) {
	if _, _, err := s.Read(of, nil, false, nil); err != nil {
		return chain.Ref{}, err
	}
	b, err := s.retained(height)
	if err != nil {
		return chain.Ref{}, err
	}
	return b.Header.Ref(), nil
}

// Export always fails.
func (s *State) Export(chain.Ref, proof.Prefix, int) (*proof.Chunk, error) {
	return nil, statedb.ErrNotRetained
}

// CheckHistory finds nothing, as this state is never damaged.
func (s *State) CheckHistory(uint64) error { return nil }

// Salvage always fails.
func (s *State) Salvage(context.Context, uint64, statedb.Blocks) (statedb.Progress, error) {
	return statedb.Progress{}, errNoSnapshots
}

// UndoSalvage always fails.
func (s *State) UndoSalvage(context.Context, statedb.Fork, statedb.Blocks) error {
	return errNoSnapshots
}

// Refill always fails.
func (s *State) Refill() error { return errNoSnapshots }

// UndoRefill always fails.
func (s *State) UndoRefill(context.Context) error { return errNoSnapshots }

// FinishImportBelow always fails.
func (s *State) FinishImportBelow(context.Context, statedb.Blocks, statedb.Blocks, statedb.Block, chain.Ref) (bool, error) {
	return false, errNoSnapshots
}

// SetAside always fails.
func (s *State) SetAside() error { return errNoSnapshots }

// Aside reports that there is no incoming state.
func (s *State) Aside() (statedb.Progress, bool) { return statedb.Progress{}, false }

// KeepAside does nothing, as no snapshot will come.
func (s *State) KeepAside() error { return nil }

// ImportBeside has no room.
func (s *State) ImportBeside(*statedb.Verified) error { return storage.ErrNoRoom }

// RestartImport always fails.
func (s *State) RestartImport(uint64) error { return errNoSnapshots }

// ResumeImport always fails.
func (s *State) ResumeImport(int) error { return errNoSnapshots }

// FetchBeside always fails.
func (s *State) FetchBeside() error { return errNoSnapshots }

// MarkUnfit is Replace.
func (s *State) MarkUnfit() error { return s.Replace() }

// Kept reports that there is no old state.
func (s *State) Kept() (chain.Ref, bool) { return chain.Ref{}, false }

// ReplayBegun reports that there is no replay beside the state.
func (s *State) ReplayBegun() bool { return false }

// TakeOver has nothing to replace.
func (s *State) TakeOver() error { return nil }

// Spares has room for anything.
func (s *State) Spares(int64) bool { return true }

// MakeRoom finds that nothing is lacking.
func (s *State) MakeRoom() (int64, error) { return 0, nil }

// TakeBack has nothing to take back.
func (s *State) TakeBack() error { return nil }

// DropIncoming has nothing to drop.
func (s *State) DropIncoming() error { return nil }

// Import always fails.
func (s *State) Import(*statedb.Verified) error { return errNoSnapshots }

// SaveImport has nothing to save.
func (s *State) SaveImport() error { return nil }

// Importing reports that no import is under way.
func (s *State) Importing() (statedb.Progress, bool) { return statedb.Progress{}, false }

// FinishImport always fails.
func (s *State) FinishImport(context.Context, statedb.Blocks, chain.Ref, chain.Hash, chain.Ref) error {
	return errNoSnapshots
}

// ExportInSteps is Export, which takes only one.
func (s *State) ExportInSteps(at chain.Ref, prefix proof.Prefix, maxBytes int) (*proof.Chunk, error) {
	return s.Export(at, prefix, maxBytes)
}
