package serve

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// The liveBlocks below the best header are served as urgently as the tip. A peer needs
	// them after a reorg or a short backlog, and its tip lag depends on them.
	liveBlocks = 32
	// maxYield bounds the pause for one new block, and yieldGap how often there
	// is one, so that a withheld block or a fast chain cannot stop all service.
	maxYield = 400 * time.Millisecond
	yieldGap = time.Second
	// answerShare of the cap is for answers. Their packets' headers and the node's own upkeep take the rest.
	answerShare = 0.9
	// burst is how much of an unused cap can be spent at once.
	burst = 100 * time.Millisecond
	// An answer leaves at once, and nothing follows until the cap has paid for it. So one holds at most
	// answerTime of the cap, but no less than a reserve, which is more than a fetcher asks of a slow peer.
	answerTime = time.Second
)

// pace decides when history may be sent.
type pace struct {
	tick time.Duration // until the streams are looked at again

	upload tokenbucket.Bucket // in bytes; an answer may overdraw it

	yieldedTo *chain.Header
	yieldedAt time.Time
}

// allows reports whether the cap leaves room for another answer.
func (p *pace) allows(now time.Time, bytesPerSec int) bool {
	if bytesPerSec <= 0 {
		return true
	}
	rate := answerShare * float64(bytesPerSec)
	return p.upload.Available(tokenbucket.At(now), tokenbucket.Limit{Rate: rate, Burst: rate * burst.Seconds()}) >= 0
}

// answerBytes bounds an answer, but for its first block.
func (s *Server) answerBytes() int {
	if s.config.UploadBytesPerSec <= 0 {
		return wire.MaxAnswerBytes
	}
	return min(max(int(float64(s.config.UploadBytesPerSec)*answerTime.Seconds()), leastReserveBytes), wire.MaxAnswerBytes)
}

// makeWayForRest refuses a peer's requests for later blocks, if the cap has cut an answer
// short. It will ask for the rest again, which must not wait behind all those.
func (s *Server) makeWayForRest(c *client, j *job, answer wire.Message) {
	asked, ok := j.request.(*wire.GetPayloads)
	if !ok || s.answerBytes() == wire.MaxAnswerBytes || wantsMet(asked, answer.(*wire.Payloads)) == len(asked.Wants) {
		return
	}
	for i := len(c.queue) - 1; i >= 0; i-- {
		if later := c.queue[i]; later.wants > 0 && later.lowest > j.lowest {
			s.refuse(c, s.dequeue(c, i).id, wire.Busy)
		}
	}
}

// yielding reports that a new block is on its way through this node.
func (p *pace) yielding(now time.Time, head, best *chain.Header) bool {
	if best.Parent != head.Hash() {
		return false
	}
	if best != p.yieldedTo && now.Sub(p.yieldedAt) >= yieldGap {
		p.yieldedTo, p.yieldedAt = best, now
	}
	return now.Sub(p.yieldedAt) < maxYield
}
