package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"math/bits"
	"sync"
)

// Limits of the chain.
const (
	MaxPayloadBytes = 1 << 20 // body and diff together
	MaxKeyBytes     = 256
	MaxValueBytes   = 1 << 16
)

// Overheads of the encodings, for those who fill a block to a size.
const (
	BodyOverheadBytes        = 32 + 4 // the diff's hash and entry count
	TransactionOverheadBytes = 4      // length
	WriteOverheadBytes       = 2 + 4  // key length, value length
)

// The two ways in which a check fails have different culprits.
var (
	// ErrMismatch means that bytes are not the ones that were signed. Whoever
	// supplied them is at fault, and nothing is learnt about the block.
	ErrMismatch = errors.New("it does not match its signature")
	// ErrInvalid means that what was signed breaks a rule. The signer is at
	// fault, never a relay.
	ErrInvalid = errors.New("invalid block")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// Write is one entry of a diff. A nil Value deletes the key, and an empty one is invalid.
type Write struct{ Key, Value []byte }

// EncodedBytes is how much of a diff the write takes.
func (w Write) EncodedBytes() int { return WriteOverheadBytes + len(w.Key) + len(w.Value) }

// Append adds the write to the encoding of a diff.
func (w Write) Append(raw []byte) []byte {
	raw = binary.BigEndian.AppendUint16(raw, uint16(len(w.Key)))
	valueLen := uint32(len(w.Value))
	if w.Value != nil && valueLen == 0 {
		valueLen = MaxValueBytes + 1 // malformed, as a length of zero would delete the key
	}
	raw = binary.BigEndian.AppendUint32(raw, valueLen)
	return append(append(raw, w.Key...), w.Value...)
}

// Diff is a block's changes to the state: for each write, the key's length in
// 2 bytes, the value's in 4 (zero for a delete), the key and the value.
type Diff struct {
	raw  []byte
	hash Hash

	checked sync.Once
	count   int
	err     error
}

// DiffOf takes ownership of encoded bytes, which need not be well formed.
func DiffOf(raw []byte) *Diff { return &Diff{raw: raw, hash: sha256.Sum256(raw)} }

// NewDiff encodes writes. Block.Check finds any that break the rules.
func NewDiff(writes []Write) *Diff {
	size := 0
	for _, w := range writes {
		size += w.EncodedBytes()
	}
	raw := make([]byte, 0, size)
	for _, w := range writes {
		raw = w.Append(raw)
	}
	return DiffOf(raw)
}

// Bytes is the encoding. It must not be changed.
func (d *Diff) Bytes() []byte { return d.raw }

// Hash is the SHA-256 of the encoding.
func (d *Diff) Hash() Hash { return d.hash }

// Len counts the writes.
func (d *Diff) Len() int {
	d.checked.Do(d.check)
	return d.count
}

// Check returns ErrInvalid unless the bytes are well-formed writes of distinct keys.
func (d *Diff) Check() error {
	d.checked.Do(d.check)
	return d.err
}

// Writes yields the writes, which point into the diff's bytes. It stops at the
// first one that is malformed.
func (d *Diff) Writes() iter.Seq[Write] { return WritesOf(d.raw) }

// WritesOf is Diff.Writes for bytes whose hash is of no interest.
func WritesOf(raw []byte) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for rest := raw; len(rest) >= WriteOverheadBytes; {
			keyLen, valueLen := uint32(binary.BigEndian.Uint16(rest)), binary.BigEndian.Uint32(rest[2:])
			rest = rest[WriteOverheadBytes:]
			end := keyLen + valueLen
			if keyLen == 0 || keyLen > MaxKeyBytes || valueLen > MaxValueBytes || int(end) > len(rest) {
				return
			}
			w := Write{Key: rest[:keyLen:keyLen]}
			if valueLen > 0 {
				w.Value = rest[keyLen:end:end]
			}
			rest = rest[end:]
			if !yield(w) {
				return
			}
		}
	}
}

func (d *Diff) check() { d.count, d.err = CheckWrites(d.raw) }

// CheckWrites counts encoded writes, and returns ErrInvalid unless they make a diff.
func CheckWrites(raw []byte) (count int, _ error) {
	size := 0
	for w := range WritesOf(raw) {
		count++
		size += w.EncodedBytes()
	}
	if size != len(raw) {
		return count, invalid("write %d of the diff is malformed", count)
	} else if repeatsAKey(raw, count) {
		return count, invalid("the diff writes a key twice")
	}
	return count, nil
}

