package signer

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// Do carries out an event that concerns the chain, and ignores any other. A
// reorg that is deeper than finality allows stops at the finalized block.
func (s *Signer) Do(e *scenario.Event, at time.Duration) Output {
	height, final := s.tip.Header.Height, s.final.Header.Height
	depth := min(uint64(e.Depth), height-final)
	switch {
	case e.Do == scenario.HaltSequencer:
		s.halted++
	case e.Do == scenario.HaltFinality:
		s.finalityHalted++
	case e.Do == scenario.FlipBack && s.abandoned != nil && s.abandoned.ancestor(final) == s.final:
		return s.adopt(s.branch(s.abandoned, 1, at, ""))
	case e.Do == scenario.Reorg && e.Fork == scenario.BelowFinality && final > 0:
		_, out := s.branch(s.final.parent, cmp.Or(e.Length, int(height-final)+2), at, "")
		return out
	case e.Do == scenario.Reorg:
		if e.Fork != "" {
			depth = height - final
		}
		return s.adopt(s.branch(s.tip.ancestor(height-depth), cmp.Or(e.Length, int(depth)+1), at, ""))
	case e.Defect == scenario.Equivocation && height > final:
		return s.equivocate(at)
	case e.Do == scenario.BadBlock || e.Do == scenario.BadBranch:
		length := 1
		if e.Do == scenario.BadBranch {
			length = cmp.Or(e.Length, max(int(depth)+1, 3))
		}
		tip, out := s.branch(s.tip.ancestor(height-depth), length, at, e.Defect)
		if !out.Blocks[length/2].Defective {
			return s.adopt(tip, out)
		}
		return out
	}
	return Output{}
}

// Undo ends a halt.
func (s *Signer) Undo(e *scenario.Event) {
	switch e.Do {
	case scenario.HaltSequencer:
		s.halted--
	case scenario.HaltFinality:
		s.finalityHalted--
	}
}

func (s *Signer) adopt(tip *link, out Output) Output {
	if tip.ancestor(s.tip.Header.Height) != s.tip {
		s.abandoned = s.tip
	}
	s.tip = tip
	return out
}

// branch signs blocks that together outweigh the tip. The middle one has the
// defect, if there is one, and those after it are as if it had not.
func (s *Signer) branch(from *link, length int, at time.Duration, defect scenario.Defect) (*link, Output) {
	var out Output
	s.forks++
	w, bulk := from.after.Fork(s.forks), length > 1 || from != s.tip
	for i := range length {
		var weight uint64
		var flaw scenario.Defect
		if i == length-1 {
			weight = s.tip.Header.Weight + 1
		}
		if i == length/2 {
			flaw = defect
		}
		var signed Signed
		from, signed = s.extend(from, w, at, weight, flaw)
		w, signed.Bulk = from.after, bulk
		out.Blocks = append(out.Blocks, signed)
	}
	return from, out
}

// equivocate signs a rival of the tip, and goes on from whichever nodes prefer.
func (s *Signer) equivocate(at time.Duration) Output {
	s.forks++
	parent := s.tip.parent
	rival, signed := s.extend(parent, parent.after.Fork(s.forks), at, s.tip.Header.Weight, "")
	out := Output{Blocks: []Signed{signed}}
	if rival.Header.Beats(s.tip.Header) {
		return s.adopt(rival, out)
	}
	return out
}

// extend signs one block, of at least a weight.
func (s *Signer) extend(parent *link, w refchain.Workload, at time.Duration, weight uint64, defect scenario.Defect) (*link, Signed) {
	size := s.plan.Chain.BlockSize(s.plan.LastBlockBy(at), s.rand.Float64())
	payload := s.nextPayload(&w, size)
	if defect == scenario.DuplicateKey {
		twice := chain.Write{Key: []byte("twice"), Value: []byte{1}}
		payload = refchain.Payload{Writes: []chain.Write{twice, twice}}
	}
	l := &link{Block: new(chain.Block), parent: parent, after: w}
	l.Body, l.Diff = payload.Encode()
	if defect == scenario.WrongCount {
		raw := bytes.Clone(l.Body.Bytes())
		binary.BigEndian.PutUint32(raw[len(chain.Hash{}):], uint32(l.Diff.Len()+1))
		l.Body = chain.BodyOf(raw)
	}
	f, key := s.fields(l, at), s.SequencerKey
	f.Weight = max(f.Weight, weight)
	switch defect {
	case scenario.WrongRoot:
		f.StateRoot[0] ^= 1
	case scenario.NoWeight:
		f.Weight = parent.Header.Weight
	case scenario.BadSignature:
		key = s.FinalityKey
	}
	contents := segment.Cut(segment.ContentOf(l.Body, l.Diff))
	if defect == scenario.WrongChunks {
		contents[0].Transactions = append(bytes.Clone(contents[0].Transactions), 0)
	}
	f.Attempt = s.newAttempt()
	if c := &s.plan.Chain; s.inGroup && c.Ahead == scenario.Encrypted && !c.Stream && defect == "" {
		s.release(l, f, key, false)
		segments, err := segment.Encrypt(key, l.Block)
		if err != nil {
			panic(err) // the key is in memory
		}
		return l, Signed{Block: l.Block, Segments: segments}
	}
	f.Segments = uint16(len(contents))
	segments := s.signSegments(key, parent, segment.ID{Attempt: f.Attempt}, at, contents)
	harmless := defect == "" || defect == scenario.WrongChunks || defect == scenario.Equivocation
	s.release(l, f, key, !harmless)
	return l, Signed{Block: l.Block, Segments: segments, Defective: !harmless}
}

// newAttempt returns a number that no other attempt of the run has.
func (s *Signer) newAttempt() uint64 {
	s.attempts++
	return s.attempts * 0x9e3779b97f4a7c15 // in no order, as a real sequencer's are random
}

func (s *Signer) signSegments(key ed25519.PrivateKey, parent *link, first segment.ID, at time.Duration, contents []segment.Content) []*segment.Segment {
	fields := segment.Fields{ID: first, Parent: parent.Header.Ref(), TimeMs: uint64(s.zero.Add(at).UnixMilli())}
	segments, err := seal.SignSegments(s.Genesis.Network(), key, fields, contents)
	if err != nil {
		panic(err) // the key is in memory, and the contents were cut to fit
	}
	return segments
}
