package snapshot

import (
	"encoding/binary"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A node with all its blocks asks no peer for the parts that a salvage has lost. It imports them
// as they were at block 0, which is empty, and the roll forward then fills them from the saved diffs.
// That reads the diffs once and takes no memory, however much is lost. The last root proves it.

// refillBits of a path tell whether it may be in a lost part. That takes 2 MiB, and
// one bit stands for about a bucket of the largest state.
const refillBits = 24

// refill spares the sound parts the writes that they already reflect. It is not saved, since
// those writes do no harm: after a restart they only take time.
type refill struct {
	soundAt uint64   // every part that is not lost is of this block or a later one
	lost    []uint64 // a set of bits
}

func newRefill(soundAt uint64) *refill {
	return &refill{soundAt, make([]uint64, 1<<refillBits/64)}
}

// mayRefill reports that the saved diffs can supply what is lost, and that something sound would be kept.
func (s *Syncer) mayRefill() bool {
	return s.download.replayable && s.download.share() > 0 && s.history.Kept().From <= 1
}

// leaveToDiffs imports the last few of some missing parts as of block 0.
func (s *Syncer) leaveToDiffs(d *download, missing []proof.Prefix) {
	if d.refill == nil {
		d.refill = newRefill(d.Lowest)
		s.loop.Log.Info("the lost parts of the damaged state will be built from the saved blocks")
	}
	parts := slices.Clone(missing[max(len(missing)-openParts, 0):])
	var chunks []*proof.Chunk
	for _, part := range parts {
		d.refill.add(part)
		chunks = append(chunks, &proof.Chunk{Prefix: part})
	}
	var progress statedb.Progress
	var err error
	s.loop.DoState(machine.Cost{}, func() {
		err = s.state.Import(chunks...)
		progress, _ = s.state.Importing()
	}, func() {
		if s.loop.Succeeded(err) {
			d.Progress = progress
			d.salvage.lost = statedb.Without(d.salvage.lost, parts...)
		}
	})
}

func (f *refill) add(part proof.Prefix) {
	first := part.Bits >> (64 - refillBits)
	for i := range uint64(1) << (refillBits - min(part.Len, refillBits)) {
		f.lost[(first+i)/64] |= 1 << ((first + i) % 64)
	}
}

func (f *refill) needs(key []byte) bool {
	path := proof.PathOf(key)
	i := binary.BigEndian.Uint64(path[:]) >> (64 - refillBits)
	return f.lost[i/64]>>(i%64)&1 == 1
}

// narrow leaves out of some blocks the writes that no part needs.
func (f *refill) narrow(blocks statedb.Blocks) statedb.Blocks {
	return func(yield func(statedb.Block, error) bool) {
		for b, err := range blocks {
			if err == nil && b.Ref.Height <= f.soundAt {
				var needed []chain.Write
				for w := range b.Diff.Writes() {
					if f.needs(w.Key) {
						needed = append(needed, w)
					}
				}
				b.Diff = chain.NewDiff(needed)
			}
			if !yield(b, err) {
				return
			}
		}
	}
}
