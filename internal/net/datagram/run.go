package datagram

import (
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// Class is a priority, and the kind of datagram that carries it.
type Class uint8

const (
	Control Class = iota // a bundle of small messages; reliable, in any order
	Tip                  // a pushed message; in any order, and may be given up
	History              // a fragment of the bulk stream; reliable and in order
	Signal               // no message: a report, a poll or both
)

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

func cut(bytes, datagram int) Shape {
	room := datagram - pieceOverhead
	return Shape{uint16(bytes), uint8((bytes + room - 1) / room)}
}

func (s Shape) pieceBytes() int { return (int(s.Bytes) + int(s.Count) - 1) / int(s.Count) }

func (s Shape) data() Pieces { return 1<<s.Count - 1 }

func (s Shape) parity() Pieces { return 1 << s.Count }

// Stamp is a reading of the sender's clock, in stampUnits, of which 24 bits are sent.
type Stamp uint32

const (
	stampUnit   = 16 * time.Microsecond
	stampMask   = 1<<24 - 1
	stampPeriod = (stampMask + 1) * stampUnit
)

func stampOf(t time.Duration) Stamp { return Stamp(t/stampUnit) & stampMask }

// before returns how long before a time the stamp was made, by the two clocks. Of
// the values that wrapping allows, it picks the closest to one that is expected.
func (s Stamp) before(now, expected time.Duration) time.Duration {
	off := (now - time.Duration(s)*stampUnit - expected) % stampPeriod
	if off > stampPeriod/2 {
		off -= stampPeriod
	} else if off < -stampPeriod/2 {
		off += stampPeriod
	}
	return expected + off
}

// Body is what a message holds, as its sender has it. Only a node needs the
// bytes, and the simulator passes the Body itself to the receiver.
type Body struct {
	Message   wire.Message
	More      []wire.Message // the rest of a bundle
	Size      int            // of the encoding
	encoded   []byte         // kept for history, which is sent in many runs
	leaving   wire.Message   // a stub, which takes the place of Message once that is encoded
	delivered int            // bytes of history
	recalled  int            // bytes at its end that will not be sent
	continues bool           // it is an excerpt, and its message goes on in another Body
}

// end is how many bytes of history are sent in all.
func (b *Body) end() int { return b.Size - b.recalled }

// Run is datagrams of equal size that leave together, numbered in a row. One of
// class Control or Signal is a single datagram.
type Run struct {
	Seq   uint64 // of the first; a link counts from 1
	Sent  Stamp
	Class Class
	// Tunnelled runs travel on the connection's stream.
	Tunnelled bool

	// These describe a message.
	Number uint16 // history is numbered apart from the rest
	Shape
	Pieces Pieces
	Last   bool // the run ends here, and is not a part of a longer one
	Held   bool // it has waited for the receiver's credit
	Ends   bool // it is the last fragment of a message of history
	Body   *Body
	Offset int // of a fragment in its body

	// These ride only on Control and Signal.
	Report  *Report
	Poll    bool // asks for a report at once
	Padding int
}

// inPieces reports whether the run is of a class that is cut into pieces and paced.
func (r *Run) inPieces() bool { return r.Class == Tip || r.Class == History }

// Datagrams is how many the run has.
func (r *Run) Datagrams() int { return max(r.Pieces.Len(), 1) }

// DatagramBytes is the size of each, as a UDP payload.
func (r *Run) DatagramBytes() int {
	switch r.Class {
	case Tip, History:
		return pieceOverhead + r.pieceBytes()
	case Control:
		return bundleOverhead + r.Report.size() + int(r.Bytes)
	default:
		return signalOverhead + r.Report.size() + r.Padding
	}
}

// wireBytes is what the run puts on a link.
func (r *Run) wireBytes() int { return r.Datagrams() * (r.DatagramBytes() + UDPBytes) }

// Slice returns count of the run's datagrams, after skipping some.
func (r Run) Slice(skip, count int) Run {
	r.Seq += uint64(skip)
	r.Last = r.Last && skip+count == r.Datagrams()
	r.Pieces = (r.Pieces &^ r.Pieces.first(skip)).first(count)
	return r
}

// Report says which datagrams have come, and what the sender may do next.
type Report struct {
	// Every datagram from Largest-Covers+1 to Largest has come, but for those in Gaps.
	Largest uint32
	Covers  uint16
	Gaps    []Gap // oldest first
	// Truncated says that the rest of the run that Largest belongs to is lost.
	Truncated bool

	// Queue is the queueing delay of the newest piece, or of any datagram if none has
	// come lately, and Downlink the part of it that
	// was the receiver's own.
	Queue, Downlink time.Duration
	// Overflowing says that the receiver's downlink is to blame for the gaps.
	Overflowing bool

	Grant  tokenbucket.Limit // for the tip
	Parity bool              // is wanted
	// Yield says that the tip is arriving, and history should leave it the link.
	Yield bool
	// Spacing is the least time until the next report, unless that rides on a bundle.
	Spacing time.Duration
	// Portions is how many more than one of congestion.QueuePortions history may keep queued.
	Portions uint8
	// Fragments is the first number of history that may not be sent yet. It is absent
	// until there has been some.
	Fragments    uint16
	HasFragments bool
}

// Gap is Count missing datagrams, of which the first is Largest-Back.
type Gap struct{ Back, Count uint16 }

// numberSet has a bit for each of the last numberWindow message numbers.
type numberSet [numberWindow / 64]uint64

func (s *numberSet) has(n uint16) bool { return s[n%numberWindow/64]>>(n%64)&1 != 0 }

func (s *numberSet) add(n uint16) { s[n%numberWindow/64] |= 1 << (n % 64) }

func (s *numberSet) remove(n uint16) { s[n%numberWindow/64] &^= 1 << (n % 64) }
