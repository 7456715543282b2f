package engineapi

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func (r *forgetfulRollup) expectKept(what string, raw hexutil.Bytes) {
	r.t.Helper()
	if kept := r.ledger.at(slot{sender: crypto.PubkeyToAddress(senderKey.PublicKey)}); kept == nil || kept.hash != crypto.Keccak256Hash(raw) {
		r.t.Errorf("%s is not the one that is sent again", what)
	}
}

func TestACancelledPaymentThatReturnsToTheClientsPoolIsNeitherSentNorCounted(t *testing.T) {
	r, payment := newForgetfulRollup(t), bid(50)
	check(t, r.wallet.Call(nil, sendMethod, payment))
	r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a deep reorg", func() { r.branch, r.nonce, r.pending = 1, 0, payment }, 0)
	r.after("another round", func() {}, 0)
	r.expectPendingNonce(0)
	for _, next := range []hexutil.Bytes{bid(5), payment} { // its wallet may still choose either
		r.locked(func() { clear(r.pool) })
		check(t, r.wallet.Call(nil, sendMethod, next))
		r.after("a failover", func() {}, 1)
		r.expectKept("the wallet's last", next)
		r.expectPendingNonce(1)
	}
}

func TestACancelledPaymentDoesNotDisplaceACancellationThatCameFromThePool(t *testing.T) {
	r, payment, cancellation := newForgetfulRollup(t), bid(5), bid(50)
	check(t, r.wallet.Call(nil, sendMethod, payment))
	r.locked(func() { r.pending = cancellation })
	check(t, r.round(t.Context(), time.Now()))
	r.after("a block with that", func() { r.head, r.nonce, r.noReceipts, r.executed = 2, 1, true, crypto.Keccak256Hash(cancellation) }, 0)
	r.after("a deep reorg", func() { r.branch, r.nonce, r.pending = 1, 0, payment }, 1)
	r.expectKept("the cancellation", cancellation)
}

func TestALaterBranchsCancellationWinsThoughThePaymentWasReadFirst(t *testing.T) {
	r := newForgetfulRollup(t)
	for _, raw := range []hexutil.Bytes{bid(5), bid(50)} {
		r.locked(func() { r.leave(blockOf(raw)) })
		r.expectPendingNonce(1)
	}
	r.expectKept("the cancellation", bid(50))
}

