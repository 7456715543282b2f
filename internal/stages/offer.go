package stages

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/blockstore"
)

const (
	// maxFragments bounds the lone headers that attach to nothing. Anyone can
	// replay millions of them, and none is needed: a header that leads somewhere
	// arrives again when its gap is filled.
	maxFragments = 256
	// crowdFactor times Config.WindowHeaders bounds the headers in memory that
	// neither attach nor link to a certificate.
	crowdFactor = 4
)

// OfferHeaders takes headers whose signatures the caller has checked, in any
// order, whether or not they attach. It says how many were new and kept.
func (s *Stages) OfferHeaders(headers ...*chain.Header) int {
	if s.stopped() || len(headers) == 0 {
		return 0
	}
	kept, far := s.mendHeaders(headers), s.far
	room := s.roomFor(headers)
	for _, h := range headers {
		switch {
		case !s.isNew(h):
		case room:
			s.keep(h, len(headers) == 1)
			kept++
		case h.Beats(s.heaviest()):
			s.far = h
		}
	}
	if kept > 0 || far != s.far {
		s.saver.urgent = s.saver.urgent || len(headers) > 1
		s.link()
		s.react()
	}
	return kept
}

// isNew reports whether a header is neither held nor settled by finality.
func (s *Stages) isNew(h *chain.Header) bool {
	return s.tree.Get(h.Ref()) == nil && !s.settled(h.Height)
}

// roomFor decides whether headers that came together may be kept. Those that
// make progress always may, so a flood of others cannot stall the node.
func (s *Stages) roomFor(headers []*chain.Header) bool {
	if len(headers) > 1 && s.tree.Len() < crowdFactor*s.headerRoom() {
		return true
	}
	if s.tree.Len() < s.headerRoom() && len(s.tree.Bottoms()) < maxFragments {
		return true
	}
	return slices.ContainsFunc(headers, func(h *chain.Header) bool {
		parent := s.tree.Get(parentOf(h))
		extends := parent != nil && parent.Attached() && h.Height <= s.horizon()
		return extends || s.awaited(h.Ref()) || s.nearFinal(h.Height)
	})
}

func parentOf(h *chain.Header) chain.Ref { return chain.Ref{Height: h.Height - 1, Hash: h.Parent} }

// horizon is the height up to which attached headers are wanted in memory.
func (s *Stages) horizon() uint64 {
	height := s.head.Height
	if s.snapshot != nil {
		height = max(height, s.snapshot.Highest)
	}
	if s.footing.resuming && !s.footing.recovered { // to find all that was reported as saved
		to := &s.saver.savedUpTo
		height = max(s.savedHeight(&to.bodies, blockstore.Body), s.savedHeight(&to.diffs, blockstore.Diff))
	}
	return height + uint64(s.headerRoom())
}

// keep adds a new header to the tree and has it saved.
func (s *Stages) keep(h *chain.Header, alone bool) *node {
	n := s.add(blockstore.Entry{Header: h})
	s.put(n, blockstore.Put{Header: h, Parts: blockstore.Header})
	if alone && n.Previous() == nil && !n.Dead() {
		s.checkHeight(n)
	}
	return n
}

// add puts a header in the tree, with the parts that are saved.
func (s *Stages) add(e blockstore.Entry) *node {
	n := s.tree.Add(e.Header)
	n.Notes.held, n.Notes.saved = e.Parts, e.Parts
	if e.Parts.Has(blockstore.Invalid) || s.excluded(e.Header) {
		s.tree.Kill(n)
	}
	s.tree.SetWhole(n, e.Parts.Has(blockstore.Payload))
	s.wanting.gapsKnown = false
	return n
}

// checkHeight catches a header that names a recent block as its parent but does
// not follow it in height. It would otherwise pass for a fragment, and be waited
// for until finality reached it.
func (s *Stages) checkHeight(n *node) {
	const reach = 1024
	parent := s.tree.Best()
	for i := 0; parent != nil && i < reach; i, parent = i+1, parent.Previous() {
		if parent.Hash() == n.Parent {
			s.reject(n, n.CheckParent(parent.Header))
			return
		}
	}
}

