package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// Rules is the node's rules record, or nil if it has none or is of a release that knows of none. It is not verified; see chain.Genesis.With.
func (c *Client) Rules(ctx context.Context) (*chain.Record, error) {
	r, err := call[*chain.Record](ctx, c, getRules, nil)
	if errors.Is(err, api.ErrNoMethod) {
		return nil, nil
	}
	return r, err
}

// SubmitRules publishes a rules record through a node's submit port, as node.Node.SubmitRules does.
func (c *Client) SubmitRules(ctx context.Context, r *chain.Record, force bool) error {
	id, err := call[chain.RecordID](ctx, c, "tessel_submitRules", struct {
		Record *chain.Record `json:"record"`
		Force  bool          `json:"force,omitzero"`
	}{r, force})
	if err == nil && id != r.ID() {
		return fmt.Errorf("%s did not answer as a node does: it was given rules record %s, and names %s", c, r.ID(), id)
	}
	return err
}
