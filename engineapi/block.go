package engineapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
)

var errEmpty = errors.New("its body is empty")

// ref names an Ethereum block.
type ref struct {
	number uint64
	hash   common.Hash
}

// block is an Ethereum block that a Tessel block has carried.
type block struct {
	ref
	parent  common.Hash
	carrier api.Tip
	signed  time.Time // as the carrier is dated
	// version is that of the engine_newPayload which takes params.
	version int
	params  []any
}

func fetchBlock(ctx context.Context, node *client.Client, at api.BlockID) (*block, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var carrier struct { // api.Block, without the cost of decoding its diff
		Header       api.Header    `json:"header"`
		Transactions []chain.Bytes `json:"transactions"`
	}
	err := node.Call(ctx, "tessel_getBlock", map[string]any{"block": at}, &carrier)
	if errors.Is(err, api.ErrPruned) {
		return nil, fmt.Errorf("the execution client needs block %s, which the node lacks; use a node with more --history and, on a moved chain, with --snapshot of the first state, start the client from a newer copy of its data, or use --client-sync: %w", at, err)
	} else if err != nil {
		return nil, fmt.Errorf("asking the node for block %s: %w", at, markSilence(err))
	}
	tip := api.Tip{Height: carrier.Header.Height, Hash: carrier.Header.Hash, Weight: carrier.Header.Weight}
	b, err := decodeBlock(carrier.Transactions)
	if err != nil {
		return nil, fmt.Errorf("block %s does not carry an Ethereum block (is the node this rollup's?): %w", tip.Ref(), err)
	}
	b.carrier, b.signed = tip, time.UnixMilli(int64(carrier.Header.TimeMs))
	return b, nil
}

// decodeBlock reads a body: an Ethereum block in RLP, and then its execution requests, of which that has only a hash.
func decodeBlock(body []chain.Bytes) (*block, error) {
	if len(body) == 0 {
		return nil, errEmpty
	}
	var parts struct { // types.Block would refuse the types of transaction that rollups add
		Header       *types.Header
		Transactions []rlp.RawValue
		Uncles       []rlp.RawValue
		Withdrawals  []*types.Withdrawal `rlp:"optional"`
	}
	if err := rlp.DecodeBytes(body[0], &parts); err != nil {
		return nil, err
	}
	h := parts.Header
	bare, blobHashes, err := unwrap(parts.Transactions)
	transactions := make([]hexutil.Bytes, len(bare))
	for i := range bare {
		transactions[i] = bare[i]
	}
	b := &block{ref: ref{h.Number.Uint64(), h.Hash()}, parent: h.ParentHash}
	// A field that the block's fork lacks is left out, since some clients refuse a null.
	payload := map[string]any{
		"parentHash": h.ParentHash, "blockHash": b.hash, "blockNumber": hexutil.Uint64(b.number), "timestamp": hexutil.Uint64(h.Time),
		"feeRecipient": h.Coinbase, "prevRandao": h.MixDigest, "extraData": hexutil.Bytes(h.Extra),
		"stateRoot": h.Root, "receiptsRoot": h.ReceiptHash, "logsBloom": h.Bloom, "transactions": transactions,
		"gasLimit": hexutil.Uint64(h.GasLimit), "gasUsed": hexutil.Uint64(h.GasUsed), "baseFeePerGas": (*hexutil.Big)(h.BaseFee),
	}
	if root := h.WithdrawalsHash; root != nil {
		payload["withdrawals"] = append([]*types.Withdrawal{}, parts.Withdrawals...)
		if len(parts.Withdrawals) == 0 && *root != types.EmptyWithdrawalsHash { // in the OP Stack since Isthmus, it is that of a contract's storage
			payload["withdrawalsRoot"] = root
		}
	}
	if h.ExcessBlobGas != nil {
		payload["blobGasUsed"], payload["excessBlobGas"] = (*hexutil.Uint64)(h.BlobGasUsed), (*hexutil.Uint64)(h.ExcessBlobGas)
	}
	switch {
	case h.SlotNumber != nil:
		return nil, errors.New("forks after Osaka are not supported")
	case h.RequestsHash != nil:
		b.version, b.params = 4, []any{payload, blobHashes, h.ParentBeaconRoot, body[1:]}
	case h.ParentBeaconRoot != nil:
		b.version, b.params = 3, []any{payload, blobHashes, h.ParentBeaconRoot}
	default:
		b.version, b.params = 2, []any{payload}
	}
	return b, err
}

// unwrap turns a block's transactions into a payload's. A typed one is an RLP string in the first, and bare in the second.
func unwrap(items []rlp.RawValue) (transactions [][]byte, blobHashes []common.Hash, _ error) {
	transactions, blobHashes = make([][]byte, len(items)), []common.Hash{}
	for i, item := range items {
		typed, _, err := rlp.SplitString(item)
		if err != nil {
			transactions[i] = item
			continue
		}
		transactions[i] = typed
		if len(typed) > 0 && typed[0] == types.BlobTxType {
			var tx types.Transaction
			if err := tx.UnmarshalBinary(typed); err != nil {
				return nil, nil, err
			}
			blobHashes = append(blobHashes, tx.BlobHashes()...)
		}
	}
	return transactions, blobHashes, nil
}
