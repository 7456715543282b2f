package sequencer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

var errLostBranch = errors.New("the state cannot be unwound from a branch that has lost")

// follow brings the state to the end of a route, of which the node has finalized a height.
// The state is derived data, so one that is shown to be of no use is replaced.
func (s *Sequencer) follow(ctx context.Context, r *route, final uint64) error {
	err := s.outlastReadErrors(ctx, func() error { return s.replayOrFetch(ctx, r, final) })
	proof := s.proofOfLoss(err)
	if proof != nil && !errors.Is(proof, errLostBranch) && s.maySkipBlocks() {
		if salvaged, silent := s.salvageState(ctx, proof); silent != nil {
			return errors.Join(proof, silent)
		} else if salvaged {
			err = s.replayOrFetch(ctx, r, final)
			proof = s.proofOfLoss(err)
		}
	}
	if proof != nil {
		if err = s.resetState(proof); err == nil {
			err = s.replayOrFetch(ctx, r, final)
		}
	}
	if err == nil {
		return s.dropKeptState()
	}
	if kept, _ := s.hasKeptState(); kept && errors.Is(err, syscall.ENOSPC) {
		return fmt.Errorf("%w; the old state is kept in %s until the new one is checked, so free some disk, or delete that to give it up", err, s.inDir(keptDir))
	}
	return err
}

func (s *Sequencer) maySkipBlocks() bool {
	return s.cfg.Replayed == nil || s.cfg.Engine != nil || s.cfg.Group != nil
}

func (s *Sequencer) replayOrFetch(ctx context.Context, r *route, final uint64) error {
	first, maySkip := s.cfg.Genesis.First(), s.maySkipBlocks()
	mayFetch := maySkip || (s.cfg.Genesis.Moved() && final == first.Height) // that state passes over no block
	if _, interrupted := s.state.Importing(); !interrupted {
		if err := s.replay(ctx, r, final); !errors.Is(err, api.ErrPruned) || !mayFetch {
			return err
		}
	}
	if !mayFetch {
		return fmt.Errorf("%s holds part of a fetched state, and these settings fetch none; remove it", s.cfg.Dir)
	}
	s.cfg.Log.Info("fetching the state, since the node lacks the blocks that lead to it")
	if _, err := fetchState(ctx, &holdingSource{Node: s.cfg.Node, at: api.Finalized}, s.genesis(), s.state); err != nil {
		return err
	}
	if fetched := s.state.Head(); fetched.Height > r.end() || (!maySkip && fetched != first) {
		return fmt.Errorf("%w: block %s became final while the state was fetched", ErrNodeBehind, fetched)
	}
	return s.replay(ctx, r, final)
}

// replay unwinds the state until it is on a route, and applies the rest of that.
func (s *Sequencer) replay(ctx context.Context, r *route, final uint64) error {
	at, err := s.rejoin(ctx, r)
	if err != nil {
		return err
	}
	s.state.Finalize(min(final, r.shared))
	err = s.state.Apply(ctx, func(yield func(statedb.Block, error) bool) {
		for at.Height < r.end() {
			block, err := r.child(ctx, at)
			if err == nil && s.head != nil {
				err = block.Header.CheckParent(s.head)
			}
			if err != nil {
				yield(statedb.Block{}, err)
				return
			}
			s.head, at = block.Header, block.Header.Ref()
			if s.cfg.Replayed != nil {
				s.cfg.Replayed(block)
			}
			if !yield(statedb.BlockOf(block.Header, block.Diff), nil) {
				return
			}
		}
	})
	return cmp.Or(err, r.checkReached(at))
}

// rejoin unwinds the state to its last block that is on a route. The head is left nil if
// that block's header is nowhere, which cannot be so of the route's end.
func (s *Sequencer) rejoin(ctx context.Context, r *route) (chain.Ref, error) {
	top := min(s.state.Head().Height, r.end())
	for height := top; ; height-- {
		to, err := r.at(ctx, height)
		if err != nil {
			return chain.Ref{}, err
		}
		_, err = s.unwindState(to.ref)
		if errors.Is(err, statedb.ErrNotRetained) && height < top {
			err = errLostBranch
		} else if errors.Is(err, statedb.ErrNotRetained) {
			err = fmt.Errorf("%w; the state has final blocks that the node's chain lacks, so let the node catch up, or else remove %s", err, s.cfg.Dir)
		}
		if !errors.Is(err, errNotAnAncestor) || height == 0 {
			s.head = to.header
			return to.ref, err
		}
	}
}
