package rpc

import (
	"encoding/hex"
	"strconv"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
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
