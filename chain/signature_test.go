package chain

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// agreement compares signedBy with crypto/ed25519, and counts the verdicts.
type agreement struct {
	testing.TB
	accepted, refused int
}

func (a *agreement) check(key Bytes, hash Hash, signature []byte) {
	a.Helper()
	want := ed25519.Verify(ed25519.PublicKey(key), hash[:], signature)
	if got := signedBy(&key, hash, signature, new(atomic.Pointer[Bytes])); got != want {
		a.Fatalf("key %x, hash %s and signature %x gave %v", key, hash, signature, got)
	}
	if want {
		a.accepted++
	} else {
		a.refused++
	}
}

func (a *agreement) sawBoth() {
	if a.accepted == 0 || a.refused == 0 {
		a.Errorf("%d were accepted and %d refused, which shows too little", a.accepted, a.refused)
	}
}

func encodePoint(p *curve.EdwardsPoint) []byte {
	return new(curve.CompressedEdwardsY).SetEdwardsPoint(p)[:]
}

func littleEndian(n *big.Int) []byte {
	b := n.FillBytes(make([]byte, 32))
	slices.Reverse(b)
	return b
}

// A key or an R with a part of small order passes the plain equation for one hash in eight, and a batch's for all.
func TestSignaturesWithPartsOfSmallOrderAreJudgedAsTheStandardLibraryDoes(t *testing.T) {
	a, random := &agreement{TB: t}, rand.NewChaCha8([32]byte{})
	withTorsion := func(i int) (*scalar.Scalar, []byte) {
		secret, _ := scalar.New().SetRandom(random)
		p := new(curve.EdwardsPoint).MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, encodePoint(p.Add(p, curve.EIGHT_TORSION[i]))
	}
	for i := range 8 * 8 * 16 {
		secret, key := withTorsion(i % 8)
		nonce, r := withTorsion(i / 8 % 8)
		digest, s := sha512.Sum512(slices.Concat(r, key, make([]byte, len(Hash{})))), make([]byte, scalar.ScalarSize)
		k, _ := scalar.NewFromBytesModOrderWide(digest[:])
		if err := k.Add(k.Mul(k, secret), nonce).ToBytes(s); err != nil {
			t.Fatal(err)
		}
		a.check(key, Hash{}, slices.Concat(r, s))
	}
	a.sawBoth()
}

func TestEveryEncodingOfASmallPointIsJudgedAsTheStandardLibraryDoes(t *testing.T) {
	var points [][]byte
	for _, p := range curve.EIGHT_TORSION {
		points = append(points, encodePoint(p))
	}
	for below := range int64(20) { // the field's prime is 2^255 - 19, so these are all that are not reduced
		points = append(points, littleEndian(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(below+1))))
	}
	for _, p := range points {
		points = append(points, append(slices.Clone(p[:31]), p[31]^0x80)) // which may be the sign of zero
	}
	a := &agreement{TB: t}
	for i, key := range points {
		for j, r := range points {
			a.check(key, Hash{byte(i), byte(j)}, slices.Concat(r, make([]byte, scalar.ScalarSize)))
		}
	}
	a.sawBoth()
}

func TestAChangedSignatureIsJudgedAsTheStandardLibraryDoes(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	a, key, hash := &agreement{TB: t}, Bytes(private[ed25519.SeedSize:]), Hash{1}
	signature := ed25519.Sign(private, hash[:])
	for bit := range 8 * (len(key) + len(signature)) {
		both := slices.Concat(key, signature)
		both[bit/8] ^= 1 << (bit % 8)
		a.check(both[:len(key)], hash, both[len(key):])
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	bigEndian := slices.Clone(signature[32:])
	slices.Reverse(bigEndian)
	for s := new(big.Int).SetBytes(bigEndian); s.BitLen() <= 256; s.Add(s, order) {
		a.check(key, hash, slices.Concat(signature[:32], littleEndian(s)))
	}
	a.sawBoth()
}
