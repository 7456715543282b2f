package engineapi

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/tessel-network/tessel/api"
)

// Epoch is a time in which the execution client announces each log once. When its head is moved back to an ancestor,
// geth announces that block's logs again, with no removal in between. So no filter or subscription of logs may outlast its epoch.
type Epoch struct {
	mark  string // ends the ids that wallets are given for such filters
	ended chan struct{}
}

func newEpoch() *Epoch { return &Epoch{fmt.Sprintf("%08x", rand.Uint32()), make(chan struct{})} }

func (e Epoch) hasEnded() bool {
	select {
	case <-e.ended:
		return true
	default:
		return false
	}
}

// Epoch returns the present one. Any goroutine may call it.
func (f *Follower) Epoch() Epoch {
	if f.epoch.Load() == nil {
		f.epoch.CompareAndSwap(nil, newEpoch())
	}
	return *f.epoch.Load()
}

// rewind moves the client's head back to the newest block that it shares with the node.
func (f *Follower) rewind(ctx context.Context) error {
	if f.at.shared == f.at.head {
		return nil
	}
	f.endEpoch()
	return f.chooseShared(ctx)
}

func (f *Follower) endEpoch() {
	f.gate.open.Store(false) // first, so that nothing joins the new epoch too soon
	if old := f.epoch.Swap(newEpoch()); old != nil {
		close(old.ended)
	}
}

const newFilterMethod = "eth_newFilter"

func (c call) usesFilter() bool { return strings.Contains(c.Method, "Filter") }

func (c call) subscribesToLogs() bool {
	return c.subscription() == "logs" || c.subscription() == "transactionReceipts"
}

// newFilter returns the client's id, with the epoch's mark.
func (p *Proxy) newFilter(ctx context.Context, c call) (id string, _ error) {
	var criteria json.RawMessage
	epoch := p.cfg.Epoch()
	if !c.decodeParams(&criteria, new(json.RawMessage)) {
		return "", api.ErrInvalidParams.With("expected a filter's criteria")
	}
	err := p.call(ctx, &id, newFilterMethod, criteria)
	return id + epoch.mark, err
}

// unmarked takes the epoch's mark off the ids of filters. With another epoch's, the client finds no such filter.
func (e Epoch) unmarked(batch []call) []call {
	for i, c := range batch {
		if id := ""; c.usesFilter() && c.decodeParams(&id, new(json.RawMessage)) {
			batch[i].Params = encode([]string{strings.TrimSuffix(id, e.mark)})
		}
	}
	return batch
}
