package engineapi

import (
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

var (
	senderKey = crypto.ToECDSAUnsafe(common.Hash{1}.Bytes())
	sender    = crypto.PubkeyToAddress(senderKey.PublicKey)
)

func transfer(nonce uint64) hexutil.Bytes {
	raw, _ := types.MustSignNewTx(senderKey, types.LatestSignerForChainID(big.NewInt(7)), &types.LegacyTx{Nonce: nonce}).MarshalBinary()
	return raw
}

func TestThePendingNonceCountsWhatTheSequencerHasAcceptedAndNothingOfTheClientsPool(t *testing.T) {
	r := newProxyRig(t)
	wallet, err := rpc.Dial(r.url)
	check(t, err)
	for _, step := range []struct {
		nonce   uint64
		verdict error
		want    hexutil.Uint64
	}{
		{10, nil, 9}, // behind a gap
		{9, errors.New("insufficient funds"), 9},
		{9, nil, 11},
		{11, api.ErrOutcomeUnknown, 11},
		{11, errors.New(alreadyKnown), 12},
	} {
		r.mu.Lock()
		r.verdict = step.verdict
		r.mu.Unlock()
		if err := wallet.Call(nil, sendMethod, transfer(step.nonce)); (err == nil) != (step.verdict == nil) {
			t.Fatal(step, err)
		}
		for _, pending := range []any{"pending", map[string]string{"blockNumber": "pending"}} {
			var got hexutil.Uint64
			if err := wallet.Call(&got, nonceMethod, sender, pending); err != nil || got != step.want {
				t.Errorf("after %v the nonce at %v is %d, %v", step, pending, got, err)
			}
		}
	}
	r.expectTaken(t, append(transfer(10), transfer(9)...)...)
}

func TestATransactionThatNoBlockTakesLeavesNoLastingGap(t *testing.T) {
	sent, now := newSentNonces(), time.Now()
	sent.note(transfer(0), now)
	if before, after := sent.firstFree(sender, 0, now.Add(countedFor)), sent.firstFree(sender, 0, now.Add(countedFor+1)); before != 1 || after != 0 {
		t.Errorf("the pending nonce is %d, and then %d", before, after)
	}
}
