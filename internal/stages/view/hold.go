package view

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

const (
	// holdTime is for how long a block's state outlasts finality after it was last read by Held.
	holdTime = 2 * time.Minute
	// DefaultScanTime is enough to copy a state of full size over a slow link.
	// A hold keeps all that later blocks replace, and any caller can have one. So it ends
	// after Config.ScanTime, or once the disk is cramped.
	DefaultScanTime = 24 * time.Hour
)

// holds are the blocks whose states are being read from end to end. Their later blocks are kept too, and
// for as long again as the reading took, so that the reader can catch up.
type holds struct {
	mu     sync.Mutex
	blocks map[chain.Hash]*hold
}

type hold struct {
	header      *chain.Header
	began, used time.Time
	retained    time.Time // when it was last read while the node kept its state anyway; Config.ScanTime counts from then
	release     func()    // of the state; nil once that has been called
}

// renew returns a block whose state is still held, or nil. The node keeps the states from a height anyway.
func (hs *holds) renew(block chain.Hash, now time.Time, keptFrom uint64) *chain.Header {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	h := hs.blocks[block]
	if h == nil || h.release == nil {
		return nil
	}
	if h.used = now; h.header.Height >= keptFrom {
		h.retained = now
	}
	return h.header
}

func (hs *holds) add(h *hold) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if old := hs.blocks[h.header.Hash()]; old != nil && old.release != nil {
		old.release()
		h.began = old.began
	}
	if hs.blocks == nil {
		hs.blocks = map[chain.Hash]*hold{}
	}
	hs.blocks[h.header.Hash()] = h
}

func (hs *holds) drop(block chain.Hash) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if h := hs.blocks[block]; h != nil && h.release != nil {
		h.release()
	}
	delete(hs.blocks, block)
}

// LowestHeld ends the holds that are over, and those below finality for which the disk has no room.
// It returns the height above which the rest need the blocks.
func (w *Writer) LowestHeld() uint64 {
	hs, now, lowest := &w.view.holds, w.view.config.Now(), uint64(math.MaxUint64)
	cramped := sync.OnceValue(func() bool { return w.view.state.Cramped() })
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for hash, h := range hs.blocks {
		idle, tooDear := now.Sub(h.used), h.header.Height < w.view.latest.Load().Finalized.Height && cramped()
		if h.release != nil && (tooDear || idle > holdTime || now.Sub(h.retained) > cmp.Or(w.view.config.ScanTime, DefaultScanTime)) {
			h.release()
			h.release = nil
		}
		if tooDear || idle > holdTime+h.used.Sub(h.began) {
			delete(hs.blocks, hash)
		} else {
			lowest = min(lowest, h.header.Height)
		}
	}
	return lowest
}

// Held is Chunk for any block that has a state, with at most about so many bytes. That state then outlasts finality
// for as long as the caller keeps asking by the block's hash. It fails with ErrPruned after a longer pause, and
// after a reorg has removed the block. Unless the block is final, the caller must see to it that the node is live.
func (v *View) Held(at Selector, prefix proof.Prefix, maxBytes int) (*chain.Header, *proof.Chunk, error) {
	h, err := v.hold(at)
	if err != nil {
		return nil, nil, err
	}
	chunk, err := v.state.Export(h.Ref(), prefix, maxBytes)
	return h, chunk, v.refusalOf(h, err)
}

// Renew keeps a block held, if it is, for a caller who is refused for now.
func (v *View) Renew(block chain.Hash) { v.holds.renew(block, v.config.Now(), math.MaxUint64) }

func (v *View) hold(at Selector) (*chain.Header, error) {
	var deadline <-chan time.Time
	for {
		var h *chain.Header
		p, now := v.latest.Load(), v.config.Now()
		if at.Hash != nil {
			h = v.holds.renew(*at.Hash, now, p.Finalized.Height-min(p.Finalized.Height, v.config.StateHistory))
		}
		if p.Mode == Halted || !p.HasState {
			return nil, fmt.Errorf("%w: %s: %s", ErrNotLive, p.Mode, p.Reason)
		}
		if h != nil && h.Height < p.Finalized.Height && v.state.Cramped() {
			v.holds.drop(h.Hash())
			return nil, fmt.Errorf("%w: the node has too little disk left to keep the state at block %s", ErrPruned, h.Ref())
		} else if h != nil {
			return h, nil
		}
		h, err := v.withState(p, at)
		if err == nil {
			err = p.checkJudged(h)
		}
		if err != nil {
			return nil, err
		}
		release, err := v.state.Hold(h.Height)
		switch {
		case err == nil:
			v.holds.add(&hold{h, now, now, now, release})
			return h, nil
		case !errors.Is(err, statedb.ErrNotRetained) || at.Height != nil || at.Hash != nil:
			return nil, v.refusalOf(h, err)
		case !v.awaitNext(p, &deadline): // or else finality has only moved under the reader
			return nil, fmt.Errorf("%w: it has yet to catch up with finality", ErrNotLive)
		}
	}
}

func (v *View) refusalOf(h *chain.Header, err error) error {
	switch {
	case errors.Is(err, statedb.ErrCorrupt):
		v.damage.Store(&err)
		return fmt.Errorf("%w: %v", ErrNotLive, err)
	case errors.Is(err, statedb.ErrNotRetained):
		return fmt.Errorf("%w: the state at block %s", ErrPruned, h.Ref())
	}
	return err
}
