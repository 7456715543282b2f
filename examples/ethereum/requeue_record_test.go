package main

import (
	"bytes"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func sign(from int, data types.TxData) *types.Transaction {
	return types.MustSignNewTx(keyOf(from), types.LatestSignerForChainID(developmentGenesis().Config.ChainID), data)
}

// withData signs a transaction with so many zeros, and a tip of so many wei.
func withData(from int, nonce uint64, bytes int, tip int64) *types.Transaction {
	return sign(from, &types.DynamicFeeTx{Nonce: nonce, To: &payee, Data: make([]byte, bytes), Gas: params.TxGas + 10*uint64(bytes), GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(100 * params.GWei)})
}

// advanceUntil builds blocks until some transactions are all in one, and returns the hashes of all that those have.
func (b *builder) advanceUntil(want ...*types.Transaction) (got []common.Hash) {
	b.Helper()
	for range 600 {
		if got = append(got, b.advance(1)...); !slices.ContainsFunc(want, func(tx *types.Transaction) bool { return !slices.Contains(got, tx.Hash()) }) {
			return got
		}
		time.Sleep(100 * time.Millisecond)
	}
	b.Fatalf("blocks have %d transactions, and not all of the %d that are wanted", len(got), len(want))
	return nil
}

// countBuilds restarts the Requeue with a client whose builds are counted.
func (b *builder) countBuilds() *atomic.Int64 {
	geth, err := b.stack.RPCHandler()
	b.check(err)
	builds := new(atomic.Int64)
	counter := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(call))
		builds.Add(int64(bytes.Count(call, []byte("testing_"))))
		geth.ServeHTTP(w, r)
	}))
	b.Cleanup(counter.Close)
	b.cfg.Client, err = rpc.Dial(counter.URL)
	b.check(err)
	b.restart()
	return builds
}

func TestATransactionWhoseJSONGoEthereumCannotReadStopsNoFailoverAndNoUnwind(t *testing.T) {
	all := newBuilders(t, 3)
	odd := sign(0, &types.SetCodeTx{Nonce: 1, To: payee, Gas: 100_000, GasTipCap: uint256.NewInt(params.GWei), GasFeeCap: uint256.NewInt(100 * params.GWei),
		AuthList: []types.SetCodeAuthorization{{V: 2, R: *uint256.NewInt(1), S: *uint256.NewInt(1)}}})
	first := pay(1, 0, payee, 1, 1)
	all[0].accept(odd, first)
	all[0].advance(1, all[1:]...)
	all[0].restart()
	all[0].lead()
	all[0].check(all[0].unwind(0))
	all[1].check(all[1].goBack(0))
	all[1].lead()
	all[1].expectNext(1, first.Hash())
	all[1].accept(pay(0, 0, payee, 1, 1))
	all[1].advanceUntil(odd)
}

func TestALeaderTakesWhatAMemberKeepsThoughOneThatHadRestartedAnsweredFirst(t *testing.T) {
	testmark.Slow(t)
	all := newBuilders(t, 3)
	all[1].cutOff.Store(true)
	var kept types.Transactions
	for nonce := range uint64(5) {
		kept = append(kept, withData(0, nonce, 100_000, params.GWei))
	}
	all[0].accept(kept...)
	all[1].cutOff.Store(false)
	all[2].restart()
	all[0].cutOff.Store(true)
	all[1].lead()
	all[1].expectNext(2)
	all[0].term.Store(all[1].term.Load())
	all[0].cutOff.Store(false)
	all[1].advanceUntil(kept...)
}

func TestAMemberThatHasNoVoteIsNotNeededForAMajority(t *testing.T) {
	all := newBuilders(t, 4)
	for _, b := range all[:3] {
		others := b.cfg.Others()
		b.cfg.Voters = func() []string { return others[:2] }
		b.restart()
	}
	all[2].cutOff.Store(true)
	all[3].cutOff.Store(true)
	all[0].lead()
	tx := pay(0, 0, payee, 1, 1)
	all[0].accept(tx)
	all[1].lead()
	all[1].expectNext(1, tx.Hash())
	all[0].cutOff.Store(true)
	all[3].cutOff.Store(false)
	if all[1].offer(pay(0, 1, payee, 1, 1)) == nil {
		t.Error("its copy has counted")
	}
}

func TestAStandbyHoldsACopyThatItsPoolWouldRefuse(t *testing.T) {
	all := newBuilders(t, 3)
	all[2].cutOff.Store(true)
	all[1].check(all[1].backend.TxPool().Add(types.Transactions{pay(0, 0, payee, 1, 20)}, true)[0]) // which only that pool still has
	cancellation := pay(0, 0, addressOf(0), 0, 21)
	all[0].accept(cancellation)
	all[0].cutOff.Store(true)
	all[2].cutOff.Store(false)
	all[1].lead()
	all[1].expectNext(2, cancellation.Hash())
}

