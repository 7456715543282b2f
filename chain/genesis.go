package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

// Genesis defines a chain. It must not be changed once in use.
type Genesis struct {
	ChainID    uint64      `json:"chainId"`
	Block0     Block0      `json:"block0"`
	Sequencers []Sequencer `json:"sequencers"`
	// FinalityKey is the founding one. A rules record may replace it; see CurrentFinalityKey.
	FinalityKey Bytes `json:"finalityKey"`
	// FinalHeight, unless zero, is a height that finality had reached when the file was published. It tells a node
	// that has yet to see a certificate which rotations have taken effect. It is no part of the network's identity.
	FinalHeight uint64 `json:"finalHeight,omitzero"`
	// MaxFinalAge, unless zero, makes a node's answers stale while the highest final block that it knows is older. That bounds the
	// time for which the thief of a retired key can mislead a node that hears nobody else. It is no part of the identity either.
	MaxFinalAge Duration `json:"maxFinalAge,omitzero"`
	// Rules, unless nil, lets the keys change while nodes run.
	Rules *Rules `json:"rules,omitzero"`

	network atomic.Pointer[Network] // remembered by Network
}

// Network names one launch of a chain. It is part of everything that is signed,
// so nothing from another launch can be replayed, even if that launch had the
// same chain id and keys.
type Network struct {
	ChainID uint64
	// GenesisHash is the hash of the first block. In that block itself it is zero.
	GenesisHash Hash
}

func (n Network) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, n.ChainID)
	return append(b, n.GenesisHash[:]...)
}

// Block0 is the fields of the first block that do not follow from the rest of the genesis.
type Block0 struct {
	TimeMs uint64 `json:"time"`
	// Height and StateRoot are set for a chain that has moved here. Its first block is then a checkpoint for every node.
	Height    uint64 `json:"height,omitzero"`
	StateRoot Hash   `json:"stateRoot,omitzero"`
}

// maxFirstHeight leaves room for heights and weights that JSON numbers can hold exactly.
const maxFirstHeight = 1 << 52

// Sequencer is the key that signs from a height until the next entry's.
type Sequencer struct {
	FromHeight uint64 `json:"fromHeight"`
	PublicKey  Bytes  `json:"publicKey"`
}

// Validate checks that every height has exactly one well-formed key.
func (g *Genesis) Validate() error {
	switch {
	case g.ChainID == 0:
		return errors.New("chainId is missing or zero")
	case g.Block0.Height > maxFirstHeight:
		return fmt.Errorf("block0.height must be at most %d", uint64(maxFirstHeight))
	case g.MaxFinalAge < 0:
		return errors.New("maxFinalAge cannot be negative")
	case g.Block0.Height == 0 && g.Block0.StateRoot != Hash{}:
		return errors.New("a first block with a state must have a height of 1 or more, since height 0 stands for the empty state")
	}
	if err := validateKeys(g.Sequencers, g.FinalHeight, g.FinalityKey); err != nil {
		return err
	} else if len(g.Sequencers) == 0 || g.Sequencers[0].FromHeight > g.Block0.Height+1 {
		return fmt.Errorf("sequencers must start with a key for height %d", g.Block0.Height+1)
	}
	return g.validateRules()
}

// validateKeys checks the fields that a genesis and a record share.
func validateKeys(sequencers []Sequencer, finalHeight uint64, finalityKey Bytes) error {
	if len(finalityKey) != ed25519.PublicKeySize {
		return errors.New("finalityKey must be a 32-byte Ed25519 public key")
	} else if finalHeight > MaxFinalHeight {
		return fmt.Errorf("finalHeight must be at most %d", MaxFinalHeight)
	}
	for i, s := range sequencers {
		if len(s.PublicKey) != ed25519.PublicKeySize {
			return fmt.Errorf("sequencers[%d].publicKey must be a 32-byte Ed25519 public key", i)
		}
		if i > 0 && s.FromHeight <= sequencers[i-1].FromHeight {
			return fmt.Errorf("sequencers[%d].fromHeight must be above the one before", i)
		}
	}
	return nil
}

// Block builds the first block: empty, unsigned, and as heavy as it is high. In place of a parent
// it commits to the founding keys, so its hash identifies the network, and
// stays the same when a later sequencer key is appended.
func (g *Genesis) Block() *Block {
	return g.emptyBlock(g.Block0.Height, sha256.Sum256(slices.Concat(g.Sequencers[0].PublicKey, g.FinalityKey)), g.Block0.StateRoot)
}

// Origin is the block of height 0, whose state is empty: where a node stands that has nothing yet. For a chain that
// begins there it is Block. For a moved chain it is a placeholder, which no block follows and no node sends.
func (g *Genesis) Origin() *Block {
	if !g.Moved() {
		return g.Block()
	}
	return g.emptyBlock(0, g.Network().GenesisHash, Hash{})
}

