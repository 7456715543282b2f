package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/proof"
)

const (
	// seedChunks are being checked or imported at a time.
	seedChunks = 16
	// seedPause is how long to wait before the stages are asked again what they want.
	seedPause = 20 * time.Millisecond
	// seedPatience is how long a repair leaves to the peers, whose parts are recent and need few blocks to roll
	// them forward. It doubles each time that the file has not helped, up to maxSeedPatience.
	seedPatience    = 5 * time.Second
	maxSeedPatience = 10 * time.Minute
	// slowSeed is how long the node may wait for a file's bytes, in all, before it asks its peers as well.
	slowSeed = 10 * time.Second
	// slowOpening is how long a start waits for a server to send a file's head and index. It is above the time allowed for the index.
	slowOpening = 15 * time.Second
)

// seed is the state that Config.Snapshot names, and the block that it is of.
type seed struct {
	chunks
	header *chain.Header
	spare  bool // the node can do without it
	whole  bool // every chunk has been verified

	waited        time.Duration // for its chunks
	slow          atomic.Bool   // for slowSeed
	importedBytes atomic.Uint64 // of its own chunks

	mu      sync.Mutex
	refused []*proof.Chunk // that the stages did not take, as amid a rules record. A pipe could not give them again
}

// chunks is a *statefile.Reader.
type chunks interface {
	ChunkAt(proof.Prefix) (*proof.Chunk, error)
	Verify(wanted func() bool) (whole bool, _ error)
	Damaged(proof.Prefix) error
	Close()
}

// noKeys is the state of a chain that has moved here with none, and so has no file.
type noKeys struct{}

func (noKeys) ChunkAt(proof.Prefix) (*proof.Chunk, error) { return new(proof.Chunk), nil }
func (noKeys) Verify(func() bool) (bool, error)           { return true, nil }
func (noKeys) Damaged(proof.Prefix) error                 { return chain.ErrMismatch }
func (noKeys) Close()                                     {}

// openSeed returns nil unless the node lacks a sound state, and has one to load. A file that cannot be
// used fails only the start of a node that has never had a state. By the time of a repair it may be long gone, or too old.
func (n *Node) openSeed(store storage.Store, st storage.State, config stages.Config) (s *seed, err error) {
	if n.firstSeed != nil {
		return n.firstSeed, nil
	}
	if _, importing := st.Importing(); !importing && st.Head().Height > 0 && (st.Damage() == nil || n.cfg.Snapshot == "") {
		if n.cfg.Snapshot != "" {
			n.cfg.Log.Info("ignoring --snapshot, since the node has a state")
		}
		return nil, nil
	}
	switch isArchive := config.History == 0; {
	case isArchive: // which would lack the blocks up to the peers' state
		s, err = n.openStateFile(n.ctx, config.Checkpoint)
	case n.seedIsLate:
		err = errSeedIsLate
	default:
		s, err = n.openSoon(config.Checkpoint)
	}
	if err == errSeedIsLate {
		n.cfg.Log.Warn("the server of --snapshot is slow to answer, so peers are asked for the state first")
		return nil, nil
	}
	if hasHadState(store, st) {
		s, err = n.asSpare(s, err), nil
	}
	if s != nil {
		n.onClose(s.Close)
	}
	return s, err
}

func hasHadState(store storage.Store, st storage.State) bool {
	saved := store.Progress()
	return max(saved.Applied, saved.Checked.Height, st.Head().Height) > 0
}

// openFirstSeed opens the file of a node that has never had a state, before anything is written to a directory that it may be refused for.
func (n *Node) openFirstSeed(blocks blockstore.Options, state statedb.Options, checkpoint chain.Ref) error {
	if n.cfg.Snapshot == "" || len(statedb.Reached(state.FS, state.Dir)) > 0 {
		return nil
	}
	return storage.Rehearse(blocks, state, func(store storage.Store, st storage.State) (err error) {
		if hasHadState(store, st) {
			return nil
		}
		if n.firstSeed, err = n.openSoon(checkpoint); err == nil {
			n.onClose(n.firstSeed.Close)
		}
		if n.seedIsLate = err == errSeedIsLate; n.seedIsLate {
			return nil
		}
		return err
	})
}

