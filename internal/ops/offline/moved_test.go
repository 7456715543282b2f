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
	// A node that fetched its state at block 103, and then the blocks below, need not have saved the first block.
	first, batch := genesis.Block(), new(blockstore.Batch)
	parent := first.Header
	for range 3 {
		b, err := (&seal.Sequencer{Key: network.SequencerKey}).Seal(seal.Draft{Parent: parent, Body: first.Body, Diff: first.Diff, Uncoded: true})
		must(t, err)
		parent, batch.Puts = b.Header, append(batch.Puts, blockstore.Put{Header: b.Header, Body: b.Body, Diff: b.Diff, Parts: blockstore.Whole | blockstore.Final})
	}
	base := parent.Ref()
	batch.Progress = &blockstore.Progress{
		Final: []blockstore.Run{{First: 101, Last: 103, Parent: genesis.First().Hash, Hash: base.Hash}},
		Terms: blockstore.Terms{Checkpoint: base}, Base: base, FetchedUnder: base, Applied: 103,
	}
	must(t, errors.Join(d.store.Commit(batch), d.state.Store().Import(&proof.Chunk{Height: 103})))
	must(t, d.state.FinishImport(t.Context(), statedb.Each(), base, chain.Hash{}, base))

	if from, to, err := d.Export(t.Context(), io.Discard, 0, 0); err != nil || from != 101 || to != 103 {
		t.Errorf("it exported %d to %d: %v", from, to, err)
	}
	if stats, err := d.Stats(); err != nil || stats.FirstBlock != 101 {
		t.Errorf("%+v: %v", stats, err)
	}
}
