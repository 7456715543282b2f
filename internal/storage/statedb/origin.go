package statedb

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// GenesisOf is the hash in the Options.Genesis that a directory was made with. It is zero until the first checkpoint.
func GenesisOf(fs vfs.FS, dir string) (_ chain.Hash, readable bool) {
	for _, m := range (directory{fs, dir}).soundManifests() {
		return m.Genesis, true
	}
	return chain.Hash{}, false
}
