// Package seal is for the two parties that sign: a sequencer seals blocks, and
// a settlement watcher declares them final. Each hands its work to a node of
// its own, through package client or package node, and that node publishes it.
package seal

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
)

// Draft is a block before it is signed.
type Draft struct {
	Parent    *chain.Header
	Body      *chain.Body
	Diff      *chain.Diff
	StateRoot chain.Hash // after Diff is applied
	// AddWeight is what the block adds to its parent's weight. Zero means 1.
	AddWeight uint64
	// Uncoded saves the work of coding a block that will only ever be fetched,
	// such as generated history. It is valid, but spreads slowly at the tip.
	Uncoded bool
}

// Sequencer seals blocks.
type Sequencer struct {
	Key ed25519.PrivateKey
	Now func() time.Time // nil means time.Now
}

// Seal signs a draft, unless it breaks a rule of the chain. It cannot know
// whether the state root is right.
func (s Sequencer) Seal(d Draft) (*chain.Block, error) {
	fields := d.Fields()
	// Lag is measured from the header's time, so the clock is read after all
	// the slow work, at the moment of signing.
	now := s.Now
	if now == nil {
		now = time.Now
	}
	d.Diff.Len() // runs the diff's checks, which Block.Check then finds done
	fields.TimeMs = uint64(now().UnixMilli())
	block := &chain.Block{Header: fields.Sign(s.Key), Body: d.Body, Diff: d.Diff}

	err := block.Header.CheckParent(d.Parent)
	if err == nil {
		err = block.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("not sealing block %d: %w", fields.Height, err)
	}
	return block, nil
}

// Fields returns the header that Seal would sign, without its time.
func (d Draft) Fields() chain.Fields {
	fields := d.Parent.Child()
	fields.Weight = d.Parent.Weight + max(d.AddWeight, 1)
	fields.BodyHash, fields.BodyLen = d.Body.Hash(), uint32(len(d.Body.Bytes()))
	fields.DiffHash, fields.DiffLen = d.Diff.Hash(), uint32(len(d.Diff.Bytes()))
	fields.StateRoot = d.StateRoot
	if !d.Uncoded && int(fields.BodyLen)+int(fields.DiffLen) <= chain.MaxPayloadBytes {
		fields.ChunkRoot = coding.Encode(d.Body, d.Diff).Root()
	}
	return fields
}
