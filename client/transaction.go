package client

import (
	"context"

	"github.com/tessel-network/tessel/api"
)

// SendTransaction has the node pass a transaction to the sequencer. Success means that the sequencer
// has accepted it, and does not promise that a block will carry it.
//
// After api.ErrNotLive nobody has taken it, so it can be sent again. api.ErrRejected has the sequencer's reason.
// After api.ErrOutcomeUnknown, or no answer, it may have been accepted.
func (c *Client) SendTransaction(ctx context.Context, transaction []byte) error {
	return c.Call(ctx, "tessel_sendTransaction", api.Transaction{Transaction: transaction}, nil)
}
