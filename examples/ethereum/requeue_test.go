package main

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"log/slog"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/engineapi"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// builder is a real engine with its Requeue. The test plays the sequencer and the group, and so decides who misses what.
type builder struct {
	*testing.T
	*engine
	cfg            engineapi.RequeueConfig
	requeue        atomic.Pointer[engineapi.Requeue]
	group          []*builder
	term           atomic.Uint64
	cutOff         atomic.Bool
	takesNoRecords atomic.Bool
	isOld          atomic.Bool // it answers as the release 695a081f does
}

func (b *builder) Lead() (journal.Lead, <-chan struct{}) {
	return journal.Lead{Mine: true, Term: b.term.Load()}, nil
}

func (b *builder) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if b.cutOff.Load() || (b.takesNoRecords.Load() && r.URL.Path == "/removed") {
		panic(http.ErrAbortHandler)
	} else if b.isOld.Load() && !slices.Contains([]string{"/transaction", "/pool", "/removed"}, r.URL.Path) {
		http.Error(w, "no such request", http.StatusInternalServerError)
		return
	}
	b.requeue.Load().ServeHTTP(w, r)
}

// funded is how many of the keys have money at the genesis.
const funded = 10

func keyOf(i int) *ecdsa.PrivateKey { return crypto.ToECDSAUnsafe(word(int64(100 + i)).Bytes()) }

func addressOf(i int) common.Address { return crypto.PubkeyToAddress(keyOf(i).PublicKey) }

