package chain_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// A block is signed, and then checked as a node checks it: the header against the key
// and its parent, and the body and diff against the header.
func Example() {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := chain.Bytes(key.Public().(ed25519.PublicKey))
	genesis := &chain.Genesis{ChainID: 7, Sequencers: []chain.Sequencer{{PublicKey: public}}, FinalityKey: public}
	parent := genesis.Block().Header

	diff := chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("10")}})
	body := chain.NewBody([][]byte{[]byte("mint 10")}, diff)
	fields := parent.Child()
	fields.Weight++
	fields.BodyHash, fields.BodyLen = body.Hash(), uint32(len(body.Bytes()))
	fields.DiffHash, fields.DiffLen = diff.Hash(), uint32(len(diff.Bytes()))
	block := &chain.Block{Header: fields.Sign(key), Body: body, Diff: diff}
	fmt.Println("as signed:", errors.Join(genesis.VerifyHeader(block.Header), block.Header.CheckParent(parent), block.Check()))

	block.Diff = chain.NewDiff([]chain.Write{{Key: []byte("alice"), Value: []byte("99")}})
	fmt.Println("another diff is refused:", errors.Is(block.Check(), chain.ErrMismatch))
	// Output:
	// as signed: <nil>
	// another diff is refused: true
}
