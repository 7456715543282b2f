package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
)

func testKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func publicKey(seed byte) Bytes { return Bytes(testKey(seed).Public().(ed25519.PublicKey)) }

func testGenesis() *Genesis {
	return &Genesis{ChainID: 7, Sequencers: []Sequencer{{1, publicKey(1)}, {10, publicKey(2)}}, FinalityKey: publicKey(3)}
}

// blockOf signs exactly these bytes, whatever is wrong with them.
func blockOf(body *Body, diff *Diff) *Block {
	f := Fields{Network: testGenesis().Network(), Height: 1, Weight: 1, BodyHash: body.Hash(), BodyLen: uint32(len(body.raw)), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.raw))}
	return &Block{f.Sign(testKey(1)), body, diff}
}

func blockWriting(writes ...Write) *Block {
	diff := NewDiff(writes)
	return blockOf(NewBody([][]byte{[]byte("tx"), {}}, diff), diff)
}

func TestEveryByteOfAHeaderAndACertificateIsSigned(t *testing.T) {
	g, h := testGenesis(), blockWriting().Header
	if h.Hash() != sha256.Sum256(h.Raw()) || !ed25519.Verify(ed25519.PublicKey(publicKey(1)), h.hash[:], h.Signature()) {
		t.Fatal("the signature is not over the SHA-256 of the raw header")
	}
	for name, c := range map[string]struct {
		encoded []byte
		passes  func([]byte) bool
	}{
		"header": {h.Encode(), func(b []byte) bool {
			h, err := DecodeHeader(b)
			return err == nil && g.VerifyHeader(h) == nil
		}},
		"certificate": {SignCertificate(g.Network(), h.Ref(), testKey(3)).Encode(), func(b []byte) bool {
			c, err := DecodeCertificate(b)
			return err == nil && g.VerifyCertificate(c) == nil
		}},
	} {
		if !c.passes(c.encoded) || c.passes(c.encoded[1:]) || c.passes(append(c.encoded, 0)) {
			t.Errorf("only the exact %s must pass", name)
		}
		for i := range c.encoded {
			changed := slices.Clone(c.encoded)
			changed[i] ^= 1
			if c.passes(changed) {
				t.Errorf("byte %d of a %s can be changed", i, name)
			}
		}
	}
}

func TestOnlyTheKeyOfAHeightAndChainSigns(t *testing.T) {
	g := testGenesis()
	for _, c := range []struct {
		chainID, height uint64
		key             byte
		ok              bool
	}{{7, 1, 1, true}, {7, 9, 1, true}, {7, 9, 2, false}, {7, 10, 1, false}, {7, 10, 2, true}, {7, 0, 1, false}, {8, 1, 1, false}, {7, 1, 3, false}} {
		if err := g.VerifyHeader((&Fields{Network: Network{c.chainID, g.Network().GenesisHash}, Height: c.height}).Sign(testKey(c.key))); (err == nil) != c.ok {
			t.Errorf("%+v: %v", c, err)
		}
	}
	if g.VerifyCertificate(SignCertificate(g.Network(), Ref{}, testKey(1))) == nil || g.VerifyCertificate(SignCertificate(Network{8, g.Network().GenesisHash}, Ref{}, testKey(3))) == nil {
		t.Error("a certificate passes under the sequencer's key, or for another chain")
	}
}

func TestNothingSignedForAnEarlierLaunchPasses(t *testing.T) {
	earlier, later := testGenesis(), testGenesis()
	later.Block0.TimeMs++
	fields := earlier.Block().Header.Child()
	header := fields.Sign(testKey(1))
	certificate := SignCertificate(earlier.Network(), header.Ref(), testKey(3))
	if earlier.VerifyHeader(header) != nil || earlier.VerifyCertificate(certificate) != nil {
		t.Fatal("a launch refuses what was signed for it")
	}
	if later.VerifyHeader(header) == nil || later.VerifyCertificate(certificate) == nil {
		t.Fatal("a later launch with the same chain id and keys accepts it too")
	}
}

func TestASignatureThatPassedUnderOneKeyDoesNotPassUnderAnother(t *testing.T) {
	h, other := blockWriting().Header, testGenesis()
	other.Sequencers[1] = Sequencer{2, publicKey(9)}
	h = (&Fields{Network: h.Network, Height: 2}).Sign(testKey(1))
	if testGenesis().VerifyHeader(h) != nil || other.VerifyHeader(h) == nil {
		t.Fatal("the remembered check is trusted too far")
	}
}

