package seal_test

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"log"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// A sequencer that keeps the state root itself seals a block, and a watcher declares it final.
func Example() {
	blockKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	finalityKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	genesis := &chain.Genesis{
		ChainID:     7,
		Sequencers:  []chain.Sequencer{{PublicKey: chain.Bytes(blockKey.Public().(ed25519.PublicKey))}},
		FinalityKey: chain.Bytes(finalityKey.Public().(ed25519.PublicKey)),
	}

	diff := chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("10")}})
	sealed, err := seal.Sequencer{Key: blockKey}.Seal(seal.Draft{
		Parent:    genesis.Block().Header,
		Body:      chain.NewBody([][]byte{[]byte("mint 10")}, diff),
		Diff:      diff,
		StateRoot: proof.Root(map[string][]byte{"alice": []byte("10")}),
	})
	if err != nil {
		log.Fatal(err)
	}
	// sealed.SubmitTo would now hand it to the sequencer's node.
	fmt.Println("block", sealed.Header.Height, "is signed:", genesis.VerifyHeader(sealed.Header) == nil)

	// A real watcher has a Settler and uses Certify, which asks a node and the signers first.
	watcher := seal.Watcher{Network: genesis.Network(), Key: finalityKey}
	certificate, err := watcher.Finalize(sealed.Header.Ref())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("and final:", genesis.VerifyCertificate(certificate) == nil)
	// Output:
	// block 1 is signed: true
	// and final: true
}
