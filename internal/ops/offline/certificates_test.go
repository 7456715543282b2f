package offline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestCheckFindsDamageToKeptCertificatesAndRepairEndsIt(t *testing.T) {
	d, _, _ := synced(t)
	c := chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 1500}, network.FinalityKey)
	must(t, d.store.SetUncompared(1500, []*chain.Certificate{c}))
	for i, sound := range []bool{true, false, true} {
		d = reopened(t, d, func() {
			if !sound {
				data, err := d.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer("blocks.certificates/1024")
				must(t, err)
				data[9] ^= 1
			}
			options := d.Options
			options.ReadOnly = true
			view, err := Open(options)
			must(t, err)
			defer view.Close()
			if r, err := view.Check(t.Context()); err != nil || r.Sound() != sound {
				t.Fatalf("check %d, which only reads: %+v, %v", i, r, err)
			}
		})
		r, err := d.Check(t.Context())
		if err != nil || r.Sound() != sound {
			t.Fatalf("check %d: %+v, %v", i, r, err)
		}
		must(t, d.Repair(t.Context(), r))
	}
}
