package main

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestATransactionThatWasAcceptedWhileGethWasDownOutlivesAHandover(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(1)
	p.awaitHead(wallet)
	p.check(p.stopGeth())
	tx := types.MustSignNewTx(faucetKey, types.LatestSigner(p.ethereum.Config), &types.LegacyTx{To: &payee, Value: big.NewInt(1), Gas: params.TxGas, GasPrice: big.NewInt(10 * params.GWei)})
	p.check(wallet.SendTransaction(t.Context(), tx))
	p.check(p.sequencer.Client().Call(nil, "dev_handover"))
	p.startGeth("geth", p.ethereum)
	p.advance(1)
	p.awaitHead(wallet)
	p.expectPendingNonce(wallet, 1)
	p.await("the new leader to have it", func() error {
		_, _, err := p.sequencer.TransactionByHash(t.Context(), tx.Hash())
		return err
	})
}

func TestAPaymentOutlivesARestartOfTheProxyAndAReorgThatIsTooDeepForGethsPool(t *testing.T) {
	testmark.Slow(t)
	const depth = 70
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(1)
	payment := p.send(&payee, 1, nil).TxHash
	p.advance(depth - 1)
	p.awaitBalance(1)
	p.stopFollower()
	p.check(p.sequencer.Client().Call(nil, "dev_reorg", depth))
	p.startFollower()
	p.awaitBalance(0) // so the proxy never sees the old branch

	wallet := p.wallet()
	p.await("the leader to have it", func() error {
		_, _, err := p.sequencer.TransactionByHash(t.Context(), payment)
		return err
	})
	if nonce, err := wallet.PendingNonceAt(t.Context(), faucet); err != nil || nonce != 1 {
		t.Errorf("the pending nonce is %d, %v", nonce, err)
	}
}

// expectPendingNonce judges the first answer that is no refusal.
func (p *provider) expectPendingNonce(wallet *ethclient.Client, want uint64) {
	p.Helper()
	p.await("the pending nonce", func() error {
		nonce, err := wallet.PendingNonceAt(p.Context(), faucet)
		if err == nil && nonce != want {
			p.Fatalf("the pending nonce is %d", nonce)
		}
		return err
	})
}

func TestARemovedBranchIsReadBeforeFinalityHasGethDeleteIt(t *testing.T) {
	p := newArchiveProvider(t)
	url, err := p.serve(0, p.newProxy()) // with no rounds, as if the next came too late
	p.check(err)
	p.advance(1)
	removed := p.send(&payee, 1, nil)
	p.awaitBalance(1)
	p.check(p.sequencer.Client().Call(nil, "dev_reorg", 1))
	p.advance(settlementBlocks)
	p.awaitFinal(2)
	p.crashGeth(func(db ethdb.Database) { rawdb.DeleteBlock(db, removed.BlockHash, removed.BlockNumber.Uint64()) }) // as its freezer does
	p.expectPendingNonce(p.dial(url), 1)
}

func TestAPaymentOutlivesAReorgOfBlocksThatACrashHasLeftAboveGethsHead(t *testing.T) {
	for name, depth := range map[string]int{"from above its head": 3, "from below its head": 5} {
		t.Run(name, func(t *testing.T) {
			p := newProvider(newRig(t, developmentGenesis()))
			p.stallFinality()
			p.advance(3)
			p.awaitBalance(0)
			crash := p.saveState()
			p.advance(3)
			p.send(&payee, 1, nil)
			p.awaitBalance(1)
			p.stopFollower()
			crash()
			p.check(p.sequencer.Client().Call(nil, "dev_reorg", depth))
			p.awaitTip()
			p.startGeth("geth", p.ethereum)
			p.startFollower()
			p.expectPendingNonce(p.wallet(), 1)
		})
	}
}
