package client

import (
	"context"
	"errors"
	"strings"

	"github.com/tessel-network/tessel/api"
)

// SendTransaction has the node pass a transaction to the sequencer. Success means that the sequencer
// has accepted it, and does not promise that a block will carry it.
//
// After api.ErrNotLive nobody has taken it, so it can be sent again. api.ErrRejected has the sequencer's reason.
// After api.ErrOutcomeUnknown, or no answer, it may have been accepted.
func (c *Client) SendTransaction(ctx context.Context, transaction []byte) error {
	var result any
	err := c.Call(ctx, "tessel_sendTransaction", api.Transaction{Transaction: transaction}, &result)
	// A sequencer's own server may be called too, and is read as a node reads it.
	if hash, _ := result.(string); err == nil && result == false {
		return api.ErrRejected
	} else if err == nil && result != true && !strings.HasPrefix(hash, "0x") {
		return api.ErrOutcomeUnknown.With("the server's result is no verdict")
	}
	// No node has a positive code. That is a proxy's error page, which may come after the call was passed on.
	if e, ok := errors.AsType[*api.Error](err); ok && (e.Code > 0 || e.Code == api.ErrInternal.Code) {
		return api.ErrOutcomeUnknown.With("%s", e.Message)
	}
	return err
}

type callersKey struct{}

// OnBehalfOf is for a proxy. Calls with the context that it returns name those addresses in X-Forwarded-For, the
// proxy's own caller last. A node that has the proxy in --trusted-proxy then gives each such caller its own limits.
func OnBehalfOf(ctx context.Context, addresses ...string) context.Context {
	return context.WithValue(ctx, callersKey{}, strings.Join(addresses, ", "))
}
