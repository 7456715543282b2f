// Package payloads is the second and third stages: bodies and diffs. Each is checked
// against its header and saved, and has a cursor of its own in the saver. They are one
// package because they usually arrive together, and are checked against each other.
//
// Both resume with the headers, whose saved entries say which parts are on disk.
// Neither deletes anything to unwind: a reorg takes their cursors back to the fork,
// and the branch that has lost is kept until finality rules it out.
package payloads

import (
	"encoding/binary"
	"fmt"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages/finality"
	"github.com/tessel-network/tessel/internal/stages/headers"
	"github.com/tessel-network/tessel/internal/stages/history"
	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Stage decides which bodies and diffs are kept, and which are asked for.
//
// Invariants: only bytes that match a signed header's hashes are kept, and a part
// that is saved or being saved is never listed as missing.
type Stage struct {
	stage.Defaults
	loop     *stage.Loop
	tree     *stage.Tree
	head     *stage.Head
	saver    *stage.Saver
	window   *stage.Window
	finality *finality.Tracker
	repairer *history.Repairer
	headers  *headers.Stage
	check    func(*chain.Block) error
	first    *chain.Block // see stage.Shared.First

	cached    []wholeBlock // due to be applied soon; oldest arrival first
	unchecked []wholeBlock // waiting for StartChecks
	stall     stall
}

// New makes the stage.
func New(s *stage.Shared, f *finality.Tracker, r *history.Repairer, h *headers.Stage) *Stage {
	return &Stage{loop: s.Loop, tree: s.Tree, head: s.Head, saver: s.Saver, window: s.Window, finality: f, repairer: r, headers: h, check: s.Check, first: s.First()}
}

// Step has the blocks of the next commit checked beside it, and times the best chain.
func (s *Stage) Step() {
	if b := s.first; b != nil { // no peer need have it
		if lost := s.finality.Lost(); lost != nil && lost.Tip == b.Header.Ref() {
			s.headers.Offer(b.Header)
		}
		if s.repairer.WantedParts(b.Header.Ref()) != 0 {
			_, _, _ = s.Offer(b.Header, b.Body, b.Diff) // they match
		}
	}
	if s.saver.Due() {
		s.StartChecks()
	}
	s.WatchStall()
}

// Kept is what an offer has added.
type Kept struct {
	Bytes int
	Node  *stage.Node // nil for the repair of a block that is not above the root
}

// Offer takes the body or diff, or both, of a header whose signature the caller has
// checked. If it keeps any, the caller must have the loop react. Its only error wraps
// chain.ErrMismatch.
func (s *Stage) Offer(h *chain.Header, body *chain.Body, diff *chain.Diff) (_ Kept, ok bool, _ error) {
	// Defence: bytes that miss their hash are refused, and spoil nothing (CVE-2024-52921).
	mismatch := (body != nil && body.Hash() != h.BodyHash) || (diff != nil && diff.Hash() != h.DiffHash)
	if mismatch {
		return Kept{}, false, fmt.Errorf("payload of block %s: %w", h.Ref(), chain.ErrMismatch)
	}
	if s.loop.Stopped() {
		return Kept{}, false, nil
	}
	if s.headers.IsNew(h) {
		s.headers.Offer(h)
	}
	put := s.wantedOf(h, body, diff)
	atTip := h.Height <= s.head.Height()+stage.TipBlocks
	if put.Parts == 0 || (s.saver.Full() && !atTip) {
		return Kept{}, false, nil
	}
	n := s.tree.Get(h.Ref())
	if n == s.tree.Root() {
		n = nil // its notes say that it is whole, whatever the disk has
	}
	repairs := s.repairer.TakePayload(put)
	if n == nil && !repairs {
		return Kept{}, false, nil
	}
	s.saver.Put(n, put)
	if n != nil {
		s.arrived(n, put)
	}
	return Kept{stage.Size(put), n}, true, nil
}

// wantedOf picks the offered parts that are needed.
func (s *Stage) wantedOf(h *chain.Header, body *chain.Body, diff *chain.Diff) blockstore.Put {
	wantBody, wantDiff := s.Needs(h)
	put := blockstore.Put{Header: h}
	if body != nil && wantBody {
		put.Parts |= blockstore.Body
		put.Body = body
	}
	if diff != nil && wantDiff {
		put.Parts |= blockstore.Diff
		put.Diff = diff
	}
	return put
}

// arrived notes the parts of a block in the tree that have just been queued to
// be saved.
func (s *Stage) arrived(n *stage.Node, put blockstore.Put) {
	if put.Body != nil && len(put.Body.Bytes()) >= chain.BodyOverheadBytes {
		declared := binary.BigEndian.Uint32(put.Body.Bytes()[len(chain.Hash{}):])
		n.Notes.SetWrites(min(declared, n.DiffLen))
	}
	if put.Parts.Has(blockstore.Payload) {
		s.cacheOrCheck(n, &chain.Block{Header: n.Header, Body: put.Body, Diff: put.Diff})
	}
	s.tree.SetWhole(n, n.Notes.Held().Has(blockstore.Payload))
	if s.tree.OnBest(n) {
		s.stall.hadData = true
	}
}

// Needs says which parts of a block's payload would be kept if they were
// offered now: none if they are saved or being saved, or the block is ruled out.
func (s *Stage) Needs(h *chain.Header) (body, diff bool) {
	missing := s.repairer.WantedParts(h.Ref())
	if n := s.tree.Get(h.Ref()); n != nil && !n.Dead() {
		missing |= blockstore.Payload &^ n.Notes.Held()
	} else if s.headers.IsNew(h) && !s.finality.Excludes(h) {
		missing = blockstore.Payload
	}
	return missing.Has(blockstore.Body), missing.Has(blockstore.Diff)
}