// repeatsAKey reports whether any key is written twice. It has its own hash table, because
// it is on every new block's way to the head and a map of strings takes several times as long.
func repeatsAKey(raw []byte, count int) bool {
	// Each slot is where a key starts, or zero. Half stay free.
	slots := make([]uint32, 1<<bits.Len(uint(2*count)))
	seed := maphash.MakeSeed()
	at := WriteOverheadBytes
	mask := uint64(len(slots) - 1)
	for w := range WritesOf(raw) {
		i := maphash.Bytes(seed, w.Key) & mask
		for ; slots[i] != 0; i = (i + 1) & mask {
			other := raw[slots[i]-WriteOverheadBytes:]
			if bytes.Equal(w.Key, other[WriteOverheadBytes:][:binary.BigEndian.Uint16(other)]) {
				return true
			}
		}
		slots[i] = uint32(at)
		at += w.EncodedBytes()
	}
	return false
}

// Body is the hash of the block's diff, the diff's entry count in 4 bytes, and
// then each transaction behind its length in 4 bytes.
type Body struct {
	raw    []byte
	hash   Hash
	formed int // how many bytes come before the first malformed transaction
}

// BodyOf takes ownership of encoded bytes, which need not be well formed.
func BodyOf(raw []byte) *Body {
	b := &Body{raw: raw, hash: sha256.Sum256(raw), formed: BodyOverheadBytes}
	for tx := range b.Transactions() {
		b.formed += TransactionOverheadBytes + len(tx)
	}
	return b
}

// PayloadOf is BodyOf and DiffOf. If both are large it hashes them in parallel.
func PayloadOf(body, diff []byte) (b *Body, d *Diff) {
	const worthACore = 128 << 10
	if min(len(body), len(diff)) < worthACore {
		return BodyOf(body), DiffOf(diff)
	}
	var other sync.WaitGroup
	other.Go(func() { b = BodyOf(body) })
	d = DiffOf(diff)
	other.Wait()
	return b, d
}

// NewBody encodes transactions and declares the diff that they produce.
func NewBody(transactions [][]byte, diff *Diff) *Body {
	size := BodyOverheadBytes
	for _, tx := range transactions {
		size += TransactionOverheadBytes + len(tx)
	}
	raw := append(make([]byte, 0, size), diff.hash[:]...)
	raw = binary.BigEndian.AppendUint32(raw, uint32(diff.Len()))
	for _, tx := range transactions {
		raw = append(binary.BigEndian.AppendUint32(raw, uint32(len(tx))), tx...)
	}
	return BodyOf(raw)
}

// Bytes is the encoding. It must not be changed.
func (b *Body) Bytes() []byte { return b.raw }

// Hash is the SHA-256 of the encoding.
func (b *Body) Hash() Hash { return b.hash }

// Transactions yields the transactions, which point into the body's bytes. It
// stops at the first one that is malformed.
func (b *Body) Transactions() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := b.raw[min(len(b.raw), BodyOverheadBytes):]; len(rest) >= TransactionOverheadBytes; {
			n := uint64(binary.BigEndian.Uint32(rest))
			rest = rest[TransactionOverheadBytes:]
			if n > uint64(len(rest)) || !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// CheckBody returns ErrMismatch unless b is the header's body, and ErrInvalid
// if it is but breaks a rule.
func (h *Header) CheckBody(b *Body) error {
	if b.hash != h.BodyHash {
		return fmt.Errorf("body of block %s: %w", h.Ref(), ErrMismatch)
	}
	switch {
	case len(b.raw) != int(h.BodyLen):
		return invalid("the body has %d bytes and the header says %d", len(b.raw), h.BodyLen)
	case b.formed != len(b.raw):
		return invalid("the body is malformed")
	case Hash(b.raw[:32]) != h.DiffHash:
		return invalid("body and header declare different diffs")
	}
	return nil
}

// CheckDiff returns ErrMismatch unless d is the header's diff, and ErrInvalid
// if it is but breaks a rule.
func (h *Header) CheckDiff(d *Diff) error {
	if d.hash != h.DiffHash {
		return fmt.Errorf("diff of block %s: %w", h.Ref(), ErrMismatch)
	}
	if len(d.raw) != int(h.DiffLen) {
		return invalid("the diff has %d bytes and the header says %d", len(d.raw), h.DiffLen)
	}
	return d.Check()
}

// Block is a signed header with its body and diff.
type Block struct {
	Header *Header
	Body   *Body
	Diff   *Diff
}

// Check makes every check that needs neither the parent, a key nor the state.
// It returns ErrInvalid only if body and diff are both the signed ones.
func (b *Block) Check() error {
	h := b.Header
	if b.Body.hash != h.BodyHash || b.Diff.hash != h.DiffHash {
		return fmt.Errorf("payload of block %s: %w", h.Ref(), ErrMismatch)
	}
	if err := errors.Join(h.CheckLimits(), h.CheckBody(b.Body), h.CheckDiff(b.Diff)); err != nil {
		return err
	}
	if declared := binary.BigEndian.Uint32(b.Body.raw[32:]); int(declared) != b.Diff.Len() {
		return invalid("the diff has %d writes and the body says %d", b.Diff.Len(), declared)
	}
	return nil
}

// Rule is an embedder's own validity rule. It must be deterministic and safe
// for concurrent use. An error makes the block invalid.
type Rule interface {
	Check(*Block) error
}
