package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/net/congestion"
)

const (
	// A run whose report is missing holds up the measuring of later ones until one sent
	// reportSpread after it has been reported, or for maxReportWait.
	reportSpread  = 100 * time.Millisecond
	maxReportWait = 2 * time.Second
	// clockError is added to a delay before it proves a rate.
	clockError = 500 * time.Microsecond
)

// uplink paces all that the node sends, and measures the link from the reports of
// all its peers. Those come in any order, so a log puts them back in that of sending.
type uplink struct {
	congestion.Bottleneck
	credit congestion.Bucket
	held   bool // the next run has waited for credit

	records fifo[record]
	first   uint64        // the number of the first of those
	newest  time.Duration // when the latest run that has been reported was sent
	queue   time.Duration // by the last vote

	burst      burst
	burstStart time.Duration
	drainedAt  time.Duration // when the link, at its estimated rate, will have sent the burst

	// active counts the peers that were sent pieces directly in this period and the last.
	active   [2]int
	activeAt time.Duration // when this period began
	proof    proof
}

// record is a run of pieces in the uplink's log.
type record struct {
	congestion.Sample
	at        time.Duration
	unsettled int // packets
}

// burst is what had been sent, up to the end of a run, since the link was last idle.
type burst struct {
	bytes int
	span  time.Duration
}

// proof is the highest rate that one peer alone has vouched for.
type proof struct {
	peer uint32
	rate float64
	at   time.Duration
}

func newUplink(now time.Duration) uplink {
	return uplink{
		Bottleneck: congestion.NewBottleneck(now, uplinkGuess, uplinkAllowance),
		newest:     now, drainedAt: now, burstStart: now, activeAt: now,
	}
}

func (u *uplink) limit(now time.Duration) congestion.Limit {
	limit := u.Limit(now)
	limit.Burst = max(limit.Burst, 2*congestion.PacketBytes)
	return limit
}

// room returns how large a run may leave now or, if none, how long to wait. A run
// may overdraw, so that a chunk is not cut in two for want of a few bytes.
func (u *uplink) room(now time.Duration) (bytes float64, wait time.Duration) {
	limit := u.limit(now)
	wait = u.credit.Wait(now, limit, limit.Burst/2)
	if u.credit.Available(now, limit) <= 0 {
		u.held = true
		return 0, wait
	}
	return limit.Burst, 0
}

func (u *uplink) spend(now time.Duration, bytes int) {
	u.credit.Available(now, u.limit(now))
	u.credit.Spend(float64(bytes))
	if now > u.drainedAt {
		u.burst, u.burstStart, u.drainedAt = burst{}, now, now
	}
	u.drainedAt += congestion.Time(float64(bytes), u.Rate())
	u.burst = burst{u.burst.bytes + bytes, now - u.burstStart}
}

// log records a run of pieces that has just been paid for.
func (u *uplink) log(now time.Duration, l *Link, packets, bytes int) (uint64, burst) {
	if now-u.activeAt >= activeFor {
		u.active, u.activeAt = [2]int{0, u.active[0]}, now
		u.advance(now)
	}
	if l.out.activeAt < u.activeAt {
		u.active[0]++
	}
	l.out.activeAt = now
	u.records.push(record{
		Sample: congestion.Sample{Peer: l.id, Bytes: bytes, Packets: packets, Held: u.held},
		at:     now, unsettled: packets,
	})
	u.held = false
	return u.first + uint64(u.records.len()) - 1, u.burst
}

func (u *uplink) voters() int { return max(u.active[0], u.active[1]) }

func (u *uplink) find(f flight) *record {
	if f.record < u.first {
		return nil
	}
	return &u.records.all()[f.record-u.first]
}

// settle takes in the fate of a flight. What the receiver's downlink dropped did cross the uplink.
func (u *uplink) settle(f flight, lost int, excused bool) {
	u.newest = max(u.newest, f.at)
	r := u.find(f)
	if r == nil {
		return
	}
	r.unsettled -= f.pieces.Len()
	if !excused {
		r.Lost += lost
		r.Packets -= lost
		r.Bytes -= lost * f.message.datagramBytes()
	}
}

// measure takes in the delay of a flight.
func (u *uplink) measure(now time.Duration, l *Link, f flight, report *Report) {
	if r := u.find(f); r != nil {
		r.Votes, r.Queue = true, max(report.Queue-report.Downlink, 0)
	}
	if len(report.Gaps) > 0 || u.Overflowing(now) {
		return
	}
	// The link is first in, first out, so all of the burst had crossed it when this arrived.
	rate := float64(f.burst.bytes) / (f.burst.span + report.Queue + clockError).Seconds()
	if rate <= u.Rate() {
		return
	}
	p := &u.proof
	if now-p.at > activeFor {
		*p = proof{}
	}
	if u.voters() < congestion.Quorum {
		u.Raise(rate)
	} else if p.peer != l.id {
		u.Raise(min(rate, p.rate))
	}
	if rate > p.rate {
		*p = proof{l.id, rate, now}
	}
}

// advance passes the runs whose reports have come, or are not worth waiting for, to the Bottleneck.
func (u *uplink) advance(now time.Duration) {
	for u.records.len() > 0 {
		r := u.records.front()
		if r.unsettled > 0 && u.newest-r.at < reportSpread && now-r.at < maxReportWait {
			return
		}
		if r.Votes {
			u.queue = r.Queue
		} else {
			r.Queue = min(u.queue, u.Queue(r.at))
		}
		r.Left = r.at + r.Queue
		u.Add(r.Sample, u.voters())
		u.records.pop()
		u.first++
	}
}
