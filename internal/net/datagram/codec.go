package datagram

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// The layout of a datagram. docs/protocol/datagram.md has it in full.
const (
	// headerBytes are the mark, the key's id and the low half of the sequence number.
	headerBytes = 1 + idBytes + 4
	idBytes     = 4
	tagBytes    = 16

	// What is sealed begins with a type and a timestamp.
	signalOverhead = headerBytes + 1 + 3 + tagBytes
	bundleOverhead = signalOverhead + 2 // and the message's number
	pieceOverhead  = bundleOverhead + 2 // and its length

	// The type has the class in its top two bits.
	classShift = 6
	// Below them a piece has its index, a flag which is Held or Ends, and Last.
	indexMask = 0x0f
	pieceFlag = 0x10
	lastFlag  = 0x20
	// The others have these.
	hasReport = 0x01
	isPoll    = 0x02
	// With a report, four more bits are n for a Spacing of n*n spacingUnits.
	spacingShift = 2
	spacingMask  = 0x0f
	spacingUnit  = 4 * time.Millisecond

	// A report's flags share a byte with Portions.
	overflowingFlag = 0x01
	parityFlag      = 0x02
	fragmentsFlag   = 0x04
	gapsFlag        = 0x08
	truncatedFlag   = 0x10
	yieldFlag       = 0x20
	portionsShift   = 6

	// reportBytes are the flags, Largest, Covers, two delays and the grant's two numbers.
	reportBytes    = 1 + 4 + 2 + 2*2 + 2*1
	maxReportBytes = reportBytes + 2 + 1 + 4*maxGaps

	// Delays are sent in delayUnits, up to four seconds.
	delayUnit = 64 * time.Microsecond
	// Rates and bursts are sent as one byte n, for minScaled * 2^(n/scaleSteps): from
	// 1,024 to two thousand million, in steps of 6%.
	minScaled  = 1024
	scaleSteps = 12
)

func varintBytes(v uint64) int { return (bits.Len64(v|1) + 6) / 7 }

func (r *Report) size() int {
	if r == nil {
		return 0
	}
	size := reportBytes
	if r.HasFragments {
		size += 2
	}
	if len(r.Gaps) > 0 {
		size += 1 + 4*len(r.Gaps)
	}
	return size
}

var scaled = func() (values [256]float64) {
	for n := range values {
		values[n] = math.Round(minScaled * math.Exp2(float64(n)/scaleSteps))
	}
	return values
}()

func scale(v float64) byte {
	return byte(min(math.Round(scaleSteps*math.Log2(max(v/minScaled, 1))), math.MaxUint8))
}

func delayUnits(d time.Duration) uint16 { return uint16(min(d/delayUnit, math.MaxUint16)) }

func spacingSteps(d time.Duration) byte {
	return byte(min(math.Sqrt(float64(d/spacingUnit)), spacingMask))
}

func spacingOf(steps byte) time.Duration { return time.Duration(steps*steps) * spacingUnit }

