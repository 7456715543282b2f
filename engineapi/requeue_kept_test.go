package engineapi

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// forgetfulPool answers for every transaction, and holds none. Its base fee is 10.
type forgetfulPool struct {
	next    uint64 // every account's nonce
	balance int64
	refusal error
	offered []uint64 // nonces
	emptied int

	nextBalance int64 // in a block that is not its head yet
	lag         int   // for so many offers it says that funds are lacking
}

func (p *forgetfulPool) GetTransactionCount(common.Address, string) hexutil.Uint64 {
	return hexutil.Uint64(p.next)
}

func (p *forgetfulPool) GetBalance(_ common.Address, block string) *hexutil.Big {
	if block != "latest" {
		return (*hexutil.Big)(big.NewInt(p.nextBalance))
	}
	return (*hexutil.Big)(big.NewInt(p.balance))
}

func (p *forgetfulPool) ClearTxpool() { p.emptied++ }

func (p *forgetfulPool) GetHeaderByNumber(string) any {
	return map[string]string{"baseFeePerGas": "0xa"}
}

func (p *forgetfulPool) SendRawTransaction(raw hexutil.Bytes) (common.Hash, error) {
	t, _ := decodeTransaction(raw)
	p.offered = append(p.offered, t.nonce)
	if p.lag--; p.lag >= 0 {
		return t.Hash(), errors.New(lacksFunds)
	}
	return t.Hash(), p.refusal
}

type keptRig struct {
	*testing.T
	*Requeue
	pool forgetfulPool
	key  *ecdsa.PrivateKey
}

func newKeptRig(t *testing.T) *keptRig {
	r, server := &keptRig{T: t}, rpc.NewServer()
	var keyErr, err error
	r.key, keyErr = crypto.GenerateKey()
	r.Requeue, err = OpenRequeue(RequeueConfig{File: filepath.Join(t.TempDir(), "removed"), Client: rpc.DialInProc(server), Log: slog.New(slog.DiscardHandler)})
	if err := errors.Join(keyErr, err, server.RegisterName("eth", &r.pool), server.RegisterName("debug", &r.pool)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return r
}

func (r *keptRig) send(nonce uint64, fee int64, bytes int) error {
	raw, _ := types.MustSignNewTx(r.key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: nonce, Gas: 1, GasPrice: big.NewInt(fee), Data: make([]byte, bytes)}).MarshalBinary()
	return r.Accept(r.Context(), raw)
}

