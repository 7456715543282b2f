package main

import (
	"bytes"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// statesInMemory is how many of its last states geth writes only at a clean stop.
const statesInMemory = 128

func expectInGuide(t *testing.T, gethFlag string) {
	if guide, err := os.ReadFile("../../docs/execution-clients.md"); !bytes.Contains(guide, []byte(gethFlag)) {
		t.Fatal("the guide does not start geth as this test does", err)
	}
}

func TestACrashTakesGethBackOnlyByItsStatesInMemoryAlsoAfterADeepReorg(t *testing.T) {
	expectInGuide(t, "--cache.gc 0")
	p := newProvider(newRig(t, developmentGenesis()))
	p.stallFinality()
	p.send(&payee, 1, nil)
	p.awaitBalance(1)
	crash := p.saveState()
	p.advance(statesInMemory + 10)
	p.awaitBalance(1)
	p.stopFollower()
	crash()
	p.startGeth("geth", p.ethereum)
	if head, err := p.reader.BlockNumber(t.Context()); head < 10 {
		t.Errorf("geth has come back at block %d, %v", head, err)
	}
	p.startFollower()
	p.awaitBalance(1)

	crash = p.saveState()
	p.reorgAndDrop(statesInMemory + 5)
	p.awaitBalance(1)
	crash()
	p.startGeth("geth", p.ethereum)
	p.send(&payee, 1, nil)
	p.awaitBalance(2)
}

func TestGethFollowsAgainAfterACrashBeforeItHasSavedAnyState(t *testing.T) {
	followsAfterAnEarlyCrash(t, newArchiveProvider(t))
}

func TestAGethThatPrunesFollowsAgainAfterACrashBeforeItHasSavedAnyState(t *testing.T) {
	testmark.KnownBug(t, "B1095")
	followsAfterAnEarlyCrash(t, newProvider(newRig(t, developmentGenesis())))
}

func followsAfterAnEarlyCrash(t *testing.T, p *provider) {
	p.advance(statesInMemory / 2) // enough for its database's log to reach the file
	p.awaitBalance(0)
	p.check(errors.Join(os.CopyFS(filepath.Join(p.dir, "killed"), os.DirFS(filepath.Join(p.dir, "geth"))), p.stopGeth()))
	p.startGeth("killed", p.ethereum)
	p.advance(1)
	p.await("geth", func() error {
		if p.hasSaid("stop it cleanly and start it again") {
			t.Fatal("geth waits for a snap sync")
		}
		return p.isAt(rpc.LatestBlockNumber, p.engine().chain.CurrentBlock())
	})
}

func TestGethFollowsADeepReorgJustAfterARestart(t *testing.T) {
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(statesInMemory + 20)
	readFinal := func() error { return p.reader.Client().Call(nil, "eth_getBalance", payee, "finalized") }
	restart := func() {
		p.awaitBalance(0)
		p.check(p.stopGeth())
		p.startGeth("geth", p.ethereum)
	}
	restart()
	p.await("the final state", readFinal)
	restart()
	p.advance(3)
	p.awaitBalance(0)
	p.reorgAndDrop(statesInMemory + 12)
	p.send(&payee, 1, nil)
	p.awaitBalance(1)
}

// crashGeth restarts geth with a database that has lost its last write.
func (p *provider) crashGeth(lose func(ethdb.Database)) {
	p.check(p.stopGeth())
	db, err := pebble.New(filepath.Join(p.dir, "geth/geth/chaindata"), 0, 0, "", false)
	p.check(err)
	lose(rawdb.NewDatabase(db))
	p.check(db.Close())
	p.startGeth("geth", p.ethereum)
}

func TestGethFollowsAgainAfterACrashAmidAReorg(t *testing.T) {
	for name, reorg := range map[string]bool{"to the new branch": true, "back on the old branch": false} {
		t.Run(name, func(t *testing.T) {
			p := newArchiveProvider(t)
			wallet := p.wallet()
			p.stallFinality()
			p.advance(5)
			p.awaitHead(wallet)
			top := p.engine().chain.CurrentBlock().Number.Uint64()
			p.crashGeth(func(db ethdb.Database) {
				for number := top - 2; number <= top; number++ {
					rawdb.DeleteCanonicalHash(db, number)
				}
				if reorg {
					p.reorgAndDrop(3)
				}
				p.awaitTip()
			})
			wallet = p.wallet()
			p.awaitHead(wallet)
			for number := range top + 1 {
				got, err := p.reader.HeaderByNumber(t.Context(), new(big.Int).SetUint64(number))
				if want := p.engine().chain.GetHeaderByNumber(number); (got == nil) != (want == nil) || (got != nil && got.Hash() != want.Hash()) {
					t.Errorf("block %d is not the leader's: %v", number, err)
				}
			}
		})
	}
}

// geth syncs its freezer, and not its other files, so a power cut can leave them with different branches.
func TestGethFollowsAgainThoughOnlyItsFreezerHasTheNewBranch(t *testing.T) {
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(8)
	p.send(&payee, 1, nil)
	p.awaitBalance(1)
	p.check(p.stopGeth())
	p.reorgAndDrop(6)
	paid := p.send(&payee, 2, nil)
	p.advance(8)
	store, err := pebble.New(filepath.Join(p.dir, "geth/geth/chaindata"), 0, 0, "", false)
	p.check(err)
	db, err := rawdb.Open(store, rawdb.OpenOptions{Ancient: filepath.Join(p.dir, "geth/geth/chaindata/ancient")})
	p.check(err)
	var blocks types.Blocks
	var receipts []types.Receipts
	for number := range paid.BlockNumber.Uint64() + 2 {
		blocks = append(blocks, p.engine().chain.GetBlockByNumber(number))
		receipts = append(receipts, p.engine().chain.GetReceiptsByHash(blocks[number].Hash()))
	}
	_, err = rawdb.WriteAncientBlocks(db, blocks, types.EncodeBlockReceiptLists(receipts))
	p.check(errors.Join(err, db.Close()))
	p.startGeth("geth", p.ethereum)
	p.awaitBalance(2)
	p.await("the receipt", func() error {
		_, err := p.reader.TransactionReceipt(t.Context(), paid.TxHash)
		return err
	})
}

func TestTheFinalBlockDoesNotGoBackWhenGethLosesItInACrash(t *testing.T) {
	p := newArchiveProvider(t)
	wallet := p.wallet()
	p.advance(settlementBlocks + 2)
	p.awaitFinal(2)
	p.awaitHead(wallet)
	for _, node := range []string{p.nodes[0].RPCURL(), nobody} {
		p.await("readiness", p.follower.Ready)
		p.toNode.target.Store(node)
		p.crashGeth(func(db ethdb.Database) { rawdb.WriteFinalizedBlockHash(db, p.engine().chain.GetCanonicalHash(1)) })
		p.await("the final block", func() error {
			final, err := wallet.HeaderByNumber(t.Context(), big.NewInt(int64(rpc.FinalizedBlockNumber)))
			if err == nil && final.Number.Uint64() != 2 {
				t.Errorf("with the node at %s, the final block has gone from 2 to %d", node, final.Number)
			}
			return err
		})
	}
}