var errSeedIsLate = errors.New("the server is slow to open the state file")

// openSoon is openStateFile for a start, which meets no peer meanwhile. If it goes on without the file, and
// peers then supply nothing, supplySeeds turns to the file again.
func (n *Node) openSoon(checkpoint chain.Ref) (*seed, error) {
	if !statefile.IsURL(n.cfg.Snapshot) {
		return n.openStateFile(n.ctx, checkpoint)
	}
	ctx, cancel := context.WithCancel(n.ctx)
	timer := time.AfterFunc(slowOpening, cancel)
	s, err := n.openStateFile(ctx, checkpoint)
	if timer.Stop() {
		return s, err
	}
	if s != nil {
		s.Close()
	}
	return nil, errSeedIsLate
}

// asSpare takes what openStateFile has returned for a repair, which goes on without a file that cannot be used.
func (n *Node) asSpare(s *seed, err error) *seed {
	if err != nil {
		n.doWithoutSeed(err)
	} else if s != nil {
		s.spare = true
	}
	return s
}

func (n *Node) doWithoutSeed(why error) {
	if n.ctx.Err() == nil {
		n.cfg.Log.Warn("the state will be repaired without --snapshot", "err", why)
	}
}

// canReopenSeed reports whether openStateFile has anything to open while the node runs.
// A pipe can be read only once, and opening it again would wait for a writer for ever.
func (c *Config) canReopenSeed() bool {
	if info, err := os.Stat(c.Snapshot); err == nil && !info.Mode().IsRegular() {
		return false
	}
	return c.Snapshot != "" || (c.Genesis.Moved() && c.Genesis.Block0.StateRoot == chain.Hash{})
}

// seedIsFile reports whether Snapshot is set, and is neither a URL nor a pipe.
func (c *Config) seedIsFile() bool {
	info, err := os.Stat(c.Snapshot)
	return c.Snapshot != "" && !statefile.IsURL(c.Snapshot) && (err != nil || info.IsDir() || info.Mode().IsRegular())
}

// CheckSnapshot finds why a node that has no state would refuse Snapshot. It is no part of Check, since a
// node that has a state needs the file no longer. It reads neither a URL nor a pipe.
func (c *Config) CheckSnapshot() error {
	if !c.seedIsFile() {
		return nil
	}
	file, err := statefile.Open(context.Background(), c.Snapshot, nil)
	if err != nil {
		return settingError{"snapshot", err}
	}
	defer file.Close()
	if c.Genesis == nil {
		return nil
	}
	if _, err := blockOfSeed(file.Head, c.Genesis, *cmp.Or(c.Checkpoint, new(chain.Ref))); err != nil {
		return settingError{"snapshot", fmt.Errorf("the state file %s: %w", file.Name, err)}
	}
	return nil
}

func (n *Node) openStateFile(ctx context.Context, checkpoint chain.Ref) (*seed, error) {
	cfg := &n.cfg
	if cfg.Snapshot == "" {
		if cfg.Genesis.Block0.StateRoot != (chain.Hash{}) {
			cfg.Log.Info("the state will be fetched from peers; the first node of this chain needs --snapshot and the state file instead")
		} else if cfg.Genesis.Moved() {
			return &seed{chunks: noKeys{}, header: cfg.Genesis.Block().Header}, nil
		}
		return nil, nil
	}
	file, err := statefile.Open(ctx, cfg.Snapshot, forward.ClientWithin(cfg.AllowNet))
	if err != nil && cfg.seedIsFile() {
		return nil, configError{err} // another start would find the same
	} else if err != nil {
		return nil, err
	}
	header, err := blockOfSeed(file.Head, cfg.Genesis, checkpoint)
	if err != nil {
		file.Close()
		return nil, configError{fmt.Errorf("the state file %s: %w", file.Name, err)}
	}
	return &seed{chunks: file, header: header}, nil
}

