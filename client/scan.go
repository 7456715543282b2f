package client

import (
	"context"

	"github.com/tessel-network/tessel/api"
)

// ScanState reads one page of a block's keys and values. Pass each page's cursor to the next call,
// within two minutes and to the same node, until it is nil. The block's hash then resumes Changes.
// Behind a load balancer, use a Scanner.
func (c *Client) ScanState(ctx context.Context, q api.ScanQuery) (api.ScanPage, error) {
	return call[api.ScanPage](ctx, c, "tessel_scanState", q)
}

// Scanner reads the pages of a scan over one WebSocket, which a load balancer keeps with
// one node. It is not safe for concurrent use.
type Scanner struct{ socket *Subscription[struct{}] }

// Scanner connects to the node. The caller must close the result.
func (c *Client) Scanner(ctx context.Context) (*Scanner, error) {
	socket, err := dial[struct{}](ctx, c)
	if err != nil {
		return nil, err
	}
	return &Scanner{socket}, nil
}

// ScanState is Client.ScanState. After an error that is no *api.Error, the Scanner is of no more use.
func (s *Scanner) ScanState(ctx context.Context, q api.ScanQuery) (page api.ScanPage, err error) {
	err = s.socket.call(ctx, "tessel_scanState", q, &page)
	return page, err
}

// Close hangs up.
func (s *Scanner) Close() { s.socket.Close() }
