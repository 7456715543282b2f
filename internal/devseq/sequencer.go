// Package devseq is the development sequencer. It signs the reference chain
// and its finality with keys that anyone can derive, and hands both to a node.
//
// It keeps nothing across a restart but what that node has saved.
package devseq

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/refchain"
	"github.com/tessel-network/tessel/internal/state"
	"github.com/tessel-network/tessel/seal"
)

// Node is the sequencer's own node, an archive: a *client.Client.
type Node interface {
	Status(context.Context) (api.Status, error)
	Block(context.Context, api.BlockID) (*chain.Block, error)
	seal.Node
	SubmitCertificate(context.Context, *chain.Certificate) error
}

// Config says what chain to make.
type Config struct {
	Network     refchain.Network
	Seed        uint64
	BlockBytes  int
	Interval    time.Duration
	FinalityLag uint64
	// FS and Dir are scratch space for the state, emptied by Open.
	FS  vfs.FS
	Dir string
}

// Sequencer makes blocks. Its methods are safe for concurrent use.
type Sequencer struct {
	cfg  Config
	node Node

	mu       sync.Mutex // held while the chain changes
	state    *state.Store
	workload refchain.Workload
	watcher  seal.Watcher
	trail    []*chain.Header // from the final block to the head
	puts     putQueue
	paused   bool
	failed   error // a change stopped half-way, so nothing more may be signed
}

// Open carries on from the chain that the node has.
func Open(ctx context.Context, cfg Config, node Node) (*Sequencer, error) {
	genesis := cfg.Network.Genesis.Block().Header
	if err := state.Reset(cfg.FS, cfg.Dir); err != nil {
		return nil, err
	}
	store, err := state.Open(state.Options{FS: cfg.FS, Dir: cfg.Dir, Genesis: genesis.Ref()})
	if err != nil {
		return nil, err
	}
	s := &Sequencer{
		cfg:      cfg,
		node:     node,
		state:    store,
		workload: refchain.New(cfg.Seed, refchain.Reference),
		watcher:  seal.Watcher{Network: cfg.Network.Genesis.Network(), Key: cfg.Network.FinalityKey},
		trail:    []*chain.Header{genesis},
	}
	if err := s.replay(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("replaying the chain so far: %w", err), store.Close())
	}
	return s, nil
}

func (s *Sequencer) replay(ctx context.Context) error {
	status, err := s.node.Status(ctx)
	if err != nil || status.Head.Height == 0 {
		return err
	}
	s.state.Finalize(status.Finalized.Height)
	s.watcher.Last = status.Finalized
	s.workload = s.workload.Fork(status.Head.Height)
	return s.state.Apply(ctx, func(yield func(state.Block, error) bool) {
		for height := uint64(1); height <= status.Head.Height; height++ {
			block, err := s.node.Block(ctx, api.AtHeight(height))
			if err != nil {
				yield(state.Block{}, err)
				return
			}
			if s.trail = append(s.trail, block.Header); height <= status.Finalized.Height {
				s.trail = s.trail[1:]
			}
			s.workload.Skip(refchain.Shape{Writes: block.Diff.Len()})
			if !yield(state.BlockOf(block.Header, block.Diff), nil) {
				return
			}
		}
	})
}

// Close must follow the return of every other call.
func (s *Sequencer) Close() error { return s.state.Close() }

// Head is the last block signed.
func (s *Sequencer) Head() *chain.Header {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.head()
}

func (s *Sequencer) head() *chain.Header { return s.trail[len(s.trail)-1] }

// Run makes a block at once and then at each interval, until ctx ends.
func (s *Sequencer) Run(ctx context.Context) error {
	ticker := time.NewTicker(s.cfg.Interval)
	defer ticker.Stop()
	for {
		if err := s.Step(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
	}
}

// Step makes one block, unless the sequencer is paused.
func (s *Sequencer) Step(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.paused || s.failed != nil {
		return s.failed
	}
	if s.failed = s.extend(ctx, s.draft(s.puts.next())); s.failed == nil {
		s.failed = s.finalize(ctx)
	}
	return s.failed
}

// draft fills a block with the puts, and the rest with the reference workload.
func (s *Sequencer) draft(puts putBatch) seal.Draft {
	payload := s.workload.NextPayload(refchain.Sized(max(s.cfg.BlockBytes-puts.bytes, 1)))
	payload.Writes = puts.over(payload.Writes)
	body, diff := payload.Encode()
	return seal.Draft{Body: body, Diff: diff}
}

// extend puts a draft on the head and publishes it.
func (s *Sequencer) extend(ctx context.Context, d seal.Draft) error {
	return s.state.Produce(ctx, []*chain.Diff{d.Diff}, func(_ int, root chain.Hash) (chain.Ref, error) {
		d.Parent, d.StateRoot = s.head(), root
		block, err := seal.Sequencer{Key: s.cfg.Network.SequencerKey}.Seal(d)
		if err != nil {
			return chain.Ref{}, err
		}
		return block.Header.Ref(), s.publish(ctx, block)
	})
}

func (s *Sequencer) publish(ctx context.Context, block *seal.Sealed) error {
	s.trail = append(s.trail, block.Header)
	return block.SubmitTo(ctx, s.node)
}

// finalize certifies the block that is FinalityLag below the head.
func (s *Sequencer) finalize(ctx context.Context) error {
	above := uint64(len(s.trail) - 1)
	if above <= s.cfg.FinalityLag {
		return nil
	}
	s.trail = s.trail[above-s.cfg.FinalityLag:]
	s.state.Finalize(s.trail[0].Height)
	certificate, err := s.watcher.Finalize(s.trail[0].Ref())
	if err != nil {
		return err
	}
	return s.node.SubmitCertificate(ctx, certificate)
}

// Reorg replaces the last depth blocks with as many that are heavier, and
// returns the new head. Puts in the blocks that it replaces are gone.
func (s *Sequencer) Reorg(ctx context.Context, depth uint64) (chain.Ref, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old, final := s.head(), s.trail[0]
	switch {
	case s.failed != nil:
		return chain.Ref{}, s.failed
	case depth == 0:
		return chain.Ref{}, api.ErrInvalidParams.With("depth must be at least 1")
	case depth > old.Height-final.Height:
		return chain.Ref{}, api.ErrRejected.With("block %d is final, so the depth can be at most %d", final.Height, old.Height-final.Height)
	}
	s.trail = s.trail[:len(s.trail)-int(depth)]
	s.workload = s.workload.Fork(old.Weight)
	s.failed = s.state.Unwind(s.head().Height)
	for s.failed == nil && s.head().Height < old.Height {
		d := s.draft(putBatch{})
		// Only the last block makes the branch the heavier, so no node has a
		// use for the others' chunks.
		if d.Uncoded = s.head().Height+1 < old.Height; !d.Uncoded {
			d.AddWeight = old.Weight + 1 - s.head().Weight
		}
		s.failed = s.extend(ctx, d)
	}
	return s.head().Ref(), s.failed
}

// Pause stops or restarts the making of blocks, and returns the head.
func (s *Sequencer) Pause(paused bool) chain.Ref {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.paused = paused
	return s.head().Ref()
}