// blockOfSeed finds which block a file's state is of, and refuses a file that the node could not use.
func blockOfSeed(file statefile.Head, genesis *chain.Genesis, checkpoint chain.Ref) (*chain.Header, error) {
	h := file.Header
	if h == nil || genesis.VerifyHeader(h) != nil {
		switch h = genesis.Block().Header; {
		case file.Root == h.StateRoot:
		case file.Header != nil:
			return nil, errors.New("it was saved on another chain, or under a key that the genesis lacks; check --genesis")
		default:
			return nil, fmt.Errorf("it has the root %s, and the genesis begins with %s; check --genesis", file.Root, h.StateRoot)
		}
	}
	checkpoint, err := genesis.Checkpoint(checkpoint)
	switch {
	case err != nil:
		return nil, err
	case checkpoint.Height == 0:
		return nil, fmt.Errorf("a node skips blocks only on the word of a checkpoint; if you trust that the file's block is final, add --checkpoint %d:%s", h.Height, h.Hash())
	case h.Height < checkpoint.Height:
		return nil, fmt.Errorf("it is of block %s, which is below the checkpoint %s; use a later file, or an earlier checkpoint", h.Ref(), checkpoint)
	case h.Height == checkpoint.Height && h.Ref() != checkpoint:
		return nil, fmt.Errorf("it is of block %s, and the checkpoint is %s", h.Ref(), checkpoint)
	}
	return h, nil
}

// supplySeeds loads the seed that the start has opened, which may be nil, and from then on
// turns to the file whenever the state lacks parts that no peer supplies. It works in the background.
func (n *Node) supplySeeds(first *seed, checkpoint chain.Ref) {
	var loading sync.WaitGroup
	n.onClose(loading.Wait)
	loading.Go(func() {
		if first != nil {
			n.load(first)
			first.Close() // so that deleting the file frees its disk
		}
		for wait := seedPatience; n.cfg.canReopenSeed() && n.awaitStarvedState(&wait) == nil; wait = min(2*wait, maxSeedPatience) {
			s := n.asSpare(n.openStateFile(n.ctx, checkpoint))
			if s == nil {
				continue
			}
			if n.call(func() error { n.core.Stages.BeginSeed(s.header.Height); return nil }) == nil {
				n.load(s)
			}
			s.Close()
		}
	})
}

// awaitStarvedState returns once the state has lacked parts for a wait, and has got none. While it lacks none, the wait returns to seedPatience.
func (n *Node) awaitStarvedState(wait *time.Duration) error {
	var imported uint64
	for since := time.Now(); time.Since(since) < *wait; {
		if err := n.pause(seedPatience / 5); err != nil {
			return err
		}
		_ = n.call(func() error { // the next pause fails too
			counters := n.core.Stages.Status().Counters
			if !n.core.Stages.AwaitsState() || counters.StateBytesImported != imported {
				since, imported = time.Now(), counters.StateBytesImported
			}
			if n.core.Stages.HasState() {
				*wait = seedPatience
			}
			return nil
		})
	}
	return nil
}

// load gives the stages a seed's chunks until they want no more. A bad file stops the node, unless it
// is a spare or peers are supplying the state too. What had been proved by then is kept, for a start with a sound file or with none.
func (n *Node) load(s *seed) {
	before := n.core.Stages.Status().Counters.StateBytesImported
	var err error
	for err == nil {
		if err = n.vouchFor(s); err == nil {
			err = n.loadMissing(s)
		}
	}
	switch {
	case errors.Is(err, stages.ErrSeedUnwanted):
		n.cfg.Log.Info("done with the state file", "block", s.header.Ref())
	case s.spare:
		n.doWithoutSeed(err)
	case n.ctx.Err() == nil && n.peersHaveHelped(s, before), errors.Is(err, statefile.ErrPassed) && n.shareSeed():
		n.cfg.Log.Warn("the rest of the state is left to the peers", "err", err)
	default:
		n.fail(err)
	}
	_ = n.call(func() error { n.core.Stages.EndSeed(); return nil }) // unless the node has stopped
}

// vouchFor reads a seed through, if the stages would give up a damaged state for it.
func (n *Node) vouchFor(s *seed) (err error) {
	wanted := func() (awaits bool) {
		_ = n.call(func() error { awaits = n.core.Stages.AwaitsState(); return nil }) // unless the node has stopped
		return awaits
	}
	if s.whole || !wanted() {
		return nil
	}
	if s.whole, err = s.Verify(wanted); !s.whole {
		return err
	}
	return n.call(func() error { n.core.Stages.VouchForSeed(); return nil })
}

