package offline

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// killedWithHistory is the data of a node that keeps 1,000 blocks of state history. It was killed at block 30,
// with finality at 20, before its state had a checkpoint.
func killedWithHistory(t *testing.T) (_ *Data, upTo200 []byte) {
	from, _, file := syncedTo(t, 200)
	source, err := from.run(t.Context())
	must(t, err)
	disk := vfs.NewCrashableMem()
	d, node := open(t, disk), new(runner)
	node.Stages, err = stages.New(&node.env, d.store, d.state, discard, stages.Config{Genesis: d.Genesis, StateHistory: 1000})
	must(t, err)
	for height := uint64(1); height <= 30; height++ {
		b, err := source.View().Block(stages.Selector{Height: &height})
		must(t, err)
		if _, err = node.OfferBlock(b); height == 20 {
			node.OfferCertificate(chain.SignCertificate(d.Genesis.Network(), b.Header.Ref(), network.FinalityKey))
		}
		must(t, errors.Join(err, node.settle(t.Context())))
	}
	return open(t, disk.CrashClone(vfs.CrashCloneCfg{})), file
}

func wantStateHistory(t *testing.T, d *Data, head uint64) {
	t.Helper()
	if d = reopened(t, d, func() {}); d.state.Oldest() != 0 || d.state.Head().Height != head {
		t.Fatalf("the state can be read from block %d to %d, and not from 0 to %d", d.state.Oldest(), d.state.Head().Height, head)
	}
}

func TestAnExportAfterAKillKeepsTheStateHistory(t *testing.T) {
	for _, savedItsSetting := range []bool{true, false} {
		d, _ := killedWithHistory(t)
		if p := d.progress(); !savedItsSetting {
			p.StateHistory = nil
			must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
		}
		export(t, d, 0, 0)
		wantStateHistory(t, d, 30)
	}
}

func TestAnImportKeepsAsMuchStateHistoryAsTheNodeWould(t *testing.T) {
	d, file := killedWithHistory(t)
	wantImport(t, d, file, 200, "")
	wantStateHistory(t, d, 200)
}

// A scan, or a kill, leaves a state with more history than the node's setting asks for.
func TestAnImportRecordsNoStateHistoryThatTheNodeWasNotGiven(t *testing.T) {
	d, file := killedWithHistory(t)
	export(t, d, 0, 0) // which replays the saved blocks
	p := d.progress()
	p.StateHistory, p.Applied = new(uint64), 20
	must(t, d.store.Commit(&blockstore.Batch{Progress: &p}))
	wantImport(t, d, file, 200, "")
	if recorded := *d.progress().StateHistory; recorded != 0 {
		t.Fatalf("the directory now remembers --state-history %d", recorded)
	}
}
