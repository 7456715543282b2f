package engineapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

// targetPeriod is how long a client that has a state is left to reach one block. It might never reach a target that moved with the chain.
const targetPeriod = 10 * time.Second

// pivotDepth is how far below its target geth fetches a state. On a chain that is no longer, it discards
// the state of its genesis all the same, and then takes block 1 for invalid.
const pivotDepth = 64

var errClientSyncs = errors.New("waiting for the execution client to sync from its own peers")

// syncTarget is the last block that the client has set out to fetch, until it has that.
type syncTarget struct {
	ref
	at time.Time
}

// syncOrReplay never replays while the client syncs, since that ends with its moving its own head, perhaps to a branch that has been left.
func (f *Follower) syncOrReplay(ctx context.Context, node api.Status, tip *block) error {
	head, err := f.Engine.blockAt(ctx, rpc.LatestBlockNumber)
	if err != nil {
		return err
	}
	syncs, err := f.clientSyncs(ctx)
	if err != nil {
		return err
	}
	if !syncs && (head.number > 0 || tip.number == 0) {
		err := f.replay(ctx, node, tip)
		if _, refused := errors.AsType[rpc.Error](err); refused {
			return fmt.Errorf("%w; if a reorg has gone below the state that the client fetched from its peers, delete its data so that it syncs again", err)
		} else if !errors.Is(err, api.ErrPruned) && !errors.Is(err, errTooOld) && !errors.Is(err, errNoState) {
			return err
		}
	}
	f.endEpoch()
	if !isProved(node) {
		return errors.New("the execution client is to sync, but the node has not proved that it has caught up")
	}
	if tip.number <= pivotDepth {
		return fmt.Errorf("%w, once the chain has over %d blocks", errClientSyncs, pivotDepth)
	}
	// A new client needs each head, as its peers serve only their latest states.
	if head.number == 0 || time.Since(f.named.at) >= targetPeriod {
		if err = f.Engine.execute(ctx, tip); err == nil || errors.Is(err, errNoState) {
			err = f.Engine.choose(ctx, tip.version, tip.ref, ref{})
		}
		if errors.Is(err, errNoState) {
			f.named = syncTarget{tip.ref, time.Now()}
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: it is at block %d of %d; if that lasts, check its peers and its genesis", errClientSyncs, head.number, tip.number)
}

// clientSyncs also asks the client, which may have been given its target before this follower started.
func (f *Follower) clientSyncs(ctx context.Context) (bool, error) {
	if f.named.ref != (ref{}) {
		if _, err := f.Engine.parentOf(ctx, f.named.ref); errors.Is(err, errNoBlock) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		f.named = syncTarget{}
	}
	var reply json.RawMessage
	var progress struct{ CurrentBlock, HighestBlock hexutil.Uint64 }
	err := f.Engine.call(ctx, &reply, "eth_syncing")
	_ = json.Unmarshal(reply, &progress) // or else it is false
	return progress.CurrentBlock < progress.HighestBlock, err
}
