package main

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/chain"
)

// Tessel's block 0 is always empty, and Ethereum's holds the first balances. So
// Tessel's block n+1 carries Ethereum's block n.
func heightOf(number uint64) uint64 { return number + 1 }
func numberAt(height uint64) uint64 { return height - 1 }

// accountKey holds an account in RLP.
func accountKey(address common.Address) []byte { return slices.Concat([]byte("a"), address[:]) }

// codeKey holds an account's code, if it has any.
func codeKey(address common.Address) []byte { return slices.Concat([]byte("c"), address[:]) }

// slotKey holds a storage slot without its leading zeros, unless it is zero. It
// takes the slot's Keccak hash, which is all that go-ethereum reports before Cancun.
func slotKey(address common.Address, slotHash common.Hash) []byte {
	return slices.Concat([]byte("s"), address[:], slotHash[:])
}

type account struct {
	Nonce   uint64
	Balance *big.Int
}

// writesOf turns what a block changed into a diff. The update does not say whether
// it names slots by their hashes, so the caller must.
func writesOf(update *tracing.StateUpdate, slotsAreHashed bool) ([]chain.Write, error) {
	var writes []chain.Write
	write := func(key, value []byte) {
		if len(value) == 0 {
			value = nil // which deletes the key
		}
		writes = append(writes, chain.Write{Key: key, Value: value})
	}
	for address, change := range update.AccountChanges {
		encoded, err := encodeAccount(change.New)
		if err != nil {
			return nil, err
		}
		write(accountKey(address), encoded)

		// Code that goes with a deleted account is not among the changes of code.
		if hasCode(change.Prev) && !hasCode(change.New) {
			write(codeKey(address), nil)
		} else if code := update.CodeChanges[address]; code != nil && hasCode(change.New) {
			write(codeKey(address), code.New.Code)
		}
	}
	for address, slots := range update.StorageChanges {
		for slot, change := range slots {
			if !slotsAreHashed {
				slot = crypto.Keccak256Hash(slot[:])
			}
			write(slotKey(address, slot), common.TrimLeftZeroes(change.New[:]))
		}
	}
	// The update is made of maps. Sorted, the same block always gives the same diff.
	slices.SortFunc(writes, func(a, b chain.Write) int { return slices.Compare(a.Key, b.Key) })
	return writes, nil
}

// encodeAccount returns nil for an account that does not exist.
func encodeAccount(a *types.StateAccount) ([]byte, error) {
	if a == nil {
		return nil, nil
	}
	return rlp.EncodeToBytes(account{a.Nonce, a.Balance.ToBig()})
}

func hasCode(a *types.StateAccount) bool {
	return a != nil && common.BytesToHash(a.CodeHash) != types.EmptyCodeHash
}
