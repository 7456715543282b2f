// Package spray carries chunks in datagrams beside a QUIC connection.
//
// On a stream a chunk waits for a window that every chance loss has cut, and for
// any earlier packet that was lost, and each of its packets wakes several
// threads. Here it is cut into pieces that leave in one call, and is delivered
// the moment that it is whole. The rules, their reasons, and what a liar gains:
//
//   - Nothing is sprayed until a poll as large as a piece has been answered. So a
//     peer that does not speak this, or a path that drops it, keeps the stream.
//   - The receiver reports what it holds: at once if something is missing, and
//     otherwise once for a whole burst (receive.go). The sender repeats what was
//     lost, and polls if it hears nothing (send.go).
//   - Headers, offers and the news that a block is done go the same way, in one
//     piece each. Their reports wait for a second, which saves most of them.
//   - Where losses are frequent and a repair is slow, the receiver asks for a
//     parity piece with each chunk. A liar can cost it a sixth more bytes.
//   - One lost piece is chance. Several of one chunk are a full queue, and halve
//     the connection's pace (pace.go). A path that keeps losing them goes back
//     to the stream, and to its congestion control. So does a backlog of blocks,
//     which is no burst but a flow.
//   - Repairs are paid from a share of what was sent, so false reports get a peer
//     little more than it was due, and that more slowly.
//
// It has no clock, socket or goroutine, so a node and the simulator run the same
// code. Only a node needs the bytes (datagram.go).
package spray

import (
	"math"
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const never = time.Duration(math.MaxInt64)

// Path is a Link's connection and clock. None of its methods may call the Link.
type Path interface {
	// SendPieces sends the pieces of m that the batch names, in order. It reports
	// false if the host had no room, and none of them has left.
	SendPieces(b Batch, m wire.Message) bool
	// SendPoll sends a datagram of a size that only asks for a report.
	SendPoll(serial uint32, bytes int)
	SendReport(r Report)
	// Stream sends a message the ordinary way after all.
	Stream(m wire.Message)
	// Overflowed hears that a full queue has dropped some bytes of a chunk.
	Overflowed(bytes int)
	// WakeAt asks for a call of Wake, in place of any that was asked for before.
	WakeAt(at time.Duration)
	// RTT is the round trip with no queue.
	RTT() time.Duration
}

// Pieces has a bit for each piece of a message. The one after the last is parity.
type Pieces uint16

// Len counts them.
func (p Pieces) Len() int { return bits.OnesCount16(uint16(p)) }

// first keeps the lowest n.
func (p Pieces) first(n int) Pieces {
	rest := p
	for ; n > 0 && rest != 0; n-- {
		rest &= rest - 1
	}
	return p &^ rest
}

// Shape says how a message is cut: into pieces of equal length, the last padded.
type Shape struct {
	Bytes uint16
	Count uint8
}

func (s Shape) pieceBytes() int { return (int(s.Bytes) + int(s.Count) - 1) / int(s.Count) }

// DatagramBytes is the size of each piece's datagram.
func (s Shape) DatagramBytes() int { return pieceOverhead + s.pieceBytes() }

func (s Shape) data() Pieces { return 1<<s.Count - 1 }

func (s Shape) parity() Pieces { return 1 << s.Count }

// Batch is pieces of one message that leave together.
type Batch struct {
	Serial uint32 // counts batches and polls, from 1
	Number uint32 // counts messages, from 0
	Shape
	Pieces Pieces
	Lazy   bool // its report can wait
}

// Report is what a receiver holds.
type Report struct {
	Serial uint32 // counts reports, from 1
	// Through is the newest batch or poll of which nothing more will come.
	Through uint32
	// Next is one more than the highest number of a message that has been seen.
	Next uint32
	// Whole has bit i set if message Next-1-i has been delivered.
	Whole  uint64
	Parts  []Part
	Parity bool // is wanted
}

// Part is what has come of message Next-1-Age.
type Part struct {
	Age  uint8
	Held Pieces
}

// Node is what a node's links share. The zero value is ready.
type Node struct {
	Counters
	loss lossRate
}

// Counters count since the start.
type Counters struct {
	Sent      uint64 // pieces, the first time
	Repeated  uint64 // pieces
	Overflows uint64 // times that a pace was cut
	Retreats  uint64 // times that a link went back to its stream
}

// Link is both directions of one connection. Times count from any fixed moment.
type Link struct {
	node   *Node
	path   Path
	wakeAt time.Duration
	out    sender
	in     receiver
}

// NewLink starts a link, which sends nothing until it is offered a message.
func (n *Node) NewLink(p Path, now time.Duration) *Link {
	full := ration{at: now}
	return &Link{
		node: n, path: p, wakeAt: never,
		out: sender{pollAt: never, paceAt: never, probeAt: now, pace: newPace(now), read: full},
		in:  receiver{reportAt: never, reportedAt: now - leastReportGap, begun: full, reported: full, votes: full},
	}
}

// Wake does what has come due.
func (l *Link) Wake(now time.Duration) {
	if now < l.wakeAt {
		return
	}
	l.wakeAt = never
	if now >= l.in.reportAt {
		l.report(now)
	}
	if now >= l.out.pollAt {
		l.poll(now)
	}
	l.pump(now)
}

// arm keeps an alarm at or before the next deadline, which mostly moves later.
func (l *Link) arm() {
	if at := min(l.in.reportAt, l.out.pollAt, l.out.paceAt); at < l.wakeAt {
		l.wakeAt = at
		l.path.WakeAt(at)
	}
}

// onTick rounds a deadline up, so that those of many links share a wake-up.
func onTick(at, tick time.Duration) time.Duration { return at.Truncate(tick) + tick }

// ration is a token bucket.
type ration struct {
	used float64
	at   time.Duration
}

func (r *ration) take(now time.Duration, perSecond, burst float64) bool {
	if r.used, r.at = max(r.used-perSecond*(now-r.at).Seconds(), 0), now; r.used+1 > burst {
		return false
	}
	r.used++
	return true
}
