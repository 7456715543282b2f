package main

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestATransactionThatWasAcceptedWhileGethWasDownOutlivesAHandover(t *testing.T) {
	p := newProvider(newRig(t, developmentGenesis()))
	wallet := p.wallet()
	p.advance(1)
	p.awaitHead(wallet)
	p.check(p.geth.Close())
	tx := types.MustSignNewTx(faucetKey, types.LatestSigner(p.ethereum.Config), &types.LegacyTx{To: &payee, Value: big.NewInt(1), Gas: params.TxGas, GasPrice: big.NewInt(10 * params.GWei)})
	p.check(wallet.SendTransaction(t.Context(), tx))
	p.check(p.sequencer.Client().Call(nil, "dev_handover"))
	p.startGeth("geth", p.ethereum)
	p.advance(1)
	p.awaitHead(wallet)
	p.await("the pending nonce", func() error {
		nonce, err := wallet.PendingNonceAt(t.Context(), faucet)
		if err == nil && nonce != 1 {
			t.Fatalf("the pending nonce is %d", nonce)
		}
		return err
	})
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