// newBuilders makes a lone signer, or a group whose first member leads.
func newBuilders(t *testing.T, count int, changes ...func(*core.Genesis)) (all []*builder) {
	genesis := developmentGenesis()
	for i := range funded {
		genesis.Alloc[addressOf(i)] = genesis.Alloc[faucet]
	}
	for _, change := range changes {
		change(genesis)
	}
	var urls []string
	for range count {
		b := &builder{T: t}
		var err error
		b.engine, err = newEngine(t.TempDir(), genesis, faucetKey)
		b.check(err)
		t.Cleanup(func() { b.check(b.close()) })
		b.check(b.stack.Start())
		server := httptest.NewServer(b)
		t.Cleanup(server.Close)
		all, urls = append(all, b), append(urls, server.URL)
	}
	for i, b := range all {
		b.cfg = engineapi.RequeueConfig{File: filepath.Join(t.TempDir(), "removed"), Client: b.own, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
		if b.group = all; count > 1 {
			b.cfg.Group, b.cfg.Members = b, http.DefaultClient
			b.cfg.Others = func() []string { return slices.Concat(urls[:i], urls[i+1:]) }
		}
		b.restart()
	}
	all[0].lead()
	return all
}

func (b *builder) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// restart leaves the Requeue only its file, as a kill does.
func (b *builder) restart() {
	requeue, err := engineapi.OpenRequeue(b.cfg)
	b.check(err)
	b.requeue.Store(requeue)
}

// lead has it elected by the members that are not cut off.
func (b *builder) lead() {
	term := b.term.Add(1)
	for _, member := range b.group {
		if !member.cutOff.Load() {
			member.term.Store(term)
		}
	}
	b.check(b.requeue.Load().Gather(b.Context()))
}

// pay signs a transfer whose tip is so many gwei.
func pay(from int, nonce uint64, to common.Address, wei, tip int64) *types.Transaction {
	return signed(from, &types.DynamicFeeTx{Nonce: nonce, To: &to, Value: big.NewInt(wei), GasTipCap: big.NewInt(tip * params.GWei), GasFeeCap: big.NewInt(tip * 100 * params.GWei)})
}

func signed(from int, data *types.DynamicFeeTx) *types.Transaction {
	data.ChainID, data.Gas = developmentGenesis().Config.ChainID, params.TxGas
	return types.MustSignNewTx(keyOf(from), types.LatestSignerForChainID(data.ChainID), data)
}

func (b *builder) offer(tx *types.Transaction) error {
	raw, err := tx.MarshalBinary()
	b.check(err)
	b.check(b.backend.TxPool().Sync())
	return b.requeue.Load().Accept(b.Context(), raw)
}

func (b *builder) accept(txs ...*types.Transaction) {
	b.Helper()
	for _, tx := range txs {
		b.check(b.offer(tx))
	}
}

// advance builds blocks as rollup.advance does, has some standbys import them, and returns their transactions.
func (b *builder) advance(blocks int, standbys ...*builder) (hashes []common.Hash) {
	b.Helper()
	for range blocks {
		block, err := b.buildNext(b.Context(), b.requeue.Load())
		b.check(err)
		encoded, err := rlp.EncodeToBytes(block)
		b.check(err)
		for _, standby := range standbys {
			b.check(standby.insert(encoded))
		}
		hashes = append(hashes, hashesOf(block.Transactions()...)...)
	}
	return hashes
}

func hashesOf(txs ...*types.Transaction) (hashes []common.Hash) {
	for _, tx := range txs {
		hashes = append(hashes, tx.Hash())
	}
	return hashes
}

// goBack is rollup.Rewind.
func (b *builder) goBack(to uint64) error {
	head := b.chain.CurrentBlock().Number.Uint64()
	return errors.Join(b.requeue.Load().Save(b.Context(), to, head), b.rewind(to, head))
}

func (b *builder) unwind(to uint64) error {
	return b.requeue.Load().Unwind(b.Context(), to, func() error { return b.goBack(to) })
}

func (b *builder) expectNext(blocks int, want ...common.Hash) {
	b.Helper()
	if got := b.advance(blocks); !slices.Equal(got, want) {
		b.Errorf("the next %d blocks have %d transactions, want %d in another order:\n%.6x\n%.6x", blocks, len(got), len(want), got[:min(len(got), 9)], want[:min(len(want), 9)])
	}
}

func TestThousandsOfRemovedTransactionsReturnInTheirOldOrderBeforeDearerOnesThoughTheSignerRestarts(t *testing.T) {
	b := newBuilders(t, 1)[0]
	var old []common.Hash
	for block := range 80 { // each dearer than the last, so a pool would reverse them
		var txs types.Transactions
		for i := range 32 {
			txs = append(txs, pay(block%8, uint64(block/8*32+i), payee, 1, int64(1+block)))
		}
		b.check(errors.Join(b.backend.TxPool().Add(txs, true)...))
		old = append(old, b.advance(1)...)
	}
	b.check(b.unwind(0))
	dearer := pay(9, 0, payee, 1, 200)
	b.accept(dearer)
	b.restart()
	first := b.advance(2)
	b.restart()
	if len(old) != 2560 || !slices.Equal(first, old[:len(first)]) {
		t.Fatalf("of %d transactions, the first %d have another order", len(old), len(first))
	}
	b.expectNext(6, append(old[len(first):], dearer.Hash())...)
}

func TestALeaderThatNeverHadTheRemovedBlocksOffersTheirTransactions(t *testing.T) {
	all := newBuilders(t, 3)
	leader, standby, absent := all[0], all[1], all[2]
	absent.cutOff.Store(true)
	var old []common.Hash
	for i := range 3 {
		leader.accept(pay(i, 0, payee, 1, int64(1+i)))
		old = append(old, leader.advance(1)...) // which no standby has applied yet
	}
	leader.check(leader.unwind(0))
	leader.cutOff.Store(true)
	standby.restart()
	absent.cutOff.Store(false)
	if err := absent.offer(pay(0, 0, payee, 2, 9)); !errors.Is(err, api.ErrNotLive) {
		t.Error("before it has heard from the others, a transaction gets", err)
	}
	absent.lead()
	absent.expectNext(2, old...)
}

func TestWithoutAMajorityNothingIsUnwoundAndNoTransactionIsCalledAccepted(t *testing.T) {
	all := newBuilders(t, 3)
	all[0].accept(pay(0, 0, payee, 1, 1))
	all[0].advance(1, all[1:]...)
	all[1].cutOff.Store(true)
	all[2].cutOff.Store(true)
	if err := all[0].unwind(0); err == nil || !strings.Contains(err.Error(), "with a majority") || all[0].chain.CurrentBlock().Number.Sign() == 0 {
		t.Error("the unwind gave", err)
	}
	next := pay(0, 1, payee, 1, 1)
	if err := all[0].offer(next); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Error("a transaction got", err)
	}
	all[1].cutOff.Store(false)
	all[0].accept(next)
	all[0].cutOff.Store(true)
	all[2].cutOff.Store(false)
	all[1].lead()
	all[1].expectNext(1, next.Hash())
}

