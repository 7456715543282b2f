package view

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// holdTime is for how long a block's state outlasts finality after it was last read by Held. A hold keeps all that
// later blocks replace, and any caller can have one. So it also ends once the disk is cramped, or after any Config.ScanTime.
const holdTime = 2 * time.Minute

// holds are the blocks whose states are being read from end to end. Their later blocks are kept too, and
// for as long again as the reading took, so that the reader can catch up.
type holds struct {
	mu      sync.Mutex
	blocks  map[chain.Hash]*hold
	skipped map[chain.Hash]bool // those that the last skip ended

	valuesRead sync.Map // a set of heights, for TakeValuesRead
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

// endForSkip ends all holds, and remembers why.
func (hs *holds) endForSkip() {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if len(hs.blocks) > 0 {
		hs.skipped = map[chain.Hash]bool{}
	}
	for hash, h := range hs.blocks {
		if hs.skipped[hash] = true; h.release != nil {
			h.release()
		}
	}
	clear(hs.blocks)
}

func (hs *holds) endedBySkip(block chain.Hash) bool {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return hs.skipped[block]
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
	delete(hs.skipped, h.header.Hash())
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
		tooLong := w.view.config.ScanTime > 0 && now.Sub(h.retained) > w.view.config.ScanTime
		if h.release != nil && (tooDear || tooLong || idle > holdTime) {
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

// LowestScannable is LowestHeld, or the oldest block of Config.StateHistory if that is lower.
// A scan may begin there at any time, and its caller then needs every later block.
func (w *Writer) LowestScannable() uint64 {
	held, p, history := w.LowestHeld(), w.view.latest.Load(), w.view.config.StateHistory
	switch {
	case history == 0:
		return held
	case p == nil:
		return 0
	}
	return min(held, p.Finalized.Height-min(p.Finalized.Height, history))
}

// Held is Chunk for any block that has a state, with at most about so many bytes. That state then outlasts finality
// for as long as the caller keeps asking by the block's hash. It fails with ErrPruned after a longer pause, and
// after a reorg has removed the block. Unless the block is final, the caller must see to it that the node is live.
func (v *View) Held(at Selector, prefix proof.Prefix, maxBytes int) (*chain.Header, *proof.Chunk, error) {
	h, err := v.hold(at)
	if err != nil {
		return nil, nil, err
	}
	export := v.state.Export
	if at.Yield != nil {
		export = v.state.ExportInSteps
	}
	var chunk *proof.Chunk
	err = v.inSteps(at, func() (err error) {
		chunk, err = export(h.Ref(), prefix, maxBytes)
		return err
	})
	return h, chunk, v.refusalOf(h, err)
}

// Keep lets a query that State has begun at a block go on there, although finality passes it. Until release
// is called, read fails with ErrPruned only if the state was gone already, or a reorg has removed the block. Reader is what State was given.
func (v *View) Keep(h *chain.Header, reader Selector) (read func(keys [][]byte, prove bool) (Answer, error), release func()) {
	release, err := v.state.Hold(h.Height)
	if err != nil {
		release = func() {} // read says what is wrong
	}
	return func(keys [][]byte, prove bool) (Answer, error) {
		if p := v.decided(); p.Mode != Live {
			return Answer{}, fmt.Errorf("%w: %s: %s", ErrNotLive, p.Mode, p.Reason)
		}
		values, proofs, err := v.read(h.Ref(), keys, prove, reader)
		return Answer{Header: h, Values: values, Proofs: proofs}, v.refusalOf(h, err)
	}, release
}

// TakeValuesRead returns the heights of the forks that Applied.KeepFork has been given since the last call.
func (w *Writer) TakeValuesRead() (heights []uint64) {
	for height := range w.view.holds.valuesRead.Range {
		w.view.holds.valuesRead.Delete(height)
		heights = append(heights, height.(uint64))
	}
	return heights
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
			if v.holds.endedBySkip(*at.Hash) {
				return nil, fmt.Errorf("%w: the node has skipped ahead to a later state, which ends this reading of the old one; begin again", ErrPruned)
			}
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
		} else if errors.Is(err, ErrPruned) && v.state.Cramped() { // so any hold has been ended
			err = fmt.Errorf("%w, and the node has too little disk left to hold an older one for a scan or a copy", err)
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
		return v.damaged(ErrNotLive, err)
	case errors.Is(err, statedb.ErrNotRetained):
		return fmt.Errorf("%w: the state at block %s", ErrPruned, h.Ref())
	}
	return err
}
