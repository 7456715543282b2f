package main

import (
	"context"
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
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
	p.expectPendingNonce(wallet, 1)
	p.advance(1)
	p.awaitBalance(1)
}

func TestAPaymentOutlivesARestartOfTheProxyAndAReorgThatIsTooDeepForGethsPool(t *testing.T) {
	testmark.Slow(t)
	const depth = 70
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(1)
	payment := p.send(&payee, 1, nil)
	p.advance(depth - 1)
	p.awaitBalance(1)
	p.stopFollower()
	p.check(p.sequencer.Client().Call(nil, "dev_reorg", depth))
	p.startFollower()
	p.awaitBalance(1)
	wallet := p.wallet()
	p.expectPendingNonce(wallet, 1)
	p.await("its receipt in the new branch", func() error {
		receipt, err := wallet.TransactionReceipt(t.Context(), payment.TxHash)
		if err == nil && receipt.BlockHash == payment.BlockHash {
			t.Fatal("it is of the old branch")
		}
		return err
	})
}

func TestAPaymentOutlivesTheDeathOfTheLeaderBetweenAnUnwindAndTheNextBlock(t *testing.T) {
	r := newRig(t, developmentGenesis())
	r.advance(1)
	r.send(&payee, 42, nil)
	r.order(func(leader *rollup, ctx context.Context) error {
		return errors.Join(leader.advance(ctx), leader.unwind(ctx, 2), leader.crash())
	})
	r.advance(1)
	r.awaitTip()
	r.expectNumber(2)
	r.expect(payee, nil, view{balance: "42"})
}

func TestACancellationByAnotherRouteOutlivesADeepReorgAndARestartOfTheProxy(t *testing.T) {
	testmark.Slow(t)
	const depth = 67
	p := newArchiveProvider(t)
	p.stallFinality()
	p.advance(1)
	wallet := p.wallet()
	p.awaitHead(wallet)
	p.advance(depth - 1)
	p.check(wallet.SendTransaction(t.Context(), types.MustSignNewTx(faucetKey, types.LatestSigner(p.ethereum.Config),
		&types.LegacyTx{To: &payee, Value: big.NewInt(1), Gas: params.TxGas, GasPrice: big.NewInt(params.GWei)})))
	p.submit(&types.LegacyTx{To: &faucet, Gas: params.TxGas, GasPrice: big.NewInt(2 * params.GWei)})
	p.advance(1)
	p.check(p.sequencer.Client().Call(nil, "dev_reorg", depth))
	p.stopFollower()
	p.startFollower()
	p.advance(2)
	p.awaitBalance(0)
	p.expectPendingNonce(p.wallet(), 1) // so the payment can never be made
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
			p.awaitBalance(1)
		})
	}
}