// loadMissing makes one pass over the parts that the stages lack.
func (n *Node) loadMissing(s *seed) error {
	var missing []proof.Prefix
	err := n.call(func() (err error) {
		missing, err = n.core.Stages.MissingOfSeed(s.header)
		return err
	})
	if err != nil {
		return err
	}
	offers, ctx := errgroup.WithContext(n.ctx)
	offers.SetLimit(seedChunks)
	var last *proof.Chunk
	for _, part := range missing {
		for next, more := part, true; more && part.Covers(next) && err == nil && ctx.Err() == nil; next, more = last.Prefix.Next() {
			if last != nil && last.Prefix.Covers(next) {
				break
			}
			var chunk *proof.Chunk
			if chunk, err = n.readChunk(s, next); err != nil {
				break
			}
			chunk.Height, last = s.header.Height, chunk
			offers.Go(func() error { return n.offerChunk(s, chunk) })
		}
	}
	if refused := offers.Wait(); refused != nil && refused != errNotNow {
		return refused
	}
	if err != nil {
		return err
	}
	return n.pause(seedPause)
}

// readChunk has the peers asked too once a server or a pipe has kept the node waiting. Each then supplies as much as it can.
func (n *Node) readChunk(s *seed, part proof.Prefix) (*proof.Chunk, error) {
	if chunk := s.takeRefused(part); chunk != nil {
		return chunk, nil
	}
	if !n.cfg.seedIsFile() && !s.slow.Load() {
		began := time.Now()
		timer := time.AfterFunc(slowSeed-s.waited, func() {
			s.slow.Store(true)
			if n.shareSeed() {
				n.cfg.Log.Info("the state file is still on its way, so peers are asked for the state as well")
			}
		})
		defer func() { timer.Stop(); s.waited += time.Since(began) }()
	}
	return s.ChunkAt(part)
}

// takeRefused returns such a chunk in which a part begins, or nil. It forgets those that come before the part, which nobody has asked for.
func (s *seed) takeRefused(part proof.Prefix) (found *proof.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refused = slices.DeleteFunc(s.refused, func(c *proof.Chunk) bool {
		if c.Prefix.Covers(part) || (part.Covers(c.Prefix) && c.Prefix.Bits == part.Bits) {
			found = c
		}
		return c.Prefix.Bits <= part.Bits
	})
	return found
}

// shareSeed has the peers asked beside the seed, and reports whether they may be.
func (n *Node) shareSeed() bool {
	var shared atomic.Bool
	_ = n.call(func() error { shared.Store(n.core.Stages.ShareSeed()); return nil }) // unless the node has stopped
	return shared.Load()
}

// peersHaveHelped reports that more of the state has come than a seed has brought, since a count of imported bytes.
func (n *Node) peersHaveHelped(s *seed, before uint64) bool {
	return s.slow.Load() && n.core.Stages.Status().Counters.StateBytesImported > before+s.importedBytes.Load()
}

var errNotNow = errors.New("the stages did not take a chunk")

func (n *Node) offerChunk(s *seed, chunk *proof.Chunk) error {
	done := make(chan error, 1)
	n.network.Call(func() { n.core.Stages.OfferChunk(s.header.Ref(), chunk, func(err error) { done <- err }) })
	select {
	case <-n.ctx.Done():
		return ErrStopped
	case err := <-done:
		switch {
		case errors.Is(err, chain.ErrMismatch):
			return s.Damaged(chunk.Prefix)
		case errors.Is(err, stages.ErrOtherBlock):
			return configError{fmt.Errorf("the state file is of block %s, and %w", s.header.Ref(), err)}
		case err != nil:
			s.mu.Lock()
			defer s.mu.Unlock()
			s.refused = append(s.refused, chunk)
			return errNotNow
		}
		s.importedBytes.Add(uint64(len(chunk.Entries)))
		return nil
	}
}

func (n *Node) pause(d time.Duration) error {
	select {
	case <-n.ctx.Done():
		return ErrStopped
	case <-time.After(d):
		return nil
	}
}
