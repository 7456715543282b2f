package journal

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// A header is disowned if no node with this genesis takes it, for its own signature or network, or for an ancestor's.
// A signer that has missed a rotation adds such headers in good faith. Release 3a3940b7 also added
// those for which its key had returned a wrong signature, and moves to the head of another chain's node.

// unsignedEntries is the most entries that a signer can have added from one with a wrong signature on,
// before its node's refusal stopped it. A wrong signature further back is damage, unless it was given up.
const unsignedEntries = 64

// Verify fails unless every header that an entry builds on or adds is of a chain and signed for it, and its blocks follow each other.
// It is the proposer's check, since a member with an older genesis file must still save what the others commit.
func (e Entry) Verify(genesis *chain.Genesis) error {
	if e.MoveTo != nil {
		return VerifyHeader(genesis, e.MoveTo)
	}
	for i, b := range e.Blocks {
		if err := genesis.VerifyHeader(b.Header); err != nil {
			return err
		}
		if i > 0 && b.Header.ParentRef() != e.Blocks[i-1].Header.Ref() {
			return fmt.Errorf("block %s is not a child of the one before it", b.Header.Ref())
		}
	}
	return nil
}

// VerifyHeader is chain.Genesis.VerifyHeader, but also passes block 0.
func VerifyHeader(genesis *chain.Genesis, h *chain.Header) error {
	if h.Ref() == genesis.First() {
		return nil
	}
	return genesis.VerifyHeader(h)
}

// SignedBy reports whether a header has a key's signature.
func SignedBy(key []byte, h *chain.Header) bool {
	hash := h.Hash()
	return ed25519.Verify(key, hash[:], h.Signature())
}

// TakenBack reports whether the genesis lists again, from a height, the key that it has just below. That withdraws a rotation there.
func TakenBack(genesis *chain.Genesis, height uint64) bool {
	i := slices.IndexFunc(genesis.Sequencers, func(s chain.Sequencer) bool { return s.FromHeight == height })
	return i > 0 && genesis.SequencerKey(height).Equal(genesis.SequencerKey(height-1))
}

// outcast is a disowned header.
type outcast struct {
	place
	first *chain.Header // the lowest disowned one on its branch
	base  chain.Ref     // the block that was built on before that
	moved bool          // first is not the journal's own, but was moved to
}

// disown notes a header if it is disowned, and reports whether it is.
func (x *index) disown(at place) bool {
	h := at.header()
	o, found := x.disowned[h.Ref()]
	if !found {
		o, found = x.disowned[h.ParentRef()]
	}
	isMove := !at.file.hasBlocks()
	switch {
	// A hash does not cover the signature. A node's head with a right one shows that an earlier move was to a void copy of a true header.
	case found && !(isMove && o.moved && !o.file.hasBlocks() && VerifyHeader(x.genesis, h) == nil):
	case VerifyHeader(x.genesis, h) == nil:
		delete(x.disowned, h.Ref())
		x.base = h.Ref()
		return false
	case h.Network == x.genesis.Network():
		o = outcast{first: h, base: h.ParentRef(), moved: isMove}
	default:
		o = outcast{first: h, base: x.base}
	}
	o.place, x.base = at, o.base
	x.disowned[h.Ref()] = o
	return true
}

// Recall is Header, but also finds a disowned one.
func (j *Journal) Recall(ref chain.Ref) *chain.Header {
	if h := j.Header(ref); h != nil {
		return h
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if o, ok := j.index.disowned[ref]; ok {
		return o.header()
	}
	return nil
}

// findSuspects lists the first of each run of unsigned headers that were read from disk. A signature is a header's only checksum,
// so it fails for any of which it can tell that it was not written so.
func (j *Journal) findSuspects() error {
	var previous *place         // if that is unsigned
	builtOn := map[place]bool{} // the runs that have a signed child
	for _, f := range j.files {
		for i, h := range f.headers {
			follows := previous != nil && h.Parent == previous.header().Hash()
			switch {
			case !f.hasBlocks():
			case h.Network != j.index.genesis.Network():
				return j.damaged(f)
			case previous != nil && h.Height == previous.header().Height+1 && !follows:
				return j.damaged(previous.file)
			}
			previous = nil
			if (f.hasBlocks() || h == f.tip()) && j.unsigned(h) {
				if previous = (&place{f, i}); !follows {
					j.suspects = append(j.suspects, *previous)
				}
			} else if follows {
				builtOn[j.suspects[len(j.suspects)-1]] = true
			}
		}
	}
	j.suspects = slices.DeleteFunc(j.suspects, func(at place) bool { return !builtOn[at] && j.isExplained(j.index.disowned[at.header().Ref()].first) })
	return j.checkSuspects()
}

// isExplained reports whether the branch that begins with an unsigned header, which may be nil, is of a key that was taken back.
// The oldest may also be what Forget has left of such a branch, or of one that was given up.
func (j *Journal) isExplained(first *chain.Header) bool {
	if first == nil || TakenBack(j.index.genesis, first.Height) {
		return true
	}
	if first != j.files[0].headers[0] || first == j.State().Disowned {
		return false
	}
	for invalid := range j.index.invalid {
		if invalid.Height < first.Height {
			return true
		}
	}
	return slices.ContainsFunc(j.index.genesis.Sequencers, func(s chain.Sequencer) bool {
		return s.FromHeight < first.Height && TakenBack(j.index.genesis, s.FromHeight)
	})
}

// checkSuspects drops the suspects that have been given up, and fails if a listed key has gone on from another.
func (j *Journal) checkSuspects() error {
	j.suspects = slices.DeleteFunc(j.suspects, func(at place) bool {
		o, held := j.index.disowned[at.header().Ref()]
		return !held || j.index.invalid[o.first.Ref()] != nil
	})
	if len(j.suspects) == 0 {
		return nil
	}
	if last := j.files[len(j.files)-1]; last.number-j.suspects[0].file.number >= unsignedEntries && !j.unsigned(last.tip()) {
		return j.damaged(j.suspects[0].file)
	}
	return nil
}

// CheckUnspoiled fails if the journal has a header that is unsigned and not given up, or is of another chain.
func (j *Journal) CheckUnspoiled() error {
	err := j.checkNetwork()
	if len(j.suspects) > 0 {
		err = j.damaged(j.suspects[0].file)
	}
	if disowned := j.State().Disowned; err != nil && disowned != nil {
		return fmt.Errorf("%w; if its key made a wrong signature, or it had another chain's node, open with %s as Overrule", err, disowned.Hash())
	}
	return err
}

func (j *Journal) checkNetwork() error {
	if i := slices.IndexFunc(j.files, j.isForeign); i >= 0 {
		return j.damaged(j.files[i])
	}
	return nil
}

// isForeign reports whether an entry ends on another chain.
func (j *Journal) isForeign(f *file) bool {
	return f.tip().Network != j.index.genesis.Network() && f.tip().Ref() != j.index.genesis.First()
}
