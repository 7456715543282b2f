// Package sequencer turns a rollup's transactions and writes into signed blocks,
// and hands those to the sequencer's own node, which publishes them. It keeps the
// state tree, so a root costs only what the block changed.
//
// Ordering and executing transactions is the caller's job: Begin a block, Append
// each transaction with the writes that it made, and then Seal or Abandon.
//
// # Streaming
//
// With Config.Stream, a block's contents are published in signed segments while it
// is being built. At signing only the last few bytes remain to be sent, so nodes
// reach the block sooner, and slow links hardly later than fast ones.
//
// Streaming reveals transactions and their order before the block is signed, even
// if it is then abandoned. Anyone who runs a node can read them, and act on them
// elsewhere. A sequencer that promises to keep its order private must not stream.
package sequencer

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// Node is the sequencer's own node: a *client.Client of its --submit port or its
// admin socket.
type Node interface {
	seal.Node
	Status(context.Context) (api.Status, error)
	Header(context.Context, api.BlockID) (*chain.Header, error)
	Block(context.Context, api.BlockID) (*chain.Block, error)
}

// Config is a sequencer's settings. Genesis, Key and Node are required.
type Config struct {
	Genesis *chain.Genesis
	// Key is an Ed25519 key. It is used by two goroutines at once when streaming.
	Key  crypto.Signer
	Node Node

	// Dir holds the state tree. Empty keeps it in memory, so that every Open replays
	// the whole chain, which the node must then have kept.
	Dir string
	// Journal is a directory in which each block is saved before it is handed over, until
	// Finalize passes it. That adds two fsyncs to every block's lag. Empty saves nothing, so
	// that after a crash a block which the node had not saved may get a rival.
	Journal string
	FS      vfs.FS // of both directories; nil means the operating system's
	// Replayed, if set, hears of each block that Open takes from the node or the journal.
	Replayed func(*chain.Block)

	// Stream publishes each block's contents while it is being built.
	Stream bool
	Pace   segment.Pace // zero means segment.DefaultPace
}

// Sequencer extends one chain. It and its open block are for one goroutine at a time.
type Sequencer struct {
	cfg     Config
	state   *state.Store
	journal *journal
	head    *chain.Header // the block that the state is at
	open    *Block        // nil unless a block is being built
	// begunOn is the parent of the last block that was begun. If it is still the head,
	// that block was not sealed.
	begunOn *chain.Header
}

// Open carries on from the node's head, or from the last block in the journal if that is
// better. It then hands the node the blocks that it lacks.
func Open(ctx context.Context, cfg Config) (*Sequencer, error) {
	cfg.Pace = cmp.Or(cfg.Pace, segment.DefaultPace)
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	journal, err := openJournal(cfg.FS, cfg.Journal)
	if err != nil {
		return nil, fmt.Errorf("opening the sequencer's journal: %w", err)
	}
	if cfg.Dir == "" {
		cfg.FS, cfg.Dir = vfs.NewMem(), "state"
	}
	store, err := state.Open(state.Options{FS: cfg.FS, Dir: cfg.Dir, Genesis: cfg.Genesis.Block().Header.Ref()})
	if err != nil {
		return nil, err
	}
	s := &Sequencer{cfg: cfg, state: store, journal: journal}
	if err := s.catchUp(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("bringing the sequencer's state to its node's head: %w", err), store.Close())
	}
	return s, nil
}

func (s *Sequencer) catchUp(ctx context.Context) error {
	status, err := s.cfg.Node.Status(ctx)
	if err != nil {
		return err
	}
	unadopted, err := s.journal.unadopted(ctx, &s.cfg, status)
	if err != nil {
		return err
	}
	shared := status.Head.Height
	if len(unadopted) > 0 {
		shared = unadopted[0].Header.Height - 1
	}
	if err := s.rejoin(ctx, shared); err != nil {
		return err
	}
	s.state.Finalize(status.Finalized.Height)
	return s.state.Apply(ctx, func(yield func(state.Block, error) bool) {
		for s.head.Height < shared+uint64(len(unadopted)) {
			var block *chain.Block
			var err error
			if s.head.Height < shared {
				block, err = s.nextOfNode(ctx)
			} else {
				block = unadopted[s.head.Height-shared]
				err = errors.Join(block.Header.CheckParent(s.head), s.cfg.Node.SubmitBlock(ctx, block))
			}
			if err != nil {
				yield(state.Block{}, err)
				return
			}
			s.head = block.Header
			if s.cfg.Replayed != nil {
				s.cfg.Replayed(block)
			}
			if !yield(state.BlockOf(block.Header, block.Diff), nil) {
				return
			}
		}
	})
}

