// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSocket to callers who
// may be hostile. It knows nothing of Tessel's methods.
//
// It limits what a caller costs, not what it sends. All work for callers, from
// parsing a header to encoding a reply, is done by a few workers, which a scheduler
// shares fairly between addresses by the time that they really take. A callerTable
// shares connections. Memory is reserved from a pool before the work, and large results
// are made InPieces, so that they need none. The most that any number of callers gain is
// one core more than Config.Workers, budgetBytes, and MaxConnections idle connections.
package jsonrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
)

// Method answers a call, and must not keep params. An error that is not an *api.Error counts as internal.
type Method func(ctx context.Context, params jsontext.Value) (any, error)

// Methods are found by name.
type Methods map[string]Method

// None is the parameters of a method that takes none.
type None struct{}

// Typed makes a Method of a function whose parameters are a struct's fields.
// A name that the struct lacks is an error, so a typo never goes unnoticed.
func Typed[P, R any](f func(context.Context, P) (R, error)) Method {
	return func(ctx context.Context, raw jsontext.Value) (any, error) {
		var params P
		if raw.Kind() == '{' {
			if err := json.Unmarshal(raw, &params, json.RejectUnknownMembers(true)); err != nil {
				return nil, api.ErrInvalidParams.With("%s", explain(err))
			}
		} else if rest := bytes.Trim(raw, "[] \t\r\n"); len(rest) > 0 && raw.Kind() != 'n' {
			return nil, api.ErrInvalidParams.With("give them by name, in an object")
		}
		return f(ctx, params)
	}
}

// explain rewords a decoding error for someone who has never seen our Go types.
func explain(err error) string {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return fmt.Sprintf("%.200s", err)
	}
	where := strings.TrimPrefix(string(semantic.JSONPointer), "/")
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Sprintf("unknown name %.80q", where)
	case semantic.Err != nil:
		return fmt.Sprintf("%.80s: %.200s", where, semantic.Err)
	}
	return fmt.Sprintf("%.80s has the wrong type", where)
}

type request struct {
	Version string         `json:"jsonrpc"`
	ID      jsontext.Value `json:"id"`
	Method  string         `json:"method"`
	Params  span           `json:"params"`
}

// span is where a value lies in its message. Decoding one copies nothing.
type span struct{ start, end int64 }

func (s *span) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	s.end = decoder.InputOffset()
	s.start = s.end - int64(len(value))
	return err
}

func (s span) of(message []byte) jsontext.Value { return message[s.start:s.end] }

// answer writes the reply to one request, or nothing if it needs none. The caller sends the end of it.
func (s *Server) answer(ctx context.Context, out *message, request jsontext.Value, all *outcome) {
	var calls []jsontext.Value
	err := s.checkShape(ctx, request)
	if err == nil && request.Kind() == '[' {
		calls, err = splitBatch(request)
	}
	switch {
	case err != nil:
		writeError(out.unsent, nil, err)
	case calls == nil:
		s.answerOne(ctx, out, "", request, true, all)
	default:
		s.answerBatch(ctx, out, calls, all)
	}
}

func (s *Server) answerBatch(ctx context.Context, out *message, calls []jsontext.Value, all *outcome) {
	separator := "["
	for i := 0; i < len(calls) && out.broken == nil; i++ {
		s.answerOne(ctx, out, separator, calls[i], i == 0, all)
		out.endCall(ctx)
		if out.length() > 0 {
			separator = ","
		}
	}
	if out.length() > 0 {
		out.unsent.WriteByte(']')
	}
}

// refuseEach writes the reply to a request all of whose calls fail in the same way.
func refuseEach(out *bytes.Buffer, request jsontext.Value, why error) {
	if nestsTooDeep(request) {
		writeError(out, nil, why)
		return
	}
	refuse := func(separator string, text jsontext.Value) {
		if call, err := parseCall(text); err != nil || call.ID != nil {
			out.WriteString(separator)
			writeError(out, call.ID, cmp.Or(err, why))
		}
	}
	if request.Kind() != '[' {
		refuse("", request)
		return
	}
	calls, err := splitBatch(request)
	if err != nil {
		writeError(out, nil, err)
		return
	}
	separator := "["
	for _, text := range calls {
		if refuse(separator, text); out.Len() > 0 {
			separator = ","
		}
	}
	if out.Len() > 0 {
		out.WriteByte(']')
	}
}

// checkShape bounds the time and the stack that decoding a message will take.
func (s *Server) checkShape(ctx context.Context, message []byte) error {
	if s.limited && bytes.Count(message, []byte(",")) > maxValues {
		return api.ErrLimit.With("a request holds at most %d values", maxValues)
	}
	if len(message) > heavyRequestBytes {
		err := Heavy(ctx)
		if err != nil {
			return err
		}
	}
	if nestsTooDeep(message) {
		return api.ErrLimit.With("a request nests at most %d levels deep", maxDepth)
	}
	return nil
}

