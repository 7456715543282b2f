package client

import (
	"context"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
)

// Heads is a subscription to a node's new heads and reorgs.
type Heads struct{ conn *websocket.Conn }

// Heads subscribes. Every change after it returns is reported, until an error.
func (c *Client) Heads(ctx context.Context) (*Heads, error) {
	conn, _, err := websocket.Dial(ctx, c.url, &websocket.DialOptions{HTTPClient: c.http})
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(maxReplyBytes)
	heads := &Heads{conn}
	if err := heads.subscribe(ctx); err != nil {
		heads.Close()
		return nil, err
	}
	return heads, nil
}

func (h *Heads) subscribe(ctx context.Context) error {
	const call = `{"jsonrpc":"2.0","id":1,"method":"tessel_subscribe","params":{"topic":"heads"}}`
	if err := h.conn.Write(ctx, websocket.MessageText, []byte(call)); err != nil {
		return err
	}
	var r reply
	if err := h.read(ctx, &r); err != nil || r.Error == nil {
		return err
	}
	return r.Error
}

// Next waits for the next event. After an error the subscription is over.
func (h *Heads) Next(ctx context.Context) (api.HeadEvent, error) {
	var notification struct {
		Params struct {
			Result api.HeadEvent `json:"result"`
		} `json:"params"`
	}
	err := h.read(ctx, &notification)
	return notification.Params.Result, err
}

func (h *Heads) read(ctx context.Context, into any) error {
	_, message, err := h.conn.Read(ctx)
	if err != nil {
		return err
	}
	return json.Unmarshal(message, into)
}

// Close ends the subscription.
func (h *Heads) Close() { _ = h.conn.CloseNow() }