func (r *keptRig) accept(nonces ...uint64) {
	r.Helper()
	for _, nonce := range nonces {
		if err := r.send(nonce, 10, 0); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *keptRig) wantOffered(after time.Duration, nonces ...uint64) {
	r.Helper()
	r.pool.offered = nil
	if err := r.tend(r.Context(), look{now: time.Now().Add(after), done: r.backlog()}); err != nil || !slices.Equal(r.pool.offered, nonces) {
		r.Fatalf("the pool was offered %v, and not %v: %v", r.pool.offered, nonces, err)
	}
}

func TestAnAcceptedTransactionIsOfferedAgainUntilItsNonceIsSpent(t *testing.T) {
	r := newKeptRig(t)
	r.accept(2, 1)
	r.wantOffered(overdueAfter)
	r.accept(0)
	r.wantOffered(overdueAfter, 0, 1, 2)
	r.pool.next, r.pool.refusal = 1, errors.New(poolIsFull[0])
	r.wantOffered(overdueAfter, 1, 2)
	r.wantOffered(overdueAfter, 1, 2)
	r.pool.next = 3
	if r.wantOffered(overdueAfter); r.kept.usedKiB() != 0 {
		t.Fatal("spent transactions still take room")
	}
}

func TestATransactionIsGivenUpWhenItCannotBePaidForOrHasWaitedTooLong(t *testing.T) {
	r := newKeptRig(t)
	r.accept(0, 1, 5)
	r.pool.refusal, r.pool.balance = errors.New(lacksFunds), 10
	if r.wantOffered(overdueAfter, 0, 1); len(r.kept.raws()) != 3 {
		t.Fatal("it was given up on the word of a pool that is behind the state")
	}
	r.pool.balance = 9
	if r.wantOffered(overdueAfter, 0, 1); r.kept.usedKiB() != 0 {
		t.Fatalf("%d are kept", len(r.kept.raws()))
	}
	r.pool.refusal = nil
	r.accept(5)
	if r.wantOffered(keptFor - time.Hour); len(r.kept.raws()) != 1 {
		t.Fatal("one behind a gap is not kept")
	}
	if r.wantOffered(keptFor + time.Second); r.kept.usedKiB() != 0 {
		t.Fatal("it is kept for ever")
	}
}

// fill has a new sender send transactions of 1 MiB, until there is no room. It returns how many were accepted.
func (r *keptRig) fill(from uint64, fee int64) (accepted uint64) {
	r.key, _ = crypto.GenerateKey()
	for ; accepted < 100; accepted++ {
		if err := r.send(from+accepted, fee, 1<<20); errors.Is(err, api.ErrNotLive) {
			break
		} else if err != nil {
			r.Fatal(err)
		}
	}
	return accepted
}

func TestTransactionsThatNoBlockCanTakeLeaveRoomForTheOthers(t *testing.T) {
	testmark.Slow(t)
	r := newKeptRig(t)
	for _, want := range []uint64{8, 8, 8, 8, 0} {
		if gapped := r.fill(1000, 1e9); gapped != want {
			t.Fatalf("%d MiB of a sender were accepted behind a gap, and not %d", gapped, want)
		}
	}
	if err := r.send(0, 9, 0); !errors.Is(err, api.ErrNotLive) {
		t.Fatalf("one under the base fee got %v", err)
	} else if ready := r.fill(0, math.MaxInt64); ready != 32 {
		t.Fatalf("%d MiB were accepted in order", ready)
	}
}

func TestABidThatPaysGetsInThoughCheaperOnesHaveTakenAllThatTheyCan(t *testing.T) {
	testmark.Slow(t)
	r := newKeptRig(t)
	for _, fee := range []int64{10, 11, 1000, 1e6} {
		for r.fill(0, fee) > 0 {
		}
	}
	if err := r.send(0, 1e9, 0); err != nil {
		t.Fatal("a tip of 1 gwei got", err)
	}
}

func TestFreeTransactionsGetNoMoreRoomByComingAtOnce(t *testing.T) {
	testmark.Slow(t)
	r, release := newKeptRig(t), make(chan struct{})
	r.toPool.send = func(calls []poolCall) ([]error, error) {
		<-release
		return r.putInPool(calls)
	}
	var raws [][]byte
	for range 60 {
		key, _ := crypto.GenerateKey()
		raw, _ := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: 1, GasPrice: big.NewInt(10), Data: make([]byte, 1<<20)}).MarshalBinary()
		raws = append(raws, raw)
	}
	var sending sync.WaitGroup
	var refused atomic.Int64
	for _, raw := range raws {
		sending.Go(func() {
			if r.Accept(r.Context(), raw) != nil {
				refused.Add(1)
			}
		})
	}
	await(t, "those beyond half of the room to be refused", func() bool { return refused.Load() == 28 })
	close(release)
	sending.Wait()
	if err := r.send(0, 1e9, 0); err != nil {
		t.Error("a tip of 1 gwei got", err)
	}
}

func TestAReplacementNeedsNoRoomButMustOutbidWhatIsKept(t *testing.T) {
	testmark.Slow(t)
	r := newKeptRig(t)
	sender := r.key
	r.accept(7)
	r.fill(0, math.MaxInt64)
	r.key = sender
	if err := r.send(7, 20, 0); err != nil {
		t.Fatal("a cancellation got", err)
	} else if err := r.send(7, 10, 0); !says(err, outbid) {
		t.Fatal("the cancelled payment got", err)
	}
}

func TestAClientThatGivesNoVerdictRejectsNoTransaction(t *testing.T) {
	r := newKeptRig(t)
	r.pool.refusal = ethereumError{Code: clientTimedOut, Message: "request timed out"}
	if err := r.send(0, 10, 0); !errors.Is(err, api.ErrOutcomeUnknown) {
		t.Error(err)
	}
}