func TestAnAcceptedTransactionOutlivesItsLeaderThoughTheNextMissedItsCopy(t *testing.T) {
	all := newBuilders(t, 3)
	all[2].cutOff.Store(true)
	tx := pay(0, 0, payee, 1, 1)
	all[0].accept(tx)
	all[0].cutOff.Store(true)
	all[2].lead()
	all[2].expectNext(1, tx.Hash())
}

func TestALeaderThatHasBeenReplacedGivesNoHashThatTheNextWouldMiss(t *testing.T) {
	all := newBuilders(t, 3)
	all[0].cutOff.Store(true)
	all[2].lead()
	all[2].cutOff.Store(true)
	if err := all[0].offer(pay(0, 0, payee, 1, 1)); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Error("a transaction got", err)
	}
}

func TestWhatIsStuckInThePoolAtAReorgHoldsUpNoBlock(t *testing.T) {
	b := newBuilders(t, 1)[0]
	const idlers = 60
	for i := range idlers {
		b.accept(pay(0, uint64(i), addressOf(funded+i), params.Ether, 1))
	}
	b.advance(1)
	for i := range idlers {
		b.accept(pay(funded+i, 1, payee, 1, 1))
		if i%2 == 0 {
			b.accept(signed(funded+i, &types.DynamicFeeTx{To: &payee, GasTipCap: common.Big1, GasFeeCap: common.Big1}))
		}
	}
	b.advance(1)
	b.check(b.unwind(1))
	next := pay(1, 0, payee, 1, 1)
	b.accept(next)
	b.expectNext(1, next.Hash())
}

func TestAReorgRevivesNoPaymentThatItsBlocksHadCancelledThoughAnotherPoolHasIt(t *testing.T) {
	all := newBuilders(t, 3)
	payment, cancellation := pay(0, 0, payee, 1, 1), pay(0, 0, addressOf(0), 0, 2)
	all[1].cutOff.Store(true)
	all[0].accept(payment)
	all[1].cutOff.Store(false)
	all[2].cutOff.Store(true)
	all[0].accept(cancellation)
	all[0].advance(67, all[1])
	all[0].check(errors.Join(all[0].unwind(0), all[1].goBack(0)))
	if err := all[0].offer(pay(0, 0, payee, 1, 9)); err == nil || !strings.Contains(err.Error(), "nonce too low") {
		t.Error("a dearer payment got", err)
	}
	all[0].cutOff.Store(true)
	all[2].lead()
	all[2].expectNext(2, cancellation.Hash())
}

// removeWithoutItsMoney has a reorg remove a payment, but lose the transfer that had funded it.
func (b *builder) removeWithoutItsMoney(payment *types.Transaction, others ...*types.Transaction) {
	b.accept(pay(0, 0, addressOf(funded), params.Ether, 1))
	b.advance(1)
	b.accept(append(others, payment)...)
	b.advance(1)
	b.check(errors.Join(b.requeue.Load().Save(b.Context(), 1, 2), b.rewind(0, 2)))
}

func TestARemovedTransactionThatCannotBeExecutedHoldsUpNoOtherAndFreesItsNonce(t *testing.T) {
	b := newBuilders(t, 1)[0]
	before, after := pay(1, 0, payee, 1, 3), pay(2, 0, payee, 1, 1)
	b.removeWithoutItsMoney(pay(funded, 0, payee, 1, 2), before, after)
	b.expectNext(1, before.Hash(), after.Hash())
	b.accept(pay(0, 0, addressOf(funded), params.Ether, 1))
	b.advance(1)
	next := pay(funded, 0, payee, 2, 1)
	b.accept(next)
	b.expectNext(2, next.Hash())
}

