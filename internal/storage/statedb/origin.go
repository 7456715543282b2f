package statedb

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// GenesisOf is the hash in the Options.Genesis that a directory was made with, or zero if it cannot tell.
func GenesisOf(fs vfs.FS, dir string) chain.Hash {
	for _, m := range (directory{fs, dir}).soundManifests() {
		return m.Genesis
	}
	return chain.Hash{}
}
