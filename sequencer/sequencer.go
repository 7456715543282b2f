// Package sequencer turns a rollup's transactions and writes into signed blocks,
// and hands those to the sequencer's own node, which publishes them. It keeps the
// state tree, so a root costs only what the block changed.
//
// Ordering and executing transactions is the caller's job: Begin a block, Append
// each transaction with the writes that it made, and then Seal or Abandon.
//
// # Rivals and lost blocks
//
// A sequencer never signs a rival of a block by accident, and never lets a block be lost:
//
//   - Each block is saved in a locked journal before anyone sees it, and stays there
//     until the node reports it as finalized.
//   - Before each block, the node is handed again whatever it lacks.
//   - Nothing is signed while the node knows of a header or a certificate beyond what
//     this sequencer has handed over.
//   - Nothing is signed or handed over while the node has known of other nodes, and has not been
//     hearing them for the last 5 s. That takes a majority of its pins,
//     or any peer if it has none. A call waits about 15 s for that, and then fails.
//
// # Proving that a block is new
//
// A starting node answers no query until a header covers a nonce of its own. The sequencer
// does that by itself, in each block that is heavier than all that it has signed or carried on from, other
// than invalid and ruled-out ones. So after an Unwind, nodes that start wait until the new branch is the heavier.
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
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const lockName = "LOCK"

// Node is the sequencer's own node: a *client.Client of its --submit port or its
// admin socket.
type Node interface {
	seal.Node
	Status(context.Context) (api.Status, error)
	Header(context.Context, api.BlockID) (*chain.Header, error)
	Block(context.Context, api.BlockID) (*chain.Block, error)
}

// Config is a sequencer's settings. Genesis, Key, Node and Journal are required.
type Config struct {
	Genesis *chain.Genesis
	// Key is an Ed25519 key. It is used by two goroutines at once when streaming.
	Key  crypto.Signer
	Node Node

	// Dir holds the state tree. Empty keeps it in memory, so that every Open replays
	// the whole chain, which the node must then have kept. After a crash, Open replays the
	// blocks since the state was last saved. The journal keeps those; with NoJournal the node must.
	Dir string
	// Journal is a directory in which each block is saved before it is handed over, until
	// it is final. That adds two fsyncs to every block's lag. It is locked, as is Dir.
	Journal string
	FS      vfs.FS // of both directories; nil means the operating system's
	// NoJournal does without one. After a crash, a block that the node had published but
	// not saved may then get a rival, and one that the node loses cannot be handed over again.
	// After a restart only the node knows how far the chain had come, so if it is behind, starting nodes may answer from older blocks.
	// It saves two fsyncs in each block's lag, which were not measured. It is off because of those
	// risks. Turn it on only for a chain that you can throw away. See
	// journal/B02-sequencer-signs-rivals.md.
	NoJournal bool
	// AllowIsolated signs though the node hears no peer, or too few of its pins. It is for the first node of
	// a new chain, which its only peer could otherwise stop by leaving, and for a node whose peers are gone.
	// There is no gain to measure. It is off because such a node cannot know of another signer's
	// blocks, which this one's may then replace. Turn it on only while no other signer can have
	// run. See journal/B722-signing-on-an-isolated-node.md.
	AllowIsolated bool
	// AllowRivals builds on the node's head even if the node is isolated, or knows of a better
	// header. It is for development, and for a chain whose last blocks are lost for good, or
	// are in the journal but invalid: Open leaves behind those that the node refuses.
	// Starting nodes still wait until the chain outweighs the lost blocks, which some node may have answered from.
	// There is no gain to measure. It is off because the sequencer may then sign rivals of its own
	// blocks, so turn it off again once the chain moves. See
	// journal/B02-sequencer-signs-rivals.md.
	AllowRivals bool
	// Replayed, if set, hears of each block that Open takes from the node or the journal.
	// An Open that fails may have told of some, which the next one need not tell of again.
	Replayed func(*chain.Block)

	// Stream publishes each block's contents while it is being built.
	// With full blocks on 100 real machines it cut the lag at p99 from 345 ms to 161 (at dd8decb).
	// It is off because it costs more: 1.27 copies against 1.21, and about 265 ms of a node's CPU
	// for each block against 223 to 241. Small blocks took 1.7 to 1.8 copies against 1.5, to save
	// 35 ms (simulated). Turn it on if blocks are large and fill up during their interval. See
	// journal/streaming.md; the figures are in results/current.md and journal/open.md.
	Stream bool
	Pace   segment.Pace // zero means segment.DefaultPace
}

