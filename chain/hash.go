// Package chain holds the formats and the validity rules of the Tessel chain.
// It does no I/O and never reads a clock.
//
// Headers, bodies, diffs and certificates are immutable. Each is hashed once,
// when it is made, and remembers the outcome of its checks, so one value can
// be shared freely between goroutines and checking it again costs nothing.
package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

func (h Hash) String() string { return "0x" + hex.EncodeToString(h[:]) }

// Short is the prefix that stands for the hash in logs.
func (h Hash) Short() string { return hex.EncodeToString(h[:4]) }

// MarshalText writes the hash as 0x hex.
func (h Hash) MarshalText() ([]byte, error) { return h.AppendText(nil) }

// AppendText is MarshalText without the garbage.
func (h Hash) AppendText(to []byte) ([]byte, error) { return Bytes(h[:]).AppendText(to) }

// UnmarshalText reads 0x hex.
func (h *Hash) UnmarshalText(text []byte) error {
	var b Bytes
	if err := b.UnmarshalText(text); err != nil {
		return err
	}
	if len(b) != len(h) {
		return fmt.Errorf("a hash has %d bytes, not %d", len(h), len(b))
	}
	copy(h[:], b)
	return nil
}

// Bytes is a byte string that appears as 0x hex in JSON.
type Bytes []byte

// MarshalText writes 0x hex.
func (b Bytes) MarshalText() ([]byte, error) { return b.AppendText(nil) }

// AppendText is MarshalText without the garbage.
func (b Bytes) AppendText(to []byte) ([]byte, error) {
	return hex.AppendEncode(append(to, "0x"...), b), nil
}

// UnmarshalText reads 0x hex.
func (b *Bytes) UnmarshalText(text []byte) error {
	digits, ok := bytes.CutPrefix(text, []byte("0x"))
	if !ok {
		return fmt.Errorf("bytes are written as hex that starts with 0x")
	}
	decoded, err := hex.AppendDecode([]byte{}, digits)
	if err != nil {
		return fmt.Errorf("bad hex: %w", err)
	}
	*b = decoded
	return nil
}

// Ref names a block.
type Ref struct {
	Height uint64 `json:"height"`
	Hash   Hash   `json:"hash"`
}

func (r Ref) String() string { return fmt.Sprintf("%d (%s)", r.Height, r.Hash.Short()) }
