package datagram

import (
	"math"
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// capMargin of a cap is left for what the driver cannot count, such as handshakes that fail.
	capMargin = 0.02
	// An unused cap is saved up for capBurst, and the driver's count is read as often.
	capBurst = 100 * time.Millisecond
	// What could not wait is repaid, up to capDebt of the cap. A node whose acknowledgements
	// alone have exceeded it for hours would otherwise serve nobody for days.
	capDebt = 10 * time.Second
	// The rate of what cannot wait is a mean over about capMemory.
	capMemory = 2 * time.Second
)

// uploadCap is an operator's limit on all that leaves the node. Its zero value is no limit.
//
// Only pieces wait for it. Reports, requests and the connections' own packets leave
// at once, since the node needs them to receive, and the pieces then wait for longer.
type uploadCap struct {
	limit  tokenbucket.Limit
	credit tokenbucket.Bucket
	// sent is the driver's count of all bytes that have left. It corrects the charges, which miss the streams.
	sent      func() uint64
	counted   uint64
	countedAt time.Duration
	// Since then, so many bytes have been charged, and so many of those were pieces.
	charged, pieces float64
	upkeep          float64 // bytes a second of all but pieces
}

// Cap keeps the node's upload to so many bytes a second. The driver's sent counts the bytes of
// all packets to peers at the IP layer, whether they are this package's or not.
func (n *Node) Cap(now time.Duration, bytesPerSecond int, sent func() uint64) {
	rate := (1 - capMargin) * float64(bytesPerSecond)
	limit := tokenbucket.Limit{Rate: rate, Burst: max(rate*capBurst.Seconds(), minBurst)}
	n.cap = uploadCap{limit: limit, sent: sent, counted: sent(), countedAt: now}
}

func (c *uploadCap) isSet() bool { return c.limit.Rate > 0 }

// upRate is the uplink that policies plan for: the estimate, or what the cap leaves for pieces.
func (n *Node) upRate() float64 {
	if !n.cap.isSet() {
		return n.up.Rate()
	}
	return min(n.up.Rate(), max(n.cap.limit.Rate-n.cap.upkeep, congestion.MinRate))
}

// room is like uplink.room.
func (c *uploadCap) room(now time.Duration) (bytes float64, wait time.Duration) {
	if !c.isSet() {
		return math.Inf(1), 0
	}
	if c.recount(now); c.credit.Available(now, c.limit) > 0 {
		return c.limit.Burst, 0
	}
	return 0, c.credit.Wait(now, c.limit, congestion.PacketBytes)
}

func (c *uploadCap) spend(now time.Duration, bytes int, pieces bool) {
	if !c.isSet() {
		return
	}
	c.charge(now, float64(bytes))
	c.charged += float64(bytes)
	if pieces {
		c.pieces += float64(bytes)
	}
}

// charge gives back a negative amount.
func (c *uploadCap) charge(now time.Duration, bytes float64) {
	c.credit.Charge(now, c.limit, max(bytes, 0), c.limit.Rate*capDebt.Seconds())
	c.credit.Refund(max(-bytes, 0))
}

func (c *uploadCap) recount(now time.Duration) {
	span := now - c.countedAt
	if !c.isSet() || span < capBurst {
		return
	}
	total := max(c.sent(), c.counted)
	left := float64(total - c.counted)
	c.charge(now, left-c.charged)
	c.upkeep += (1 - math.Exp(-span.Seconds()/capMemory.Seconds())) * ((left-c.pieces)/span.Seconds() - c.upkeep)
	c.upkeep = max(c.upkeep, 0)
	c.counted, c.countedAt, c.charged, c.pieces = total, now, 0, 0
}