// Sequencer extends one chain. It and its open block are for one goroutine at a time.
type Sequencer struct {
	cfg     Config
	state   *state.Store
	journal *journal.Journal // with NoJournal it is in memory, and gets no blocks
	locks   []io.Closer
	head    *chain.Header // the block that the state is at
	open    *Block        // nil unless a block is being built
	// begunOn is the parent of the last block that was begun. If it is still the head,
	// that block was not sealed.
	begunOn *chain.Header

	// own is the blocks above finality that this sequencer has signed or carried on from, on
	// any branch, in that order. Every other block is another signer's.
	own []chain.Ref
	// confirmed is the last block of the head's chain that the node has said is saved.
	confirmed api.Tip
	// unconfirmed is the last blocks up to the head that the node has not said are saved.
	unconfirmed []*seal.Sealed
	// The journal forgets up to the lower of callerFinal and sharedFinal.
	callerFinal uint64
	refusal     error // why the node was unfit to build on when it last answered
	failed      error // of the journal, after which nothing is signed
	// sharedFinal is the height of the last block of the head's chain that the node has reported as finalized.
	sharedFinal uint64
	// heardAt is since when Open has seen that the node is not isolated.
	heardAt time.Time
}

// Open carries on from the last block in the journal, and hands the node the blocks that it
// lacks, or from the node's head if that is better. If the node is behind the chain, or cannot
// tell, Open waits a few seconds for it and then fails with ErrNodeBehind. If the node has
// peers, and its head is not the journal's last block, Open first gives it 5 s to hear more of them.
func Open(ctx context.Context, cfg Config) (*Sequencer, error) {
	if cfg.NoJournal == (cfg.Journal != "") {
		return nil, errors.New("a sequencer needs either a Journal directory, or NoJournal, with which a crash may give a block a rival")
	}
	cfg.Pace = cmp.Or(cfg.Pace, segment.DefaultPace)
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	s := &Sequencer{cfg: cfg}
	if err := s.openDirs(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	if err := s.catchUp(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("bringing the sequencer's state to its node's head: %w", err), s.Close())
	}
	return s, nil
}

func (s *Sequencer) openDirs() (err error) {
	fs, stateDir := s.cfg.FS, s.cfg.Dir
	for _, dir := range slices.Compact([]string{s.cfg.Journal, stateDir}) {
		if err := s.lock(dir); err != nil {
			return err
		}
	}
	if s.cfg.NoJournal {
		s.journal, err = journal.Open(vfs.NewMem(), "/", s.cfg.Genesis)
	} else {
		s.journal, err = journal.Open(fs, s.cfg.Journal, s.cfg.Genesis)
	}
	if err != nil {
		return fmt.Errorf("opening the sequencer's journal: %w", err)
	}
	if stateDir == "" {
		fs, stateDir = vfs.NewMem(), "state"
	}
	store, err := state.Open(state.Options{FS: fs, Dir: stateDir, Genesis: s.cfg.Genesis.Block().Header.Ref()})
	if err == nil {
		s.state = store
	}
	return err
}

// lock makes a directory, unless its name is empty, and keeps other sequencers out of it.
func (s *Sequencer) lock(dir string) error {
	if dir == "" {
		return nil
	}
	if err := durable.MakeDir(s.cfg.FS, dir); err != nil {
		return fmt.Errorf("cannot use the directory %s: %w", dir, err)
	}
	lock, err := durable.Lock(s.cfg.FS, s.cfg.FS.PathJoin(dir, lockName))
	if err != nil {
		return fmt.Errorf("cannot lock %s, which another sequencer may be using: %w", dir, err)
	}
	s.locks = append(s.locks, lock)
	return nil
}

