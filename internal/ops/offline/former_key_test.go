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
		d := openUnder(t, vfs.NewMem(), certifiedByHeir(certified))
		wantImport(t, d, part, 20, "")
		wantImport(t, d, whole, head.Height, "")
		if p := d.store.Progress(); p.Certificate.Block != certified || (certified != head && p.Final[0].Last > 0) {
			t.Errorf("the former key has made a block final: %+v", p.Final)
		}
	}
}

var heir = refchain.NewNetwork(2)

func certifiedByHeir(block chain.Ref) func(*chain.Record) {
	return func(r *chain.Record) {
		r.FinalityKey, r.Certificate = refchain.Public(heir.FinalityKey), chain.SignCertificate(r.Network(), block, heir.FinalityKey).Encode()
	}
}

// openUnder is open with a genesis that has a record.
func openUnder(t *testing.T, fs vfs.FS, edit func(*chain.Record)) *Data {
	genesis := refchain.NewNetwork(1).Genesis
	refchain.AddRules(genesis, 1)
	r := genesis.NextRecord()
	edit(r)
	genesis, err := genesis.With(refchain.SignRecord(r, 1))
	must(t, err)
	d, err := Open(Options{FS: fs, BlocksDir: "blocks", StateDir: "state", Genesis: genesis})
	must(t, err)
	t.Cleanup(func() { d.Close() })
	return d
}

func TestAnImportThatStoppedBeforeAChangeOfTheFinalityKeyCanBeFinished(t *testing.T) {
	from, head, whole := synced(t)
	from.unfinalBlocks = 5
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 20), 20, "")
	must(t, d.Close())
	wantImport(t, openUnder(t, d.FS, certifiedByHeir(chain.Ref{Height: 9000, Hash: chain.Hash{1}})), whole, head.Height, "")
}

func TestAnExportIsImportedUpToTheBlocksThatARevocationHasVoided(t *testing.T) {
	_, _, whole := synced(t)
	for _, from := range []uint64{41, 50} {
		d := openUnder(t, vfs.NewMem(), func(r *chain.Record) {
			r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: refchain.Public(heir.SequencerKey)})
		})
		wantImport(t, d, whole, from-1, "to 50 are left out")
	}
}