// nestsTooDeep needs to be right only up to a message's first error, where the decoder stops.
func nestsTooDeep(message []byte) bool {
	if bytes.Count(message, []byte("["))+bytes.Count(message, []byte("{")) <= maxDepth {
		return false
	}
	depth, quoted := 0, false
	for i := 0; i < len(message) && depth <= maxDepth; i++ {
		switch c := message[i]; {
		case quoted && c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '[' || c == '{':
			depth++
		case c == ']' || c == '}':
			depth--
		}
	}
	return depth > maxDepth
}

func splitBatch(message jsontext.Value) (calls []jsontext.Value, err error) {
	if !message.IsValid() {
		return nil, api.ErrParse
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(message))
	_, err = decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		if len(calls) == MaxBatchCalls {
			return nil, api.ErrLimit.With("a batch holds at most %d calls", MaxBatchCalls)
		}
		var call span
		err = call.UnmarshalJSONFrom(decoder)
		calls = append(calls, call.of(message))
	}
	if len(calls) == 0 {
		return nil, api.ErrInvalidRequest.With("the batch is empty")
	}
	return calls, err
}

// parseCall returns the id too if only the rest is wrong.
func parseCall(text jsontext.Value) (call request, _ error) {
	if err := json.Unmarshal(text, &call); err != nil && text.IsValid() {
		return request{}, api.ErrInvalidRequest
	} else if err != nil {
		return request{}, api.ErrParse
	}
	if (call.ID != nil && !strings.ContainsRune(`"0n`, rune(call.ID.Kind()))) || len(call.ID) > maxIDBytes {
		return request{}, api.ErrInvalidRequest.With("an id is a number or a short string")
	}
	if call.Version != "2.0" || call.Method == "" {
		return call, api.ErrInvalidRequest.With(`it needs "jsonrpc":"2.0" and a method`)
	}
	return call, nil
}

// answerOne writes a separator and a reply, unless the call needs none.
func (s *Server) answerOne(ctx context.Context, out *message, separator string, text jsontext.Value, first bool, all *outcome) {
	call, err := parseCall(text)
	if err != nil {
		out.unsent.WriteString(separator)
		writeError(out.unsent, call.ID, err)
		return
	}
	var result any
	calls := cmp.Or(out.calls, ctx)
	method, unrepeatable := s.methods[call.Method], slices.Contains(s.unrepeatable, call.Method)
	switch {
	case method == nil:
		err = api.ErrNoMethod.With("%.80q", call.Method)
	case out.length() > maxReplyBytes:
		err = api.ErrLimit.With("the batch's reply is too large; send fewer calls")
	case unrepeatable && all.sentElsewhere:
		err = api.ErrNotLive.With("the batch is for another node, and this call was not made")
	case unrepeatable && s.accepting.Err() != nil:
		err = errStopping
	case !first: // yielding before the first call would count a query that was merely paused as heavy
		err = Yield(calls)
	}
	if err == nil {
		if unrepeatable {
			out.task.conn.beginActing()
		}
		if out.task.conn.relayed && slices.Contains(s.betterIfLive, call.Method) && s.unavailable() != nil {
			all.notLive = true
		}
		result, err = method(calls, call.Params.of(text))
		all.acted = all.acted || (unrepeatable && !errors.Is(err, api.ErrNotLive))
	}
	if err != nil && context.Cause(calls) == errStopping {
		err = cutShort(err, unrepeatable)
	}
	if call.ID != nil {
		out.unsent.WriteString(separator)
		err = out.writeReply(ctx, call.ID, result, err)
	}
	all.notLive = all.notLive || errors.Is(err, api.ErrNotLive)
}

// cutShort returns the error of a call that a stop has cancelled. An unrepeatable method's own verdict stands.
func cutShort(err error, unrepeatable bool) error {
	switch {
	case !unrepeatable:
		return errStopping
	case errors.Is(err, context.Canceled):
		return errMayHaveActed
	}
	return err
}

// writeReply returns the error that the caller is told of, if any.
func (m *message) writeReply(ctx context.Context, id jsontext.Value, result any, err error) error {
	if start := m.length(); err == nil {
		openReply(m.unsent, id, `,"result":`)
		if err = m.writeValue(ctx, result); err == nil {
			return m.unsent.WriteByte('}')
		}
		m.truncate(start, err)
	}
	writeError(m.unsent, id, err)
	return err
}

func openReply(out *bytes.Buffer, id jsontext.Value, member string) {
	if id == nil {
		id = jsontext.Value("null")
	}
	out.WriteString(`{"jsonrpc":"2.0","id":`)
	out.Write(id)
	out.WriteString(member)
}

func writeError(out *bytes.Buffer, id jsontext.Value, err error) {
	openReply(out, id, `,"error":`)
	out.Write(encodeError(err))
	out.WriteByte('}')
}

func encodeError(err error) []byte {
	text, _ := json.Marshal(ErrorOf(err), jsontext.AllowInvalidUTF8(true)) // a number and a string always encode
	return text
}

// ErrorOf returns a method's error as its caller will see it.
func ErrorOf(err error) *api.Error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return &api.Error{Code: known.Code, Message: err.Error(), Data: known.Data}
	}
	return api.ErrInternal.With("%v", err)
}
