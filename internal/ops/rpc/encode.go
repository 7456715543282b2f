package rpc

import (
	"context"
	"encoding/hex"
	"strconv"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/stages"
)

// Answers and change events are nearly all that a busy node sends. They hold only
// numbers and hex, and encoding them by reflection was a sixth of an event's cost.

// position is how far a jsonrpc.InPieces has come.
type position[T any] struct{ at, end T }

// begin returns the end of a new piece, which is yet to be moved on.
func (p *position[T]) begin() *T {
	p.end = p.at
	return &p.end
}

func (p *position[T]) Advance() { p.at = p.end }

// answer is a jsonrpc.InPieces that encodes as an api.Answer. Its position counts values, and then proofs.
type answer struct {
	position[int]
	stages.Answer
}

func (a *answer) Piece(context.Context) (jsonrpc.Piece, error) { return a.appendPiece, nil }

func (a *answer) appendPiece(b []byte) (_ []byte, more int) {
	i, full := a.begin(), len(b)+jsonrpc.PieceBytes
	if *i == 0 {
		hash := a.Header.Hash()
		b = strconv.AppendUint(append(b, `{"height":`...), a.Header.Height, 10)
		b = appendHex(append(b, `,"hash":`...), hash[:])
		b = appendHex(append(b, `,"stateRoot":`...), a.Header.StateRoot[:])
		b = append(strconv.AppendBool(append(b, `,"stale":`...), a.Stale), `,"values":[`...)
	}
	for values := len(a.Values); *i < values+len(a.Proofs); *i++ {
		switch {
		case len(b) >= full:
			return b, 1 + 2*(totalBytes(a.Values[min(*i, values):])+totalBytes(a.Proofs[max(*i-values, 0):]))
		case *i < values:
			b = appendHexOrNull(appendComma(b, *i), a.Values[*i])
		case *i == values:
			b = appendHex(append(b, `],"proofs":[`...), a.Proofs[0])
		default:
			b = appendHex(append(b, ','), a.Proofs[*i-values])
		}
	}
	return append(b, "]}"...), 0
}

// changeEvent is a jsonrpc.InPieces that encodes as an api.ChangeEvent. Its position counts changes.
type changeEvent struct {
	position[int]
	*api.ChangeEvent
	from func(ctx context.Context, done int) (_ []api.Write, last bool, _ error) // see feed.Event
}

func (e *changeEvent) Piece(ctx context.Context) (jsonrpc.Piece, error) {
	writes, last, err := e.from(ctx, e.at)
	return func(b []byte) ([]byte, int) {
		i, full := e.begin(), len(b)+jsonrpc.PieceBytes
		if *i == 0 {
			b = e.appendOpening(b)
		}
		more := 0
		for _, w := range writes {
			var value []byte
			if w.Value != nil {
				value = *w.Value
			}
			if len(b) >= full {
				more += len(`{"key":"0x","value":null}`) + 2*(len(w.Key)+len(value))
				continue
			}
			b = appendWrite(appendComma(b, *i), w.Key, value)
			*i++
		}
		if last && more == 0 {
			return append(b, "]}"...), 0
		}
		return b, 1 + more
	}, err
}

func (e *changeEvent) appendOpening(b []byte) []byte {
	b = append(append(b, `{"type":"`...), e.Type...)
	b = strconv.AppendUint(append(b, `","height":`...), e.Height, 10)
	b = appendHex(append(b, `,"hash":`...), e.Hash[:])
	b = appendHex(append(b, `,"parent":`...), e.Parent[:])
	b = strconv.AppendUint(append(b, `,"finalized":{"height":`...), e.Finalized.Height, 10)
	b = appendHex(append(b, `,"hash":`...), e.Finalized.Hash[:])
	return append(b, `},"changes":[`...)
}

func appendComma(b []byte, itemsBefore int) []byte {
	if itemsBefore == 0 {
		return b
	}
	return append(b, ',')
}

func appendWrite(b, key, value []byte) []byte {
	b = appendHex(append(b, `{"key":`...), key)
	b = appendHexOrNull(append(b, `,"value":`...), value)
	return append(b, '}')
}

func appendHexOrNull(b, value []byte) []byte {
	if len(value) == 0 {
		return append(b, "null"...)
	}
	return appendHex(b, value)
}

func appendHex(b, value []byte) []byte {
	return append(hex.AppendEncode(append(b, `"0x`...), value), '"')
}

func totalBytes(list [][]byte) (total int) {
	for _, b := range list {
		total += len(b)
	}
	return total
}
