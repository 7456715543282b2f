package engineapi

import (
	"cmp"
	"context"
	"encoding/json"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	// defaultWaitMs and longestWaitMs are geth's, for eth_sendRawTransactionSync.
	defaultWaitMs, longestWaitMs = 20_000, 60_000
	// headPeriod is how often the client is asked for its head while any call waits for a receipt.
	headPeriod = 25 * time.Millisecond
	// noReceiptCode says that a transaction has been accepted, and that its receipt did not come in time (EIP-7966).
	noReceiptCode = 4
)

// awaited is an accepted transaction whose sender waits for its receipt.
type awaited struct {
	hash  common.Hash
	until time.Time
}

func newAwaited(hash common.Hash, waitMs uint64) awaited {
	return awaited{hash, time.Now().Add(time.Duration(min(cmp.Or(waitMs, defaultWaitMs), longestWaitMs)) * time.Millisecond)}
}

// awaitReceipts replaces each awaited among some answers.
func (p *Proxy) awaitReceipts(ctx context.Context, answers []*answer, held *hold) {
	for _, a := range answers {
		if a == nil {
			continue
		}
		if sent, ok := a.result.(awaited); ok {
			receipt := p.awaitReceipt(ctx, sent)
			if a.result = receipt; receipt == nil || !held.grow(len(*receipt)) {
				a.err = ethereumError{noReceiptCode, "the transaction has been accepted, but its receipt could not be given in time", sent.hash}
			}
		}
	}
}

// awaitReceipt asks at each new block, and so outlasts a restart of the client. It returns nil once the time is up.
func (p *Proxy) awaitReceipt(ctx context.Context, sent awaited) (receipt *json.RawMessage) {
	// A call whose time an earlier one of its batch has used up still gets one look.
	ctx, cancel := p.whileWaiting(ctx, max(time.Until(sent.until), checkPeriod))
	defer cancel()
	var askedAt time.Time
	for seen := uint64(0); ; sleep(ctx, headPeriod) {
		if head := p.recentHead(ctx); head != seen || time.Since(askedAt) >= checkPeriod {
			seen, askedAt = head, time.Now()
			if p.call(ctx, &receipt, "eth_getTransactionReceipt", sent.hash) == nil && receipt != nil {
				return receipt
			}
		}
		if ctx.Err() != nil || time.Now().After(sent.until) {
			return nil
		}
	}
}

// sharedHead lets all the calls that wait share their questions for the number of the client's head.
type sharedHead struct {
	askedAt atomic.Pointer[time.Time]
	number  atomic.Uint64
}

func (p *Proxy) recentHead(ctx context.Context) uint64 {
	if at := p.head.askedAt.Load(); (at == nil || time.Since(*at) >= headPeriod) && p.head.askedAt.CompareAndSwap(at, new(time.Now())) {
		var number hexutil.Uint64
		if p.call(ctx, &number, "eth_blockNumber") == nil {
			p.head.number.Store(uint64(number))
		}
	}
	return p.head.number.Load()
}
