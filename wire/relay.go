package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// Kinds of the messages that carry new blocks.
const (
	KindAnnounce Kind = 16 + iota
	KindChunk
	KindWantHeader
	KindPull
	KindDecline
	KindOffer
	KindSubscribe
	KindGrant
	KindDone
)

func init() {
	Register(Spec{"announce", Control, 512, func() Message { return new(Announce) }})
	Register(Spec{"chunk", Live, segment.MaxChunkBytes + chunkSlackBytes, func() Message { return new(Chunk) }})
	Register(Spec{"want-header", Control, 64, func() Message { return new(WantHeader) }})
	Register(Spec{"pull", Control, 64, func() Message { return new(Pull) }})
	Register(Spec{"decline", Control, 64, func() Message { return new(Decline) }})
	Register(Spec{"offer", Control, 256, func() Message { return new(Offer) }})
	Register(Spec{"subscribe", Control, 256, func() Message { return new(Subscribe) }})
	Register(Spec{"grant", Control, 64, func() Message { return new(Grant) }})
	Register(Spec{"done", Control, 64, func() Message { return new(Done) }})
}

// Announce carries the header of a new block.
type Announce struct{ Header *chain.Header }

func (*Announce) Kind() Kind        { return KindAnnounce }
func (m *Announce) Fields(c *Codec) { Required(c, 1, &m.Header, HeaderFormat) }

// WantHeader asks for an Announce of the best header that the peer has relayed.
type WantHeader struct{}

func (*WantHeader) Kind() Kind    { return KindWantHeader }
func (*WantHeader) Fields(*Codec) {}

// Chunk carries one chunk of a segment.
type Chunk struct{ Chunk *segment.Chunk }

var chunkFormat = Format[*segment.Chunk]{(*segment.Chunk).Len, (*segment.Chunk).Encode, segment.DecodeChunk}

// chunkSlackBytes is how much longer than its chunk a message may be. A chunk keeps its
// message in memory, so it is copied out of any that unknown fields make longer than that.
const chunkSlackBytes = 64

func (*Chunk) Kind() Kind { return KindChunk }

func (m *Chunk) Fields(c *Codec) {
	if c.mode == encoding && m.Chunk != nil { // once for each child, so without a copy
		c.buf = protowire.AppendTag(c.buf, 1, protowire.BytesType)
		c.buf = m.Chunk.Append(protowire.AppendVarint(c.buf, uint64(m.Chunk.Len())))
		return
	}
	bytes := len(c.buf)
	Required(c, 1, &m.Chunk, chunkFormat)
	// Defence: a chunk does not keep its padding.
	if c.Decoding() && m.Chunk != nil && bytes > m.Chunk.Len()+chunkSlackBytes {
		m.Chunk, _ = segment.DecodeChunk(m.Chunk.Encode()) // it has been decoded once
	}
}

// Pull asks for some chunks of a segment, now or as soon as the peer has them.
type Pull struct {
	Segment segment.ID
	Stripes segment.Set // any of these will do
	Count   uint8       // how many
	Whole   bool        // a small segment is to come in one message instead
}

func (*Pull) Kind() Kind { return KindPull }

func (m *Pull) Fields(c *Codec) {
	segmentFields(c, 1, &m.Segment)
	Uint(c, 3, &m.Stripes)
	Uint(c, 4, &m.Count)
	c.Bool(5, &m.Whole)
}

// Decline says that some of a Pull will not be sent. It is no offence.
type Decline struct{ Segment segment.ID }

func (*Decline) Kind() Kind        { return KindDecline }
func (m *Decline) Fields(c *Codec) { segmentFields(c, 1, &m.Segment) }

// Done says that the sender needs no more chunks of a segment.
type Done struct {
	Segment segment.ID
	// Stripes, unless it is empty, limits that to some stripes, and leaves the sender's pulls standing.
	Stripes segment.Set
}

func (*Done) Kind() Kind { return KindDone }

func (m *Done) Fields(c *Codec) {
	segmentFields(c, 1, &m.Segment)
	Uint(c, 3, &m.Stripes)
}

// segmentFields lists a segment's id as two fields, numbered first and first+1.
func segmentFields(c *Codec, first Number, id *segment.ID) {
	var attempt [8]byte
	binary.BigEndian.PutUint64(attempt[:], id.Attempt)
	c.Fixed(first, attempt[:])
	if c.Decoding() {
		id.Attempt = binary.BigEndian.Uint64(attempt[:])
	}
	Uint(c, first+1, &id.Index)
}

// Delay is a length of time in one byte: d stands for d²/16 ms.
// That reaches 4 s, and is finer for shorter times.
type Delay uint8

// Never is the Delay of what is not on offer.
const Never Delay = 255

// DelayOf rounds a time to a Delay other than Never.
func DelayOf(d time.Duration) Delay {
	return Delay(min(math.Round(math.Sqrt(16e3*max(d, 0).Seconds())), float64(Never-1)))
}

// Duration is the time that d stands for, unless d is Never.
func (d Delay) Duration() time.Duration {
	return time.Duration(d) * time.Duration(d) * time.Millisecond / 16
}

