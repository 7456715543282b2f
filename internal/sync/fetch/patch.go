package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/wire"
)

// A damaged part of the state is some kilobytes, and the head may wait for it. So it is asked for outside the plan and its
// budget: of two peers at once, and of twice as many after each patchWait, until all have been asked.
// Peers that lie or withhold cost a few such waits, however many they are.

const (
	firstPatchPeers = 2
	patchWait       = 100 * time.Millisecond
	// patchRoundTime after all peers have been asked, those that no longer owe an answer are asked again. They may have been behind.
	patchRoundTime = 300 * time.Millisecond
	// maxOpenPatches at one peer are a quarter of what it queues.
	maxOpenPatches = 16
	// maxPatchPieces and maxPatchBytes bound an answer that a peer cuts short. A bucket with its waiting values has at most 264 KiB.
	maxPatchPieces = 64
	maxPatchBytes  = 512 << 10
)

// patchRound is the asking for one part.
type patchRound struct {
	asked    []*supplier
	due      int // peers to ask as soon as they have room
	nextAt   time.Time
	requests int // in all rounds
}

// patchRequest is open from when a peer is asked for a part until it has sent all of that, or has refused.
type patchRequest struct {
	id      uint64
	want    stages.Want
	rest    []proof.Prefix // the first is being asked for
	pieces  int
	entries []byte
	sentAt  time.Time
}

// planPatches asks for the damaged parts of the state.
func (f *Fetcher) planPatches() {
	wants, now := f.chain.DamagedState(), f.env.Now()
	if len(wants) == 0 && f.patchRounds == nil {
		return
	}
	rounds, wanted := map[stages.Want]*patchRound{}, map[proof.Prefix]bool{}
	for _, want := range wants {
		rounds[want], wanted[want.Prefix] = cmp.Or(f.patchRounds[want], new(patchRound)), true
	}
	for _, s := range f.suppliers {
		for _, q := range slices.Clone(s.patches) {
			// An answer may be on its way, and is given time to come before its sender counts as unasked.
			if age := now.Sub(q.sentAt); !wanted[q.want.Prefix] && (len(wants) > 0 || age > patchRoundTime+s.peer.RTT) || age > silence {
				f.env.Send(s.peer, &wire.Cancel{ID: q.id})
				s.closePatch(q)
			}
		}
	}
	// A part that nobody has must not keep the others from the peers.
	for _, want := range slices.SortedStableFunc(slices.Values(wants), func(a, b stages.Want) int { return rounds[a].requests - rounds[b].requests }) {
		f.askForPatch(want, rounds[want], now)
	}
	if f.patchRounds = rounds; len(wants) == 0 && !slices.ContainsFunc(f.suppliers, func(s *supplier) bool { return len(s.patches) > 0 }) {
		f.patchRounds = nil
		return
	}
	f.patching.within(patchWait / 2)
}

func (f *Fetcher) askForPatch(want stages.Want, r *patchRound, now time.Time) {
	if !now.Before(r.nextAt) && r.due == 0 {
		if !slices.ContainsFunc(f.suppliers, func(s *supplier) bool { return !slices.Contains(r.asked, s) }) {
			r.asked = nil
		}
		r.due = max(firstPatchPeers, len(r.asked))
	}
	for r.due > 0 {
		s, left := f.choosePatchPeer(want, r)
		if left == 0 {
			r.due, r.nextAt = 0, now.Add(patchRoundTime)
		}
		if s == nil {
			return
		}
		r.asked, r.due, r.nextAt = append(r.asked, s), r.due-1, now.Add(patchWait+min(s.peer.RTT, patchWait))
		if !slices.ContainsFunc(s.patches, func(q *patchRequest) bool { return q.want == want }) {
			q := &patchRequest{want: want, rest: []proof.Prefix{want.Prefix}}
			s.patches, s.peer.Unasked = append(s.patches, q), false
			r.requests++
			f.sendPatchRequest(s, q)
		}
	}
}

// choosePatchPeer draws one of the peers that a round has left, if any has room. Those at the tip have the better chance.
func (f *Fetcher) choosePatchPeer(want stages.Want, r *patchRound) (chosen *supplier, left int) {
	total := 0
	for _, s := range f.suppliers {
		if slices.Contains(r.asked, s) {
			continue
		}
		if left++; len(s.patches) >= maxOpenPatches {
			continue
		}
		weight := 1
		if s.following && s.best != nil && s.best.Height >= want.Height {
			weight = 8
		}
		if total += weight; f.env.Rand().IntN(total) < weight {
			chosen = s
		}
	}
	return chosen, left
}

func (f *Fetcher) sendPatchRequest(s *supplier, q *patchRequest) {
	f.lastID++
	f.counters.Requests++
	q.id, q.sentAt = f.lastID, f.env.Now()
	f.env.Send(s.peer, &wire.GetSnapshot{ID: q.id, MinHeight: q.want.Height, Path: q.rest[0].Bits, Len: q.rest[0].Len})
}

func (s *supplier) patchRequest(id uint64) *patchRequest {
	if i := slices.IndexFunc(s.patches, func(q *patchRequest) bool { return q.id == id }); i >= 0 {
		return s.patches[i]
	}
	return nil
}

func (s *supplier) closePatch(q *patchRequest) {
	s.patches = slices.DeleteFunc(s.patches, func(other *patchRequest) bool { return other == q })
	s.peer.Unasked = len(s.requests)+len(s.patches) == 0
}

// takePatch takes an answer at any block, final or not, since the state has the hash to check it by.
func (f *Fetcher) takePatch(s *supplier, q *patchRequest, m *wire.Snapshot) {
	f.counters.BytesReceived += uint64(len(m.Chunk))
	chunk, err := decodeChunkFor(q.rest[0], m)
	if h := f.chain.Header(m.Block); err == nil && h != nil {
		err = chunk.Verify(h.StateRoot)
	}
	if err != nil {
		s.closePatch(q)
		f.lied(s, "sent state that was not asked for, or that its root does not prove")
		return
	}
	q.entries, q.pieces = append(q.entries, chunk.Entries...), q.pieces+1
	q.rest = slices.Concat(q.rest[0].Without(chunk.Prefix), q.rest[1:])
	switch {
	case len(q.entries) > maxPatchBytes || q.pieces > maxPatchPieces:
		s.closePatch(q)
	case len(q.rest) > 0:
		f.sendPatchRequest(s, q)
	default:
		s.closePatch(q)
		f.chain.OfferPatch(stages.Part{Prefix: q.want.Prefix, Entries: q.entries})
	}
}
