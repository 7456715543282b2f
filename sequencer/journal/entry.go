package journal

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Position is the end of a journal. The zero value is that of an empty one.
type Position struct {
	Count uint64     // of all its entries, forgotten or not
	Tip   chain.Hash // of the last entry's Tip, or of that entry itself if it has Decisions
}

// Entry is one change to a journal. It has one of Blocks, MoveTo and Decisions.
type Entry struct {
	// After is where the journal must end for the entry to be taken. So a leader that has
	// missed an entry, as by being deposed and elected again, cannot add one.
	After Position
	// Blocks were signed together. Each is a child of the one before it.
	Blocks []*chain.Block
	// MoveTo makes the next block a child of one that was signed earlier, as for an Unwind.
	MoveTo *chain.Header
	// Invalid, which may go with MoveTo, gives up a block that no node can take, and its
	// descendants. They no longer count for the high-water mark.
	Invalid *chain.Header
	// Decisions need a later format than 1.
	Decisions *Decisions
}

// Tip is the block to build on after the entry, or nil if that stays as it was.
func (e Entry) Tip() *chain.Header {
	if len(e.Blocks) == 0 {
		return e.MoveTo
	}
	return e.Blocks[len(e.Blocks)-1].Header
}

// Vouches reports whether a leader proposes such an entry only once it has checked its journal against the network.
// An operator can have it commit the others before that.
func (e Entry) Vouches() bool { return e.Decisions == nil && e.Invalid == nil }

// End is the journal's position after the entry.
func (e Entry) End() Position {
	if e.Decisions != nil { // so that what follows is fenced by them, and by the tip
		return Position{e.After.Count + 1, sha256.Sum256(e.Encode())}
	}
	return Position{e.After.Count + 1, e.Tip().Hash()}
}

// check fails unless the entry can follow a position. It goes by nothing else, so all members agree.
func (e Entry) check(end Position) error {
	if (e.Tip() == nil) == (e.Decisions == nil) || (len(e.Blocks) > 0 && e.MoveTo != nil) || (e.Invalid != nil && e.MoveTo == nil) {
		return fmt.Errorf("%w: it must have blocks, or a header to move to, or decisions", ErrRejected)
	}
	if e.After != end {
		return fmt.Errorf("%w: it follows entry %d at block %s, but the last is entry %d at block %s",
			ErrRejected, e.After.Count, e.After.Tip.Short(), end.Count, end.Tip.Short())
	}
	return nil
}

// headers are in the order of the entry's file, which ends with the tip.
func (e Entry) headers() (headers []*chain.Header) {
	for _, b := range e.Blocks {
		headers = append(headers, b.Header)
	}
	if e.Invalid != nil {
		headers = append(headers, e.Invalid)
	}
	if e.MoveTo != nil {
		headers = append(headers, e.MoveTo)
	}
	return headers
}

// An encoded entry is its kind, its After, and the contents of its file.
const (
	kindBlocks    = 1
	kindMove      = 2
	kindDecisions = 3
	kindRules     = 4 // Decisions with Rules
	prefixBytes   = 1 + 8 + len(chain.Hash{})
)

// Each new kind of entry needs a new format.
const (
	DecisionsFormat = 2           // is the first that has Decisions
	RulesFormat     = 3           // is the first in which those have Rules
	Format          = RulesFormat // is the latest that this version knows
)

// FormatOf is the first format that has an encoded entry's kind. It exceeds Format for an unknown kind.
func FormatOf(data []byte) int {
	switch {
	case len(data) == 0 || data[0] <= kindMove:
		return 1
	case data[0] == kindDecisions:
		return DecisionsFormat
	case data[0] == kindRules:
		return RulesFormat
	}
	return Format + 1
}

var errMalformed = errors.New("not an entry of a journal")

// contents are the parts of the entry's file: each block's header, body and diff, or else the headers of a move.
func (e Entry) contents() (parts [][]byte) {
	for i, h := range e.headers() {
		parts = append(parts, h.Encode())
		if e.MoveTo == nil {
			parts = append(parts, e.Blocks[i].Body.Bytes(), e.Blocks[i].Diff.Bytes())
		}
	}
	return parts
}

// Encode returns what DecodeEntry reads.
func (e Entry) Encode() []byte {
	data := []byte{kindBlocks}
	if e.MoveTo != nil {
		data[0] = kindMove
	}
	data = append(binary.BigEndian.AppendUint64(data, e.After.Count), e.After.Tip[:]...)
	if e.Decisions != nil {
		return e.Decisions.appendTo(data)
	}
	return slices.Concat(append([][]byte{data}, e.contents()...)...)
}

// DecodeEntry checks payloads against their headers, but no signature. The entry shares data.
func DecodeEntry(data []byte) (Entry, error) {
	if len(data) <= prefixBytes || data[0] < kindBlocks || FormatOf(data) > Format {
		return Entry{}, errMalformed
	}
	e := Entry{After: Position{binary.BigEndian.Uint64(data[1:]), chain.Hash(data[9:prefixBytes])}}
	if data[0] >= kindDecisions {
		var err error
		e.Decisions, err = decodeDecisions(data[0], data[prefixBytes:])
		return e, err
	}
	for rest := data[prefixBytes:]; len(rest) > 0; {
		h, err := chain.DecodeHeader(rest[:min(len(rest), chain.HeaderBytes)])
		if err != nil || e.Invalid != nil {
			return Entry{}, errMalformed
		}
		rest = rest[chain.HeaderBytes:]
		if data[0] == kindMove {
			e.Invalid, e.MoveTo = e.MoveTo, h
			continue
		}
		block, err := blockOf(h, rest)
		if err != nil {
			return Entry{}, err
		}
		e.Blocks, rest = append(e.Blocks, block), rest[h.PayloadBytes():]
	}
	return e, nil
}

// blockOf joins a header to the payload with which data begins.
func blockOf(h *chain.Header, data []byte) (*chain.Block, error) {
	if len(data) < h.PayloadBytes() {
		return nil, errMalformed
	}
	body, diff := chain.PayloadOf(data[:h.BodyLen], data[h.BodyLen:h.PayloadBytes()])
	block := &chain.Block{Header: h, Body: body, Diff: diff}
	return block, block.Check()
}
