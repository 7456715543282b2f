package client

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

var errNoAnswer = errors.New("the subscription was sent a message that no node sends")

// Subscription is a stream of events on one connection to one node.
type Subscription[Event any] struct{ conn *websocket.Conn }

// Heads subscribes to a node's new heads and reorgs. Every change after it returns is
// reported, until an error.
func (c *Client) Heads(ctx context.Context) (*Subscription[api.HeadEvent], error) {
	return subscribe[api.HeadEvent](ctx, c, api.Subscription{Topic: api.TopicHeads})
}

// Changes subscribes to what each block writes, as api.Subscription describes. It ends
// with its connection; a Follower carries on, and ResumeChanges is for doing so by hand.
// A reorg that removes the block from after at which it started ends it too, with api.ErrPruned.
func (c *Client) Changes(ctx context.Context, filter api.Filter, after ...chain.Hash) (*Subscription[api.ChangeEvent], error) {
	return c.ResumeChanges(ctx, filter, chain.Ref{}, after...)
}

// ResumeChanges is Changes for a caller that has been told that a block is final. That
// block is never undone, even by a node that lacks its certificate.
func (c *Client) ResumeChanges(ctx context.Context, filter api.Filter, finalized chain.Ref, after ...chain.Hash) (*Subscription[api.ChangeEvent], error) {
	return subscribe[api.ChangeEvent](ctx, c, api.Subscription{Topic: api.TopicChanges, Filter: filter, After: after, Finalized: finalized})
}

// dialError means that no connection was made, so the call was never sent.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// dial opens a WebSocket that has subscribed to nothing yet.
func dial[Event any](ctx context.Context, c *Client) (*Subscription[Event], error) {
	conn, _, err := websocket.Dial(ctx, c.url+c.query, &websocket.DialOptions{HTTPClient: c.http})
	if err != nil {
		return nil, dialError{c.withoutURL(err)}
	}
	conn.SetReadLimit(maxEventBytes)
	return &Subscription[Event]{conn}, nil
}

func subscribe[Event any](ctx context.Context, c *Client, params api.Subscription) (*Subscription[Event], error) {
	s, err := dial[Event](ctx, c)
	if err != nil {
		return nil, err
	}
	err = s.call(ctx, "tessel_subscribe", params, new(any))
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// maxEventBytes is far above any block. An undo can be larger still, as a block may
// delete many large values. The subscription then fails, and a Follower rewinds instead.
const maxEventBytes = 64 << 20

func (s *Subscription[Event]) call(ctx context.Context, method string, params, result any) error {
	call, err := json.Marshal(request{"2.0", 1, method, params})
	if err != nil {
		return err
	}
	err = s.conn.Write(ctx, websocket.MessageText, call)
	if err != nil {
		return err
	}
	var r reply
	err = s.read(ctx, &r, func() {})
	switch {
	case err != nil:
		return err
	case !r.isAnswer(method):
		return errNoAnswer
	case r.Error != nil:
		return printableRefusal(r.Error)
	}
	return json.Unmarshal(r.Result, result)
}

// Next waits for the next event. After an error the subscription is over. If the node
// ended it, the error is an *api.Error that says why.
func (s *Subscription[Event]) Next(ctx context.Context) (Event, error) { return s.next(ctx, func() {}) }

// next is Next, and calls heard whenever a part of the event has come.
func (s *Subscription[Event]) next(ctx context.Context, heard func()) (Event, error) {
	var notification struct {
		Params struct {
			Result *Event     `json:"result"`
			Error  *api.Error `json:"error"`
		} `json:"params"`
	}
	var none Event
	err := s.read(ctx, &notification, heard)
	switch {
	case err != nil:
		return none, err
	case notification.Params.Error != nil:
		return none, printableRefusal(notification.Params.Error)
	case notification.Params.Result == nil:
		return none, errNoAnswer
	}
	return *notification.Params.Result, nil
}

// partBytes is how much is read at once. A read returns only when it is full, or a frame ends.
const partBytes = 4 << 10

func (s *Subscription[Event]) read(ctx context.Context, into any, heard func()) error {
	_, r, err := s.conn.Reader(ctx)
	var message []byte
	for err == nil {
		heard()
		message = slices.Grow(message, partBytes)
		var n int
		n, err = r.Read(message[len(message):][:partBytes])
		message = message[:len(message)+n]
	}
	if err != io.EOF {
		return err
	}
	return json.Unmarshal(message, into)
}

// Close ends the subscription.
func (s *Subscription[Event]) Close() { _ = s.conn.CloseNow() }
