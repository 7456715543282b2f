package main

import (
	"context"
	"encoding/hex"
	"errors"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

// gateway answers Ethereum's state queries from one Tessel node. It keeps nothing and
// executes nothing, so it refuses whenever the node does. Each exported method is
// served under its name with the prefix eth_.
type gateway struct {
	node    *client.Client
	chainID uint64
}

func (g gateway) ChainId() hexutil.Uint64 { return hexutil.Uint64(g.chainID) }

// BlockNumber reads a key and not the status, so that a node which is behind refuses.
func (g gateway) BlockNumber(ctx context.Context) (hexutil.Uint64, error) {
	number, _, err := g.get(ctx, rpc.LatestBlockNumber, accountKey(common.Address{}))
	return hexutil.Uint64(number), err
}

func (g gateway) GetBalance(ctx context.Context, address common.Address, at rpc.BlockNumber) (*hexutil.Big, error) {
	a, err := g.account(ctx, address, at)
	return (*hexutil.Big)(a.Balance), err
}

func (g gateway) GetTransactionCount(ctx context.Context, address common.Address, at rpc.BlockNumber) (hexutil.Uint64, error) {
	a, err := g.account(ctx, address, at)
	return hexutil.Uint64(a.Nonce), err
}

func (g gateway) GetCode(ctx context.Context, address common.Address, at rpc.BlockNumber) (hexutil.Bytes, error) {
	_, code, err := g.get(ctx, at, codeKey(address))
	return code, err
}

// GetStorageAt takes the slot as a string, since clients send both 0x0 and all 32 bytes.
func (g gateway) GetStorageAt(ctx context.Context, address common.Address, slot string, at rpc.BlockNumber) (common.Hash, error) {
	digits := strings.TrimPrefix(strings.ToLower(slot), "0x")
	position, err := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
	if err != nil || len(position) > common.HashLength {
		return common.Hash{}, errors.New("a storage slot is a hex number of up to 32 bytes, such as 0x0")
	}
	_, value, err := g.get(ctx, at, slotKey(address, crypto.Keccak256Hash(common.BytesToHash(position).Bytes())))
	return common.BytesToHash(value), err
}

func (g gateway) account(ctx context.Context, address common.Address, at rpc.BlockNumber) (account, error) {
	a := account{Balance: new(big.Int)}
	_, encoded, err := g.get(ctx, at, accountKey(address))
	if err == nil && encoded != nil {
		err = rlp.DecodeBytes(encoded, &a)
	}
	return a, err
}

// get reads one key, and returns the number of the Ethereum block that it read.
func (g gateway) get(ctx context.Context, at rpc.BlockNumber, key []byte) (number uint64, value []byte, err error) {
	block, values, err := g.node.Get(ctx, blockOf(at), key)
	if err != nil {
		return 0, nil, err
	}
	if block.Height < heightOf(0) {
		return 0, nil, errors.New("the node does not have Ethereum's genesis state at that block yet; try again")
	}
	return numberAt(block.Height), values[0], nil
}

func blockOf(at rpc.BlockNumber) api.BlockID {
	switch at {
	case rpc.LatestBlockNumber, rpc.PendingBlockNumber: // only the sequencer knows what is pending
		return api.Latest
	case rpc.FinalizedBlockNumber, rpc.SafeBlockNumber:
		return api.Finalized
	case rpc.EarliestBlockNumber:
		return api.AtHeight(heightOf(0))
	}
	return api.AtHeight(heightOf(uint64(at)))
}