func TestAPaymentThatLostItsNonceAndThenWonItOutlivesAReorg(t *testing.T) {
	r, payment := newForgetfulRollup(t), bid(5)
	r.after("a start", func() { r.head, r.final = 1, 1 }, 0)
	check(t, r.wallet.Call(nil, sendMethod, payment))
	r.after("a block with another", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a reorg to the payment", func() { r.branch = 1; r.leave(blockOf(bid(50))) }, 0)
	r.after("a reorg to neither", func() { r.branch, r.nonce = 2, 0; r.leave(blockOf(payment)) }, 1)
	r.expectKept("the payment", payment)
	r.expectPendingNonce(1)
}

func TestACancellationWinsThoughItsBlockCameAndWentWithinARound(t *testing.T) {
	r, payment, cancellation := newForgetfulRollup(t), bid(5), bid(50)
	for _, raw := range []hexutil.Bytes{payment, cancellation} {
		r.locked(func() { clear(r.pool) })
		check(t, r.wallet.Call(nil, sendMethod, raw))
	}
	r.after("a block with the payment", func() { r.head, r.nonce, r.noReceipts, r.executed = 2, 1, true, crypto.Keccak256Hash(payment) }, 0)
	r.after("two reorgs", func() {
		r.branch, r.nonce = 2, 0
		r.leave(blockOf(payment))
		r.leave(blockOf(cancellation))
	}, 1)
	r.expectKept("the cancellation", cancellation)
}

func TestAnEarlierBranchTakesNoCancellationBack(t *testing.T) {
	for _, inPool := range []hexutil.Bytes{nil, bid(50)} {
		r, payment, cancellation := newForgetfulRollup(t), bid(5), bid(50)
		r.after("a start", func() { r.head, r.final = 1, 1 }, 0)
		check(t, r.wallet.Call(nil, sendMethod, payment))
		r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
		r.after("reorgs", func() {
			r.branch, r.nonce, r.pending = 2, 0, inPool
			r.leave(blockOf(payment))
			r.leave(blockOf(cancellation))
		}, 1)
		r.expectKept("the cancellation", cancellation)
	}
}

func TestAPendingNonceBetweenTwoReorgsTakesNoCancellationBack(t *testing.T) {
	for _, inPool := range []hexutil.Bytes{nil, bid(5), bid(50)} {
		r, payment, cancellation := newForgetfulRollup(t), bid(5), bid(50)
		r.after("a start", func() { r.head, r.final = 1, 1 }, 0)
		check(t, r.wallet.Call(nil, sendMethod, payment))
		r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
		r.locked(func() { r.branch = 1; r.leave(blockOf(payment)) })
		r.expectPendingNonce(1)
		r.locked(func() { r.branch, r.nonce, r.pending = 2, 0, inPool; r.leave(blockOf(cancellation)) })
		check(t, r.round(t.Context(), time.Now()))
		r.expectKept("the cancellation", cancellation)
		r.after("the payment's return to the client's pool", func() { r.pending = payment }, 1)
		r.expectKept("the cancellation", cancellation)
	}
}

func TestACancellationHasNoUnrelatedBlockRead(t *testing.T) {
	r := newForgetfulRollup(t)
	r.after("a start", func() { r.head, r.final = 1, 1 }, 0)
	check(t, r.wallet.Call(nil, sendMethod, bid(5)))
	r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a reorg", func() { r.leave(blockOf(transfer(1)), blockOf(transfer(2))) }, 0)
	r.locked(func() {
		if r.removedReads > 0 {
			t.Errorf("%d transactions were read", r.removedReads)
		}
	})
}

func TestBugACancelledPaymentInTheClientsPoolIsNotSentAfterARestart(t *testing.T) {
	testmark.KnownBug(t, "B1900")
	r := newForgetfulRollup(t)
	check(t, r.wallet.Call(nil, sendMethod, bid(5)))
	r.after("its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.restart()
	r.locked(func() { r.branch, r.nonce, r.pending = 1, 0, bid(5) })
	check(t, r.round(t.Context(), time.Now()))
	r.after("a deep reorg and a restart", func() {}, 0)
}

func TestBugACancellationWhoseBlockCameAndWentBetweenTwoRoundsIsKept(t *testing.T) {
	testmark.KnownBug(t, "B2121")
	r, cancellation := newForgetfulRollup(t), bid(50)
	r.after("a start", func() { r.head, r.final = 1, 1 }, 0)
	check(t, r.wallet.Call(nil, sendMethod, bid(5)))
	r.locked(func() { r.head, r.branch = 2, 1; r.leave(blockOf(cancellation)) })
	check(t, r.round(t.Context(), time.Now()))
	r.expectKept("the cancellation", cancellation)
}

func TestAVersionThatALaterBranchHasOverruledIsNotTakenFromTheClientsPool(t *testing.T) {
	r, speedUp, cancellation := newForgetfulRollup(t), bid(50), bid(500)
	check(t, r.wallet.Call(nil, sendMethod, bid(5)))
	r.after("a block with a faster version", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a reorg", func() { r.branch, r.nonce = 1, 0; r.leave(blockOf(speedUp)) }, 1)
	r.expectKept("the faster version", speedUp)
	r.locked(func() { r.branch = 2; r.leave(blockOf(cancellation)) })
	r.expectPendingNonce(1)
	r.locked(func() { r.pending = speedUp })
	check(t, r.round(t.Context(), time.Now()))
	r.expectKept("the cancellation", cancellation)
}

func TestACancelledPaymentIsNotCountedBehindACancellationThatNobodyAccepts(t *testing.T) {
	r, payment := newForgetfulRollup(t), bid(5)
	check(t, r.wallet.Call(nil, sendMethod, payment))
	r.after("a block with its cancellation", func() { r.head, r.nonce, r.noReceipts = 2, 1, true }, 0)
	r.after("a reorg that takes the sender's money", func() { r.branch, r.nonce, r.broke = 1, 0, true; r.leave(blockOf(bid(50))) }, 0)
	r.after("the payment's return to the client's pool", func() { r.pending = payment }, 0)
	r.expectPendingNonce(0)
}
