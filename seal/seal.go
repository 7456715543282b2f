// Package seal is for the two parties that sign: a sequencer seals blocks, and
// a settlement watcher declares them final. Each hands its work to a node of
// its own, through package client or package node, and that node publishes it.
package seal

import (
	"crypto"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// Draft is a block before it is signed.
type Draft struct {
	Parent    *chain.Header
	Body      *chain.Body
	Diff      *chain.Diff
	StateRoot chain.Hash // after Diff is applied
	// AddWeight is what the block adds to its parent's weight. Zero means 1.
	AddWeight uint64
	// Challenge is api.Status.Challenge of the signer's node, read shortly before signing. Starting nodes
	// answer no query until a block carries it. Leave it zero in a block that does not beat
	// every block that has been released, other than invalid or ruled-out ones.
	Challenge chain.Challenge
	// Rule, if set, is given the block before its header is signed. An error wraps chain.ErrInvalid.
	Rule chain.Rule
	// Time is for a block of an imported history. Zero means the moment of signing.
	Time time.Time
	// Uncoded makes no segments, for a block that will only ever be fetched,
	// such as generated history. It is valid, but spreads slowly at the tip, which is why it is off.
	// The time that it saves was not measured, and it has no journal entry.
	Uncoded bool
	// Encrypted makes segments that only the header opens, so that they can be published while the header is
	// still withheld. Nodes of 28fb20fa pass them on, but fetch the block. See journal/sending-ahead.md.
	Encrypted bool
}

// Sequencer seals blocks.
type Sequencer struct {
	Key crypto.Signer    // an Ed25519 key, such as ReadKey's or one in an HSM
	Now func() time.Time // nil means time.Now
}

func (s Sequencer) nowMs() uint64 {
	if s.Now == nil {
		return uint64(time.Now().UnixMilli())
	}
	return uint64(s.Now().UnixMilli())
}

// Seal signs a draft and its segments, unless it breaks a rule of the chain. It
// cannot know whether the state root is right.
func (s Sequencer) Seal(d Draft) (*Sealed, error) {
	sealed, err := s.SealHeader(d)
	if err == nil && d.Encrypted && !d.Uncoded {
		sealed.Segments, err = s.Segments(sealed.Block)
	}
	if err != nil {
		return nil, err
	}
	return sealed, nil
}

// SealHeader is Seal, but leaves the segments of an Encrypted draft to Segments. The block can be saved meanwhile.
func (s Sequencer) SealHeader(d Draft) (*Sealed, error) {
	fields := d.Fields()
	var segments []*segment.Segment
	switch {
	case d.Uncoded || !d.fits():
	case d.Encrypted:
		// A child's segments name this block's hash, which would otherwise confirm a guess at its transactions.
		fields.Attempt = salt()
	default:
		first := segment.Fields{ID: segment.ID{Attempt: rand.Uint64()}, Parent: d.Parent.Ref(), TimeMs: s.nowMs()}
		var err error
		segments, err = SignSegments(fields.Network, s.Key, first, segment.Cut(segment.ContentOf(d.Body, d.Diff)))
		if err != nil {
			return nil, err
		}
		fields.Attempt = first.Attempt
		fields.Segments = uint16(len(segments))
	}
	d.Diff.Len() // runs the diff's checks, which Block.Check then finds done
	// Lag is measured from the header's time, so the clock is read at the moment of signing.
	fields.TimeMs = s.nowMs()
	if !d.Time.IsZero() {
		fields.TimeMs = uint64(d.Time.UnixMilli())
	}
	block, err := d.Sign(fields, s.Key)
	if err != nil {
		return nil, err
	}
	return &Sealed{Block: block, Segments: segments}, nil
}

// salt is secret, and never zero.
func salt() uint64 {
	var b [8]byte
	cryptorand.Read(b[:])
	return max(binary.BigEndian.Uint64(b[:]), 1)
}

// Segments signs a block's encrypted segments, so that any signer can finish publishing it. They are the
// very ones that Seal made of an Encrypted draft. For any other block, nodes take them in place of its own.
func (s Sequencer) Segments(b *chain.Block) ([]*segment.Segment, error) {
	return segment.Encrypt(s.Key, b)
}

// SignSegments makes consecutive segments, of which the first has the given fields.
func SignSegments(network chain.Network, key crypto.Signer, first segment.Fields, contents []segment.Content) ([]*segment.Segment, error) {
	segments := make([]*segment.Segment, len(contents))
	fields := first
	for i, content := range contents {
		var err error
		segments[i], err = segment.Sign(network, key, fields, content)
		if err != nil {
			return nil, err
		}
		fields.Index++
	}
	return segments, nil
}

// Sign is the last step of Seal, for a sequencer that has streamed the segments
// itself. The fields are the draft's own, with their time, attempt and count added.
func (d Draft) Sign(fields chain.Fields, key crypto.Signer) (*chain.Block, error) {
	block := &chain.Block{Header: fields.Unsigned(), Body: d.Body, Diff: d.Diff}
	err := block.Header.CheckParent(d.Parent)
	if err == nil {
		err = block.Check()
	}
	if err == nil && d.Rule != nil {
		if err = d.Rule.Check(block); err != nil {
			err = fmt.Errorf("%w: the rule refuses it: %w", chain.ErrInvalid, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("not sealing block %d: %w", fields.Height, err)
	}
	header, err := fields.SignWith(key)
	if err != nil {
		return nil, err
	}
	return &chain.Block{Header: header, Body: d.Body, Diff: d.Diff}, nil
}

func (d Draft) fits() bool { return len(d.Body.Bytes())+len(d.Diff.Bytes()) <= chain.MaxPayloadBytes }

// Fields returns the header that Seal would sign, without its time and segments.
func (d Draft) Fields() chain.Fields {
	fields := d.Parent.Child()
	fields.Weight = d.Parent.Weight + max(d.AddWeight, 1)
	fields.BodyHash, fields.BodyLen = d.Body.Hash(), uint32(len(d.Body.Bytes()))
	fields.DiffHash, fields.DiffLen = d.Diff.Hash(), uint32(len(d.Diff.Bytes()))
	fields.StateRoot, fields.Challenge = d.StateRoot, d.Challenge
	return fields
}
