package engineapi

import (
	"context"
	"encoding/json"
	"errors"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

const (
	sendMethod        = "eth_sendRawTransaction"
	sendAndWaitMethod = "eth_sendRawTransactionSync"
	nonceMethod       = "eth_getTransactionCount"

	rawTransactionMethod = "eth_getRawTransactionByHash"

	// A transaction that nobody took is sent again until leaderWait after its message arrived, with pauses that
	// double from firstPause to longestPause. That outlasts an election, which wallets do not wait for by themselves.
	leaderWait               = 13 * time.Second
	firstPause, longestPause = 100 * time.Millisecond, 1600 * time.Millisecond

	// maxUnawaited is how many transactions may be on their way to a hung client after their wallets have had an answer. Any more wait.
	maxUnawaited = 64
)

var (
	errTooLate    = api.ErrLimit.With("earlier calls have taken too long, and this transaction was not sent")
	errRecovering = api.ErrLimit.With("the sender's earlier transactions are being sent again; this one was not sent, so send it later")
)

// callersKey is for the addresses that a wallet's call has come from, as in X-Forwarded-For.
type callersKey struct{}

// send returns a transaction's hash, or an awaited if the call wants its receipt. It fails only if the
// sequencer has not accepted the transaction, or with api.ErrOutcomeUnknown: nothing that the client says counts.
func (p *Proxy) send(ctx context.Context, c call, arrived time.Time) (any, error) {
	var raw hexutil.Bytes
	var waitMs uint64
	waits := c.Method == sendAndWaitMethod
	var second any = new(json.RawMessage) // which is ignored
	if waits {
		second = &waitMs
	}
	if !c.decodeParams(&raw, second) {
		return nil, api.ErrInvalidParams.With("expected a signed transaction in hex, and for %s perhaps a number of milliseconds", sendAndWaitMethod)
	} else if err := (api.Transaction{Transaction: []byte(raw)}).Check(); err != nil {
		return nil, err
	} else if waits && p.isCatchingUp() {
		return nil, errCatchingUp
	}
	callers, _ := ctx.Value(callersKey{}).(string)
	t := &transaction{raw: raw, hash: crypto.Keccak256Hash(raw), callers: callers}
	known := t.decode()
	if err := p.forward(ctx, t, arrived); err != nil {
		return nil, err
	}
	if known { // Resend finds any other type of transaction in the client's pool
		p.ledger.keep(t)
	}
	// Those that have queued behind a call on which the client hung do not each wait for it again.
	if hung := p.poolHungAt.Load(); !known || hung == nil || hung.Before(arrived) {
		if err := p.putInPool(ctx, t); errors.Is(err, context.DeadlineExceeded) { // after any failure, Resend tries again
			p.poolHungAt.Store(new(time.Now()))
		}
	} else {
		// The client takes it when it resumes, even if this run has ended by then.
		p.unawaited.Go(func() error { return p.putInPool(context.WithoutCancel(ctx), t) })
	}
	if waits {
		return newAwaited(t.hash, waitMs), nil
	}
	return t.hash, nil
}

// forward has the node send a new transaction.
func (p *Proxy) forward(ctx context.Context, t *transaction, arrived time.Time) error {
	if time.Since(arrived) > callTimeout {
		return errTooLate
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		var err error = errRecovering
		if _, recovering := p.recovering.Load(t.sender); !recovering {
			if err = p.sendOnce(ctx, t.raw, t.callers); !errors.Is(err, api.ErrNotLive) {
				return err
			}
		}
		left := leaderWait - time.Since(arrived)
		if sleep(ctx, min(pause, left)); left <= 0 || ctx.Err() != nil {
			return err
		}
	}
}

// sendOnce counts against the limits of some callers, or with none against the proxy's own.
func (p *Proxy) sendOnce(ctx context.Context, raw []byte, callers string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if callers != "" {
		ctx = client.OnBehalfOf(ctx, callers)
	}
	err := p.cfg.Node.SendTransaction(ctx, raw)
	if _, answered := errors.AsType[*api.Error](err); errors.Is(err, syscall.ECONNREFUSED) {
		return api.ErrNotLive.With("the node is down, so the transaction was not sent")
	} else if err != nil && !answered {
		return api.ErrOutcomeUnknown.With("the node did not answer, and may have sent the transaction")
	}
	return err
}

// putInPool lets wallets see an accepted transaction in the client.
func (p *Proxy) putInPool(ctx context.Context, t *transaction) error {
	ctx, cancel := context.WithTimeout(ctx, resendPeriod)
	defer cancel()
	return p.rpc.CallContext(ctx, nil, sendMethod, t.raw)
}

// pendingNonce also counts the accepted transactions that the client's pool lacks, as when that is full or has restarted.
func (p *Proxy) pendingNonce(ctx context.Context, account common.Address) (nonce hexutil.Uint64, _ error) {
	if p.isCatchingUp() {
		return 0, errCatchingUp
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := p.rpc.CallContext(ctx, &nonce, nonceMethod, account, rpc.PendingBlockNumber); err != nil {
		return 0, err
	}
	// The ledger must have what any reorg so far has removed. The second check waits for one that is under way.
	if !p.reclaimer.retired.Load() && p.isCatchingUp() {
		return 0, errCatchingUp
	}
	if finished, err := p.reclaimer.run(ctx, false); !finished {
		return 0, errCatchingUp
	} else if err != nil {
		p.warnOfLoss(err)
	}
	nonce, err := p.discountCancelled(ctx, account, nonce)
	if err != nil {
		return 0, err
	}
	return hexutil.Uint64(p.ledger.firstFreeNonce(account, uint64(nonce))), nil
}
