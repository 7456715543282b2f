package sequencer

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var (
	// ErrNotLeader means that a member does not lead, or has not called Lead since it last failed. Nothing was committed.
	ErrNotLeader = errors.New("this signer does not lead its group; call Lead")
	// ErrUndecided means that the group may yet commit the block. If it does, Lead passes it to
	// Config.Engine and Config.Replayed. Once another block at that height has been committed, it never will.
	// From a lone signer it means that its journal has failed, and that the next Open may find the block there.
	ErrUndecided = journal.ErrUnknown
)

// Proposal is a signed block on its way into the journal and to the node. Nobody needs to wait
// for it: if it fails, so do those that were built on it, and Lead goes back to what is committed.
type Proposal struct {
	blocks []*seal.Sealed // several only within Extend
	stream *stream
	done   chan struct{}
	// unheard says that the last Wait has ended before the proposal, and that the caller has not been told since.
	unheard atomic.Bool

	// These may be read once done is closed.
	committed bool
	err       error
}

func newProposal(blocks []*seal.Sealed, streamed *stream) *Proposal {
	return &Proposal{blocks: blocks, stream: streamed, done: make(chan struct{})}
}

// Block names the block.
func (p *Proposal) Block() chain.Ref { return p.blocks[0].Header.Ref() }

// Wait returns what Block.Seal would. Any goroutine may call it, any number of times.
// If ctx ends first, it fails with ErrUndecided, and another call can learn more.
func (p *Proposal) Wait(ctx context.Context) (*seal.Sealed, error) {
	sealed, err := only(p.wait(ctx))
	if p.unheard.Store(sealed == nil); p.ended() && p.unheard.Swap(false) { // Lead may have looked already
		return only(p.wait(ctx))
	}
	return sealed, err
}

func (p *Proposal) wait(ctx context.Context) ([]*seal.Sealed, error) {
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	switch {
	case !p.ended():
		return nil, fmt.Errorf("block %s: %w: %w", p.Block(), ErrUndecided, ctx.Err())
	case !p.committed:
		return nil, p.err
	}
	return p.blocks, p.err
}

func (p *Proposal) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (p *Proposal) end(committed bool, err error) {
	if p.stream.stop(); p.stream != nil && p.stream.segments != nil {
		p.blocks[0].Segments = p.stream.segments
	}
	p.committed, p.err = committed, err
	close(p.done)
}

func only(blocks []*seal.Sealed, err error) (*seal.Sealed, error) {
	if len(blocks) == 0 {
		return nil, err
	}
	return blocks[0], err
}
