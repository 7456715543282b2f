package engineapi

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/chain"
)

func TestTransactionsOfEveryTypeReachThePayloadAsTheyAre(t *testing.T) {
	var items []any
	var want [][]byte
	blobs := []common.Hash{{1}, {2}}
	for _, data := range []types.TxData{&types.LegacyTx{Nonce: 1}, &types.DynamicFeeTx{Nonce: 2}, &types.BlobTx{BlobHashes: blobs}} {
		encoded, _ := types.NewTx(data).MarshalBinary()
		items, want = append(items, types.NewTx(data)), append(want, encoded)
	}
	unknown := []byte{0x7e, 0xc1, 0x05}
	items, want = append(items, unknown), append(want, unknown)

	header := &types.Header{Number: common.Big1, WithdrawalsHash: &types.EmptyWithdrawalsHash, ParentBeaconRoot: new(common.Hash)}
	encoded, _ := rlp.EncodeToBytes([]any{header, items, []any{}, []any{}})
	b, err := decodeBlock([]chain.Bytes{encoded})
	if err != nil {
		t.Fatal(err)
	}
	if got := b.params[0].(*engine.ExecutableData).Transactions; !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the payload has %x, want %x", got, want)
	}
	if got := b.params[1].([]common.Hash); !slices.Equal(got, blobs) {
		t.Errorf("the blobs' hashes are %v", got)
	}
	if _, err := decodeBlock([]chain.Bytes{encoded[1:]}); err == nil {
		t.Error("other bytes were taken for a block")
	}
}
