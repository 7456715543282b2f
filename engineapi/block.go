package engineapi

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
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
	// version is that of the engine_newPayload which takes params.
	version int
	params  []any
}

func fetchBlock(ctx context.Context, node *client.Client, at api.BlockID) (*block, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var carrier struct { // api.Block, without the cost of decoding its diff
		Header       api.Tip       `json:"header"`
		Transactions []chain.Bytes `json:"transactions"`
	}
	err := node.Call(ctx, "tessel_getBlock", map[string]any{"block": at}, &carrier)
	if errors.Is(err, api.ErrPruned) {
		return nil, fmt.Errorf("the execution client needs block %s, which the node lacks; use a node with more --history and, on a moved chain, with --snapshot of the first state, or start the client from a newer copy of its data: %w", at, err)
	} else if err != nil {
		return nil, fmt.Errorf("asking the node for block %s: %w", at, markSilence(err))
	}
	b, err := decodeBlock(carrier.Transactions)
	if err != nil {
		return nil, fmt.Errorf("block %s does not carry an Ethereum block (is the node this rollup's?): %w", carrier.Header.Ref(), err)
	}
	b.carrier = carrier.Header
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
	payload := engine.BlockToExecutableData(types.NewBlockWithHeader(h), nil, nil, nil).ExecutionPayload
	transactions, blobHashes, err := unwrap(parts.Transactions)
	payload.Transactions, payload.Withdrawals = transactions, parts.Withdrawals

	b := &block{ref: ref{payload.Number, payload.BlockHash}, parent: h.ParentHash}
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