func TestMembersThatHaveOnlyTheRequestsOfTheLastReleaseHoldCopiesAndGiveThemBack(t *testing.T) {
	all := newBuilders(t, 3)
	for _, b := range all {
		b.isOld.Store(true)
	}
	all[2].cutOff.Store(true)
	tx := pay(0, 0, payee, 1, 1)
	all[0].accept(tx)
	all[0].cutOff.Store(true)
	all[2].lead()
	all[2].advanceUntil(tx)
}

// loseMoney has a reorg leave a sender too little for the first of two payments, but enough for the second.
func loseMoney(leader *builder, standbys ...*builder) (large, small *types.Transaction) {
	leader.accept(pay(0, 0, addressOf(funded), params.Ether, 1))
	leader.advance(1, standbys...)
	leader.accept(pay(1, 0, addressOf(funded), 5*params.Ether, 1))
	leader.advance(1, standbys...)
	large, small = pay(funded, 0, payee, 2*params.Ether, 1), pay(funded, 1, payee, 1, 1)
	leader.accept(large, small)
	leader.advance(1, standbys...)
	leader.check(leader.requeue.Load().Unwind(leader.Context(), 2, func() error { return nil }))
	for _, b := range append(standbys, leader) { // block 2 is not saved, as if its transfer came too late in the new branch
		b.check(b.requeue.Load().Save(b.Context(), 2, 3))
		b.check(b.rewind(1, 3))
		b.backend.TxPool().Add(types.Transactions{small}, true) // as geth does after a choice of head
	}
	return large, small
}

func TestADroppedSendersLaterPaymentIsNotMadeThoughThePoolHasItBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		b := newBuilders(t, 1)[0]
		_, small := loseMoney(b)
		b.advance(2)
		b.expectNonce(funded, 0)
		b.backend.TxPool().Add(types.Transactions{small}, true) // as geth does without --txpool.nolocals, or when a power cut has it leave that branch again
		if restarts {
			b.restart()
		}
		next := pay(funded, 0, payee, 2, 1)
		b.accept(next)
		b.expectNext(3, next.Hash())
		b.accept(small)
		b.expectNext(1, small.Hash())
	}
}

func TestADropOutlivesItsLeaderThoughTheNextHasMissedIt(t *testing.T) {
	all := newBuilders(t, 3)
	loseMoney(all[0], all[1:]...)
	all[2].cutOff.Store(true)
	all[0].advance(1, all[1:]...)
	all[0].accept(pay(2, 0, addressOf(funded), 5*params.Ether, 1))
	all[0].advance(1, all[1:]...)
	all[0].cutOff.Store(true)
	all[2].lead()
	all[2].advance(3)
	all[2].expectNonce(funded, 0)
}

func TestADropThatTheNextLeaderMakesAgainEndsNoTransactionWithAHash(t *testing.T) {
	all := newBuilders(t, 3)
	loseMoney(all[0], all[1:]...)
	for _, standby := range all[1:] {
		standby.takesNoRecords.Store(true)
	}
	if _, err := all[0].buildNext(t.Context(), all[0].requeue.Load()); err == nil {
		t.Fatal("the drop was shared")
	}
	next := pay(funded, 0, payee, 2, 1)
	err := all[0].offer(next)
	all[0].cutOff.Store(true)
	for _, standby := range all[1:] {
		standby.takesNoRecords.Store(false)
	}
	all[1].lead()
	if got := all[1].advance(3); err == nil && !slices.Contains(got, next.Hash()) {
		t.Error("it had a hash, and is in no block")
	} else if err != nil {
		all[1].accept(next)
		all[1].advanceUntil(next)
	}
}

func TestBlocksThatAreDoneLeaveTheFileAndNoMemberBringsThemBack(t *testing.T) {
	testmark.Slow(t)
	all := newBuilders(t, 3)
	large, _ := loseMoney(all[0], all[1:]...)
	raw, _ := large.MarshalBinary()
	old, err := os.ReadFile(all[2].cfg.File)
	all[0].check(err)
	all[2].cutOff.Store(true)
	for _, b := range all[:2] {
		for file, tries := old, 0; bytes.Contains(file, raw); tries++ {
			if all[0].advance(1, all[1:]...); tries == 600 {
				t.Fatal("the blocks stay")
			}
			time.Sleep(100 * time.Millisecond)
			file, err = os.ReadFile(b.cfg.File)
			b.check(err)
		}
	}
	all[0].accept(pay(2, 0, addressOf(funded), 5*params.Ether, 1))
	all[0].advance(1, all[1:]...)
	all[2].lead()
	all[2].advance(3)
	all[2].expectNonce(funded, 0)
}