func TestBlocksThatAnEarlierReleaseHasKeptBesideTheirRecordAreDone(t *testing.T) {
	r := newKeptRig(t)
	r.accept(0)
	saved := removedBlocks{{ID: removedID{Hash: common.Hash{1}}, KeptUntil: 1024, Transactions: r.kept.raws()}}
	for _, isDone := range []bool{false, true} {
		if isDone {
			saved = saved.with(saved.newRecord(ofDone, [][]byte{saved[0].ID.Hash[:]}))
		}
		check(t, removedFile{Blocks: saved}.write(r.cfg.File))
		if q, err := OpenRequeue(r.cfg); err != nil || q.backlog().isEmpty() != isDone {
			t.Errorf("with %d entries it is wrong about what waits: %v", len(saved), err)
		}
	}
}

func TestANewLeaderIsToldOfEveryDropBeforeItBuilds(t *testing.T) {
	r := newKeptRig(t)
	check(t, r.dropKept(r.kept.nextStamp(0), []transaction{{slot: slot{nonce: 7}}}))
	for nonce := range uint64(3) {
		check(t, r.send(nonce, 10, firstBytes/2))
	}
	first, err := r.tellKept(t.Context(), keptCall{Bytes: firstBytes})
	if err != nil || len(first.Entries) != 2 || first.Entries[0].Nonce != 2 || first.Entries[1].Nonce != 7 {
		t.Errorf("it gets %d entries, and not the last transaction and the drop: %v", len(first.Entries), err)
	}
}

func TestALoneSignersPoolLosesEachDropAtOnceAndKeepsWhatWaits(t *testing.T) {
	r := newKeptRig(t)
	r.Requeue.pool.isRemote = true
	r.accept(9)
	for drops := 1; drops <= 2; drops++ {
		r.key, _ = crypto.GenerateKey()
		r.pool.refusal = nil
		r.accept(0, 1)
		r.pool.refusal = errors.New(lacksFunds)
		if r.wantOffered(overdueAfter, 0, 1, 9); r.pool.emptied != drops {
			t.Errorf("after %d drops the pool has been emptied %d times", drops, r.pool.emptied)
		}
	}
}

func TestThePoolOfAClientInThisProcessIsEmptiedOnlyWithinBuild(t *testing.T) {
	r := newKeptRig(t)
	r.accept(0)
	r.pool.refusal = errors.New(lacksFunds)
	r.wantOffered(overdueAfter, 0)
	if r.wantOffered(overdueAfter); r.pool.emptied != 0 {
		t.Error("it was emptied in the background, which can hang the caller's TxPool.Sync")
	}
}

func TestAPoolThatHasYetToSeeASendersMoneyRejectsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		pool forgetfulPool
		want error
	}{
		"the head has it":                     {forgetfulPool{lag: 2, balance: 10}, nil},
		"the block that is being signed does": {forgetfulPool{lag: 2, nextBalance: 10}, nil},
		"it never catches up":                 {forgetfulPool{lag: math.MaxInt, balance: 10}, errPoolLags},
		"there is none":                       {forgetfulPool{lag: 1, balance: 9, nextBalance: 9}, errLacksFunds},
	} {
		t.Run(name, func(t *testing.T) {
			testmark.OnFakeClock(t, func(t *testing.T) {
				r := newKeptRig(t)
				defer r.cfg.Client.Close()
				r.pool = c.pool
				r.signing.Store(&common.Hash{1})
				if err := r.send(0, 10, 0); fmt.Sprint(err) != fmt.Sprint(c.want) {
					t.Error("it got", err)
				}
			})
		})
	}
}

func TestAFullPoolIsNoVerdictOnATransaction(t *testing.T) {
	r := newKeptRig(t)
	for _, words := range append(poolIsFull, outbid) {
		r.pool.refusal = errors.New(words)
		if err := r.send(0, 10, 0); err == nil || errors.Is(err, api.ErrNotLive) == (words == outbid) || r.kept.usedKiB() != 0 {
			t.Errorf("%q gave %v, and %d are kept", words, err, len(r.kept.raws()))
		}
	}
}
