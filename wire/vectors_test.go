package wire

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/segment"
)

const vectorsPath = "../docs/protocol/vectors.json"

// update is off so that the test notices a change of format. Turn it on after one that is
// meant. No gain was measured, and it has no journal entry.
var update = flag.Bool("update", false, "rewrite "+vectorsPath)

// vectorChain is a genesis, one block with its segments, and its certificate.
type vectorChain struct {
	sequencer, finality ed25519.PrivateKey
	genesis             *chain.Genesis
	block               *chain.Block
	segments            []*segment.Segment
	certificate         *chain.Certificate
}

func newVectorChain() (v vectorChain) {
	v.sequencer = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	v.finality = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	v.genesis = &chain.Genesis{
		ChainID:     7,
		Block0:      chain.Block0{TimeMs: 1_700_000_000_000},
		Sequencers:  []chain.Sequencer{{FromHeight: 1, PublicKey: chain.Bytes(v.sequencer[32:])}},
		FinalityKey: chain.Bytes(v.finality[32:]),
	}
	diff := chain.NewDiff([]chain.Write{
		{Key: []byte("key0"), Value: []byte("value0")},
		{Key: []byte("key1"), Value: []byte("value1")},
		{Key: []byte("key2")},
	})
	body := chain.NewBody([][]byte{[]byte("hello"), []byte("world")}, diff)
	fields := chain.Fields{
		Network: v.genesis.Network(), Height: 1, Parent: v.genesis.Block().Header.Hash(), TimeMs: 1_700_000_002_000, Weight: 1,
		BodyHash: body.Hash(), BodyLen: uint32(len(body.Bytes())), DiffHash: diff.Hash(), DiffLen: uint32(len(diff.Bytes())),
		StateRoot: proof.Root(map[string][]byte{"key0": []byte("value0"), "key1": []byte("value1")}),
		Attempt:   9, Segments: 2,
	}
	v.block = &chain.Block{Header: fields.Sign(v.sequencer), Body: body, Diff: diff}
	v.certificate = chain.SignCertificate(v.genesis.Network(), v.block.Header.Ref(), v.finality)
	whole := segment.ContentOf(body, diff)
	replaced := chain.Write{Key: []byte("key1"), Value: []byte("old")}.Append(nil)
	v.addSegment(segment.ID{Attempt: 9}, segment.Content{Writes: replaced, Transactions: whole.Transactions[:6]})
	v.addSegment(segment.ID{Attempt: 9, Index: 1}, segment.Content{Writes: whole.Writes, Transactions: whole.Transactions[6:]})
	return v
}

func (v *vectorChain) addSegment(id segment.ID, content segment.Content) {
	fields := segment.Fields{ID: id, Parent: v.genesis.Block().Header.Ref(), TimeMs: 1_700_000_001_000}
	s, err := segment.Sign(v.genesis.Network(), v.sequencer, fields, content)
	if err != nil {
		panic(err)
	}
	v.segments = append(v.segments, s)
}

func all(b byte) chain.Hash { return chain.Hash(bytes.Repeat([]byte{b}, 32)) }

// noncePath is the example in freshness.md, with a header like block 1's.
func (v *vectorChain) noncePath() *NoncePath {
	fields := v.block.Header.Fields
	if err := fields.Challenge.UnmarshalText([]byte("0xd66dda66e6da2a138a9bd54e0518fce1919017f394cf")); err != nil {
		panic(err)
	}
	return &NoncePath{Digest: all(2), Header: fields.Sign(v.sequencer), Final: chain.Ref{Height: 7, Hash: all(3)}, Path: []chain.Hash{all(1), all(0xff)}}
}

// describeSegments gives a data chunk and a parity chunk of each segment, whose proofs pin all the rest.
func describeSegments(segments []*segment.Segment) (described []map[string]any) {
	for _, s := range segments {
		described = append(described, map[string]any{
			"attempt": s.Attempt, "index": s.Index, "time": s.TimeMs,
			"writes": chain.Bytes(s.Writes), "transactions": chain.Bytes(s.Transactions),
			"chunks": map[int]chain.Bytes{1: s.Chunk(1).Encode(), 45: s.Chunk(45).Encode()},
		})
	}
	return described
}

func describe(b *chain.Block) map[string]any {
	h := b.Header
	return map[string]any{
		"raw": chain.Bytes(h.Raw()), "hash": h.Hash(), "signature": chain.Bytes(h.Signature()), "stateRoot": h.StateRoot,
		"attempt": h.Attempt, "segments": h.Segments, "body": chain.Bytes(b.Body.Bytes()), "diff": chain.Bytes(b.Diff.Bytes()),
	}
}

func frame(m Message) chain.Bytes { return Append(binary.AppendUvarint(nil, uint64(Size(m))), m) }

// A change here splits the network, or breaks other clients.
func TestThePublishedVectorsHold(t *testing.T) {
	v := newVectorChain()
	b, network := v.block, v.genesis.Block().Header.Hash()
	moved := &chain.Genesis{ChainID: 7, Sequencers: v.genesis.Sequencers, FinalityKey: v.genesis.FinalityKey,
		Block0: chain.Block0{TimeMs: v.genesis.Block0.TimeMs, Height: 9_000_000, StateRoot: b.Header.StateRoot}}
	child := moved.Block().Header.Child()
	child.Weight, child.StateRoot = 9_000_001, b.Header.StateRoot
	got, err := json.MarshalIndent(map[string]any{
		"sequencerSeed": chain.Bytes(v.sequencer.Seed()),
		"finalitySeed":  chain.Bytes(v.finality.Seed()),
		"genesis":       v.genesis,
		"block0":        describe(v.genesis.Block()),
		"moved":         map[string]any{"genesis": moved, "hash": moved.First().Hash, "nextHeader": chain.Bytes(child.Sign(v.sequencer).Encode())},
		"block1":        describe(b),
		"segments":      describeSegments(v.segments),
		"certificate":   chain.Bytes(v.certificate.Encode()),
		"frames": map[string]chain.Bytes{
			"hello":       frame(&Hello{Network: network, Nonce: 300}),
			"starved":     frame(&Hello{Network: network, Nonce: 300, Starved: true}),
			"goodbye":     frame(&Goodbye{Reason: ByeFull, RetryMs: 14_000}),
			"nonces":      frame(&Nonces{Digest: all(2), Hops: 31}),
			"noncePath":   frame(v.noncePath()),
			"announce":    frame(&Announce{Header: b.Header}),
			"chunk":       frame(&Chunk{Chunk: v.segments[0].Chunk(1)}),
			"pull":        frame(&Pull{Segment: v.segments[1].ID, Stripes: segment.Only(1) | segment.Only(45), Count: 1}),
			"getPayloads": frame(&GetPayloads{ID: 1, Wants: []Want{{Block: b.Header.Ref(), Body: true, Diff: true}}}),
			"payloads":    frame(&Payloads{ID: 1, Bodies: []*chain.Body{b.Body}, Diffs: []*chain.Diff{b.Diff}}),
		},
	}, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	got = append(got, '\n')
	if *update {
		os.WriteFile(vectorsPath, got, 0o644)
	}
	if want, _ := os.ReadFile(vectorsPath); !bytes.Equal(got, want) {
		t.Fatalf("%s differs from what the code makes:\n%s", vectorsPath, got)
	}
}
