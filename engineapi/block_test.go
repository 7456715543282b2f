package engineapi

import (
	"bytes"
	"encoding/json"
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

	header := &types.Header{Number: common.Big1, BaseFee: common.Big1, WithdrawalsHash: &types.EmptyWithdrawalsHash, ParentBeaconRoot: new(common.Hash)}
	encoded, _ := rlp.EncodeToBytes([]any{header, items, []any{}, []any{}})
	b, err := decodeBlock([]chain.Bytes{encoded})
	if err != nil {
		t.Fatal(err)
	}
	if got := payloadOf[engine.ExecutableData](t, b).Transactions; !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the payload has %x, want %x", got, want)
	}
	if got := b.params[1].([]common.Hash); !slices.Equal(got, blobs) {
		t.Errorf("the blobs' hashes are %v", got)
	}
	if _, err := decodeBlock([]chain.Bytes{encoded[1:]}); err == nil {
		t.Error("other bytes were taken for a block")
	}
}

func payloadOf[T any](t *testing.T, b *block) (payload T) {
	check(t, json.Unmarshal(encode(b.params[0]), &payload))
	return payload
}

func TestAPayloadHasTheFieldsOfItsForkAndNoNull(t *testing.T) {
	empty, storage := &types.EmptyWithdrawalsHash, &common.Hash{7}
	for name, c := range map[string]struct {
		header      types.Header
		withdrawals []*types.Withdrawal
		want        []string
	}{
		"Paris":            {},
		"Shanghai":         {types.Header{WithdrawalsHash: empty}, nil, []string{"withdrawals"}},
		"with withdrawals": {types.Header{WithdrawalsHash: storage}, []*types.Withdrawal{{}}, []string{"withdrawals"}},
		"Cancun":           {types.Header{WithdrawalsHash: empty, BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64)}, nil, []string{"withdrawals", "blobGasUsed", "excessBlobGas"}},
		"Isthmus":          {types.Header{WithdrawalsHash: storage, BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64)}, nil, []string{"withdrawals", "blobGasUsed", "excessBlobGas", "withdrawalsRoot"}},
	} {
		c.header.BaseFee = common.Big1
		encoded, _ := rlp.EncodeToBytes(types.NewBlockWithHeader(&c.header).WithBody(types.Body{Withdrawals: c.withdrawals}))
		b, err := decodeBlock([]chain.Bytes{encoded})
		check(t, err)
		payload := payloadOf[map[string]any](t, b)
		for _, field := range []string{"withdrawals", "blobGasUsed", "excessBlobGas", "withdrawalsRoot"} {
			if value, has := payload[field]; has != slices.Contains(c.want, field) || has && value == nil {
				t.Errorf("%s: %s is there: %t, as %v", name, field, has, value)
			}
		}
	}
}
