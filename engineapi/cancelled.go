package engineapi

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rpc"
)

// maxCancelled is for how many slots the ledger remembers cancelled transactions. That takes about 3 MiB, and at most 12.
const maxCancelled = 1 << 14

// cancel notes transactions whose nonce another has spent in a block. After a deep reorg geth puts
// such a one back into its pool by itself, so from now on only a wallet or a later block can give it to the ledger.
func (l *ledger) cancel(versions []*transaction) {
	for _, v := range versions {
		if l.cancelled == nil {
			l.cancelled = new(lru.NewBasicLRU[slot, []common.Hash](maxCancelled))
		}
		if hashes, _ := l.cancelled.Get(v.slot); !slices.Contains(hashes, v.hash) {
			l.cancelled.Add(v.slot, append(keepLast(hashes, maxReplaced), v.hash))
		}
	}
}

// reinstate takes a transaction of a removed block if some version of it has been cancelled, and no later branch
// has had another. A cancelled one stays on the list, so it is barred again once another takes its place.
// The result says that the ledger has no other use for it.
func (l *ledger) reinstate(t *transaction) bool {
	hashes := l.cancelledAt(t.slot)
	if len(hashes) == 0 {
		return false
	}
	wasCancelled := slices.Contains(hashes, t.hash)
	l.mu.Lock()
	old := l.slots[t.slot]
	wins := old == nil || (old.branch < t.branch && (wasCancelled || old.hash == t.hash || old.branch != 0))
	if wins && old != nil && old.branch != 0 && old.hash != t.hash {
		l.cancel(old.versions())
	}
	l.mu.Unlock()
	if wins {
		l.keep(t)
	}
	return wins || wasCancelled
}

func (l *ledger) hasCancelled() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cancelled != nil
}

// sought returns the cancelled hashes, of which a removed block must have one to be worth reading. It is nil while
// a reinstated transaction waits, since a version of any hash may overrule that. It may be called only if hasCancelled.
func (l *ledger) sought() map[common.Hash]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[common.Hash]bool{}
	for _, s := range l.cancelled.Keys() {
		if t := l.slots[s]; t != nil && t.branch != 0 && t.spentBy == 0 {
			return nil
		}
		hashes, _ := l.cancelled.Peek(s)
		for _, hash := range hashes {
			all[hash] = true
		}
	}
	return all
}

func (l *ledger) cancelledAt(s slot) (hashes []common.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cancelled != nil {
		hashes, _ = l.cancelled.Get(s)
	}
	return hashes
}

func (l *ledger) isCancelled(t *transaction) bool {
	return slices.Contains(l.cancelledAt(t.slot), t.hash)
}

// discountCancelled lowers the client's pending nonce to that of the first cancelled transaction in its pool.
// Nobody sends that one, so any later nonce would wait for ever.
func (p *Proxy) discountCancelled(ctx context.Context, account common.Address, pending hexutil.Uint64) (hexutil.Uint64, error) {
	if !p.ledger.hasCancelled() {
		return pending, nil
	}
	var nonce hexutil.Uint64
	if err := p.rpc.CallContext(ctx, &nonce, nonceMethod, account, rpc.LatestBlockNumber); err != nil {
		return 0, err
	}
	for ; nonce < pending; nonce++ {
		s := slot{account, uint64(nonce)}
		if t := p.ledger.at(s); t != nil && !t.unwanted.Load() {
			continue
		}
		for _, hash := range p.ledger.cancelledAt(s) {
			var raw *hexutil.Bytes
			if err := p.rpc.CallContext(ctx, &raw, rawTransactionMethod, hash); err != nil || (raw != nil && len(*raw) > 0) {
				return nonce, err
			}
		}
	}
	return pending, nil
}