// Moved reports whether the chain begins above height 0, with a state that it has brought along.
func (g *Genesis) Moved() bool { return g.Block0.Height > 0 }

// First names the first block.
func (g *Genesis) First() Ref { return Ref{g.Block0.Height, g.Network().GenesisHash} }

// Checkpoint returns the one that binds a node: its operator's, or else a moved chain's first block.
func (g *Genesis) Checkpoint(given Ref) (Ref, error) {
	switch first := g.First(); {
	case !g.Moved() || given.Height > first.Height:
		return given, nil
	case given == Ref{} || given == first:
		return first, nil
	default:
		return Ref{}, fmt.Errorf("the checkpoint %s is not of this chain, which begins with block %s", given, first)
	}
}

func (g *Genesis) emptyBlock(height uint64, parent, root Hash) *Block {
	diff := NewDiff(nil)
	body := NewBody(nil, diff)
	fields := Fields{
		Network:   Network{ChainID: g.ChainID},
		Height:    height,
		Parent:    parent,
		TimeMs:    g.Block0.TimeMs,
		Weight:    height,
		BodyHash:  body.hash,
		BodyLen:   uint32(len(body.raw)),
		DiffHash:  diff.hash,
		StateRoot: root,
	}
	return &Block{fields.Unsigned(), body, diff}
}

// Network returns what every header and certificate of this launch must name.
func (g *Genesis) Network() Network {
	known := g.network.Load()
	if known == nil {
		known = &Network{g.ChainID, g.Block().Header.hash}
		g.network.Store(known)
	}
	return *known
}

// SequencerKey is the key that signs the block at a height, and its segments.
func (g *Genesis) SequencerKey(height uint64) ed25519.PublicKey {
	return ed25519.PublicKey(g.sequencerAt(height).PublicKey)
}

// KeyRetired reports whether finality has passed a height, and the next block must have another key than that one had.
// Final is the highest final height that the caller knows of.
func (g *Genesis) KeyRetired(height, final uint64) bool {
	final = max(final, g.FinalHeight)
	return height <= final && !g.SequencerKey(height).Equal(g.SequencerKey(final+1))
}

func (g *Genesis) sequencerAt(height uint64) *Sequencer {
	i := len(g.Sequencers) - 1
	for i > 0 && g.Sequencers[i].FromHeight > height {
		i--
	}
	return &g.Sequencers[i]
}

// KeysHash tells apart the keys that nodes of one network may have: the sequencer
// keys, and the finality key once that is not the founding one.
func (g *Genesis) KeysHash() Hash {
	b := appendSequencers(nil, g.Sequencers)
	if key := *g.finalityKey(); !bytes.Equal(key, g.FinalityKey) {
		b = append(b, key...)
	}
	return sha256.Sum256(b)
}

func appendSequencers(b []byte, sequencers []Sequencer) []byte {
	for _, s := range sequencers {
		b = append(binary.BigEndian.AppendUint64(b, s.FromHeight), s.PublicKey...)
	}
	return b
}

// VerifyHeader returns ErrMismatch unless the sequencer of the header's height
// signed it for this network. Block 0 is not signed and never passes. A moved chain's
// first block passes by its hash, since it is saved and sent as any checkpoint is.
func (g *Genesis) VerifyHeader(h *Header) error {
	if g.Moved() && h.Ref() == g.First() && h.signature == [ed25519.SignatureSize]byte{} {
		return nil
	}
	if h.Network != g.Network() || h.Height <= g.Block0.Height || !signedBy(&g.sequencerAt(h.Height).PublicKey, h.hash, h.signature[:], &h.signer) {
		return fmt.Errorf("header %s is forged, or is signed with a key that this genesis does not list for its height: %w", h.Ref(), ErrMismatch)
	}
	return nil
}

// MaxFinalHeight is the greatest height of a certificate or a checkpoint. A final block must leave room for a child.
const MaxFinalHeight uint64 = 1<<64 - 2

// VerifyCertificate returns ErrMismatch unless the current finality key signed it for
// this network, and its height is from the first block's to MaxFinalHeight.
func (g *Genesis) VerifyCertificate(c *Certificate) error {
	if c.Block.Height < g.Block0.Height || c.Block.Height > MaxFinalHeight {
		return fmt.Errorf("certificate for %s names a height that cannot be final: %w", c.Block, ErrMismatch)
	}
	// Defence: a certificate of an earlier launch is refused.
	if c.Network != g.Network() || !signedBy(g.finalityKey(), c.digest(), c.signature[:], &c.signer) {
		return fmt.Errorf("certificate for %s is forged, or is not signed with this genesis's finality key: %w", c.Block, ErrMismatch)
	}
	return nil
}
