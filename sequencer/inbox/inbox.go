// Package inbox is the sequencer's end of tessel_sendTransaction: an HTTP handler for the URLs that nodes are given with --forward.
//
// It has no authentication and no limit on rates. Any node's operator can call it, so put it behind the same defences as any public endpoint.
package inbox

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/sequencer/journal"
)

// maxCallBytes holds the largest transaction in hex, and the call around it.
const maxCallBytes = 2*api.MaxTransactionBytes + 1<<10

// Group is the part of a *group.Group that says who leads.
type Group interface {
	Lead() (journal.Lead, <-chan struct{})
}

// Handler serves tessel_sendTransaction. In a group each member serves one, and nodes are given every member's URL.
type Handler struct {
	// Group, if set, makes a standby turn transactions away, so that the node tries the next URL.
	Group Group
	// Accept puts a transaction into the sequencer's pool. It is called concurrently. A sender who got no
	// answer may send the same bytes again. The text of an error reaches the sender, as a rejection,
	// unless it is an *api.Error such as api.ErrNotLive, which keeps its code. An error of a context or of
	// a connection, as to a pool in another process, tells the sender that the outcome is unknown.
	Accept func(ctx context.Context, transaction []byte) error
}

type call struct {
	ID     jsontext.Value `json:"id"`
	Method string         `json:"method"`
	Params jsontext.Value `json:"params"`
}

type reply struct {
	Version string         `json:"jsonrpc"`
	ID      jsontext.Value `json:"id"`
	Result  bool           `json:"result,omitzero"`
	Error   *api.Error     `json:"error,omitzero"`
}

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var c call
	err := json.UnmarshalRead(http.MaxBytesReader(w, r.Body, maxCallBytes), &c)
	if err != nil {
		err = api.ErrInvalidRequest.With("expected one JSON-RPC call of at most %d bytes", maxCallBytes)
	} else {
		err = h.serve(r.Context(), c)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.MarshalWrite(w, reply{"2.0", c.ID, err == nil, errorOf(err)}, jsontext.AllowInvalidUTF8(true)) // if the caller has gone, nobody is left to tell
}

func (h Handler) serve(ctx context.Context, c call) error {
	if c.Method != "tessel_sendTransaction" {
		return api.ErrNoMethod.With("only tessel_sendTransaction is served here")
	}
	var params api.Transaction
	if err := json.Unmarshal(c.Params, &params); err != nil {
		return api.ErrInvalidParams.With(`expected {"transaction": "0x…"}`)
	}
	if err := params.Check(); err != nil {
		return err
	}
	if h.Group != nil {
		if lead, _ := h.Group.Lead(); !lead.Mine {
			return api.ErrNotLive.With("this signer does not lead its group")
		}
	}
	return h.Accept(ctx, params.Transaction)
}

func errorOf(err error) *api.Error {
	if err == nil {
		return nil
	}
	code := api.ErrRejected.Code
	if known, ok := errors.AsType[*api.Error](err); ok {
		code = known.Code
	} else if isInterruption(err) {
		code = api.ErrOutcomeUnknown.Code
	}
	return &api.Error{Code: code, Message: err.Error()}
}

// isInterruption is true of an error that says only that no verdict came. A context's deadline is a net.Error.
// The connection of a process that is killed mostly closes in good order, which gives an EOF.
func isInterruption(err error) bool {
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || slices.ContainsFunc([]error{context.Canceled, io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe}, func(e error) bool { return errors.Is(err, e) })
}
