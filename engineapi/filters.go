package engineapi

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	newFilterMethod, newBlockFilterMethod = "eth_newFilter", "eth_newBlockFilter"
	pollMethod, filterLogsMethod          = "eth_getFilterChanges", "eth_getFilterLogs"
	// maxFilters is how many are remembered. The one that was used longest ago is forgotten first.
	maxFilters = 1 << 18
)

// errNoFilter has geth's words, on which wallets make their filter again.
var errNoFilter = ethereumError{Code: -32000, Message: "filter not found"}

// filters are those that have given their wallets every change, and each once. No other is polled.
// One of logs lasts for its epoch, and one of blocks has the zero epoch, which never ends.
type filters struct{ epochs *lru.Cache[string, Epoch] }

func newFilters() filters { return filters{lru.NewCache[string, Epoch](maxFilters)} }

func (c call) makesFilter() bool {
	return c.Method == newFilterMethod || c.Method == newBlockFilterMethod
}

func (c call) readsFilter() bool { return c.Method == pollMethod || c.Method == filterLogsMethod }

// filterID is empty for parameters that the client will refuse.
func (c call) filterID() (id string) {
	_ = json.Unmarshal(c.Params, &[...]any{&id})
	return id
}

// lack reports whether a call reads a filter that has ended.
func (f filters) lack(c call) bool {
	if !c.readsFilter() || c.filterID() == "" {
		return false
	}
	epoch, ok := f.epochs.Get(c.filterID())
	return !ok || epoch.hasEnded()
}

// end is for calls that the client may have carried out, and whose replies no wallet gets.
func (f filters) end(calls ...call) {
	for _, c := range calls {
		if c.Method == pollMethod {
			f.epochs.Remove(c.filterID())
		}
	}
}

func (p *Proxy) newFilter(ctx context.Context, c call) (id string, _ error) {
	var epoch Epoch
	if c.Method == newFilterMethod {
		epoch = p.cfg.Epoch()
	}
	err := p.callAs(ctx, &id, call{Version: c.Version, ID: ownID, Method: c.Method, Params: c.Params})
	if err == nil {
		p.filters.epochs.Add(id, epoch)
	}
	return id, err
}
