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
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/proof"
)

const vectorsPath = "../docs/protocol/vectors.json"

var update = flag.Bool("update", false, "rewrite "+vectorsPath)

// vectorChain is a genesis, one block and its certificate.
type vectorChain struct {
	sequencer, finality ed25519.PrivateKey
	genesis             *chain.Genesis
	block               *chain.Block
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
		ChunkRoot: coding.Encode(body, diff).Root(),
	}
	v.block = &chain.Block{Header: fields.Sign(v.sequencer), Body: body, Diff: diff}
	v.certificate = chain.SignCertificate(v.genesis.Network(), v.block.Header.Ref(), v.finality)
	return v
}

func describe(b *chain.Block) map[string]any {
	h := b.Header
	return map[string]any{
		"raw": chain.Bytes(h.Raw()), "hash": h.Hash(), "signature": chain.Bytes(h.Signature()), "stateRoot": h.StateRoot,
		"chunkRoot": h.ChunkRoot, "body": chain.Bytes(b.Body.Bytes()), "diff": chain.Bytes(b.Diff.Bytes()),
	}
}

func frame(m Message) chain.Bytes { return Append(binary.AppendUvarint(nil, uint64(Size(m))), m) }

// A change here splits the network, or breaks other clients.
func TestThePublishedVectorsHold(t *testing.T) {
	v := newVectorChain()
	b, network := v.block, v.genesis.Block().Header.Hash()
	got, err := json.MarshalIndent(map[string]any{
		"sequencerSeed": chain.Bytes(v.sequencer.Seed()),
		"finalitySeed":  chain.Bytes(v.finality.Seed()),
		"genesis":       v.genesis,
		"block0":        describe(v.genesis.Block()),
		"block1":        describe(b),
		"certificate":   chain.Bytes(v.certificate.Encode()),
		"frames": map[string]chain.Bytes{
			"hello":       frame(&Hello{Network: network, Nonce: 300}),
			"announce":    frame(&Announce{Header: b.Header}),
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
