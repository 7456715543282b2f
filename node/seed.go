package node

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/proof"
)

const (
	// seedChunks are being checked or imported at a time.
	seedChunks = 16
	// seedPause is how long to wait before the stages are asked again what they want.
	seedPause = 20 * time.Millisecond
)

// seed is the state that Config.Snapshot names, and the block that it is of.
type seed struct {
	chunks
	header *chain.Header
}

// chunks is a *statefile.Reader.
type chunks interface {
	ChunkAt(proof.Prefix) (*proof.Chunk, error)
	Damaged(proof.Prefix) error
	Close()
}

// noKeys is the state of a chain that has moved here with none, and so has no file.
type noKeys struct{}

func (noKeys) ChunkAt(proof.Prefix) (*proof.Chunk, error) { return new(proof.Chunk), nil }
func (noKeys) Damaged(proof.Prefix) error                 { return chain.ErrMismatch }
func (noKeys) Close()                                     {}

// openSeed returns nil unless the node lacks a sound state, and has one to load.
func (n *Node) openSeed(st storage.State, checkpoint chain.Ref) (*seed, error) {
	_, importing := st.Importing()
	switch {
	case importing || st.Head().Height == 0:
		return n.openStateFile(checkpoint)
	case n.cfg.Snapshot == "":
	case st.Damage() == nil:
		n.cfg.Log.Info("ignoring --snapshot, since the node has a state")
	default:
		s, err := n.openStateFile(checkpoint)
		if err == nil {
			return s, nil
		}
		n.cfg.Log.Warn("the damaged state will be repaired without --snapshot", "err", err) // the file may be long gone
	}
	return nil, nil
}

func (n *Node) openStateFile(checkpoint chain.Ref) (*seed, error) {
	cfg := &n.cfg
	if cfg.Snapshot == "" {
		if cfg.Genesis.Block0.StateRoot != (chain.Hash{}) {
			cfg.Log.Info("the state will be fetched from peers; the first node of this chain needs --snapshot and the state file instead")
		} else if cfg.Genesis.Moved() {
			return &seed{noKeys{}, cfg.Genesis.Block().Header}, nil
		}
		return nil, nil
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: forward.DialerWithin(cfg.AllowNet).DialContext, DisableKeepAlives: true}
	file, err := statefile.Open(n.ctx, cfg.Snapshot, &http.Client{Transport: transport})
	if err != nil {
		return nil, err
	}
	header, err := blockOfSeed(file.Head, cfg.Genesis, checkpoint)
	if err != nil {
		file.Close()
		return nil, configError{fmt.Errorf("the state file %s: %w", file.Name, err)}
	}
	return &seed{file, header}, nil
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

// load gives the stages a seed's chunks in the background, until they want no more. A bad file stops
// the node. What had been proved by then is kept, for a start with a sound file or with none.
func (n *Node) load(s *seed) {
	var loading sync.WaitGroup
	n.onClose(loading.Wait)
	loading.Go(func() {
		var err error
		for err == nil {
			err = n.loadMissing(s)
		}
		if errors.Is(err, stages.ErrSeedUnwanted) {
			n.network.Call(n.core.Stages.EndSeed)
			n.cfg.Log.Info("done with the state file", "block", s.header.Ref())
		} else {
			n.fail(err)
		}
	})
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
			if chunk, err = s.ChunkAt(next); err != nil {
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
			return errNotNow
		}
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
