// Package jsonrpc serves JSON-RPC 2.0 over HTTP and WebSocket to callers who
// may be hostile. It knows nothing of Tessel's methods.
//
// It limits what a caller costs, not what it sends. All work for callers, from
// parsing a header to encoding a reply, is done by a few workers, which a scheduler
// shares fairly between addresses by the time that they really take. A callerTable
// does the same for memory and connections. The most that any number of callers
// gain is one core more than Config.Workers, budgetBytes, and MaxConnections idle
// connections.
package jsonrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
)

// Method answers a call. An error that is not an *api.Error counts as internal.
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
	Params  jsontext.Value `json:"params"`
}

// answer writes the reply to one message, or nothing if it needs none.
func (s *Server) answer(ctx context.Context, out *bytes.Buffer, message jsontext.Value) (all outcome) {
	err := s.answerAll(ctx, out, message, &all)
	if err != nil && all.acted {
		err = errMayHaveActed
	}
	if err != nil {
		*out = bytes.Buffer{}
		writeReply(out, nil, nil, err)
	}
	return all
}

func (s *Server) answerAll(ctx context.Context, out *bytes.Buffer, message jsontext.Value, all *outcome) error {
	err := s.payToDecode(ctx, message)
	if err != nil {
		return err
	}
	calls, batch := []jsontext.Value{message}, message.Kind() == '['
	if batch {
		calls, err = splitBatch(message)
		if err != nil {
			return err
		}
		out.WriteByte('[')
	}
	t := taskOf(ctx)
	requestBytes := t.held
	for i, call := range calls {
		before := out.Len()
		s.answerOne(ctx, out, call, i == 0, all)
		if batch && out.Len() > before {
			out.WriteByte(',')
		}
		// What the method held has been encoded, and now the reply is held in its place.
		err = t.holdReply(requestBytes + out.Len())
		if err != nil {
			return err
		}
	}
	if batch {
		out.Truncate(out.Len() - 1)
		if out.Len() > 0 {
			out.WriteByte(']')
		}
	}
	return nil
}

// payToDecode charges the caller for the time and memory that decoding a message will take.
func (s *Server) payToDecode(ctx context.Context, message []byte) error {
	if s.limited && bytes.Count(message, []byte(",")) > maxValues {
		return api.ErrLimit.With("a request holds at most %d values", maxValues)
	}
	if len(message) > freeBytes {
		err := Heavy(ctx)
		if err != nil {
			return err
		}
	}
	if nestsTooDeep(message) {
		return api.ErrLimit.With("a request nests at most %d levels deep", maxDepth)
	}
	return Hold(ctx, requestCopies*len(message))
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
		var call jsontext.Value
		call, err = decoder.ReadValue()
		calls = append(calls, call.Clone())
	}
	if len(calls) == 0 {
		return nil, api.ErrInvalidRequest.With("the batch is empty")
	}
	return calls, err
}

func (s *Server) answerOne(ctx context.Context, out *bytes.Buffer, message jsontext.Value, first bool, all *outcome) {
	var call request
	if err := json.Unmarshal(message, &call); err != nil {
		if message.IsValid() {
			writeReply(out, nil, nil, api.ErrInvalidRequest)
		} else {
			writeReply(out, nil, nil, api.ErrParse)
		}
		return
	}
	if (call.ID != nil && !strings.ContainsRune(`"0n`, rune(call.ID.Kind()))) || len(call.ID) > maxIDBytes {
		writeReply(out, nil, nil, api.ErrInvalidRequest.With("an id is a number or a short string"))
		return
	}
	if call.Version != "2.0" || call.Method == "" {
		writeReply(out, call.ID, nil, api.ErrInvalidRequest.With(`it needs "jsonrpc":"2.0" and a method`))
		return
	}

	var result any
	var err error
	method := s.methods[call.Method]
	if method == nil {
		err = api.ErrNoMethod.With("%.80q", call.Method)
	} else if out.Len() > maxReplyBytes {
		err = api.ErrLimit.With("the batch's reply is too large; send fewer calls")
	} else if !first { // yielding before the first call would count a query that was merely paused as heavy
		err = Yield(ctx)
	}
	if err == nil {
		unrepeatable := slices.Contains(s.unrepeatable, call.Method)
		if unrepeatable {
			taskOf(ctx).conn.beginActing()
		}
		result, err = method(ctx, call.Params)
		if errors.Is(err, api.ErrNotLive) {
			all.notLive = true
		} else if unrepeatable {
			all.acted = true
		}
	}
	if call.ID != nil {
		writeReply(out, call.ID, result, err)
	}
}

func writeReply(out *bytes.Buffer, id jsontext.Value, result any, err error) {
	if id == nil {
		id = jsontext.Value("null")
	}
	out.WriteString(`{"jsonrpc":"2.0","id":`)
	out.Write(id)
	if start := out.Len(); err == nil {
		out.WriteString(`,"result":`)
		if err = encode(out, result); err != nil {
			out.Truncate(start)
		}
	}
	if err != nil {
		out.WriteString(`,"error":`)
		_ = json.MarshalWrite(out, ErrorOf(err), jsontext.AllowInvalidUTF8(true)) // a number and a string always encode
	}
	out.WriteByte('}')
}

// Appender is a result or a notification that can encode itself.
type Appender interface{ AppendJSON([]byte) []byte }

// LargeAppender is an Appender that is given all its room at once, so that it is never copied.
type LargeAppender interface {
	Appender
	// JSONBytes is at least what AppendJSON appends.
	JSONBytes() int
}

func encode(out *bytes.Buffer, value any) error {
	if large, ok := value.(LargeAppender); ok {
		out.Grow(large.JSONBytes() + len("}]"))
	}
	own, ok := value.(Appender)
	if !ok {
		return json.MarshalWrite(out, value, jsontext.AllowInvalidUTF8(true))
	}
	out.Write(own.AppendJSON(out.AvailableBuffer()))
	return nil
}

// ErrorOf returns a method's error as its caller will see it.
func ErrorOf(err error) *api.Error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return &api.Error{Code: known.Code, Message: err.Error(), Data: known.Data}
	}
	return api.ErrInternal.With("%v", err)
}