func TestAPaymentThatTheNewBranchHasCancelledIsNotRevivedWhenThatIsRemovedToo(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.removeWithoutItsMoney(pay(funded, 0, payee, 1, 9))
	money, cancellation := pay(1, 0, addressOf(funded), params.Ether, 1), pay(funded, 0, addressOf(funded), 0, 1)
	b.accept(money)
	b.advance(1)
	b.accept(cancellation)
	b.advance(1)
	b.check(b.unwind(1))
	b.restart()
	b.expectNext(2, cancellation.Hash())
}

func TestASecondReorgAmidTheFirstOnesBacklogKeepsTheOrderAndWhatWaitedInThePool(t *testing.T) {
	b := newBuilders(t, 1)[0]
	var old []common.Hash
	for block := range 2 {
		for i := range 300 {
			b.accept(pay(1-block, uint64(i), addressOf(funded), params.Ether, int64(1+block)))
		}
		old = append(old, b.advance(1)...)
	}
	waiting := []*types.Transaction{pay(funded, 0, payee, 1, 50), pay(funded, 1, payee, 1, 50)} // which the pool drops with their money
	b.accept(waiting...)
	b.check(b.unwind(0))
	b.advance(1)
	b.check(b.unwind(0))
	b.expectNext(3, append(old, hashesOf(waiting...)...)...)
}

func TestARemovedTransactionKeepsItsPlaceWhileTheBaseFeeFallsToItsBid(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.advance(10)
	cheap, later := signed(0, &types.DynamicFeeTx{To: &payee, GasTipCap: big.NewInt(params.GWei / 100), GasFeeCap: big.NewInt(params.GWei / 2)}), pay(1, 0, payee, 1, 1)
	b.accept(cheap)
	b.expectNext(1, cheap.Hash())
	b.check(b.unwind(0))
	b.accept(later)
	b.expectNext(10, cheap.Hash(), later.Hash())
}

func TestBlocksThatFinalityRemovesAreSavedToo(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	old := b.advance(70)
	b.check(b.goBack(0))
	b.restart()
	b.expectNext(1, old...)
}

func TestTheTransactionsOfABlockThatWasNeverCommittedReturnToThePool(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	old := b.advance(1)
	b.check(b.rewind(0, 0))
	b.expectNext(1, old...)
}

func TestRemovedTransactionsAreOfferedHoweverFarFinalityHasPassedThem(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	old := b.advance(70) // which is too deep a reorg for geth to put anything back by itself
	b.restart()
	b.requeue.Load().Forget(math.MaxUint32)
	b.check(b.goBack(0))
	b.requeue.Load().Forget(2 * math.MaxUint32)
	b.restart()
	b.expectNext(1, old...)
}

func TestAFileThatCannotBeWrittenStopsAnUnwindAndADamagedOneAStart(t *testing.T) {
	b := newBuilders(t, 1)[0]
	b.accept(pay(0, 0, payee, 1, 1))
	b.advance(1)
	b.check(os.MkdirAll(filepath.Join(b.cfg.File, "in the way"), 0o700))
	if err := b.requeue.Load().Unwind(context.Background(), 0, func() error { return nil }); err == nil {
		t.Error("the chain was unwound")
	}
	b.check(errors.Join(os.RemoveAll(b.cfg.File), b.unwind(0)))
	whole, err := os.ReadFile(b.cfg.File)
	b.check(err)
	flipped := slices.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for _, damaged := range [][]byte{nil, whole[:len(whole)-1], flipped} {
		b.check(os.WriteFile(b.cfg.File, damaged, 0o600))
		if _, err := engineapi.OpenRequeue(b.cfg); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Error("a start gave", err)
		}
	}
}
