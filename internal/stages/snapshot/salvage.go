package snapshot

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/state"
	"github.com/tessel-network/tessel/proof"
)

// A damaged state is set aside, not deleted. If the node then needs a snapshot,
// those remains are its first supplier of chunks, and are trusted no more than a
// peer. Peers are asked for what is still missing once the remains have had their
// turn. All else is as for any snapshot, so a restart resumes it in the same way.

const (
	// salvageChunks are read side by side in each step, so a step holds at most 8 MiB.
	salvageChunks = 8
	// A part that cannot be read is halved until it is at most finestPartBytes, which
	// is about a bucket.
	finestPartBytes = 4 << 10
	// After maxFineLosses, parts are halved only down to coarseDepth, or to the size of a chunk. Every
	// loss is a request to a peer, and a prefix that each import copies and each checkpoint saves.
	maxFineLosses = 1 << 16
	coarseDepth   = 10
)

// peersPart is a 65,536th of the state that is left to peers if the base may move. Their
// chunk puts the base near the tip, so a node that has also been away for too long finds
// that out, and begins the snapshot again instead of waiting at an old base for ever.
var peersPart = proof.Prefix{Bits: 0xffff << 48, Len: 16}

// salvage is one pass over the remains of a damaged state.
//
// Invariant: every prefix in untried or unread is missing from the snapshot, and no two
// overlap. A step takes the first few untried, and imports a part of each. One that fails
// waits among the unread for a mending (mend.go), and if it fails after that is halved or given up.
type salvage struct {
	at        *chain.Header // final
	highest   uint64        // that any part may be of
	proved    bool          // the remains are of a whole state, so at's root proves each part
	liveBytes int64
	untried   []proof.Prefix
	losses    int

	unread   []proof.Prefix
	mending  *mending // nil unless one is under way
	mendings int
}

func newSalvage(from Start, mayMoveBase bool) *salvage {
	v := &salvage{at: from.SalvageAt, highest: from.SalvageAt.Height, liveBytes: from.SalvageBytes, untried: slices.Clone(from.Imported.Missing)}
	v.proved = from.SalvageSnapshot == nil
	if mayMoveBase {
		v.untried = state.Without(v.untried, peersPart)
	}
	if unfinished := from.SalvageSnapshot; unfinished != nil {
		v.highest = unfinished.Highest
		v.untried = state.Without(v.untried, unfinished.Missing...)
	}
	return v
}

// expectedBytes is the size of a part, if keys are spread evenly.
func (v *salvage) expectedBytes(p proof.Prefix) int64 { return v.liveBytes >> p.Len }

// next lists the first untried prefixes, having cut them to about a chunk each.
func (v *salvage) next() []proof.Prefix {
	count := 0
	for count < min(len(v.untried), salvageChunks) {
		if v.expectedBytes(v.untried[count]) > proof.MaxChunkBytes {
			v.halve(count)
		} else {
			count++
		}
	}
	return slices.Clone(v.untried[:count])
}

func (v *salvage) halve(i int) {
	p := v.untried[i]
	v.untried = slices.Replace(v.untried, i, i+1, p.Child(0), p.Child(1))
}

// tried notes the chunk that each prefix from next has given, or nil for none.
func (v *salvage) tried(chunks []*proof.Chunk) {
	for i, chunk := range slices.Backward(chunks) {
		p := v.untried[i]
		switch {
		case chunk != nil:
			v.untried = slices.Replace(v.untried, i, i+1, p.Without(chunk.Prefix)...)
		case v.proved && v.mendings == 0:
			v.untried = slices.Delete(v.untried, i, i+1)
			v.unread = append(v.unread, p)
		case v.expectedBytes(p) > finestPartBytes && (v.losses < maxFineLosses || p.Len < coarseDepth):
			v.halve(i)
		default:
			v.untried = slices.Delete(v.untried, i, i+1)
			v.losses++
		}
	}
}

// Salvage takes the next step of a salvage, if there is one.
func (s *Syncer) Salvage() {
	d := s.download
	if d == nil || d.salvage == nil || s.loop.StateBusy() || s.finality.Halted() {
		return
	}
	v := d.salvage
	switch {
	case len(v.untried) > 0:
		s.copyChunks(d)
	case len(v.unread) > 0:
		s.mend(v)
	default:
		s.endSalvage(d)
	}
}

func (s *Syncer) copyChunks(d *download) {
	v := d.salvage
	at, prefixes := v.at, v.next()
	size := 0
	for _, p := range prefixes {
		size += int(v.expectedBytes(p))
	}
	cost := importCost(size)
	cost.ReadBytes, cost.CodedBytes = size, size
	var chunks, sound []*proof.Chunk
	var progress state.Progress
	var err error
	s.loop.DoState(cost, func() {
		remains := s.state.Remains()
		if remains == nil {
			return
		}
		chunks = remains.SoundChunks(at, prefixes, s.config.Parallel)
		sound = slices.DeleteFunc(slices.Clone(chunks), func(c *proof.Chunk) bool { return c == nil })
		if len(sound) > 0 {
			// An empty chunk has the snapshot rolled forward at least as far as any part may be.
			highest := &proof.Chunk{Height: v.highest, Prefix: sound[0].Prefix}
			err = s.state.ImportRemains(append(sound, highest)...)
			progress, _ = s.state.Importing()
		}
	}, func() {
		if !s.loop.Succeeded(err) {
			return
		}
		if chunks == nil {
			s.loop.Log.Warn("the disk has no room to copy more of the damaged state, so the rest will be fetched")
			v.untried, v.unread = nil, nil
		}
		v.tried(chunks)
		for _, chunk := range sound {
			d.Progress = progress
			s.counters.BytesSalvaged += uint64(len(chunk.Entries))
		}
	})
}

// endSalvage deletes the remains, and lets peers be asked for the rest. A node that does not move
// its base keeps them, as the snapshot may yet prove futile; see package recovery. Those that
// nothing has proved always go, or a wrong root at the end would have them copied for ever.
func (s *Syncer) endSalvage(d *download) {
	keep := d.salvage.proved && !s.movesBase()
	var err error
	s.loop.DoState(machine.Cost{}, func() {
		if keep {
			_, err = s.state.KeepRemains()
		} else {
			err = s.state.DropRemains()
		}
	}, func() {
		if s.loop.Succeeded(err) {
			s.loop.Log.Info("the sound parts of the damaged state are kept, and the rest will be fetched",
				"at", d.salvage.at.Ref(), "share", d.share(), "damaged_parts", d.salvage.losses)
			d.salvage = nil
		}
	})
}