// Offer says how early the sender can supply each stripe, and how busy it is. It
// is also the heartbeat from which a node learns that it has missed a header.
//
// The sender has a stripe of a segment when its own clock reads about the segment's
// time, plus BaseMs, plus the stripe's entry in Ready. Clocks need not agree: ClockMs
// tells the receiver how far theirs differ, plus the one-way delay between them.
type Offer struct {
	Serial     uint32                // a higher one replaces a lower
	Weight     uint64                // of the best header that the sender has relayed
	Ready      [segment.Chunks]Delay // when it has each stripe
	Whole      Delay                 // when it has rebuilt a segment, on the same scale
	UploadKbps uint32                // its estimate of its uplink
	Load       uint16                // the stripes that it pushes ahead of or alongside this peer's
	Spare      uint8                 // how many more it would grant to this peer
	Following  bool                  // it wants the chunks of new segments
	ClockMs    int64                 // its clock, in Unix milliseconds
	BaseMs     int64
	// Depths is nil unless the sender is behind a full link that it shares.
	Depths *Depths
	// ReadsWhole says that the sender can be sent a small segment in one message, though it has not asked.
	ReadsWhole bool
	// Overloaded says that the sender publishes blocks and deals none. It sends each about once, to whoever asks for the oldest.
	Overloaded bool
	// Idle says that the sender has heard of that, and is sent no chunks.
	Idle bool
}

// Depths says how often each stripe has been passed on since it crossed a shared link.
type Depths [segment.Chunks]uint8

// Unrouted is the least depth of a stripe that does not cross it, and is only rebuilt.
const Unrouted = 7

var depthsFormat = Format[*Depths]{
	func(*Depths) int { return segment.Chunks / 2 },
	func(d *Depths) (b []byte) {
		for pair := range slices.Chunk(d[:], 2) {
			b = append(b, pair[0]<<4|pair[1])
		}
		return b
	},
	func(b []byte) (*Depths, error) {
		if len(b) != segment.Chunks/2 {
			return nil, errors.New("an offer's depths have the wrong length")
		}
		d := new(Depths)
		for i, pair := range b {
			d[2*i], d[2*i+1] = pair>>4, pair&0xf
		}
		return d, nil
	},
}

func (*Offer) Kind() Kind { return KindOffer }

func (m *Offer) Fields(c *Codec) {
	var ready [segment.Chunks]byte
	for i, d := range m.Ready {
		ready[i] = byte(d)
	}
	Uint(c, 1, &m.Serial)
	Uint(c, 2, &m.Weight)
	c.Fixed(3, ready[:])
	Uint(c, 4, &m.Whole)
	Uint(c, 5, &m.UploadKbps)
	Uint(c, 6, &m.Load)
	Uint(c, 7, &m.Spare)
	c.Bool(8, &m.Following)
	intField(c, 9, &m.ClockMs)
	intField(c, 10, &m.BaseMs)
	Optional(c, 11, &m.Depths, depthsFormat)
	c.Bool(12, &m.ReadsWhole)
	c.Bool(13, &m.Overloaded)
	c.Bool(14, &m.Idle)
	if c.Decoding() {
		for i, b := range ready {
			m.Ready[i] = Delay(b)
		}
	}
}

// intField is a protobuf sint64.
func intField(c *Codec, n Number, v *int64) {
	zigZag := protowire.EncodeZigZag(*v)
	Uint(c, n, &zigZag)
	if c.Decoding() {
		*v = protowire.DecodeZigZag(zigZag)
	}
}

// Subscribe replaces all that the sender asks the peer to push.
type Subscribe struct {
	Serial  uint32 // a higher one replaces a lower
	Stripes segment.Set
	// NoHeaders asks the peer not to announce new headers.
	NoHeaders bool
	// Since, unless it is zero, asks that the stripes which this message adds begin with
	// that segment, even if it has passed the peer already.
	Since segment.ID
	// Whole asks for no chunks of small segments. The sender's parents take turns to send those whole,
	// and bit i of Turns gives this one the segments whose segment.ID.Turn is i.
	Whole bool
	Turns segment.Set
}

func (*Subscribe) Kind() Kind { return KindSubscribe }

func (m *Subscribe) Fields(c *Codec) {
	Uint(c, 1, &m.Serial)
	Uint(c, 2, &m.Stripes)
	c.Bool(3, &m.NoHeaders)
	segmentFields(c, 4, &m.Since)
	c.Bool(6, &m.Whole)
	Uint(c, 7, &m.Turns)
}

// Grant lists all the stripes that the sender will push. It answers a Subscribe
// that adds stripes, and is sent unasked to revoke some.
type Grant struct {
	Serial    uint32 // a higher one replaces a lower
	Subscribe uint32 // the serial of the latest Subscribe that the sender has seen
	Stripes   segment.Set
}

func (*Grant) Kind() Kind { return KindGrant }

func (m *Grant) Fields(c *Codec) {
	Uint(c, 1, &m.Serial)
	Uint(c, 2, &m.Subscribe)
	Uint(c, 3, &m.Stripes)
}
