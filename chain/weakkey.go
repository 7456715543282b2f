package chain

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
)

// smallOrder lists the encodings of the Ed25519 points whose order divides 8, without their sign bit.
var smallOrder = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// isWeak reports that a public key has no secret half, and that crypto/ed25519 lets anybody sign for it.
func isWeak(key Bytes) bool {
	if len(key) != ed25519.PublicKeySize {
		return false
	}
	y := [ed25519.PublicKeySize]byte(key)
	y[len(y)-1] &^= 0x80
	return slices.Contains(smallOrder, hex.EncodeToString(y[:]))
}

// verify checks a signature. None is good under a weak key, which an existing genesis file may list.
func verify(key Bytes, hash Hash, signature []byte) bool {
	return !isWeak(key) && ed25519.Verify(ed25519.PublicKey(key), hash[:], signature)
}

// CheckNewKeys fails if a genesis has a key of small order, such as 32 zeros, that a former one lacks. That may be nil.
// Nothing that is signed under such a key counts. Validate lets it pass, since the founding keys of a chain cannot change.
func (g *Genesis) CheckNewKeys(former *Genesis) error {
	for _, key := range g.publicKeys() {
		if isWeak(key) && !slices.ContainsFunc(former.publicKeys(), func(old Bytes) bool { return bytes.Equal(old, key) }) {
			return fmt.Errorf("%#x is a point of small order, and nobody's public key; use one that `tessel keygen` has printed", []byte(key))
		}
	}
	return nil
}

func (g *Genesis) publicKeys() (keys []Bytes) {
	if g == nil {
		return nil
	}
	for _, s := range g.Sequencers {
		keys = append(keys, s.PublicKey)
	}
	if g.Rules != nil {
		keys = append(keys, g.Rules.Keys...)
	}
	return append(keys, *g.finalityKey())
}
