package sequencer

import "github.com/tessel-network/tessel/chain"

// Conflict is the error of a signer that has stopped beside a block, and may not go on by itself.
type Conflict struct {
	Block  chain.Ref
	Reason error
}

func (c *Conflict) Error() string { return c.Reason.Error() }
func (c *Conflict) Unwrap() error { return c.Reason }
