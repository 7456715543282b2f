package engineapi

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/chain"
)

// poolLag is how long a client's pool is given to see a new head. It does so by itself, and no call says when.
const poolLag = 100 * time.Millisecond

// headerBytes is about what a block takes beside its transactions. If it takes more, it is built again.
const headerBytes = 1 << 10

// body is a Tessel block's transactions: an Ethereum block in RLP, and then its execution requests.
type body []chain.Bytes

func itemsOf(carrier *chain.Block) (items body) {
	for item := range carrier.Body.Transactions() {
		items = append(items, item)
	}
	return items
}

// excess is how many bytes it has too many. The diff is empty.
func (b body) excess() int {
	size := chain.BodyOverheadBytes
	for _, item := range b {
		size += chain.TransactionOverheadBytes + len(item)
	}
	return size - chain.MaxPayloadBytes
}

// bodyOf fails unless the block in it has the hash that its builder gave.
func bodyOf(built *engine.ExecutionPayloadEnvelope, beaconRoot *common.Hash) (body, error) {
	payload := built.ExecutionPayload
	if payload.ExcessBlobGas == nil { // before Cancun
		beaconRoot = nil
	}
	executed, err := engine.ExecutableDataToBlock(*payload, nil, beaconRoot, built.Requests)
	if err != nil {
		return nil, fmt.Errorf("reading the execution client's block %d: %w", payload.Number, err)
	}
	encoded, err := rlp.EncodeToBytes(executed)
	items := body{encoded}
	for _, request := range built.Requests {
		items = append(items, request)
	}
	return items, err
}

// timeAt is the timestamp of the head's Ethereum block.
func (b *builder) timeAt(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, promptTimeout)
	defer cancel()
	var parent struct{ Timestamp hexutil.Uint64 }
	err := b.engine.call(ctx, &parent, "eth_getBlockByNumber", rpc.BlockNumber(b.at.number), false)
	return time.Unix(int64(parent.Timestamp), 0), err
}

// build returns a child of the head that fits in a Tessel block, and that the client has found valid.
//
// testing_buildBlockV1 answers once the block is filled. engine_getPayload gives an empty one until then, and does not say which it is.
//
// A block of removed transactions has the time at which it was due. So those follow each other at once, until they have caught up with the clock.
func (b *builder) build(ctx context.Context, due, now uint64, feeRecipient common.Address) (body, error) {
	attributes := engine.PayloadAttributes{Timestamp: min(due, now), SuggestedFeeRecipient: feeRecipient, Withdrawals: []*types.Withdrawal{}, BeaconRoot: new(common.Hash)}
	rand.Read(attributes.Random[:])
	trial := &trial{client: b.public, parent: b.at.hash, attributes: attributes}
	built, err := b.requeue.build(ctx, trial, now, chain.MaxPayloadBytes-headerBytes)
	for err == nil {
		var items body
		if items, err = bodyOf(built, attributes.BeaconRoot); err != nil {
			break
		} else if excess := items.excess(); excess <= 0 {
			return items, b.validate(ctx, items)
		} else if len(built.ExecutionPayload.Transactions) == 0 {
			return nil, fmt.Errorf("the execution client's empty block is %d bytes too large", excess)
		}
		built, err = trial.buildOf(ctx, withoutLast(built.ExecutionPayload.Transactions, items.excess()))
	}
	return nil, err
}

// withoutLast leaves out at least so many bytes. What comes before them executes as it did, and they stay kept.
func withoutLast(transactions [][]byte, bytes int) []hexutil.Bytes {
	kept := []hexutil.Bytes{}
	for _, raw := range slices.Backward(transactions) {
		if bytes <= 0 {
			kept = append(kept, raw)
		}
		bytes -= len(raw)
	}
	slices.Reverse(kept)
	return kept
}

// validate has the client execute just what followers will be given, since a signed block that they refuse would stop them all.
func (b *builder) validate(ctx context.Context, items body) error {
	next, err := decodeBlock(items)
	if err == nil {
		err = b.engine.execute(ctx, next)
	}
	if err == nil {
		b.checked = next.ref
		b.requeue.signing.Store(&next.hash)
	}
	return err
}
