package engineapi

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

const (
	logsMethod = "eth_getLogs"
	// maxScanned is the longest range that is searched block by block, which takes about a second.
	maxScanned  = 10_000
	indexAdvice = "geth's index of logs can leave a block out, so its operator should start it with --history.logs.disable"
)

var errFilterLogs = api.ErrNoMethod.With("use %s; %s", logsMethod, indexAdvice)

// hasFaultyIndex is true of a geth that keeps an index of logs. While that takes in a new block, a search can lose all logs of an old one.
func (p *Proxy) hasFaultyIndex(ctx context.Context) (bool, error) {
	var version string
	var offers struct{ Logs struct{ Disabled bool } }
	if err := p.ask(ctx, &offers, "eth_capabilities"); err != nil && !isRefusal(err) {
		return false, err
	} else if err != nil || offers.Logs.Disabled {
		return false, nil
	}
	err := p.ask(ctx, &version, "web3_clientVersion")
	if isRefusal(err) {
		return true, nil
	}
	return strings.HasPrefix(strings.ToLower(version), "geth"), err
}

func (p *Proxy) mayHaveFaultyIndex() bool {
	w := p.witness.Load()
	return w == nil || w.hasFaultyIndex
}

func (c call) searchesLogs() bool { return c.Method == logsMethod || c.Method == filterLogsMethod }

// avoidIndex answers a search of logs if the client would use a faulty index for it, and otherwise returns nil.
func (p *Proxy) avoidIndex(ctx context.Context, c call, held *hold) *answer {
	err := p.checkClient(ctx) // which finds a client that has restarted
	w := p.witness.Load()
	var criteria map[string]json.RawMessage
	span := struct {
		BlockHash          *common.Hash
		FromBlock, ToBlock *rpc.BlockNumber
	}{}
	switch {
	case err != nil:
		return &answer{err: err}
	case w == nil:
		return &answer{err: errCatchingUp}
	case !w.hasFaultyIndex:
		return nil
	case c.Method == filterLogsMethod:
		return &answer{err: errFilterLogs}
	case !c.decodeParams(&criteria, new(json.RawMessage)) || !c.decodeParams(&span, new(json.RawMessage)) || criteria == nil || span.BlockHash != nil:
		return nil // which the client refuses, or answers without its index
	}
	maps.DeleteFunc(criteria, func(name string, _ json.RawMessage) bool {
		return !strings.EqualFold(name, "address") && !strings.EqualFold(name, "topics")
	})
	first, err := p.headerAt(ctx, span.FromBlock)
	if err != nil {
		return &answer{err: err}
	}
	last := first
	if latest := new(rpc.LatestBlockNumber); *cmp.Or(span.FromBlock, latest) != *cmp.Or(span.ToBlock, latest) { // or else the tag could move in between
		last, err = p.headerAt(ctx, span.ToBlock)
	}
	switch {
	case err != nil:
		return &answer{err: err}
	case first == nil || last == nil:
		return &answer{err: api.ErrInvalidParams.With("block range extends beyond current head block")}
	case first.Number > last.Number:
		return &answer{err: api.ErrInvalidParams.With("invalid block range params")}
	case last.Number-first.Number >= maxScanned:
		return &answer{err: api.ErrLimit.With("a range has at most %d blocks here; %s", maxScanned, indexAdvice)}
	}
	logs, err := p.scanLogs(ctx, uint64(first.Number), *last, criteria, held)
	return &answer{logs, err}
}

type scannedHeader struct {
	Number           hexutil.Uint64
	Hash, ParentHash common.Hash
	LogsBloom        types.Bloom
}

const headerMethod = "eth_getHeaderByNumber"

// headerAt takes nil for the latest block.
func (p *Proxy) headerAt(ctx context.Context, at *rpc.BlockNumber) (header *scannedHeader, _ error) {
	if at == nil {
		at = new(rpc.LatestBlockNumber)
	} else if *at == rpc.PendingBlockNumber {
		return nil, api.ErrInvalidParams.With("pending logs are not supported")
	}
	err := p.call(ctx, &header, headerMethod, *at)
	return header, err
}

// scanLogs asks for each block's logs by its hash, from the last down, so that all are of one branch.
func (p *Proxy) scanLogs(ctx context.Context, from uint64, last scannedHeader, criteria map[string]json.RawMessage, held *hold) ([]json.RawMessage, error) {
	var byBlock [][]json.RawMessage
	perBatch := uint64(min(max(1, 1<<20/(1+len(encode(criteria)))), 256))
	for next, want := uint64(last.Number)+1, last.Hash; next > from; next -= min(perBatch, next-from) {
		var headers, searches []call
		for number := range min(perBatch, next-from) {
			headers = append(headers, newCall(headerMethod, hexutil.Uint64(next-1-number)))
		}
		err := eachReply(ctx, p, headers, func(header scannedHeader) error {
			if header.Hash != want {
				return errCatchingUp
			} else if want, criteria["blockHash"] = header.ParentHash, encode(header.Hash); header.LogsBloom != (types.Bloom{}) {
				searches = append(searches, newCall(logsMethod, criteria))
			}
			return nil
		})
		if err == nil {
			err = eachReply(ctx, p, searches, func(logs []json.RawMessage) error {
				for _, log := range logs {
					if !held.grow(len(log)) {
						return api.ErrLimit.With("the range has too many logs; %s", indexAdvice)
					}
				}
				byBlock = append(byBlock, logs)
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(byBlock)
	return append([]json.RawMessage{}, slices.Concat(byBlock...)...), nil
}

func eachReply[Result any](ctx context.Context, p *Proxy, batch []call, take func(Result) error) error {
	r, err := p.relay(ctx, batch...)
	defer r.close()
	for i := 0; i < len(batch) && err == nil; i++ {
		var result Result
		if err = r.decodeNext(&result); err == nil {
			err = take(result)
		}
	}
	return err
}
