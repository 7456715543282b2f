package engineapi

import (
	"context"
	"math/big"
	"slices"

	"github.com/tessel-network/tessel/api"
)

const (
	// freeShare of the room is open to transactions that no block can take yet, which cost their senders nothing. One sender gets senderShare.
	freeShare, senderShare = 1.0 / 2, 1.0 / 8
	// Beyond freeShare the lowest tip begins at 1 wei, and doubles so often until the room is full. So nobody can afford to fill it.
	tipDoublings = 64
	// smallBytes is the size up to which a replacement needs no room.
	smallBytes = 1 << 10
)

var errPoolFull = api.ErrNotLive.With("the pool is full; send the transaction again later, in the order of its nonce, or with a higher tip")

// checkRoom fails unless a transaction can be kept. Room that is scarce goes only to one that the next blocks can take,
// and that they will prefer. That includes its sender's earlier ones, or a high bid could wait behind a low one for nothing.
func (q *Requeue) checkRoom(ctx context.Context, t transaction) error {
	byAll, bySender := q.kept.used(t.sender)
	if old := q.kept.at(t.slot); old != nil && len(t.raw) <= max(len(old.raw), smallBytes) {
		return nil
	} else if byAll < freeShare && bySender < senderShare {
		return nil
	} else if byAll >= 1 {
		return errPoolFull
	}
	next, err := q.client.nonceOf(ctx, t.sender)
	if err != nil {
		return errPoolFull
	} else if t.nonce < next {
		return nil // the client refuses it
	}
	baseFee, err := q.client.baseFee(ctx)
	if err != nil {
		return errPoolFull
	}
	tip := new(big.Int)
	if byAll >= freeShare {
		tip.Lsh(big.NewInt(1), uint((byAll-freeShare)/(1-freeShare)*tipDoublings))
	}
	price, earlier := new(big.Int).Add(baseFee, tip), int(min(t.nonce-next, maxKeptCount))
	run := q.kept.runFrom(slot{t.sender, next}, price, earlier)
	tipsLess := func(e *keptEntry) bool { return e.GasTipCapIntCmp(tip) < 0 }
	if t.GasFeeCapIntCmp(price) < 0 || t.GasTipCapIntCmp(tip) < 0 || len(run) < earlier || slices.ContainsFunc(run, tipsLess) {
		return errPoolFull
	}
	return nil
}
