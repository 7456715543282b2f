package main

import (
	"bytes"
	"errors"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

// overQueued is more than geth's pool keeps of a sender whose earlier nonces it lacks.
const overQueued = 100

// bid signs a transfer that pays so many gwei for its gas at most.
func bid(from int, nonce uint64, to common.Address, gwei float64) *types.Transaction {
	price := big.NewInt(int64(gwei * params.GWei))
	return signed(from, &types.DynamicFeeTx{Nonce: nonce, To: &to, GasTipCap: price, GasFeeCap: price})
}

func TestNoHashIsGivenForWhatThePoolWouldDropBehindItsSendersRemovedTransactions(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	want := b.advance(1)
	b.check(b.unwind(0))
	var refused types.Transactions
	for nonce := range uint64(overQueued) {
		tx := pay(0, 1+nonce, payee, 1, 1)
		if err := b.offer(tx); errors.Is(err, api.ErrNotLive) { // for which tessel-engine waits
			refused = append(refused, tx)
		} else {
			b.check(err)
		}
		want = append(want, tx.Hash())
	}
	b.expectNext(1, want[0])
	b.advance(1)
	b.accept(refused...)
	b.advance(1)
	b.expectNonce(0, 1+overQueued)
}

func (b *builder) expectNonce(key int, want uint64) {
	b.Helper()
	state, err := b.chain.State()
	b.check(err)
	if got := state.GetNonce(addressOf(key)); got != want {
		b.Errorf("blocks have %d of the sender's %d transactions", got, want)
	}
}

func TestWhatWaitedInThePoolOutlivesAReorgThoughItBidsLessThanTheBaseFee(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.advance(10)
	b.accept(pay(0, 0, payee, 1, 1))
	b.advance(1)
	for nonce := range uint64(overQueued) {
		b.accept(bid(0, 1+nonce, payee, 0.5))
	}
	b.check(b.unwind(0))
	b.advance(12)
	b.expectNonce(0, 1+overQueued)
}

func TestWhatWaitedInThePoolOutlivesAReorgByFinality(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, addressOf(funded), params.Ether, 1))
	b.advance(1)
	b.accept(pay(funded, 0, payee, 1, 1))
	b.check(b.goBack(0))
	b.advance(2)
	b.expectNonce(funded, 1)
}

func TestWhatWaitedInThePoolOutlivesABlockThatWasNeverCommitted(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	b.advance(1)
	for nonce := range uint64(overQueued) {
		b.accept(pay(0, 1+nonce, payee, 1, 1))
	}
	b.check(errors.Join(b.backend.TxPool().Sync(), b.requeue.Load().Save(b.Context(), 0, 0), b.rewind(0, 0)))
	b.advance(3)
	b.expectNonce(0, 1+overQueued)
}

func TestAnUnwindThatNoMajorityHasSavedEarnsNoTransactionAHash(t *testing.T) {
	all := newBuilders(t, 3)
	all[1].cutOff.Store(true)
	all[2].cutOff.Store(true)
	tx := pay(0, 0, payee, 1, 1)
	all[0].check(all[0].backend.TxPool().Add(types.Transactions{tx}, true)[0]) // as after an unknown outcome
	if all[0].unwind(0) == nil {
		t.Fatal("the chain was unwound")
	}
	if err := all[0].offer(tx); !errors.Is(err, api.ErrOutcomeUnknown) && !errors.Is(err, api.ErrNotLive) {
		t.Error("its repeat got", err)
	}
}

func TestACancellationOutlivesItsLeaderThoughAnEarlierReorgHasSavedThePayment(t *testing.T) {
	for _, missesIt := range []bool{false, true} {
		all := newBuilders(t, 3)
		payment, cancellation := bid(0, 0, payee, 0.7), pay(0, 0, addressOf(0), 0, 1)
		all[0].accept(payment)
		all[0].check(all[0].unwind(0))
		all[0].advance(2, all[1:]...) // after which the base fee is below its bid
		all[2].cutOff.Store(missesIt)
		all[1].cutOff.Store(!missesIt)
		all[0].accept(cancellation)
		all[0].cutOff.Store(true)
		all[1].cutOff.Store(false)
		all[2].cutOff.Store(false)
		all[2].lead()
		all[2].expectNext(2, cancellation.Hash())
	}
}

func TestAWaitingPaymentIsNotCalledSpentAfterAnUnwindThatWasRefused(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(bid(0, 0, payee, 0.5))
	if refusal := errors.New("the block is settled"); b.requeue.Load().Unwind(t.Context(), 0, func() error { return refusal }) != refusal {
		t.Fatal("the refusal was not passed on")
	}
	cancellation := pay(0, 0, addressOf(0), 0, 2)
	b.accept(cancellation)
	b.expectNext(1, cancellation.Hash())
}

