package fetch

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/stages"
)

// Without an archive, each stretch of old blocks has other holders, of which a search finds two or three. Finding and dialling
// them takes seconds, and together they seldom fill a wide link. So a long download looks for the holders of the next stretches
// before it needs them, and fetches several side by side. See journal/coming-back.md.

const (
	// The search looks ahead by what the download will reach in aheadTime: at least one stretch, and at most maxAhead.
	// That is well within the time for which an idle holder keeps its slot.
	aheadTime = 20 * time.Second
	maxAhead  = 6
)

// unheldAhead lists a height in each of the stretches that follow a block's, if the download will soon reach it and no peer claims it.
func (r *round) unheldAhead(first *chain.Header) (heights []uint64) {
	if first == nil || !r.isRecent(first) || r.unheld.height == first.Height { // that block itself comes first
		return nil
	}
	stretchBytes := float64(stages.SliceBlocks * (first.PayloadBytes() + wantBytes))
	for ahead := range uint64(min(1+r.inflow.rate(r.now)*aheadTime.Seconds()/stretchBytes, maxAhead)) {
		height := (first.Height/stages.SliceBlocks + 1 + ahead) * stages.SliceBlocks
		if height < r.status.TopFinal.Height && r.search.holdersOf(height) == 0 {
			heights = append(heights, height)
		}
	}
	return heights
}

// askAhead takes those heights in turn, so that one that nobody has cannot hide the rest. It asks every peer, as each knows other nodes.
func (q *search) askAhead(heights []uint64) {
	next := heights[0]
	for _, height := range heights {
		if height > q.ahead {
			next = height
			break
		}
	}
	q.ahead, q.aheadAt = next, q.env.Now()
	q.askForHolders(next, max(len(q.suppliers), searchFanout), true)
	q.sparing = true
}

func (q *search) looksAhead() bool { return q.env.Now().Sub(q.aheadAt) < aheadTime }

// spansStretches reports that peers are being sought for different stretches, so that a plan must look past those whose holders are busy.
func (r *round) spansStretches(first, h *chain.Header) bool {
	return r.search.looksAhead() && h.Height <= first.Height+(maxAhead+1)*stages.SliceBlocks
}
