package node

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// smallBlocksArchive writes the blocks directory of an archive whose chain is all final.
func smallBlocksArchive(t *testing.T, cfg Config, fs vfs.FS, count, transactionBytes int) *chain.Header {
	head := keys.Genesis.Block().Header
	if err := fs.MkdirAll(cfg.DataDir, 0o755); err != nil {
		t.Fatal(err)
	}
	store, err := blockstore.Open(blockstore.Options{FS: fs, Dir: fs.PathJoin(cfg.DataDir, BlocksDir), Genesis: head.Hash()})
	if err != nil {
		t.Fatal(err)
	}
	diff := chain.NewDiff(nil)
	body := chain.NewBody([][]byte{make([]byte, transactionBytes)}, diff)
	var batch blockstore.Batch
	for range count {
		fields := seal.Draft{Parent: head, Body: body, Diff: diff}.Fields()
		head = fields.Sign(keys.SequencerKey)
		batch.Puts = append(batch.Puts, blockstore.Put{Header: head, Parts: blockstore.Whole | blockstore.Final, Body: body, Diff: diff})
	}
	batch.Progress = &blockstore.Progress{
		Final:       []blockstore.Run{{Last: head.Height, Hash: head.Hash()}},
		Certificate: chain.SignCertificate(keys.Genesis.Network(), head.Ref(), keys.FinalityKey),
	}
	if err := store.Commit(&batch); err != nil {
		t.Fatal(err)
	}
	if err := store.Close(); err != nil {
		t.Fatal(err)
	}
	return head
}

// smallBlocksDrops counts the peers that a node drops for what they cost.
type smallBlocksDrops struct {
	slog.Handler
	count *atomic.Int64
}

func (smallBlocksDrops) Enabled(context.Context, slog.Level) bool { return true }

func (h smallBlocksDrops) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "dropped a peer" {
		h.count.Add(1)
	}
	return nil
}

// 48 requests of 2,048 wants are 4 MB. The control stream's queue takes 1 MiB, and beyond that the node ends the connection.
func TestANodeThatFetchesSmallBlocksKeepsItsOnlyHonestPeer(t *testing.T) {
	testmark.Long(t)
	for _, transactionBytes := range []int{0, 130} { // an idle chain, and the size of refchain.NearEmpty
		t.Run(fmt.Sprint(transactionBytes), func(t *testing.T) {
			fs := vfs.NewMem()
			cfg := config(fs)
			cfg.History, cfg.AllowStaleStart = AllHistory, true
			tip := smallBlocksArchive(t, cfg, fs, 60_000, transactionBytes)
			archive := run(t, cfg)

			var drops atomic.Int64
			cfg = config(vfs.NewMem())
			cfg.Bootstrap, cfg.Log = archive.listened[:1], slog.New(smallBlocksDrops{slog.DiscardHandler, &drops})
			n := run(t, cfg)
			for end := time.Now().Add(20 * time.Second); n.head().Height < tip.Height && time.Now().Before(end); {
				time.Sleep(10 * time.Millisecond)
			}
			if drops.Load() > 0 {
				t.Fatalf("the node dropped its honest peer %d times, and is at block %d of %d", drops.Load(), n.head().Height, tip.Height)
			}
		})
	}
}

// Two pruned nodes keep half of history each, in stretches of 4 blocks where a real node has one
// 256th in stretches of 2,048. A status lists at most 24 spans of them, so a chain of 150 blocks
// stands for one of 10 million, and a chain of 250 for one of 16 million.
func TestANewNodeFindsSlicesThatDoNotFitAStatus(t *testing.T) {
	testmark.Slow(t)
	for _, length := range []int{150, 250} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			var tip *chain.Header
			var holders []string
			for index := range uint64(2) {
				fs := vfs.NewMem()
				cfg := seams.With(config(fs), seams.Seams{FS: fs, Policies: func(c *core.Config, _ *p2p.Network) {
					c.Stages.Slice = blockstore.Slice{Blocks: 4, Every: 2, Index: index}
				}})
				cfg.History, cfg.AllowStaleStart = 10, true
				tip = smallBlocksArchive(t, cfg, fs, length, 0)
				holders = append(holders, run(t, cfg).listened[0])
			}
			cfg := config(vfs.NewMem())
			cfg.Bootstrap = holders
			n := run(t, cfg)
			for end := time.Now().Add(25 * time.Second); n.head().Height < tip.Height; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("the head is %d, not %d: %s", n.head().Height, tip.Height, n.Status().Reason)
				}
			}
		})
	}
}
