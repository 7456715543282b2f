package offline

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestAnExportOutlastsTheFinalityKeyOfItsCertificate(t *testing.T) {
	from, head, whole := synced(t)
	from.unfinalBlocks = 5
	part := export(t, from, 1, 20) // whose headers go on to its certificate
	for _, certified := range []chain.Ref{head, {Height: 9000, Hash: chain.Hash{1}}} {
		genesis, key := refchain.NewNetwork(1).Genesis, refchain.NewNetwork(2).FinalityKey
		refchain.AddRules(genesis, 1)
		r := genesis.NextRecord()
		r.FinalityKey = refchain.Public(key)
		genesis, err := genesis.With(refchain.SignRecord(r, 1).Certified(chain.SignCertificate(r.Network(), certified, key)))
		must(t, err)
		d, err := Open(Options{FS: vfs.NewMem(), BlocksDir: "blocks", StateDir: "state", Genesis: genesis})
		must(t, err)
		wantImport(t, d, part, 20, "")
		wantImport(t, d, whole, head.Height, "")
		if p := d.store.Progress(); p.Certificate.Block != certified || (certified != head && p.Final[0].Last > 0) {
			t.Errorf("the former key has made a block final: %+v", p.Final)
		}
		must(t, d.Close())
	}
}
