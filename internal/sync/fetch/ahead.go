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
	maxAhead  = 4
	// aheadGap is between those searches while blocks come. It is just above what a server allows.
	aheadGap = 600 * time.Millisecond
	// sharedHolders are wanted for those stretches together, in equal shares. It is about the slots that holders have.
	sharedHolders = 15
)

// scarceAhead lists a missing height in each of the next stretches that has no holder, or else too few, if a search is due.
// It also tells the peer set how soon each peer will be of use.
func (r *round) scarceAhead() (heights []uint64) {
	q := &r.search
	if r.first == nil || !r.isRecent(r.first) || r.now.Before(q.nextAt) || r.now.Sub(q.listedAt) < aheadGap/2 {
		return nil
	}
	q.listedAt = r.now
	stretches := r.nextStretches()
	var unheld []uint64
	for i, height := range stretches {
		switch holders := q.holdersOf(height); {
		case holders == 0 && i == 0: // that block itself comes first
			return nil
		case holders == 0:
			unheld, q.aheadAt = append(unheld, height), r.now
		case holders < sharedHolders/len(stretches), i == 0 && holders < enoughHolders-1:
			heights = append(heights, height)
		}
	}
	for _, s := range r.suppliers {
		s.peer.UseAfter = 0
		for q.looksAhead() && len(s.blocks) > 0 && s.peer.UseAfter < len(stretches) && !s.holds(stretches[s.peer.UseAfter]) {
			s.peer.UseAfter++
		}
	}
	if len(unheld) > 0 || !q.looksAhead() {
		return unheld
	}
	return heights
}

// nextStretches lists a missing height in each final stretch that the download is at or will soon reach.
func (r *round) nextStretches() (heights []uint64) {
	stretchBytes := float64(stages.SliceBlocks * (r.first.PayloadBytes() + wantBytes))
	count := 1 + int(min(1+r.inflow.rate(r.now)*aheadTime.Seconds()/stretchBytes, maxAhead))
	next := uint64(0) // the first height above those stretches
	for need := range r.chain.MissingPayloads() {
		if height := need.Header.Height; len(heights) == count || height >= r.status.TopFinal.Height {
			return heights
		} else if height >= next {
			heights, next = append(heights, height), (height/stages.SliceBlocks+1)*stages.SliceBlocks
		}
	}
	// The window ends here. Any stretch that has been asked for to its end lacks nothing.
	for next = max(next, r.search.askedUpTo+1); len(heights) < count && next < r.status.TopFinal.Height; next += stages.SliceBlocks - next%stages.SliceBlocks {
		heights = append(heights, next)
	}
	return heights
}

// askAhead takes those heights in turn, so that one that nobody has cannot hide the rest. It asks every peer, as each knows other nodes.
func (q *search) askAhead(heights []uint64) {
	next := heights[0]
	for _, height := range heights {
		if height/stages.SliceBlocks > q.ahead/stages.SliceBlocks {
			next = height
			break
		}
	}
	q.ahead = next
	q.askForHolders(next, max(len(q.suppliers), searchFanout), true)
	q.sparing = true
}

func (q *search) looksAhead() bool { return q.env.Now().Sub(q.aheadAt) < aheadTime }

// spansStretches reports that peers are being sought for different stretches, so that a plan must look past those whose holders are busy.
func (r *round) spansStretches(first, h *chain.Header) bool {
	return r.search.looksAhead() && h.Height <= first.Height+(maxAhead+1)*stages.SliceBlocks
}
