package offline

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestAMovedChainsEmptyDirectoryAsksForAStateAndNotForBlocks(t *testing.T) {
	genesis, err := chain.ParseGenesis(fmt.Appendf(nil,
		`{"chainId": 7, "block0": {"time": 1, "height": 100, "stateRoot": "%s"}, "sequencers": [{"fromHeight": 101, "publicKey": "%#x"}], "finalityKey": "%#x"}`,
		chain.Hash{1}, network.SequencerKey.Public(), network.FinalityKey.Public()))
	must(t, err)
	d, err := Open(Options{FS: vfs.NewMem(), BlocksDir: "blocks", StateDir: "state", Genesis: genesis})
	must(t, err)
	defer d.Close()
	if _, _, err = d.Export(t.Context(), io.Discard, 0, 0); !errors.Is(err, errAwaitsState) || !strings.Contains(err.Error(), "--snapshot") {
		t.Fatal(err)
	}
}

func TestAMovedChainsExportBeginsAfterItsFirstBlock(t *testing.T) {
	genesis := &chain.Genesis{ChainID: 7, Block0: chain.Block0{TimeMs: 1, Height: 100}, Sequencers: network.Genesis.Sequencers, FinalityKey: network.Genesis.FinalityKey}
	d, err := Open(Options{FS: vfs.NewMem(), BlocksDir: "blocks", StateDir: "state", Genesis: genesis})
	must(t, err)
	defer d.Close()
	first := genesis.Block()
	// Release 3a3940b7 could leave Start and Kept.From at zero.
	must(t, d.store.Commit(&blockstore.Batch{
		Puts: []blockstore.Put{{Header: first.Header, Body: first.Body, Diff: first.Diff, Parts: blockstore.Whole | blockstore.Final}},
		Progress: &blockstore.Progress{
			Final: []blockstore.Run{{First: 100, Last: 100, Hash: genesis.First().Hash}}, Terms: blockstore.Terms{Checkpoint: genesis.First()},
			Base: genesis.First(), FetchedUnder: genesis.First(), Applied: 100,
		},
	}))
	must(t, d.state.Store().Import(&proof.Chunk{Height: 100}))
	must(t, d.state.FinishImport(t.Context(), statedb.Each(), genesis.First(), chain.Hash{}, genesis.First()))
	r, err := d.run(t.Context())
	must(t, err)
	b, err := (&seal.Sequencer{Key: network.SequencerKey}).Seal(seal.Draft{Parent: first.Header, Body: first.Body, Diff: first.Diff, Uncoded: true})
	must(t, err)
	_, err = r.OfferBlock(b.Block)
	must(t, errors.Join(err, r.settle(t.Context())))

	if from, to, err := d.Export(t.Context(), io.Discard, 0, 0); err != nil || from != 101 || to != 101 {
		t.Errorf("it exported %d to %d: %v", from, to, err)
	}
	if stats, err := d.Stats(); err != nil || stats.FirstBlock != 101 {
		t.Errorf("%+v: %v", stats, err)
	}
}
