package engineapi

import (
	"crypto/ecdsa"
	"errors"
	"log/slog"
	"math/big"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

// forgetfulPool answers for every transaction, and holds none. Its base fee is 10.
type forgetfulPool struct {
	next    uint64 // every account's nonce
	refusal error
	offered []uint64 // nonces
}

func (p *forgetfulPool) GetTransactionCount(common.Address, string) hexutil.Uint64 {
	return hexutil.Uint64(p.next)
}

func (p *forgetfulPool) GetHeaderByNumber(string) any {
	return map[string]string{"baseFeePerGas": "0xa"}
}

func (p *forgetfulPool) SendRawTransaction(raw hexutil.Bytes) (common.Hash, error) {
	t, _ := decodeTransaction(raw)
	p.offered = append(p.offered, t.nonce)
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
	if err := errors.Join(keyErr, err, server.RegisterName("eth", &r.pool)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Stop)
	return r
}

func (r *keptRig) send(nonce uint64, fee int64, bytes int) error {
	raw, _ := types.MustSignNewTx(r.key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: nonce, GasPrice: big.NewInt(fee), Data: make([]byte, bytes)}).MarshalBinary()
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
	if err := r.tend(r.Context(), time.Now().Add(after)); err != nil || !slices.Equal(r.pool.offered, nonces) {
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
	if r.wantOffered(overdueAfter); r.kept.used() != 0 {
		t.Fatal("spent transactions still take room")
	}
}

func TestATransactionIsGivenUpWhenItCannotBePaidForOrHasWaitedTooLong(t *testing.T) {
	r := newKeptRig(t)
	r.accept(0, 1, 5)
	r.pool.refusal = errors.New(lacksFunds)
	r.wantOffered(overdueAfter, 0, 1)
	if r.wantOffered(keptFor - time.Hour); len(r.kept.all()) != 1 {
		t.Fatalf("%d are kept, and not just the one behind a gap", len(r.kept.all()))
	}
	if r.wantOffered(keptFor + time.Second); r.kept.used() != 0 {
		t.Fatal("it is kept for ever")
	}
}

func TestTransactionsThatNoBlockCanTakeLeaveRoomForTheOthers(t *testing.T) {
	r := newKeptRig(t)
	fill := func(from uint64) (accepted uint64) {
		for ; accepted < 100; accepted++ {
			if err := r.send(from+accepted, 10, 1<<20); errors.Is(err, api.ErrNotLive) {
				break
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return accepted
	}
	if gapped := fill(1000); gapped != 32 {
		t.Fatalf("%d MiB were accepted behind a gap", gapped)
	} else if err := r.send(0, 9, 0); !errors.Is(err, api.ErrNotLive) {
		t.Fatalf("one under the base fee got %v", err)
	} else if ready := fill(0); ready != 32 {
		t.Fatalf("%d MiB were accepted in order", ready)
	}
}

func TestAFullPoolIsNoVerdictOnATransaction(t *testing.T) {
	r := newKeptRig(t)
	for _, words := range append(poolIsFull, outbid) {
		r.pool.refusal = errors.New(words)
		if err := r.send(0, 10, 0); err == nil || errors.Is(err, api.ErrNotLive) == (words == outbid) || r.kept.used() != 0 {
			t.Errorf("%q gave %v, and %d are kept", words, err, len(r.kept.all()))
		}
	}
}