// round leaves the report with only what its encoding keeps, so that the simulator
// knows no more than a node.
func (r *Report) round() {
	r.Spacing = spacingOf(spacingSteps(r.Spacing))
	r.Queue = time.Duration(delayUnits(r.Queue)) * delayUnit
	r.Downlink = time.Duration(delayUnits(r.Downlink)) * delayUnit
	r.Grant = tokenbucket.Limit{Rate: scaled[scale(r.Grant.Rate)], Burst: scaled[scale(r.Grant.Burst)]}
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (r *Report) append(b []byte) []byte {
	flags := flag(r.Overflowing, overflowingFlag) | flag(r.Parity, parityFlag) | flag(r.Truncated, truncatedFlag)
	flags |= flag(r.HasFragments, fragmentsFlag) | flag(len(r.Gaps) > 0, gapsFlag) | flag(r.Yield, yieldFlag)
	b = append(b, flags|r.Portions<<portionsShift)
	b = binary.BigEndian.AppendUint32(b, r.Largest)
	b = binary.BigEndian.AppendUint16(b, r.Covers)
	b = binary.BigEndian.AppendUint16(b, delayUnits(r.Queue))
	b = binary.BigEndian.AppendUint16(b, delayUnits(r.Downlink))
	b = append(b, scale(r.Grant.Rate), scale(r.Grant.Burst))
	if r.HasFragments {
		b = binary.BigEndian.AppendUint16(b, r.Fragments)
	}
	if len(r.Gaps) > 0 {
		b = append(b, byte(len(r.Gaps)))
	}
	for _, g := range r.Gaps {
		b = binary.BigEndian.AppendUint16(b, g.Back)
		b = binary.BigEndian.AppendUint16(b, g.Count)
	}
	return b
}

// Encoder turns runs into bytes. It keeps only a buffer, and the zero value is ready.
type Encoder struct{ scratch []byte }

// content returns the bytes that a run's pieces are cut from.
func (e *Encoder) content(r *Run) []byte {
	b := r.Body
	switch r.Class {
	case Tip:
		e.scratch = wire.Append(e.scratch[:0], b.Message)
	case Control:
		e.scratch = appendFramed(e.scratch[:0], b.Message)
		for _, m := range b.More {
			e.scratch = appendFramed(e.scratch, m)
		}
	case History:
		if b.encoded == nil {
			b.encoded = wire.Append(make([]byte, 0, b.Size), b.Message)
			// A slow peer must hold the message only once.
			b.Message, b.leaving = nil, wire.Stub(b.Message)
		}
		return b.encoded[r.Offset:][:r.Bytes]
	default:
		return nil
	}
	return e.scratch
}

func appendFramed(b []byte, m wire.Message) []byte {
	return wire.Append(binary.AppendUvarint(b, uint64(wire.Size(m))), m)
}

// AppendSealed appends a run's datagrams, each of r.DatagramBytes.
func (e *Encoder) AppendSealed(to []byte, r *Run, s *Sealer) []byte {
	content := e.content(r)
	for i := range r.Datagrams() {
		one, start := r.Slice(i, 1), len(to)
		to = s.seal(one.appendPlain(s.appendHeader(to, one.Seq), content), start, one.Seq)
	}
	return to
}

// Tunnel returns a run as a message for the stream, which has its own encryption.
func (e *Encoder) Tunnel(r *Run) *wire.Tunnel {
	content := e.content(r)
	t := &wire.Tunnel{Seq: r.Seq, Count: uint64(r.Datagrams())}
	t.Datagrams = make([]byte, 0, r.Datagrams()*(r.DatagramBytes()-headerBytes-tagBytes))
	for i := range r.Datagrams() {
		one := r.Slice(i, 1)
		t.Datagrams = one.appendPlain(t.Datagrams, content)
	}
	return t
}

// TunnelBytes is about the size of the run's wire.Tunnel.
func (r *Run) TunnelBytes() int { return 10 + r.Datagrams()*(r.DatagramBytes()-headerBytes-tagBytes) }

// appendPlain appends what is sealed of a run of one datagram.
func (r *Run) appendPlain(b, content []byte) []byte {
	kind := byte(r.Class) << classShift
	index := bits.TrailingZeros16(uint16(r.Pieces))
	if r.inPieces() {
		kind |= byte(index) | flag(r.Held || r.Ends, pieceFlag) | flag(r.Last, lastFlag)
	} else {
		kind |= flag(r.Report != nil, hasReport) | flag(r.Poll, isPoll)
	}
	if r.Report != nil {
		kind |= spacingSteps(r.Report.Spacing) << spacingShift
	}
	b = binary.BigEndian.AppendUint32(b, uint32(kind)<<24|uint32(r.Sent))
	if r.Report != nil {
		b = r.Report.append(b)
	}
	if r.Class == Signal {
		return append(b, make([]byte, r.Padding)...)
	}
	b = binary.BigEndian.AppendUint16(b, r.Number)
	if r.Class == Control {
		return append(b, content...)
	}
	size := r.pieceBytes()
	piece := func(i int) []byte { return content[min(i*size, len(content)):min((i+1)*size, len(content))] }
	b = binary.BigEndian.AppendUint16(b, r.Bytes)
	b = append(b, make([]byte, size)...)
	place := b[len(b)-size:]
	copy(place, piece(index))
	if index == int(r.Count) {
		for i := range index {
			subtle.XORBytes(place, place, piece(i))
		}
	}
	return b
}

// Parse reads what was sealed in a datagram. The content is a part of plain.
func Parse(seq uint64, plain []byte) (r Run, content []byte, ok bool) {
	if len(plain) < 4 || len(plain) > largeDatagram-headerBytes-tagBytes || seq == 0 || seq > math.MaxInt64 {
		return r, nil, false
	}
	kind := plain[0]
	r = Run{Seq: seq, Class: Class(kind >> classShift), Sent: Stamp(binary.BigEndian.Uint32(plain) & stampMask)}
	plain = plain[4:]
	if r.inPieces() {
		content, ok = r.parsePiece(kind, plain)
		return r, content, ok
	}
	r.Last = r.Class == Control
	r.Poll = kind&isPoll != 0
	if kind&hasReport != 0 {
		r.Report, ok = parseReport(plain)
		if !ok {
			return r, nil, false
		}
		r.Report.Spacing = spacingOf(kind >> spacingShift & spacingMask)
		plain = plain[r.Report.size():]
	}
	if r.Class == Signal {
		r.Padding = len(plain)
		return r, nil, true
	}
	if len(plain) <= 2 {
		return r, nil, false
	}
	content = plain[2:]
	r.Number, r.Shape, r.Pieces = binary.BigEndian.Uint16(plain), Shape{uint16(len(content)), 1}, 1
	return r, content, true
}

func (r *Run) parsePiece(kind byte, b []byte) (content []byte, ok bool) {
	if len(b) <= 4 {
		return nil, false
	}
	content = b[4:]
	bytes := int(binary.BigEndian.Uint16(b[2:]))
	count := (bytes + len(content) - 1) / len(content)
	if count == 0 || count > maxPieces {
		return nil, false
	}
	index := int(kind & indexMask)
	r.Number, r.Shape, r.Pieces = binary.BigEndian.Uint16(b), Shape{uint16(bytes), uint8(count)}, 1<<index
	r.Last = kind&lastFlag != 0
	r.Held = r.Class == Tip && kind&pieceFlag != 0
	r.Ends = r.Class == History && kind&pieceFlag != 0
	return content, index < r.places() && len(content) == r.pieceBytes()
}

func parseReport(b []byte) (*Report, bool) {
	if len(b) < reportBytes {
		return nil, false
	}
	flags := b[0]
	r := &Report{
		Overflowing:  flags&overflowingFlag != 0,
		Truncated:    flags&truncatedFlag != 0,
		Yield:        flags&yieldFlag != 0,
		Portions:     flags >> portionsShift,
		Parity:       flags&parityFlag != 0,
		HasFragments: flags&fragmentsFlag != 0,
		Largest:      binary.BigEndian.Uint32(b[1:]),
		Covers:       binary.BigEndian.Uint16(b[5:]),
		Queue:        time.Duration(binary.BigEndian.Uint16(b[7:])) * delayUnit,
		Downlink:     time.Duration(binary.BigEndian.Uint16(b[9:])) * delayUnit,
		Grant:        tokenbucket.Limit{Rate: scaled[b[11]], Burst: scaled[b[12]]},
	}
	b = b[reportBytes:]
	if r.HasFragments {
		if len(b) < 2 {
			return nil, false
		}
		r.Fragments, b = binary.BigEndian.Uint16(b), b[2:]
	}
	if flags&gapsFlag == 0 {
		return r, true
	}
	if len(b) == 0 || b[0] == 0 || b[0] > maxGaps || len(b) < 1+4*int(b[0]) {
		return nil, false
	}
	r.Gaps = make([]Gap, b[0])
	for i := range r.Gaps {
		r.Gaps[i] = Gap{binary.BigEndian.Uint16(b[1+4*i:]), binary.BigEndian.Uint16(b[3+4*i:])}
	}
	return r, true
}

// ReceiveTunnel takes in the datagrams that a message of the stream holds, as Receive does.
func (l *Link) ReceiveTunnel(now time.Duration, t *wire.Tunnel, out []Delivery) []Delivery {
	if t.Count == 0 || t.Count > maxPieces+1 {
		return out
	}
	each := len(t.Datagrams) / int(t.Count)
	var first Run
	for i := range int(t.Count) {
		r, content, ok := Parse(t.Seq+uint64(i), t.Datagrams[i*each:][:each])
		if i == 0 {
			first = r
		} else if !r.inPieces() || r.Class != first.Class || r.Number != first.Number {
			break // a run is of one message
		}
		if !ok {
			break
		}
		r.Tunnelled = true
		out = l.Receive(now, now, &r, content, out)
	}
	return out
}

// Decode calls each for the messages of a delivery, with the size of their encoding.
// It skips those of a later version, and may be called only once.
func (d Delivery) Decode(each func(m wire.Message, size int)) error {
	for b := joined(d.Parts); len(b) > 0; {
		frame := b
		b = nil
		if d.Class == Control {
			size, n := binary.Uvarint(frame)
			if n <= 0 || size == 0 || size > uint64(len(frame)-n) {
				return errors.New("a bundle of control messages is cut short")
			}
			frame, b = frame[n:][:size:size], frame[n+int(size):]
		}
		kind := wire.Kind(frame[0])
		if kind.Spec().New == nil {
			continue
		}
		if !d.Class.carries(kind) {
			return fmt.Errorf("%s: in the wrong class of datagram", kind)
		}
		m, err := wire.Decode(frame)
		if errors.Is(err, chain.ErrLaterVersion) {
			continue
		} else if err != nil {
			return err
		}
		each(m, len(frame))
	}
	return nil
}

func (c Class) carries(k wire.Kind) bool {
	if c == Control {
		return IsControl(k)
	}
	return k.Stream() == wire.Stream(c) && k != wire.KindTunnel
}