func TestHundredsOfRemovedTransactionsAreDroppedWithFewBuilds(t *testing.T) {
	testmark.Slow(t)
	b := newBuilders(t, 1)[0]
	builds := b.countBuilds()
	const senders = 300
	for i := range senders {
		b.accept(pay(0, uint64(i), addressOf(funded+i), params.Ether, 1))
	}
	b.advance(1)
	first, last := pay(1, 0, payee, 1, 3), pay(2, 0, payee, 1, 1)
	for i := range senders {
		b.accept(pay(funded+i, 0, payee, 1, 2))
	}
	b.accept(first, last)
	b.advance(1)
	b.check(b.requeue.Load().Save(t.Context(), 1, 2))
	b.restart()
	b.check(b.rewind(0, 2))
	builds.Store(0)
	got := b.advance(1)
	if len(got) == 1 { // it has run out of time
		got = append(got, b.advance(1)...)
	}
	if !slices.Equal(got, hashesOf(first, last)) || builds.Load() > senders+10 {
		t.Errorf("the blocks have %d transactions, after %d builds", len(got), builds.Load())
	}
}

func TestRemovedTransactionsDoNotRaiseABaseFeeThatCannotFallAgain(t *testing.T) {
	b := newBuilders(t, 1, func(g *core.Genesis) {
		g.BaseFee, g.Alloc[payee] = common.Big1, types.Account{Code: []byte{0xfe}, Balance: common.Big0} // which uses all the gas that it is given
	})[0]
	b.check(b.backend.Miner().SetGasTip(common.Big1))
	var old []common.Hash
	for nonce := range uint64(8) {
		b.accept(sign(0, &types.DynamicFeeTx{Nonce: nonce, To: &payee, Gas: b.chain.GasLimit() * 3 / 10, GasTipCap: common.Big2, GasFeeCap: common.Big2}))
		old = append(old, b.advance(1)...)
	}
	b.check(b.unwind(0))
	next := pay(1, 0, addressOf(2), 1, 1)
	b.accept(next)
	b.expectNext(9, append(old, next.Hash())...)
}

func TestATransactionWhoseTipIsUnderTheClientsLowestGetsABlock(t *testing.T) {
	testmark.Slow(t)
	b := newBuilders(t, 1)[0]
	tx := withData(0, 0, 0, 1)
	b.accept(tx)
	b.advanceUntil(tx)
}

func TestLargeTransactionsDoNotCrowdOutOneThatPaysMoreForEachByte(t *testing.T) {
	b := newBuilders(t, 1, func(g *core.Genesis) { g.GasLimit = 60_000_000 })[0]
	for nonce := range uint64(20) {
		b.accept(withData(0, nonce, 130_000, 2*params.GWei))
	}
	small := pay(1, 0, payee, 1, 1)
	b.accept(small)
	if got := b.advance(1); len(got) != 9 || !slices.Contains(got, small.Hash()) {
		t.Errorf("the block has %d transactions, and not eight large ones and the payment", len(got))
	}
}

func TestLargeBidsThatCannotBePaidForWinNoBytes(t *testing.T) {
	b := newBuilders(t, 1, func(g *core.Genesis) { g.GasLimit = 60_000_000 })[0]
	const bidders = 9
	for i := range bidders {
		b.accept(pay(0, uint64(i), addressOf(funded+i), params.Ether, 1))
	}
	b.advance(1)
	for i := range bidders {
		b.accept(withData(funded+i, 1, 116_300, 90*params.GWei)) // before the one that drains its sender, so that the pool takes both
		b.accept(pay(funded+i, 0, payee, params.Ether*99/100, 1))
	}
	if b.advance(1); len(b.advance(1)) != 0 {
		t.Fatal("a bid has been paid")
	}
	b.check(b.requeue.Load().Save(t.Context(), 3, 3)) // after which the signer looks at once at all that it keeps
	paying := withData(1, 0, 50_000, params.GWei)
	b.accept(paying)
	b.expectNext(1, paying.Hash())
}

func TestABlobTransactionInThePoolStopsNoBlock(t *testing.T) {
	testmark.Slow(t)
	b := newBuilders(t, 1)[0]
	blob := new(kzg4844.Blob)
	commitment, err := kzg4844.BlobToCommitment(blob)
	b.check(err)
	proofs, err := kzg4844.ComputeCellProofs(blob)
	b.check(err)
	sidecar := types.NewBlobTxSidecar(types.BlobSidecarVersion1, []kzg4844.Blob{*blob}, []kzg4844.Commitment{commitment}, proofs)
	fee := uint256.NewInt(100 * params.GWei)
	tx := sign(0, &types.BlobTx{To: payee, Gas: params.TxGas, GasTipCap: fee, GasFeeCap: fee, BlobFeeCap: fee, BlobHashes: sidecar.BlobHashes(), Sidecar: sidecar})
	if err := b.offer(tx); err == nil || !strings.Contains(err.Error(), "not supported") {
		t.Error("it was given", err)
	}
	b.backend.TxPool().Add(types.Transactions{tx}, true)
	if !b.backend.TxPool().Has(tx.Hash()) {
		t.Fatal("the pool lacks it")
	}
	payment := pay(1, 0, payee, 1, 1)
	b.accept(payment)
	b.expectNext(2, payment.Hash())
}