func (s *Sequencer) catchUp(ctx context.Context) error {
	status, unadopted, err := s.handOverJournal(ctx)
	if err != nil {
		return err
	}
	route := &route{node: s.cfg.Node, journal: s.journal, genesis: s.cfg.Genesis, shared: status.Head.Height, unadopted: unadopted}
	if len(unadopted) > 0 {
		route.shared = unadopted[0].Height - 1
	}
	at, err := s.rejoin(ctx, route)
	if err != nil {
		return err
	}
	s.state.Finalize(status.Finalized.Height)
	for _, e := range unadopted {
		if e.Height > at.Height {
			break
		}
		s.own = append(s.own, e.ParentRef())
		if s.cfg.Replayed != nil { // the state has it, but the caller may have been told that it failed
			block, err := heldBlock(s.journal, e.Ref())
			if err != nil {
				return err
			}
			s.cfg.Replayed(block)
		}
	}
	s.own = append(s.own, at)
	err = s.state.Apply(ctx, func(yield func(state.Block, error) bool) {
		for at.Height < route.end() {
			block, err := route.block(ctx, at.Height+1)
			if err == nil && s.head != nil {
				err = block.Header.CheckParent(s.head)
			} else if err == nil && block.Header.ParentRef() != at {
				err = fmt.Errorf("block %s is not a child of block %s", block.Header.Ref(), at)
			}
			if err != nil {
				yield(state.Block{}, err)
				return
			}
			s.head, at = block.Header, block.Header.Ref()
			if s.head.Height >= status.Finalized.Height {
				s.own = append(s.own, s.head.Ref())
			}
			if s.cfg.Replayed != nil {
				s.cfg.Replayed(block)
			}
			if !yield(state.BlockOf(block.Header, block.Diff), nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	s.confirmed = api.TipOf(s.head)
	return s.saveState() // the journal may lack the blocks that came from the node
}

// saveState makes the head durable. It is called whenever the journal would otherwise
// not have every block from the saved state to the head, since the node may prune them.
func (s *Sequencer) saveState() error {
	if s.cfg.Dir == "" {
		return nil
	}
	return s.state.Flush()
}

// rejoin unwinds the state to its last block that is on a route. The head is left nil if
// that block's header is nowhere, which cannot be so of the route's end.
func (s *Sequencer) rejoin(ctx context.Context, route *route) (chain.Ref, error) {
	for height := min(s.state.Head().Height, route.end()); ; height-- {
		to, err := route.at(ctx, height)
		if err != nil {
			return chain.Ref{}, err
		}
		_, err = s.unwindState(to.ref)
		if errors.Is(err, state.ErrNotRetained) {
			err = fmt.Errorf("%w; the state has final blocks that the node's chain lacks, so let the node catch up, or else remove %s and open on a node that has kept every block", err, s.cfg.Dir)
		}
		if !errors.Is(err, errNotAnAncestor) || height == 0 {
			s.head = to.header
			return to.ref, err
		}
	}
}

// Close abandons any open block, saves the state, and unlocks the directories.
func (s *Sequencer) Close() (err error) {
	s.abandon()
	if s.state != nil {
		err = s.state.Close()
	}
	for _, lock := range s.locks {
		err = errors.Join(err, lock.Close())
	}
	s.locks = nil
	s.failed = errors.New("the sequencer is closed")
	return err
}

func (s *Sequencer) abandon() {
	if s.open != nil {
		s.open.Abandon()
	}
}

// Head is the last block that was signed, on which the next is built.
func (s *Sequencer) Head() *chain.Header { return s.head }

// Finalize gives up unwinding below a height. The final block there need not be this sequencer's.
// The journal keeps a block, and Dir what it overwrote, until the node too reports it as finalized.
// Each time that finality passes the state in Dir, Finalize waits for that to be saved again.
//
// The height may be above the head. With NoJournal, Dir waits only until the node is next found fit to
// be built on. That speeds up an import, but if a block up to the height is then lost, Dir must be removed.
func (s *Sequencer) Finalize(height uint64) {
	if s.failed != nil {
		return
	}
	s.callerFinal = max(s.callerFinal, height)
	s.finalizeState()
	final := min(s.callerFinal, s.sharedFinal)
	if !s.cfg.NoJournal && final > s.state.Durable().Height {
		if err := s.saveState(); err != nil {
			s.failed = fmt.Errorf("%w; the sequencer must be opened again", err)
			return
		}
	}
	s.journal.Forget(final)
}

// finalizeState keeps the undo of every block that is not known to be on the final chain. The state may be
// saved at any moment, and Open must be able to take back a branch that has lost, or that the journal never got.
func (s *Sequencer) finalizeState() { s.state.Finalize(min(s.callerFinal, s.sharedFinal)) }

// noteFinalized takes the block that the node reports as finalized, which may be of another branch.
func (s *Sequencer) noteFinalized(final chain.Ref) {
	for len(s.own) > 0 && s.own[0].Height < final.Height {
		s.own = s.own[1:]
	}
	if final.Height > s.sharedFinal && s.checkAncestor(final) == nil {
		s.sharedFinal = final.Height
		s.finalizeState()
	}
}

var errNotAnAncestor = errors.New("not an ancestor of the sequencer's head")

// Unwind abandons any open block and goes back to an ancestor of the head, in order
// to sign another branch. Nodes follow that once it is the heavier.
func (s *Sequencer) Unwind(to *chain.Header) error {
	s.abandon()
	if s.failed != nil {
		return s.failed
	}
	if to.Height < min(s.callerFinal, s.head.Height) {
		return fmt.Errorf("not unwinding to block %s, since height %d was called final", to.Ref(), s.callerFinal)
	}
	if err := s.markHead(); err != nil {
		return err
	}
	moved, err := s.unwindState(to.Ref())
	if err != nil {
		return err
	}
	s.head, s.sharedFinal = to, min(s.sharedFinal, to.Height)
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(b *seal.Sealed) bool { return b.Header.Height > to.Height })
	if len(s.unconfirmed) == 0 {
		s.confirmed = api.TipOf(to)
	}
	if !moved {
		return nil
	}
	return s.saveState() // or its height would say nothing of the blocks that it needs
}

func (s *Sequencer) unwindState(to chain.Ref) (moved bool, _ error) {
	if err := s.checkAncestor(to); err != nil {
		return false, fmt.Errorf("unwinding to block %s: %w", to, err)
	}
	if to == s.state.Head() {
		return false, nil
	}
	return true, s.state.Unwind(to.Height)
}

// checkAncestor fails unless the state is at a block, or can be unwound to it.
func (s *Sequencer) checkAncestor(block chain.Ref) error {
	view, err := s.state.View(block.Height)
	if err != nil {
		return err
	}
	defer view.Close()
	if view.Block != block {
		return errNotAnAncestor
	}
	return nil
}

// Extend abandons any open block, and seals and hands over whole ones. It fills in
// each draft's Parent, StateRoot and Challenge. Many final blocks, as of an imported history,
// go much faster together than one by one.
//
// It returns the blocks that were signed, even with an error, which means what it does
// for Block.Seal. The last is the head. With no drafts, it only hands over what the node lacks.
func (s *Sequencer) Extend(ctx context.Context, drafts ...seal.Draft) ([]*seal.Sealed, error) {
	s.abandon()
	return s.extend(ctx, drafts, seal.Sequencer{Key: s.cfg.Key}.Seal, s.submit)
}

// extend is the one way by which a block is made: check the node, sign, save in the journal, hand over.
func (s *Sequencer) extend(ctx context.Context, drafts []seal.Draft, sign func(seal.Draft) (*seal.Sealed, error),
	submit func(context.Context, *seal.Sealed) error) ([]*seal.Sealed, error) {
	if s.failed != nil {
		return nil, s.failed
	}
	// A node that is down for a moment does not stop the signing, for nobody sees the
	// blocks until it is back and has been checked.
	status, nodeErr := s.checkNode(ctx)
	if s.refusal != nil {
		return nil, s.refusal
	}
	if nodeErr != nil && len(s.unconfirmed) >= maxUnconfirmed {
		return nil, fmt.Errorf("not signing, since the node has yet to take the last %d blocks: %w", len(s.unconfirmed), nodeErr)
	}
	if nodeErr == nil && (s.cfg.NoJournal || s.cfg.Dir == "") {
		s.state.Finalize(s.callerFinal) // no journal vouches for this state, or no Open will find it
	}
	parent := s.head
	sealed, err := s.produce(ctx, status, drafts, sign)
	if saveErr := s.save(sealed); saveErr != nil {
		// Nothing is known about what is on disk, so only Open can tell which blocks count.
		s.failed = fmt.Errorf("saving block %s in the journal: %w; nobody has seen it, and the sequencer must be opened again", s.head.Ref(), saveErr)
		s.head = parent
		return nil, s.failed
	}
	s.unconfirmed = append(s.unconfirmed, sealed...)
	for _, block := range sealed {
		s.own = append(s.own, block.Header.Ref())
	}
	if nodeErr == nil {
		nodeErr = s.submitUnconfirmed(ctx, submit)
	}
	return sealed, errors.Join(err, nodeErr)
}

// produce moves the head over drafts, signing each once its root is known. The status is zero if the node is down.
func (s *Sequencer) produce(ctx context.Context, status api.Status, drafts []seal.Draft, sign func(seal.Draft) (*seal.Sealed, error)) ([]*seal.Sealed, error) {
	diffs := make([]*chain.Diff, len(drafts))
	for i, d := range drafts {
		if err := d.Diff.Check(); err != nil {
			return nil, err // the state takes only well-formed diffs
		}
		diffs[i] = d.Diff
	}
	var sealed []*seal.Sealed
	parent, highWater := s.head, s.highWater(status)
	err := s.state.Produce(ctx, diffs, func(i int, root chain.Hash) (chain.Ref, error) {
		d := drafts[i]
		d.Parent, d.StateRoot, d.Challenge = parent, root, chain.Challenge{}
		if parent.Weight+max(d.AddWeight, 1) > highWater {
			d.Challenge = status.Challenge
		}
		if !s.cfg.Genesis.SequencerKey(parent.Height + 1).Equal(s.cfg.Key.Public()) {
			return chain.Ref{}, fmt.Errorf("not sealing block %d: the genesis lists another key for that height", parent.Height+1)
		}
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