// rejoin unwinds the state to its last block that is on the node's chain.
func (s *Sequencer) rejoin(ctx context.Context, nodeHeight uint64) error {
	for height := min(s.state.Head().Height, nodeHeight); ; height-- {
		header, err := s.cfg.Node.Header(ctx, api.AtHeight(height))
		if err != nil {
			return err
		}
		if err := s.Unwind(header); !errors.Is(err, errNotAnAncestor) || height == 0 {
			return err
		}
	}
}

func (s *Sequencer) nextOfNode(ctx context.Context) (*chain.Block, error) {
	block, err := s.cfg.Node.Block(ctx, api.AtHeight(s.head.Height+1))
	if err != nil {
		return nil, err
	}
	return block, errors.Join(s.cfg.Genesis.VerifyHeader(block.Header), block.Header.CheckParent(s.head), block.Check())
}

// Close abandons any open block, and saves the state.
func (s *Sequencer) Close() error {
	s.abandon()
	return s.state.Close()
}

func (s *Sequencer) abandon() {
	if s.open != nil {
		s.open.Abandon()
	}
}

// Head is the last block that was signed, on which the next is built.
func (s *Sequencer) Head() *chain.Header { return s.head }

// Finalize gives up unwinding below a height. Until then the state keeps what
// each block overwrote, and the journal keeps the block.
func (s *Sequencer) Finalize(height uint64) {
	s.state.Finalize(height)
	s.journal.forget(height)
}

var errNotAnAncestor = errors.New("not an ancestor of the sequencer's head")

// Unwind abandons any open block and goes back to an ancestor of the head, in order
// to sign another branch. Nodes follow that once it is the heavier.
func (s *Sequencer) Unwind(to *chain.Header) error {
	s.abandon()
	view, err := s.state.View(to.Height)
	if err != nil {
		return fmt.Errorf("unwinding to block %s: %w", to.Ref(), err)
	}
	ancestor := view.Block
	view.Close()
	if ancestor != to.Ref() {
		return fmt.Errorf("block %s is %w", to.Ref(), errNotAnAncestor)
	}
	if ancestor != s.state.Head() {
		if err := s.state.Unwind(to.Height); err != nil {
			return err
		}
	}
	s.head = to
	return nil
}

// Extend abandons any open block, and seals and hands over whole ones. It fills in
// each draft's Parent and StateRoot. Many final blocks, as of an imported history,
// go much faster together than one by one.
//
// It returns the blocks that were signed, even with an error. The last is the head.
// Any that the node did not take must be handed over again with SubmitTo. It is given
// none that the journal has failed to save.
func (s *Sequencer) Extend(ctx context.Context, drafts ...seal.Draft) ([]*seal.Sealed, error) {
	s.abandon()
	sealed, err := s.produce(ctx, drafts, seal.Sequencer{Key: s.cfg.Key}.Seal)
	if saveErr := s.save(sealed); saveErr != nil {
		return sealed, errors.Join(err, saveErr)
	}
	for _, block := range sealed {
		if submitErr := block.SubmitTo(ctx, s.cfg.Node); submitErr != nil {
			return sealed, errors.Join(err, submitErr)
		}
	}
	return sealed, err
}

func (s *Sequencer) save(sealed []*seal.Sealed) error {
	if err := s.journal.save(sealed); err != nil {
		return fmt.Errorf("saving block %s in the journal: %w", s.head.Ref(), err)
	}
	return nil
}

// produce moves the head over drafts, signing each once its root is known.
func (s *Sequencer) produce(ctx context.Context, drafts []seal.Draft, sign func(seal.Draft) (*seal.Sealed, error)) ([]*seal.Sealed, error) {
	diffs := make([]*chain.Diff, len(drafts))
	for i, d := range drafts {
		if err := d.Diff.Check(); err != nil {
			return nil, err // the state takes only well-formed diffs
		}
		diffs[i] = d.Diff
	}
	var sealed []*seal.Sealed
	parent := s.head
	err := s.state.Produce(ctx, diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		d := drafts[i]
		d.Parent, d.StateRoot = parent, root
		block, err := sign(d)
		if err != nil {
			return chain.Ref{}, err
		}
		sealed, parent = append(sealed, block), block.Header
		return parent.Ref(), nil
	})
	// After an error the state may stop short of the last blocks that were signed. Nobody
	// has seen those, so they can be forgotten.
	sealed = sealed[:s.state.Head().Height-s.head.Height]
	if len(sealed) > 0 {
		s.head = sealed[len(sealed)-1].Header
	}
	return sealed, err
}
