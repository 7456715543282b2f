package wire

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tessel-network/tessel/chain"
)

// partlyRandom is a megabyte of which one part in so many is random, and the rest zero.
func partlyRandom(parts int) []byte {
	b := make([]byte, MaxAnswerBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b[:len(b)/parts])
	return b
}

func TestAnAnswerIsCompressedOnlyWhereThatPaysAndKeepsItsHashes(t *testing.T) {
	for parts, want := range map[int]int{1: 1, 2: 2, 1000: maxExpansion} {
		raw := partlyRandom(parts)
		sent := &Payloads{ID: 1, Bodies: []*chain.Body{chain.BodyOf(raw[:100])}, Diffs: []*chain.Diff{chain.DiffOf(raw[100:])}}
		plain := Append(nil, sent)
		sent.Compress()
		frame := Append(nil, sent)
		if ratio := float64(len(plain)) / float64(len(frame)); len(frame) != Size(sent) || ratio < 0.99*float64(want) || ratio > float64(want) {
			t.Errorf("one part in %d is random, and %d bytes became %d", parts, len(plain), len(frame))
		}
		if parts == 1 && sent.compressed != nil {
			t.Error("random bytes were compressed")
		}
		got, err := Decode(frame)
		if err != nil || !bytes.Equal(Append(nil, got), plain) || got.(*Payloads).Diffs[0].Hash() != sent.Diffs[0].Hash() {
			t.Errorf("one part in %d is random, and it came back otherwise: %v", parts, err)
		}
	}
}

func TestACompressedAnswerCannotExpandPastItsLimits(t *testing.T) {
	encoder, _ := compressor()
	compress := func(raw []byte) []byte {
		return encoder.EncodeAll(Append(nil, &Payloads{Diffs: []*chain.Diff{chain.DiffOf(raw)}})[1:], nil)
	}
	fair := compress(partlyRandom(4))
	for name, packed := range map[string][]byte{
		"":                         fair,
		"too far":                  compress(partlyRandom(maxExpansion + 1)),
		"beyond an answer":         compress(slices.Concat(partlyRandom(2), make([]byte, MaxAnswerBytes))),
		"by a second frame":        slices.Concat(compress([]byte("small")), fair),
		"from what is not a frame": []byte("no magic"),
	} {
		if _, err := Decode(Append(nil, &Payloads{compressed: packed})); (err == nil) != (name == "") {
			t.Errorf("expanding %s: %v", name, err)
		}
	}
}

func TestTheSchemaFindsTheCompressedParts(t *testing.T) {
	sent := &Payloads{ID: 1, Diffs: []*chain.Diff{chain.DiffOf(partlyRandom(2))}}
	sent.Compress()
	d := schema(t)[KindPayloads]
	theirs := dynamicpb.NewMessage(d)
	err := proto.Unmarshal(Append(nil, sent)[1:], theirs)
	if err != nil || !bytes.Equal(theirs.Get(d.Fields().ByName("compressed")).Bytes(), sent.compressed) {
		t.Fatalf("it finds other bytes: %v", err)
	}
}
