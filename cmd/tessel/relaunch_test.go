package main

import (
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/proof"
)

func TestAGenesisRefusesTheStateOfAnotherHeight(t *testing.T) {
	s := newShell(t)
	at := (&chain.Genesis{ChainID: 1, Block0: chain.Block0{Height: 20}, Sequencers: []chain.Sequencer{{}}}).Block().Header
	_, err := statefile.Save(t.Context(), "last.state", at, func(proof.Prefix) (*proof.Chunk, error) { return new(proof.Chunk), nil }, func(float64) {})
	s.check(err)
	s.expect("keygen key", "0x")
	const genesis = "genesis --chain-id 8 --sequencer key --finality key --state last.state --height "
	s.expect(genesis+"40", "error: ", "after block 20, and --height is 40")
	s.expect(genesis+"20", `"height": 20`)
}
