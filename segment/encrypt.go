package segment

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha512"
	"encoding/binary"
	"sync"

	"github.com/tessel-network/tessel/chain"
)

// This file defines a block's encrypted run. It follows from the signed block alone, so every holder of the
// sequencer's key makes the same one. Nobody can read it, or tell whose it is, without the header's signature.
// See journal/sending-ahead.md.

const encryptionDomain = "tessel/segment-key\x01"

// Run names the segments that carry a block. The zero Run is none.
type Run struct {
	Attempt uint64
	Count   int
}

// RunOf is the run in which a block is first published. A header that names an attempt, and counts
// no segments, stands for its encrypted run. Its attempt is then only a salt for its hash.
func RunOf(h *chain.Header) Run {
	switch {
	case h.Segments == 0 && h.Attempt != 0:
		return EncryptedRun(h)
	case h.Segments == 0 || h.Segments > MaxPerAttempt:
		return Run{}
	}
	return Run{h.Attempt, int(h.Segments)}
}

// EncryptedRun is the run that Encrypt makes of a block. Any block may be published in it.
func EncryptedRun(h *chain.Header) Run {
	_, attempt := secretsOf(h)
	return Run{attempt, max(1, (min(h.PayloadBytes(), chain.MaxPayloadBytes)+CutBytes-1)/CutBytes)}
}

func secretsOf(h *chain.Header) (key [32]byte, attempt uint64) {
	sum := sha512.Sum512(append([]byte(encryptionDomain), h.Signature()...))
	return [32]byte(sum[:]), binary.BigEndian.Uint64(sum[len(key):])
}

// crypt encrypts or decrypts one segment. A key serves one block, so the index is a sufficient nonce.
// The chunks are signed, so the cipher need not authenticate them.
func crypt(h *chain.Header, index uint16, dst, src []byte) {
	key, _ := secretsOf(h)
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint16(counter[:], index)
	cipher.NewCTR(must(aes.NewCipher(key[:])), counter[:]).XORKeyStream(dst, src)
}

// encryptPacked wraps packed content as the transactions of a segment that is stored, and has no writes.
func encryptPacked(h *chain.Header, index uint16, inner []byte) []byte {
	packed := make([]byte, packedOpeningBytes+len(inner))
	crypt(h, index, packed[packedOpeningBytes:], inner)
	return packed
}

// Encrypt signs the segments of a valid block's encrypted run. The key must be an Ed25519 key.
//
// Each is an ordinary segment whose transactions are the ciphertext, so it is checked, coded and
// relayed like any other, even by a node that knows nothing of encryption.
func Encrypt(key crypto.Signer, b *chain.Block) ([]*Segment, error) {
	h := b.Header
	run := EncryptedRun(h)
	contents, segments := make([]Content, run.Count), make([]*Segment, run.Count)
	copy(contents, Cut(ContentOf(b.Body, b.Diff)))
	var coding sync.WaitGroup // the header is signed already, so this time is part of the block's lag
	for i, content := range contents {
		coding.Go(func() {
			packed := encryptPacked(h, uint16(i), pack(content))
			fields := Fields{ID: ID{run.Attempt, uint16(i)}, Parent: h.ParentRef(), TimeMs: h.TimeMs}
			s := encode(&Manifest{Fields: fields, packedBytes: uint32(len(packed))}, packed)
			s.Content = must(unpack(s.packed))
			segments[i] = s
		})
	}
	coding.Wait()
	for _, s := range segments {
		if err := s.sign(h.Network, key); err != nil {
			return nil, err
		}
	}
	return segments, nil
}

// Decrypt returns a segment of a block's encrypted run with the block's own content, and without chunks.
// Any other segment is returned as it is. An error is ErrInconsistent.
func (s *Segment) Decrypt(h *chain.Header) (*Segment, error) {
	if s.encrypted != nil || s.Attempt != EncryptedRun(h).Attempt {
		return s, nil
	}
	inner := make([]byte, len(s.Transactions))
	crypt(h, s.Index, inner, s.Transactions)
	content, err := unpack(inner)
	if err != nil {
		return nil, err
	}
	return &Segment{Manifest: s.Manifest, Content: content, encrypted: s}, nil
}
