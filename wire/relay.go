package wire

import (
	"encoding/binary"
	"errors"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
)

// Kinds of the messages that carry new blocks.
const (
	KindAnnounce Kind = 16 + iota
	KindChunk
	KindHave
	KindPull
	KindDecline
	KindOffer
	KindSubscribe
	KindGrant
)

func init() {
	Register(Spec{"announce", Live, 512, func() Message { return new(Announce) }})
	Register(Spec{"chunk", Live, coding.MaxChunkBytes + 512, func() Message { return new(Chunk) }})
	Register(Spec{"have", Control, 256, func() Message { return new(Have) }})
	Register(Spec{"pull", Control, 256, func() Message { return new(Pull) }})
	Register(Spec{"decline", Control, 256, func() Message { return new(Decline) }})
	Register(Spec{"offer", Control, 1024, func() Message { return new(Offer) }})
	Register(Spec{"subscribe", Control, 256, func() Message { return new(Subscribe) }})
	Register(Spec{"grant", Control, 256, func() Message { return new(Grant) }})
}

// Announce tells of a new block. It precedes the block's chunks in the lane,
// unless the receiver announced the block first.
type Announce struct{ Header *chain.Header }

func (*Announce) Kind() Kind        { return KindAnnounce }
func (m *Announce) Fields(c *Codec) { Required(c, 1, &m.Header, HeaderFormat) }

// Chunk carries one chunk of a block.
type Chunk struct {
	Block chain.Hash
	Chunk *coding.Chunk
	// Backlog is not sent. It says that many blocks are on their way, so that a
	// queue could stay full for seconds and needs a congestion window.
	Backlog bool
}

func (*Chunk) Kind() Kind { return KindChunk }

func (m *Chunk) Fields(c *Codec) {
	var index uint8
	var proof, data []byte
	if !c.Decoding() {
		index, proof, data = uint8(m.Chunk.Index()), m.Chunk.Proof(), m.Chunk.Data()
	}
	c.Fixed(1, m.Block[:])
	Uint(c, 2, &index)
	c.Bytes(3, &proof, coding.ProofBytes)
	c.Bytes(4, &data, coding.MaxChunkBytes)
	if c.Decoding() {
		var err error
		m.Chunk, err = coding.NewChunk(int(index), data, proof)
		c.Fail(err)
	}
}

// Need is how a node stands with a block.
type Need uint8

const (
	Receiving Need = iota // nothing is asked of the peer
	Short                 // chunks are overdue: tell me of each that you get
	Done                  // send no more
)

// Have lists the chunks that the sender holds, or is about to rebuild.
type Have struct {
	Block  chain.Hash
	Chunks coding.Set
	Need   Need
}

func (*Have) Kind() Kind { return KindHave }

func (m *Have) Fields(c *Codec) {
	c.Fixed(1, m.Block[:])
	setField(c, 2, &m.Chunks)
	Uint(c, 3, &m.Need)
}

// Pull asks once for chunks that the peer said it has.
type Pull struct {
	Block  chain.Hash
	Chunks coding.Set
}

func (*Pull) Kind() Kind { return KindPull }

func (m *Pull) Fields(c *Codec) {
	c.Fixed(1, m.Block[:])
	setField(c, 2, &m.Chunks)
}

// Decline names pulled chunks that will not be sent. It is no offence.
type Decline Pull

func (*Decline) Kind() Kind        { return KindDecline }
func (m *Decline) Fields(c *Codec) { (*Pull)(m).Fields(c) }

// Never is the entry of Offer.Ready for a stripe that is not on offer.
const Never = 255

// Offer says how early the sender can supply each stripe, and how the peer's
// own chunks of a recent block reached it. Its times count from when the
// sender first saw a block's header, so clocks need not agree.
type Offer struct {
	Block      chain.Hash
	ElapsedMs  uint32 // from seeing Block's header until sending this
	UnitMs     uint8  // of Ready
	Ready      []byte // for each stripe, when the sender usually has it
	UploadKbps uint32 // the sender's estimate of its uplink
	Load       uint16 // stripes that it has granted, to all peers
	Spare      uint16 // stripes that it would still grant to this one
	Receipts   []byte // for each chunk of Block from the peer: index, then arrival in ms in 2 bytes
	// Appointments, in the same form, say that stripes are not wanted from the peer
	// until so long after it sees the header of a block with chunks of ChunkBytes.
	Appointments []byte
	ChunkBytes   uint16
}

// ReceiptBytes is the size of one entry of Offer.Receipts.
const ReceiptBytes = 3

func (*Offer) Kind() Kind { return KindOffer }

func (m *Offer) Fields(c *Codec) {
	c.Fixed(1, m.Block[:])
	Uint(c, 2, &m.ElapsedMs)
	Uint(c, 3, &m.UnitMs)
	c.Bytes(4, &m.Ready, coding.Total)
	Uint(c, 5, &m.UploadKbps)
	Uint(c, 6, &m.Load)
	Uint(c, 7, &m.Spare)
	c.Bytes(8, &m.Receipts, coding.Total*ReceiptBytes)
	c.Bytes(9, &m.Appointments, coding.Total*ReceiptBytes)
	Uint(c, 10, &m.ChunkBytes)
	if c.Decoding() && (len(m.Ready) != 0 && len(m.Ready) != coding.Total || len(m.Receipts)%ReceiptBytes != 0 || len(m.Appointments)%ReceiptBytes != 0) {
		c.Fail(errors.New("a list has the wrong length"))
	}
}

// Subscribe replaces the stripes that the sender asks to be pushed.
type Subscribe struct {
	Serial  uint32
	Stripes coding.Set
}

func (*Subscribe) Kind() Kind { return KindSubscribe }

func (m *Subscribe) Fields(c *Codec) {
	Uint(c, 1, &m.Serial)
	setField(c, 2, &m.Stripes)
}

// Grant lists the stripes that the sender will push. It answers a Subscribe
// that adds stripes, and is sent again, with the latest serial, to revoke some.
type Grant Subscribe

func (*Grant) Kind() Kind        { return KindGrant }
func (m *Grant) Fields(c *Codec) { (*Subscribe)(m).Fields(c) }

// setField holds index i in bit i%8 of byte i/8.
func setField(c *Codec, n Number, s *coding.Set) {
	var b [coding.Total / 8]byte
	binary.LittleEndian.PutUint64(b[:], s.Low)
	binary.LittleEndian.PutUint64(b[8:], s.High)
	if c.Fixed(n, b[:]); c.Decoding() {
		s.Low, s.High = binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:])
	}
}
