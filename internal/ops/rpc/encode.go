package rpc

import (
	"bytes"
	"context"
	"encoding/hex"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/feed"
)

// Answers and change events are nearly all that a busy node sends. They hold only
// numbers and hex, and encoding them by reflection was a sixth of an event's cost.

// answer is an api.Answer that is a jsonrpc.Appender.
type answer api.Answer

func (a *answer) AppendJSON(b []byte) []byte {
	b = strconv.AppendUint(append(b, `{"height":`...), a.Height, 10)
	b = appendHex(append(b, `,"hash":`...), a.Hash[:])
	b = appendHex(append(b, `,"stateRoot":`...), a.StateRoot[:])
	b = strconv.AppendBool(append(b, `,"stale":`...), a.Stale)
	b = appendArray(append(b, `,"values":`...), a.Values, appendHexOrNull)
	if a.Proofs != nil {
		b = appendArray(append(b, `,"proofs":`...), a.Proofs, appendHex)
	}
	return append(b, '}')
}

// changeEvent is an api.ChangeEvent that is a jsonrpc.Appender.
type changeEvent api.ChangeEvent

func (e *changeEvent) AppendJSON(b []byte) []byte {
	b = append(append(b, `{"type":"`...), e.Type...)
	b = strconv.AppendUint(append(b, `","height":`...), e.Height, 10)
	b = appendHex(append(b, `,"hash":`...), e.Hash[:])
	b = appendHex(append(b, `,"parent":`...), e.Parent[:])
	b = strconv.AppendUint(append(b, `,"finalized":{"height":`...), e.Finalized.Height, 10)
	b = appendHex(append(b, `,"hash":`...), e.Finalized.Hash[:])
	b = appendArray(append(b, `},"changes":`...), e.Changes, appendWrite)
	return append(b, '}')
}

// changeInPieces is a change event that is a jsonrpc.InPieces.
type changeInPieces struct {
	first *changeEvent // with at least one change; nil once it has been sent
	rest  *feed.Pieces
}

func (e *changeInPieces) AppendPiece(ctx context.Context, b []byte) (_ []byte, more bool, _ error) {
	const ending = "]}"
	if e.first != nil {
		b, e.first = e.first.AppendJSON(b), nil
		return b[:len(b)-len(ending)], true, nil
	}
	writes, err := e.rest.Next(ctx)
	if err != nil {
		return nil, false, err
	}
	for _, w := range writes {
		b = appendWrite(append(b, ','), w)
	}
	if e.rest.Done() {
		return append(b, ending...), false, nil
	}
	return b, true, nil
}

// wholeBlock is a jsonrpc.LargeAppender that encodes as an api.Block. Making one of
// those first would take ten times the size of a block of very small writes.
type wholeBlock chain.Block

func (w *wholeBlock) JSONBytes() int {
	const headerOverhead, transactionOverhead, writeOverhead = 512, len(`"0x",`), len(`{"key":"0x","value":null},`)
	size := headerOverhead + 2*(len(w.Header.Raw())+len(w.Header.Signature()))
	for tx := range w.Body.Transactions() {
		size += transactionOverhead + 2*len(tx)
	}
	for write := range w.Diff.Writes() {
		size += writeOverhead + 2*(len(write.Key)+len(write.Value))
	}
	return size
}

func (w *wholeBlock) AppendJSON(b []byte) []byte {
	header, _ := json.Marshal(api.HeaderOf(w.Header)) // numbers and hex always encode
	b = append(append(append(b, `{"header":`...), header...), `,"transactions":[`...)
	for tx := range w.Body.Transactions() {
		b = append(appendHex(b, tx), ',')
	}
	b = append(bytes.TrimSuffix(b, []byte(",")), `],"diff":[`...)
	for write := range w.Diff.Writes() {
		b = append(appendWrite(b, api.Write{Key: write.Key, Value: api.OrNull(write.Value)}), ',')
	}
	return append(bytes.TrimSuffix(b, []byte(",")), "]}"...)
}

func appendWrite(b []byte, w api.Write) []byte {
	b = appendHex(append(b, `{"key":`...), w.Key)
	b = appendHexOrNull(append(b, `,"value":`...), w.Value)
	return append(b, '}')
}

func appendArray[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = append(b, '[')
	for i, item := range items {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendItem(b, item)
	}
	return append(b, ']')
}

func appendHexOrNull(b []byte, value *chain.Bytes) []byte {
	if value == nil {
		return append(b, "null"...)
	}
	return appendHex(b, *value)
}

func appendHex(b []byte, value chain.Bytes) []byte {
	return append(hex.AppendEncode(append(b, `"0x`...), value), '"')
}
