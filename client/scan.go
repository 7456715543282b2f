package client

import (
	"context"

	"github.com/tessel-network/tessel/api"
)

// ScanState reads one page of a block's keys and values. Pass each page's cursor to the next call,
// within two minutes and to the same node, until it is nil. The block's hash then resumes Changes.
func (c *Client) ScanState(ctx context.Context, q api.ScanQuery) (api.ScanPage, error) {
	return call[api.ScanPage](ctx, c, "tessel_scanState", q)
}