// OfferBlock is OfferPayload for a whole block.
func (s *Stages) OfferBlock(b *chain.Block) (int, error) {
	return s.OfferPayload(b.Header, b.Body, b.Diff)
}

// OfferPayload takes the body or diff, or both, of a header whose signature the
// caller has checked, and says how many bytes were new and kept. Its only error
// wraps chain.ErrMismatch, and blames whoever supplied the bytes.
func (s *Stages) OfferPayload(h *chain.Header, body *chain.Body, diff *chain.Diff) (int, error) {
	if body != nil && body.Hash() != h.BodyHash || diff != nil && diff.Hash() != h.DiffHash {
		return 0, fmt.Errorf("payload of block %s: %w", h.Ref(), chain.ErrMismatch)
	}
	if s.stopped() {
		return 0, nil
	}
	if s.isNew(h) {
		s.OfferHeaders(h)
	}
	wantBody, wantDiff := s.Needs(h)
	n := s.tree.Get(h.Ref())
	if n == s.tree.Root() {
		n = nil // its notes say that it is whole, whatever the disk has
	}
	put := blockstore.Put{Header: h}
	if body != nil && wantBody {
		put.Parts, put.Body = put.Parts|blockstore.Body, body
	}
	if diff != nil && wantDiff {
		put.Parts, put.Diff = put.Parts|blockstore.Diff, diff
	}
	if put.Parts == 0 || s.overfull() && h.Height > s.head.Height+tipBlocks {
		return 0, nil
	}
	if wanted := s.repairPayload(put); n == nil && !wanted {
		return 0, nil
	}
	s.put(n, put)
	if n != nil {
		s.arrived(n, put)
	}
	s.react()
	return sizeOf(put), nil
}

// arrived notes the parts of a block in the tree that have just been queued to
// be saved.
func (s *Stages) arrived(n *node, put blockstore.Put) {
	if put.Body != nil && len(put.Body.Bytes()) >= chain.BodyOverheadBytes {
		declared := binary.BigEndian.Uint32(put.Body.Bytes()[len(chain.Hash{}):])
		n.Notes.writes = min(declared, n.DiffLen)
	}
	if put.Parts.Has(blockstore.Payload) {
		s.prepare(n, &chain.Block{Header: n.Header, Body: put.Body, Diff: put.Diff})
	}
	s.tree.SetWhole(n, n.Notes.held.Has(blockstore.Payload))
	s.fed(n)
	s.noteRival(n)
}

// Needs says which parts of a block's payload would be kept if they were
// offered now: none if they are saved or being saved, or the block is ruled out.
func (s *Stages) Needs(h *chain.Header) (body, diff bool) {
	missing := s.repairer.parts(h.Ref())
	if n := s.tree.Get(h.Ref()); n != nil && !n.Dead() {
		missing |= blockstore.Payload &^ n.Notes.held
	} else if n == nil && !s.settled(h.Height) && !s.excluded(h) {
		missing = blockstore.Payload
	}
	return missing.Has(blockstore.Body), missing.Has(blockstore.Diff)
}

// Holds reports whether a recent block's payload is saved or being saved.
func (s *Stages) Holds(block chain.Ref) bool {
	n := s.tree.Get(block)
	return n != nil && n.Notes.held.Has(blockstore.Payload)
}

// reject remembers that a signed block breaks a rule.
func (s *Stages) reject(n *node, why error) {
	if n.Notes.held.Has(blockstore.Invalid) {
		return
	}
	s.log.Warn("the sequencer signed an invalid block", "block", n.Ref(), "reason", why)
	s.counters.BlocksInvalid++
	s.put(n, blockstore.Put{Header: n.Header, Parts: blockstore.Invalid})
	s.saver.urgent = true
	s.tree.Kill(n)
	s.wanting.gapsKnown = false
	if n.Notes.final {
		s.haltOnInvalid(n)
	}
}
