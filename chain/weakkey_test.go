package chain

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"
)

// forgery finds a record that crypto/ed25519 takes for signed by a key, with the neutral point and zero as the signature.
func forgery(t *testing.T, g *Genesis, key Bytes) *Record {
	r := g.NextRecord()
	r.Signatures = []Signature{{key, append(Bytes{1}, make(Bytes, 63)...)}}
	for ; r.Number < 200; r.Number++ {
		if id := r.ID(); ed25519.Verify(ed25519.PublicKey(key), id.Hash[:], r.Signatures[0].Signature) {
			return r
		}
	}
	t.Fatalf("%s is not of small order", key)
	return nil
}

func TestNobodyCanSignForAKeyOfSmallOrderThoughAGenesisThatListsOneOpens(t *testing.T) {
	sound := Bytes(ed25519.NewKeyFromSeed(make([]byte, 32))[32:])
	for _, text := range smallOrder {
		for _, sign := range []byte{0, 0x80} {
			key, _ := hex.DecodeString(text)
			key[31] |= sign
			g := &Genesis{ChainID: 1, Sequencers: []Sequencer{{1, sound}}, FinalityKey: sound, Rules: &Rules{Keys: []Bytes{key}, Threshold: 1}}
			r := forgery(t, g, key)
			if _, err := g.With(r); err == nil || signedBy((*Bytes)(&key), r.ID().Hash, r.Signatures[0].Signature, &new(Header).signer) {
				t.Errorf("a forged signature of %x counts", key)
			}
			if g.Validate() != nil || g.CheckNewKeys(g) != nil || g.CheckNewKeys(nil) == nil {
				t.Errorf("%x is refused in an existing file, or taken in a new one", key)
			}
		}
	}
}
