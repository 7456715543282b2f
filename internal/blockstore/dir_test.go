package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestTheIdentitySurvivesDamageToEveryCopy(t *testing.T) {
	d, genesis := dir{fs: vfs.NewMem()}, chain.Hash{1}
	salt, err := d.identify(genesis, nil)
	must(t, err)
	data, err := d.read(identityName)
	must(t, err)
	for i := range identityCopies {
		data[i*len(data)/identityCopies+20+i/2] ^= 0xff
	}
	must(t, d.replace(identityName, data))
	if again, err := d.identify(genesis, nil); err != nil || again != salt {
		t.Errorf("salt %x became %x: %v", salt, again, err)
	}
}
