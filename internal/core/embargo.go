package core

import (
	"slices"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// embargoed is the stages as peers see them: without the headers of a short
// backlog that this node's relay has yet to publish. Whoever got those could announce
// them, and every node would wait for their chunks too soon, give up, and fetch
// the blocks by hash from the few that have them.
type embargoed struct {
	*stages.Stages
	core *Core
}

func (e embargoed) Best() *chain.Header {
	best := e.Stages.Best()
	for e.core.unpublished(best) {
		if best = e.Header(chain.Ref{Height: best.Height - 1, Hash: best.Parent}); best == nil {
			return e.Finalized()
		}
	}
	return best
}

func (e embargoed) ReadHeaders(tip chain.Ref, first uint64, count int, done func([]*chain.Header)) {
	e.Stages.ReadHeaders(tip, first, count, func(headers []*chain.Header) {
		if i := slices.IndexFunc(headers, e.core.unpublished); i >= 0 {
			headers = headers[:i]
		}
		done(headers)
	})
}
