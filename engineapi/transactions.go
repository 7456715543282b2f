package engineapi

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/tessel-network/tessel/api"
)

const (
	sendMethod        = "eth_sendRawTransaction"
	sendAndWaitMethod = "eth_sendRawTransactionSync"

	// A transaction that nobody took is sent again after pauses that double from the first of these
	// to the second. That outlasts an election, which wallets do not wait for by themselves.
	firstPause, lastPause = 100 * time.Millisecond, 6400 * time.Millisecond

	// resendPeriod is how often the client's pool is looked at, and maxResent how much of it is sent each time.
	// That is half of what a node lets one address send.
	resendPeriod = 3 * time.Second
	maxResent    = 150
)

// sendRawTransaction puts an accepted transaction into the client's pool too, so that the sender's next nonce is right.
func (p *Proxy) sendRawTransaction(ctx context.Context, params []json.RawMessage) (common.Hash, error) {
	transaction, err := p.forward(ctx, params)
	if err != nil {
		return common.Hash{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, resendPeriod)
	defer cancel()
	_ = p.rpc.CallContext(ctx, nil, sendMethod, transaction) // only the sequencer's verdict counts
	return crypto.Keccak256Hash(transaction), nil
}

// forward has the node send the transaction that is the first parameter.
func (p *Proxy) forward(ctx context.Context, params []json.RawMessage) (transaction hexutil.Bytes, _ error) {
	if len(params) == 0 || json.Unmarshal(params[0], &transaction) != nil {
		return nil, api.ErrInvalidParams.With("expected a signed transaction in hex")
	}
	for pause := firstPause; ; pause *= 2 {
		err := p.cfg.Node.SendTransaction(ctx, transaction)
		if _, answered := errors.AsType[*api.Error](err); errors.Is(err, syscall.ECONNREFUSED) {
			err = api.ErrNotLive.With("the node is down, so the transaction was not sent")
		} else if err != nil && !answered {
			err = api.ErrOutcomeUnknown.With("the node did not answer, and may have sent the transaction")
		}
		if !errors.Is(err, api.ErrNotLive) || pause > lastPause {
			return transaction, err
		}
		sleep(ctx, pause)
	}
}

// Resend sends the transactions that linger in the client's pool again, until ctx ends. A leader that fails loses
// its pool, and a reorg drops transactions. The client still counts those, so their senders' later ones would wait for ever.
func (p *Proxy) Resend(ctx context.Context) {
	var seen map[common.Hash]bool
	var err error
	for sleep(ctx, resendPeriod); ctx.Err() == nil; sleep(ctx, resendPeriod) {
		hadFailed := err != nil
		if seen, err = p.resend(ctx, seen); err != nil && !hadFailed && ctx.Err() == nil {
			p.cfg.Log.Warn("cannot read the execution client's pool, so lost transactions are not sent again; it must serve txpool_content", "error", err)
		}
	}
}

// resend returns what is in the pool, and sends what was there the last time too. It takes senders in a random order.
func (p *Proxy) resend(ctx context.Context, before map[common.Hash]bool) (map[common.Hash]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var pool struct {
		Pending map[common.Address]map[uint64]struct{ Hash common.Hash }
	}
	if err := p.rpc.CallContext(ctx, &pool, "txpool_content"); err != nil {
		return nil, err
	}
	seen, sent := map[common.Hash]bool{}, 0
	for _, byNonce := range pool.Pending {
		for _, nonce := range slices.Sorted(maps.Keys(byNonce)) {
			hash := byNonce[nonce].Hash
			seen[hash] = true
			var transaction hexutil.Bytes
			if before[hash] && sent < maxResent && p.rpc.CallContext(ctx, &transaction, "eth_getRawTransactionByHash", hash) == nil {
				sent++
				_ = p.cfg.Node.SendTransaction(ctx, transaction) // the sequencer may well have it
			}
		}
	}
	return seen, nil
}
