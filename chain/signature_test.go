package chain

import (
	"crypto/ed25519"
	"math/big"
	"slices"
	"sync/atomic"
	"testing"
)

func TestNoChangedKeyOrSignaturePasses(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, hash := Bytes(private[ed25519.SeedSize:]), Hash{1}
	signature := ed25519.Sign(private, hash[:])
	passes := func(key Bytes, signature []byte) bool {
		return signedBy(&key, hash, signature, new(atomic.Pointer[Bytes]))
	}
	if !passes(key, signature) {
		t.Fatal("the true signature was refused")
	}
	for bit := range 8 * (len(key) + len(signature)) {
		both := slices.Concat(key, signature)
		both[bit/8] ^= 1 << (bit % 8)
		if passes(both[:len(key)], both[len(key):]) {
			t.Errorf("it passed with bit %d flipped", bit)
		}
	}
	// The scalar, which is little-endian, solves the same equation with the group's order added.
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	scalar := signature[32:]
	slices.Reverse(scalar)
	for s := new(big.Int).SetBytes(scalar); s.Add(s, order).BitLen() <= 256; {
		if slices.Reverse(s.FillBytes(scalar)); passes(key, signature) {
			t.Errorf("it passed with the unreduced scalar %x", s)
		}
	}
}
