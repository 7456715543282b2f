package refchain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// ChainID is the id of every generated chain. Their keys tell them apart.
const ChainID = 1337

// GenesisTimeMs is the time of block 0 of every generated chain, early enough
// for a full history at one block every 2 seconds to end in the past.
const GenesisTimeMs = 1_700_000_000_000

// Network is a genesis with its secret keys. Anyone who knows the seed has
// them, so it is for tests and development only.
type Network struct {
	Genesis      *chain.Genesis
	SequencerKey ed25519.PrivateKey
	FinalityKey  ed25519.PrivateKey
}

// NewNetwork derives a network from a seed.
func NewNetwork(seed uint64) Network {
	derive := func(role string) (ed25519.PrivateKey, chain.Bytes) {
		secret := sha256.Sum256(fmt.Appendf(nil, "tessel/development/%s/%d", role, seed))
		key := ed25519.NewKeyFromSeed(secret[:])
		return key, chain.Bytes(key.Public().(ed25519.PublicKey))
	}
	sequencer, sequencerPublic := derive("sequencer")
	finality, finalityPublic := derive("finality")
	return Network{
		Genesis: &chain.Genesis{
			ChainID:     ChainID,
			Block0:      chain.Block0{TimeMs: GenesisTimeMs},
			Sequencers:  []chain.Sequencer{{FromHeight: 1, PublicKey: sequencerPublic}},
			FinalityKey: finalityPublic,
		},
		SequencerKey: sequencer,
		FinalityKey:  finality,
	}
}
