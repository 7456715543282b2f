package main

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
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
