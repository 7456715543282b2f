package local

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/chain"
)

// pollSigned is how often a probe looks whether the checker has caught up with what it saw.
const pollSigned = 10 * time.Millisecond

// source makes or follows the chain, and tells the checker of it.
type source interface {
	open() error
	run(context.Context)
	close()
	// await waits until the checker can judge a sighting. It reports false if the run ends first.
	await(context.Context, sighting) bool
}

// sighting is what a node showed of the chain.
type sighting struct {
	at     time.Duration
	block  chain.Ref
	height uint64 // the highest that it named, if that is above the block
}
