package snapshot

import (
	"cmp"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A damaged state is set aside, not deleted. If the node then needs a snapshot,
// those remains are its first supplier of chunks, and are trusted no more than a
// peer. Peers are asked for what is still missing once the remains have had their
// turn, or as it goes if that is much. All else is as for any snapshot, so a restart
// resumes it in the same way.

const (
	// salvageChunks are read side by side in each step, so a step holds at most 8 MiB.
	salvageChunks = 8
	// A part that cannot be read is halved until it is at most finestPartBytes, which
	// is about a bucket.
	finestPartBytes = 4 << 10
	// Every loss is a request to a peer. So after freeLosses, and one more for each bytesPerLoss
	// that has been kept, parts are halved only down to coarseDepth, or to the size of a chunk.
	freeLosses   = 1 << 16
	bytesPerLoss = 8 * finestPartBytes
	coarseDepth  = 10
	// A lost part is also a prefix that each import copies and each checkpoint saves. So once there are
	// maxLostParts, peers are asked, and the salvage waits whenever they have openParts to supply. No
	// sooner, because what they send takes room on the disk that the remains have yet to give back.
	maxLostParts = 1 << 16
	openParts    = 256
)

// peersPart is a 65,536th of the state that is left to peers if the base may move. Their
// chunk puts the base near the tip, so a node that has also been away for too long finds
// that out, and begins the snapshot again instead of waiting at an old base for ever.
var peersPart = proof.Prefix{Bits: 0xffff << 48, Len: 16}

// salvage is one pass over the remains of a damaged state.
//
// Invariant: no two prefixes in untried, queue, unread or lost overlap. A step takes the first few
// untried, and imports a part of each. One that fails waits among the unread for a mending
// (mend.go), and if it fails after that is halved or lost.
type salvage struct {
	at        *chain.Header // final
	highest   uint64        // that any part may be of
	proved    bool          // the remains are of a whole state, so at's root proves each part
	liveBytes int64
	// A large state may have a million untried parts. All but a few wait in the queue, where nothing moves them.
	untried, queue []proof.Prefix
	keptBytes      int64 // as expected

	lost      []proof.Prefix // in path order, until a peer has supplied them
	losses    int
	mostLost  int  // see Config.LostParts
	asksPeers bool // there have been so many

	unread   []proof.Prefix
	mending  *mending // nil unless one is under way
	mendings int
	// onlyMends says that a part which is not mended may cost the whole state.
	onlyMends bool
}

func newSalvage(from Start, mayMoveBase bool, mostLost int) *salvage {
	v := &salvage{at: from.SalvageAt, highest: from.SalvageAt.Height, liveBytes: from.SalvageBytes, queue: from.Imported.Missing}
	v.mostLost = cmp.Or(mostLost, maxLostParts)
	v.proved = from.SalvageSnapshot == nil
	if mayMoveBase {
		v.queue = statedb.Without(v.queue, peersPart)
	}
	if unfinished := from.SalvageSnapshot; unfinished != nil {
		v.highest = unfinished.Highest
		v.queue = statedb.Without(v.queue, unfinished.Missing...)
	}
	return v
}

// expectedBytes is the size of a part, if keys are spread evenly.
func (v *salvage) expectedBytes(p proof.Prefix) int64 { return v.liveBytes >> p.Len }

// next lists the first untried prefixes, having cut them to about a chunk each.
func (v *salvage) next() []proof.Prefix {
	more := min(len(v.queue), max(salvageChunks-len(v.untried), 0))
	v.untried, v.queue = append(v.untried, v.queue[:more]...), v.queue[more:]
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
			v.keptBytes += v.expectedBytes(chunk.Prefix)
		case v.proved && v.mendings == 0:
			v.untried = slices.Delete(v.untried, i, i+1)
			v.unread = append(v.unread, p)
		case v.expectedBytes(p) > finestPartBytes && (v.mayLoseMore() || p.Len < coarseDepth):
			v.halve(i)
		default:
			v.untried = slices.Delete(v.untried, i, i+1)
			v.lose(p)
		}
	}
}

func (v *salvage) mayLoseMore() bool { return int64(v.losses) < freeLosses+v.keptBytes/bytesPerLoss }

// lose leaves a part to peers, joined with its sibling if that is lost too.
func (v *salvage) lose(p proof.Prefix) {
	v.losses++
	i, _ := slices.BinarySearchFunc(v.lost, p, byPath)
	for p.Len > 0 {
		parent := p.Truncate(p.Len - 1)
		if i > 0 && v.lost[i-1] == parent.Child(0) {
			i--
		} else if i == len(v.lost) || v.lost[i] != parent.Child(1) {
			break
		}
		v.lost, p = slices.Delete(v.lost, i, i+1), parent
	}
	v.lost = slices.Insert(v.lost, i, p)
	v.asksPeers = v.asksPeers || len(v.lost) >= v.mostLost
}

func byPath(a, b proof.Prefix) int { return cmp.Compare(a.Bits, b.Bits) }

// waits reports that peers must supply some of the lost parts before any more are looked for.
func (v *salvage) waits() bool { return v.asksPeers && len(v.lost) >= min(v.mostLost, openParts) }

// leftToPeers lists the missing parts that the remains will not supply, once peers are to be asked.
func (d *download) leftToPeers() []proof.Prefix {
	switch {
	case d.salvage == nil:
		return d.Missing
	case d.salvage.asksPeers:
		return d.salvage.lost
	}
	return nil
}

// SalvageBytes is the size of the damaged state that is being copied, or zero.
func (s *Syncer) SalvageBytes() int64 {
	if s.download == nil || s.download.salvage == nil {
		return 0
	}
	return s.download.salvage.liveBytes
}

// Salvage takes the next step of a salvage, if there is one.
func (s *Syncer) Salvage() {
	d := s.download
	if d == nil || d.salvage == nil || s.loop.StateBusy() || s.finality.Halted() {
		return
	}
	v := d.salvage
	switch {
	case v.waits() && s.mayRefill():
		s.leaveToDiffs(d, v.lost)
	case v.waits():
	case len(v.untried)+len(v.queue) > 0:
		s.copyChunks(d)
	case len(v.unread) > 0:
		s.mend(v)
	case len(d.Missing) > 0 && s.mayRefill():
		s.leaveToDiffs(d, d.Missing)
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
	var progress statedb.Progress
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
			v.untried, v.queue, v.unread = nil, nil, nil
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
