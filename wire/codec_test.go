package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

func TestMalformedMessagesAreRejected(t *testing.T) {
	tooMany := Append(nil, &Status{Blocks: make([]Span, MaxSpans+1)})
	for name, b := range map[string][]byte{
		"no bytes":               {},
		"a cut tag":              {byte(KindPing), 0x80},
		"field zero":             {byte(KindPing), 0x00, 0x01},
		"a cut varint":           {byte(KindPing), 0x08, 0x80},
		"the wrong type":         {byte(KindPing), 0x0a, 0x00},
		"a group":                {byte(KindPing), 0x13, 0x14},
		"a number out of range":  {byte(KindGoodbye), 0x08, 0x80, 0x02},
		"a length past the end":  {byte(KindHello), 0x0a, 0xff, 0xff, 0xff, 0xff, 0x0f},
		"a short hash":           {byte(KindHello), 0x0a, 0x01, 0x01},
		"a long hash":            append([]byte{byte(KindHello), 0x0a, 33}, make([]byte, 33)...),
		"a short address":        {byte(KindAddresses), 0x12, 0x01, 0x01},
		"a missing header":       {byte(KindAnnounce)},
		"a header of zeros":      append([]byte{byte(KindAnnounce), 0x0a, 100}, make([]byte, 100)...),
		"too many entries":       tooMany,
		"more bytes than it may": append([]byte{byte(KindPing)}, bytes.Repeat([]byte{0x10, 0x01}, 64)...),
	} {
		if m, err := Decode(b); err == nil || errors.Is(err, ErrUnknownKind) {
			t.Errorf("%s: got %+v, %v", name, m, err)
		}
	}
}

// A chunk keeps the bytes that it came in, and a node reckons its memory by the chunk's own length.
func TestAChunkDoesNotKeepItsPaddingInMemory(t *testing.T) {
	encoded := Append(nil, &Chunk{Chunk: newVectorChain().segments[0].Chunk(1)})
	padded := slices.Concat(encoded, protowire.AppendBytes([]byte{0x12}, make([]byte, 1000)))
	m, err := Decode(padded)
	if err != nil {
		t.Fatal(err)
	}
	clear(padded)
	if !slices.Equal(Append(nil, m), encoded) {
		t.Error("the chunk still refers to the bytes that it came in")
	}
}

func TestAKindOfALaterVersionIsNoOffence(t *testing.T) {
	if _, err := Decode([]byte{127, 0xff}); !errors.Is(err, ErrUnknownKind) {
		t.Fatal(err)
	}
}

// Or an honest node would be taken for a liar when it has most to say.
func TestTheFullestMessagesFitTheirLimits(t *testing.T) {
	const most = math.MaxUint64
	v := newVectorChain()
	header, ref := v.block.Header, chain.Ref{Height: most, Hash: chain.Hash{1}}
	body := chain.BodyOf(make([]byte, MaxAnswerBytes/MaxWants/2))
	for _, m := range []Message{
		&Status{Best: header, Certificate: v.certificate, Headers: Span{most, most}, Blocks: slices.Repeat([]Span{{most, most}}, MaxSpans), Slices: Slices{most, most, most, most}, Following: true, Archive: true, Poll: true},
		&Headers{ID: most, Headers: slices.Repeat([]*chain.Header{header}, MaxHeaders)},
		&GetPayloads{ID: most, Wants: slices.Repeat([]Want{{Block: ref, Body: true, Diff: true}}, MaxWants)},
		&Payloads{ID: most, Bodies: slices.Repeat([]*chain.Body{body}, MaxWants), Diffs: slices.Repeat([]*chain.Diff{chain.DiffOf(body.Bytes())}, MaxWants)},
		&Snapshot{ID: most, Chunk: make([]byte, MaxSnapshotBytes)},
	} {
		if _, err := Decode(Append(nil, m)); err != nil {
			t.Error(err)
		}
	}
}

// FuzzDecode holds every kind to this: no bytes crash the decoder, and whatever
// it accepts can be sized, sent on and read back unchanged.
func FuzzDecode(f *testing.F) {
	for kind, d := range schema(f) {
		f.Add(example(f, kind, d))
		f.Add([]byte{byte(kind)})
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := Decode(bytes.Clone(b))
		if err != nil {
			return
		}
		first := Append(nil, m)
		if Size(m) != len(first) || len(first) > m.Kind().Spec().MaxBytes {
			t.Fatalf("%s is sized at %d bytes and has %d", m.Kind(), Size(m), len(first))
		}
		again, err := Decode(bytes.Clone(first))
		if err != nil {
			t.Fatalf("what was decoded from %x cannot be sent on: %v", b, err)
		}
		if second := Append(nil, again); !bytes.Equal(first, second) {
			t.Fatalf("%x became %x", first, second)
		}
	})
}

func TestAWantMustNameItsBlock(t *testing.T) {
	if _, err := Decode(Append(nil, &GetPayloads{Wants: make([]Want, MaxWants)})); err == nil {
		t.Error("4 KB were decoded into 2,048 wants")
	}
}

func TestTheLargestSegmentThatMayTravelWholeIsAMessage(t *testing.T) {
	noise := make([]byte, segment.MaxSmallBytes)
	rand.Read(noise)
	for ; ; noise = noise[1:] {
		s, err := segment.Sign(chain.Network{}, ed25519.NewKeyFromSeed(noise[:ed25519.SeedSize]), segment.Fields{}, segment.Content{Transactions: noise})
		if err != nil {
			t.Fatal(err)
		}
		if s.IsSmall() {
			if _, err := Decode(Append(nil, &Chunk{Chunk: s.Whole()})); err != nil {
				t.Error(err)
			}
			return
		}
	}
}
