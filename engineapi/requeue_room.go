package engineapi

import (
	"context"
	"math/big"

	"github.com/tessel-network/tessel/api"
)

const (
	// freeShare of the room is open to transactions that no block can take yet, which cost their senders nothing. One sender gets senderShare.
	freeShare, senderShare = 1.0 / 2, 1.0 / 8
	// Beyond freeShare the lowest tip begins at 1 wei, and doubles so often until the room is full. So nobody can afford to fill it.
	tipDoublings = 64
)

var errPoolFull = api.ErrNotLive.With("the pool is full; send the transaction again later, in the order of its nonce, or with a higher tip")

// takeRoom holds room for a transaction until it is kept or refused, so that many at once get no more than they would in turn.
// Room that is scarce goes only to one that the next blocks can take, and that they will prefer.
func (q *Requeue) takeRoom(ctx context.Context, t transaction) (release func(), _ error) {
	release, ok := q.kept.reserve(t, func(byAll, bySender float64) bool { return byAll < freeShare && bySender < senderShare })
	if ok {
		return release, nil
	}
	tip, err := q.tipOfRun(ctx, t)
	if err != nil {
		return nil, err
	}
	release, ok = q.kept.reserve(t, func(byAll, _ float64) bool {
		return byAll < freeShare || (byAll < 1 && tip.BitLen() > int((byAll-freeShare)/(1-freeShare)*tipDoublings))
	})
	if !ok {
		return nil, errPoolFull
	}
	return release, nil
}

// tipOfRun is the lowest that a transaction or any of its sender's earlier ones pays, since a high bid could wait behind a low one for nothing.
// It fails if the next blocks cannot take them all.
func (q *Requeue) tipOfRun(ctx context.Context, t transaction) (*big.Int, error) {
	next, err := q.client.nonceOf(ctx, t.sender)
	if err != nil {
		return nil, errPoolFull
	} else if t.nonce < next {
		return nil, errSpent(t, next)
	}
	baseFee, err := q.client.baseFee(ctx)
	if err != nil || t.GasFeeCapIntCmp(baseFee) < 0 {
		return nil, errPoolFull
	}
	earlier := int(min(t.nonce-next, 2*roomKiB))
	run := q.kept.runFrom(slot{t.sender, next}, baseFee, earlier)
	if len(run) < earlier {
		return nil, errPoolFull
	}
	tip, feeCap := t.GasTipCap(), t.GasFeeCap()
	for _, e := range run {
		if e.GasTipCapIntCmp(tip) < 0 {
			tip = e.GasTipCap()
		}
		if e.GasFeeCapIntCmp(feeCap) < 0 {
			feeCap = e.GasFeeCap()
		}
	}
	if feeCap.Sub(feeCap, baseFee).Cmp(tip) < 0 {
		return feeCap, nil
	}
	return tip, nil
}