func TestAHeaderMustFollowItsParentAndAddWeight(t *testing.T) {
	parent := blockWriting().Header
	for name, change := range map[string]func(*Fields){
		"":          func(*Fields) {},
		"parent":    func(f *Fields) { f.Parent[0]++ },
		"height":    func(f *Fields) { f.Height++ },
		"weight":    func(f *Fields) { f.Weight-- },
		"too large": func(f *Fields) { f.BodyLen++ },
		"overflow":  func(f *Fields) { f.BodyLen, f.DiffLen = 1<<31, 1<<31 },
	} {
		f := Fields{Height: 2, Parent: parent.Hash(), Weight: 2, DiffLen: MaxPayloadBytes}
		change(&f)
		if err := f.Sign(testKey(1)).CheckParent(parent); errors.Is(err, ErrInvalid) != (name != "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}

func TestTheHeavierHeadWinsAndThenTheLowerHash(t *testing.T) {
	low, high := &Header{hash: Hash{1}}, &Header{hash: Hash{2}}
	heavy := &Header{Fields: Fields{Weight: 1}, hash: Hash{3}}
	if !low.Beats(high) || high.Beats(low) || low.Beats(low) || !heavy.Beats(low) || low.Beats(heavy) {
		t.Fatal("wrong order")
	}
}

func TestSignedDefectsAreInvalidAndUnsignedBytesAreAMismatch(t *testing.T) {
	k, v := []byte("k"), []byte("v")
	good := blockWriting(Write{k, v}, Write{bytes.Repeat(k, MaxKeyBytes), bytes.Repeat(v, MaxValueBytes)}, Write{v, nil})
	if err := good.Check(); err != nil || good.Diff.Len() != 3 || len(slices.Collect(good.Body.Transactions())) != 2 {
		t.Fatal(err)
	}
	miscounted, cut := slices.Clone(good.Body.raw), DiffOf(good.Diff.raw[:len(good.Diff.raw)-1])
	miscounted[BodyOverheadBytes-1]++
	for name, b := range map[string]*Block{
		"empty key":    blockWriting(Write{nil, v}),
		"long key":     blockWriting(Write{bytes.Repeat(k, MaxKeyBytes+1), v}),
		"long value":   blockWriting(Write{k, bytes.Repeat(v, MaxValueBytes+1)}),
		"repeated key": blockWriting(Write{k, v}, Write{k, nil}),
		"cut diff":     blockOf(NewBody(nil, cut), cut),
		"another diff": blockOf(NewBody(nil, NewDiff(nil)), good.Diff),
		"wrong count":  blockOf(BodyOf(miscounted), good.Diff),
		"short body":   blockOf(BodyOf(nil), good.Diff),
		"cut body":     blockOf(BodyOf(good.Body.raw[:len(good.Body.raw)-1]), good.Diff),
		"too large":    blockOf(NewBody([][]byte{make([]byte, MaxPayloadBytes)}, good.Diff), good.Diff),
	} {
		if err := b.Check(); !errors.Is(err, ErrInvalid) || errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
		if err := (&Block{good.Header, b.Body, b.Diff}).Check(); !errors.Is(err, ErrMismatch) || errors.Is(err, ErrInvalid) {
			t.Errorf("%s under an honest header: %v", name, err)
		}
	}
}

func TestAMalformedGenesisIsRefusedWithItsReason(t *testing.T) {
	data, _ := json.Marshal(testGenesis())
	if g, err := ParseGenesis(data); err != nil || g.Block().Header.Hash() != testGenesis().Block().Header.Hash() || g.Block().Check() != nil {
		t.Fatal(err)
	}
	for _, c := range [][3]string{
		{`"chainId":7`, `"chainId":0`, "chainId"},
		{`"chainId"`, `"chain"`, "unknown field"},
		{`"fromHeight":1,`, `"fromHeight":2,`, "height 1"},
		{`"fromHeight":10`, `"fromHeight":1`, "above the one before"},
		{`"publicKey":"0x`, `"publicKey":"0x00`, "publicKey"},
		{`"finalityKey":"0x`, `"finalityKey":"`, "0x"},
		{string(data), string(data) + "{}", "follows"},
	} {
		if _, err := ParseGenesis([]byte(strings.Replace(string(data), c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: %v", c[1], err)
		}
	}
}

func TestAppendingASequencerKeepsTheNetworkAndChangingTheFirstDoesNot(t *testing.T) {
	rotated, other := testGenesis(), testGenesis()
	rotated.Sequencers = append(rotated.Sequencers, Sequencer{20, publicKey(4)})
	other.Sequencers[0].PublicKey = publicKey(4)
	if want := testGenesis().Block().Header.Hash(); rotated.Block().Header.Hash() != want || other.Block().Header.Hash() == want {
		t.Fatal("block 0 does not identify the network")
	}
}

// FuzzBlock checks that a valid payload has exactly one encoding.
func FuzzBlock(f *testing.F) {
	seed := blockWriting(Write{[]byte("k"), []byte("v")}, Write{[]byte("gone"), nil})
	f.Add(seed.Body.raw[len(Hash{}):], seed.Diff.raw)
	f.Fuzz(func(t *testing.T, afterHash, rawDiff []byte) {
		diff := DiffOf(rawDiff)
		b := blockOf(BodyOf(slices.Concat(diff.hash[:], afterHash)), diff)
		again := NewBody(slices.Collect(b.Body.Transactions()), NewDiff(slices.Collect(diff.Writes())))
		if b.Check() == nil && again.Hash() != b.Body.Hash() {
			t.Fatal("a second encoding is valid")
		}
	})
}

// FuzzDecode checks that whatever decodes encodes to the same bytes.
func FuzzDecode(f *testing.F) {
	genesis, _ := json.Marshal(testGenesis())
	f.Add(genesis)
	f.Add(blockWriting().Header.Encode())
	f.Add(SignCertificate(testGenesis().Network(), Ref{}, testKey(3)).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, err := DecodeHeader(b); err == nil && !bytes.Equal(h.Encode(), b) {
			t.Fatal("a header has two encodings")
		}
		if c, err := DecodeCertificate(b); err == nil && !bytes.Equal(c.Encode(), b) {
			t.Fatal("a certificate has two encodings")
		}
		if g, err := ParseGenesis(b); err == nil && g.Block().Check() != nil {
			t.Fatal("block 0 is invalid")
		}
	})
}

func TestNoCertificateMakesTheLastHeightFinal(t *testing.T) {
	g := testGenesis()
	for height, passes := range map[uint64]bool{math.MaxUint64 - 1: true, math.MaxUint64: false} {
		if err := g.VerifyCertificate(SignCertificate(g.Network(), Ref{Height: height}, testKey(3))); (err == nil) != passes {
			t.Errorf("height %d: %v", height, err)
		}
	}
}
