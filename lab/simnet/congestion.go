package simnet

import "time"

// These follow quic-go at an MTU of 1500. A node's QUIC keeps to packets of 1280 bytes,
// whose headers take half a per cent more.
const (
	packetPayload  = 1412 // bytes of a stream in a full packet
	packetOverhead = 57   // IP, UDP, short header, stream frame and tag
	packetBytes    = packetPayload + packetOverhead
	ackBytes       = 61

	initialWindow    = 32 * 1280
	tcpInitialWindow = 10 * packetBytes
	minWindow        = 2 * packetBytes
	maxWindow        = 10000 * packetBytes
	burstPackets     = 10
	maxAckDelay      = 25 * time.Millisecond
)

// rttEstimate is RFC 9002's.
type rttEstimate struct{ least, latest, smoothed, variation time.Duration }

func (r *rttEstimate) sample(rtt time.Duration) {
	if r.smoothed == 0 {
		*r = rttEstimate{rtt, rtt, rtt, rtt / 2}
		return
	}
	r.least, r.latest = min(r.least, rtt), rtt
	r.variation = (3*r.variation + (r.smoothed - rtt).Abs()) / 4
	r.smoothed = (7*r.smoothed + rtt) / 8
}

func (r *rttEstimate) probeTimeout() time.Duration {
	return r.smoothed + max(4*r.variation, time.Millisecond) + maxAckDelay
}

// reno is NewReno with hybrid slow start. Its window grows only while it is
// what limits the sender, and never shrinks for being idle.
type reno struct {
	window, threshold int
	acked             int   // packets since the window last grew
	recoverAfter      int64 // the last packet sent before the last cut

	roundEnd     int64
	roundSamples int
	roundLeast   time.Duration
}

func (r *reno) slowStart() bool { return r.window < r.threshold }

func (r *reno) limits(inFlight int) bool {
	return r.window-inFlight <= 3*packetBytes || (r.slowStart() && inFlight > r.window/2)
}

// grow handles the acknowledgement of a train. Its packets were acknowledged one
// pair at a time, so unless the sender refilled the window, it drained meanwhile.
func (r *reno) grow(packets, inFlight int, refilled bool) {
	for ; packets > 0 && r.limits(inFlight) && r.window < maxWindow; packets-- {
		r.acked++
		if r.slowStart() || r.acked >= r.window/packetBytes {
			r.window += packetBytes
			r.acked = 0
			if refilled {
				inFlight += packetBytes
			}
		}
		if !refilled {
			inFlight -= packetBytes
		}
	}
}

func (r *reno) lost(packet, lastSent int64) {
	if packet > r.recoverAfter {
		r.window = max(r.window*7/10, minWindow)
		r.threshold, r.recoverAfter, r.acked = r.window, lastSent, 0
	}
}

// watchDelay leaves slow start when a round's first acks all show a queue.
func (r *reno) watchDelay(rtt, least time.Duration, acks int, packet, lastSent int64) {
	const samples = 8
	if packet > r.roundEnd {
		r.roundEnd, r.roundSamples, r.roundLeast = lastSent, 0, never
	}
	if r.roundSamples >= samples {
		return
	}
	r.roundSamples += acks
	r.roundLeast = min(r.roundLeast, rtt)
	margin := min(max(least/8, 4*time.Millisecond), 16*time.Millisecond)
	if r.roundSamples >= samples && r.roundLeast > least+margin {
		r.threshold = r.window
	}
}

// pacer is a token bucket, in bytes.
type pacer struct {
	budget float64
	at     time.Duration
}

// refill returns the rate, in bytes a nanosecond, and the largest burst.
func (p *pacer) refill(now time.Duration, r *reno, smoothed time.Duration) (rate, burst float64) {
	gain := 1.25
	if r.slowStart() {
		gain = 2
	}
	rate = gain * float64(r.window) / float64(smoothed)
	burst = max(burstPackets*packetBytes, rate*float64(2*time.Millisecond))
	p.budget, p.at = min(burst, p.budget+rate*float64(now-p.at)), now
	return rate, burst
}