func TestAClientThatTimesOutHasNoRemovedTransactionDropped(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1), pay(0, 1, payee, 1, 1))
	old := b.advance(1)
	b.check(b.unwind(0))
	geth, err := b.stack.RPCHandler()
	b.check(err)
	var builds atomic.Int64
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(call)); bytes.Contains(call, []byte("testing_")) && builds.Add(1) == 2 {
			io.WriteString(w, `{"jsonrpc":"2.0","id":1,"error":{"code":-32002,"message":"request timed out"}}`) // as geth does after 30 s
		} else {
			geth.ServeHTTP(w, r)
		}
	}))
	defer slow.Close()
	b.cfg.Client, err = rpc.Dial(slow.URL)
	b.check(err)
	b.restart()
	if _, err := b.buildNext(t.Context(), b.requeue.Load()); err == nil {
		t.Error("a block was built")
	}
	b.expectNext(2, old...)
}

func TestWhatIsAcceptedBehindThePoolOfAReorgOutlivesItsLeader(t *testing.T) {
	all := newBuilders(t, 3)
	leader, standbys := all[0], all[1:]
	leader.accept(pay(0, 0, payee, 1, 1))
	leader.advance(1, standbys...)
	var overABlock types.Transactions
	for nonce := range uint64(500) {
		overABlock = append(overABlock, pay(0, 1+nonce, payee, 1, 1))
	}
	leader.accept(overABlock...)
	leader.check(errors.Join(leader.unwind(0), standbys[0].goBack(0), standbys[1].goBack(0)))
	leader.advance(2, standbys...)
	next := uint64(1 + len(overABlock))
	for last := next + overQueued; next < last; next++ {
		leader.accept(pay(0, next, payee, 1, 1))
	}
	leader.cutOff.Store(true)
	standbys[0].lead()
	standbys[0].advance(3)
	standbys[0].expectNonce(0, next)
}

func TestInAGroupOfFiveAnyThreeHaveWhatWasAcceptedOrRemoved(t *testing.T) {
	all := newBuilders(t, 5)
	cutOff := func(members ...int) {
		for i, member := range all {
			member.cutOff.Store(slices.Contains(members, i))
		}
	}
	removed, accepted := pay(0, 0, payee, 1, 1), pay(1, 0, payee, 1, 2)
	cutOff(3, 4)
	all[0].accept(removed)
	all[0].advance(1)
	if cutOff(2, 3, 4); all[0].unwind(0) == nil {
		t.Fatal("two of five unwound the chain")
	}
	cutOff(3, 4)
	all[0].check(all[0].unwind(0))
	all[0].accept(accepted)
	cutOff(0, 1)
	all[4].lead()
	all[4].expectNext(2, removed.Hash(), accepted.Hash())
}

func TestUnwindsThatWereRefusedPutNoBlockBeforeItsParent(t *testing.T) {
	b := newBuilders(t, 1)[0]
	var old []common.Hash
	for nonce := range uint64(3) {
		b.accept(pay(0, nonce, payee, 1, 1))
		old = append(old, b.advance(1)...)
	}
	for to := range uint64(3) {
		if b.requeue.Load().Unwind(t.Context(), to, func() error { return errors.New("the block is settled") }) == nil {
			t.Fatal("the refusal was not passed on")
		}
	}
	b.check(b.goBack(0))
	b.expectNext(2, old...)
}

func TestRefusedUnwindsThatShareNoBlockPutNoBlockBeforeItsParent(t *testing.T) {
	b := newBuilders(t, 1)[0]
	var old []common.Hash
	for nonce := range uint64(3) {
		b.accept(pay(0, nonce, payee, 1, 1))
		old = append(old, b.advance(1)...)
		if b.requeue.Load().Unwind(t.Context(), nonce, func() error { return errors.New("the block is settled") }) == nil {
			t.Fatal("the refusal was not passed on")
		}
	}
	b.check(b.goBack(0))
	b.expectNext(2, old...)
}

func TestWhatWaitedInThePoolOutlivesFinalitysRemovalOfBlocksThatARefusedUnwindHadSaved(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	b.advance(1)
	if b.requeue.Load().Unwind(t.Context(), 0, func() error { return errors.New("the block is settled") }) == nil {
		t.Fatal("the refusal was not passed on")
	}
	b.advance(70) // which is too deep a reorg for geth to put anything back by itself
	for nonce := range uint64(overQueued) {
		b.accept(pay(0, 1+nonce, payee, 1, 1))
	}
	head := b.chain.CurrentBlock().Number.Uint64()
	b.check(errors.Join(b.backend.TxPool().Sync(), b.requeue.Load().Save(b.Context(), 0, head), b.chain.SetHead(0)))
	b.advance(3)
	b.expectNonce(0, 1+overQueued)
}
