package applier

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages/view"
)

const (
	// A fork is given up once the final blocks above it pass maxForkBytes, each counting as at
	// least forkBlockBytes. That bounds their undo records, and how long they cannot be spilled.
	maxForkBytes   = 256 << 20
	forkBlockBytes = 8 << 10
)

// forks are the blocks at which the head has lately left a branch. Whoever has followed that
// branch needs the values there to undo it, so the state keeps them although finality has passed.
type forks struct {
	keepFor time.Duration // while the node is live, since nobody is sent an undo while it is not
	kept    []fork
}

type fork struct {
	height, chainBytes uint64
	since              time.Time
}

// KeepFork notes that the head has left a branch at a block.
func (a *Applier) KeepFork(at *node) {
	if f := &a.forks; f.keepFor > 0 {
		f.kept = slices.DeleteFunc(f.kept, func(k fork) bool { return k.height == at.Height })
		f.kept = append(f.kept, fork{at.Height, at.ChainBytes(), a.loop.Now()})
	}
}

// InheritForks takes over those of the applier that this one replaces. Their trees count bytes from different starts, and have about the same root.
func (a *Applier) InheritForks(former *Applier) {
	for _, k := range former.forks.kept {
		k.chainBytes += a.tree.Root().ChainBytes() - former.tree.Root().ChainBytes()
		a.forks.kept = append(a.forks.kept, k)
	}
}

// ageForks gives up those that have had their time. Each has all of it again after the node was not live,
// and after an undo was read from it, since a deep reorg can take longer than that to undo.
func (a *Applier) ageForks() {
	f, read := &a.forks, a.view.TakeValuesRead()
	if len(f.kept) == 0 {
		return
	}
	if !a.head.HasState() {
		f.kept = nil
	}
	now, shown := a.loop.Now(), a.view.Latest()
	for i := range f.kept {
		if (shown != nil && shown.Mode != view.Live) || slices.Contains(read, f.kept[i].height) {
			f.kept[i].since = now
		}
	}
	f.kept = slices.DeleteFunc(f.kept, func(k fork) bool { return now.Sub(k.since) > f.keepFor })
}

// giveUpFarBelow gives up those that are too far below a final block.
func (f *forks) giveUpFarBelow(final *node) {
	f.kept = slices.DeleteFunc(f.kept, func(k fork) bool {
		if k.height >= final.Height {
			return false
		}
		return max(int64(final.ChainBytes()-k.chainBytes), int64(final.Height-k.height)*forkBlockBytes) > maxForkBytes
	})
}

// lowest is a height, or that of the lowest fork below it.
func (f *forks) lowest(height uint64) uint64 {
	for _, k := range f.kept {
		height = min(height, k.height)
	}
	return height
}
