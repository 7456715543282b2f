package wire

import (
	"errors"

	"github.com/tessel-network/tessel/chain"
)

// Kinds of message about saved data. Every request carries an id of the
// asker's choice and gets exactly one reply: its answer, or a Refusal.
const (
	KindStatus Kind = 32 + iota
	KindFinality
	KindRefusal
	KindCancel
	KindGetHeaders
	KindHeaders
	KindGetPayloads
	KindPayloads
	KindGetHolders
	KindHolders
	KindGetSnapshot
	KindSnapshot
)

// Limits of the messages about saved data.
const (
	MaxSpans   = 32   // a node that is downloading has holes; it leaves out any further spans
	MaxHeaders = 2048 // about 640 KB
	MaxWants   = 2048 // so that near-empty blocks need no more requests than their headers
	MaxHolders = 8
	// MaxOpenWants is how many blocks may be in the requests that are open at one peer.
	// That is about 800 KB, which fits the sender's queue of control messages and the server's.
	MaxOpenWants = 8 * MaxWants
	// MaxAnswerBytes bounds the bodies and diffs in one answer. It is the most
	// that one block can have, so that every block fits.
	MaxAnswerBytes = chain.MaxPayloadBytes
	// MaxSnapshotBytes bounds one chunk of state with its proof.
	MaxSnapshotBytes = 1<<20 + 4<<10

	// entryBytes is more than the tags, lengths and numbers of any list entry,
	// and of the fields around any list.
	entryBytes = 32
	refBytes   = len(chain.Hash{}) + entryBytes
)

func init() {
	for _, s := range []Spec{
		{"status", Control, chain.HeaderBytes + chain.CertificateBytes + (MaxSpans+6)*entryBytes, func() Message { return new(Status) }},
		{"finality", Control, chain.CertificateBytes + entryBytes, func() Message { return new(Finality) }},
		{"refusal", Control, 2 * entryBytes, func() Message { return new(Refusal) }},
		{"cancel", Control, entryBytes, func() Message { return new(Cancel) }},
		{"get-headers", Control, 2 * refBytes, func() Message { return new(GetHeaders) }},
		{"headers", Bulk, MaxHeaders * (chain.HeaderBytes + entryBytes), func() Message { return new(Headers) }},
		{"get-payloads", Control, MaxWants * refBytes, func() Message { return new(GetPayloads) }},
		{"payloads", Bulk, MaxAnswerBytes + MaxWants*entryBytes, func() Message { return new(Payloads) }},
		{"get-holders", Control, entryBytes, func() Message { return new(GetHolders) }},
		{"holders", Control, (MaxHolders + 1) * 2 * refBytes, func() Message { return new(Holders) }},
		{"get-snapshot", Control, 3 * refBytes, func() Message { return new(GetSnapshot) }},
		{"snapshot", Bulk, MaxSnapshotBytes + 2*refBytes, func() Message { return new(Snapshot) }},
	} {
		Register(s)
	}
}

// Span is the heights from First to Last, both included. The zero Span is empty.
type Span struct{ First, Last uint64 }

// Has reports whether the span includes a height above 0.
func (s Span) Has(height uint64) bool { return s.First <= height && height <= s.Last && height > 0 }

var spanFormat = Nested(func(s *Span, c *Codec) {
	Uint(c, 1, &s.First)
	Uint(c, 2, &s.Last)
})

var blockRefFormat = Nested(func(r *chain.Ref, c *Codec) {
	Uint(c, 1, &r.Height)
	c.Fixed(2, r.Hash[:])
})

// Status says what its sender has saved. Only Best and Certificate are signed;
// the rest is a claim, which decides whom to ask and nothing else.
type Status struct {
	// Best is the sender's best header that links to its starting point. It is
	// left out if it is block 0 or the receiver has already been sent it.
	Best *chain.Header
	// Certificate is left out if the receiver is known to have it.
	Certificate *chain.Certificate
	Headers     Span   // held on Best's chain
	Blocks      []Span // held whole on Best's chain, in rising order
	// Slices is further whole blocks, which would take too many spans.
	Slices Slices
	// Following says that the sender is at the tip, so that Headers and the
	// last of Blocks will grow with the chain, with no further Status.
	Following bool
	// Archive says that the sender keeps all history, and is to be asked last.
	Archive bool
	// Poll asks for a Status in return.
	Poll bool
}

func (*Status) Kind() Kind { return KindStatus }

func (m *Status) Fields(c *Codec) {
	Optional(c, 1, &m.Best, HeaderFormat)
	Optional(c, 2, &m.Certificate, CertificateFormat)
	Optional(c, 3, &m.Headers, spanFormat)
	Repeated(c, 4, &m.Blocks, MaxSpans, spanFormat)
	c.Bool(5, &m.Following)
	c.Bool(6, &m.Archive)
	c.Bool(7, &m.Poll)
	Optional(c, 8, &m.Slices, slicesFormat)
}

// Slices is evenly spaced spans of one length: the heights from First to Last whose
// distance from First, modulo Period, is below Blocks. It is empty if either of those is zero.
type Slices struct{ First, Last, Blocks, Period uint64 }

// Next is the lowest of its heights from the given one up.
func (s Slices) Next(height uint64) (uint64, bool) {
	height = max(height, s.First)
	if s.Blocks == 0 || s.Period == 0 || height > s.Last {
		return 0, false
	}
	offset := (height - s.First) % s.Period
	if offset < s.Blocks {
		return height, true
	}
	skipped := s.Period - offset
	return height + skipped, skipped <= s.Last-height
}

var slicesFormat = Nested(func(s *Slices, c *Codec) {
	Uint(c, 1, &s.First)
	Uint(c, 2, &s.Last)
	Uint(c, 3, &s.Blocks)
	Uint(c, 4, &s.Period)
})

// Finality passes on a certificate.
type Finality struct{ Certificate *chain.Certificate }

func (*Finality) Kind() Kind { return KindFinality }

func (m *Finality) Fields(c *Codec) { Required(c, 1, &m.Certificate, CertificateFormat) }

// Why is the reason for a Refusal. None of them is held against its sender.
type Why uint8

const (
	NotHeld   Why = iota // also stands for any reason that is not known
	Busy                 // ask again after RetryMs
	Cancelled            // as the asker wished
	Shared               // other peers have just been sent this: ask them, or insist
)

// Refusal is the reply to a request that gets no answer.
type Refusal struct {
	ID      uint64
	Why     Why
	RetryMs uint32
	Fresh   uint64 // with Shared, or an overloaded publisher's Busy: the next height that no peer has just been sent
}

func (*Refusal) Kind() Kind { return KindRefusal }

func (m *Refusal) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Uint(c, 2, &m.Why)
	Uint(c, 3, &m.RetryMs)
	Uint(c, 4, &m.Fresh)
}

// Cancel withdraws a request. Its answer may already be on the way.
type Cancel struct{ ID uint64 }

func (*Cancel) Kind() Kind { return KindCancel }

func (m *Cancel) Fields(c *Codec) { Uint(c, 1, &m.ID) }

// GetHeaders asks for Count headers from height First, on the chain that ends
// in Tip. A node that does not know Tip answers from its best chain.
type GetHeaders struct {
	ID    uint64
	Tip   chain.Ref
	First uint64
	Count uint32
	// Probe marks a search for a common ancestor, which may overshoot into
	// headers that the asker has. One that reaches up to Tip is refused if Tip is not held.
	Probe bool
}

func (*GetHeaders) Kind() Kind { return KindGetHeaders }

func (m *GetHeaders) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Optional(c, 2, &m.Tip, blockRefFormat)
	Uint(c, 3, &m.First)
	Uint(c, 4, &m.Count)
	c.Bool(5, &m.Probe)
}

// Headers answers GetHeaders with one or more of the first headers asked for,
// each the parent of the next.
type Headers struct {
	ID      uint64
	Headers []*chain.Header
}

func (*Headers) Kind() Kind { return KindHeaders }

func (m *Headers) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Repeated(c, 2, &m.Headers, MaxHeaders, HeaderFormat)
}

// Want names the parts of one block that are asked for.
type Want struct {
	Block      chain.Ref
	Body, Diff bool
}

var wantFormat = Nested(func(w *Want, c *Codec) {
	Uint(c, 1, &w.Block.Height)
	c.Fixed(2, w.Block.Hash[:])
	c.Bool(3, &w.Body)
	c.Bool(4, &w.Diff)
	// Without its hash a want would take two bytes to send, and 48 to hold.
	// Defence: a want without a hash is refused.
	if c.Decoding() && w.Block.Hash == (chain.Hash{}) {
		c.Fail(errors.New("a want names no block"))
	}
})

// GetPayloads asks for bodies and diffs by block, on any branch.
type GetPayloads struct {
	ID    uint64
	Wants []Want
	// Insist says that the asker has no other supplier, so the reply must not be Shared.
	Insist bool
	// Compress says that the asker can read a compressed answer.
	Compress bool
}

func (*GetPayloads) Kind() Kind { return KindGetPayloads }

func (m *GetPayloads) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Repeated(c, 2, &m.Wants, MaxWants, wantFormat)
	c.Bool(3, &m.Insist)
	c.Bool(4, &m.Compress)
}

// Payloads answers GetPayloads with the parts of one or more of the first
// wants, in their order.
type Payloads struct {
	ID     uint64
	Bodies []*chain.Body
	Diffs  []*chain.Diff

	compressed []byte // if set, it is encoded in place of the parts; see Compress
	shedBytes  int    // see Shed
}

func (*Payloads) Kind() Kind { return KindPayloads }

func (m *Payloads) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	if m.compressed == nil {
		m.parts(c)
	}
	packed := m.compressed
	c.Bytes(4, &packed, KindPayloads.Spec().MaxBytes)
	if c.Decoding() && packed != nil {
		c.Fail(m.decompress(packed))
	}
}

func (m *Payloads) parts(c *Codec) {
	Repeated(c, 2, &m.Bodies, MaxWants, BodyFormat)
	Repeated(c, 3, &m.Diffs, MaxWants, DiffFormat)
}

// GetHolders asks which of the receiver's peers claim the block at a height.
type GetHolders struct{ ID, Height uint64 }

func (*GetHolders) Kind() Kind { return KindGetHolders }

func (m *GetHolders) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Uint(c, 2, &m.Height)
}

// Holder is a node that claims a block.
type Holder struct {
	Address Address
	Archive bool
}

var holderFormat = Nested(func(h *Holder, c *Codec) {
	Optional(c, 1, &h.Address, AddressFormat)
	c.Bool(2, &h.Archive)
})

// Holders answers GetHolders.
type Holders struct {
	ID      uint64
	Holders []Holder
}

func (*Holders) Kind() Kind { return KindHolders }

func (m *Holders) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Repeated(c, 2, &m.Holders, MaxHolders, holderFormat)
}

// GetSnapshot asks for the state under the first Len bits of Path, at a final
// block of the receiver's choice that is no lower than MinHeight.
type GetSnapshot struct {
	ID        uint64
	MinHeight uint64
	Path      uint64
	Len       uint8
}

func (*GetSnapshot) Kind() Kind { return KindGetSnapshot }

func (m *GetSnapshot) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Uint(c, 2, &m.MinHeight)
	Uint(c, 3, &m.Path)
	Uint(c, 4, &m.Len)
}

// Snapshot answers GetSnapshot with an encoded proof.Chunk, for the prefix that
// was asked for or a leftmost part of it.
type Snapshot struct {
	ID    uint64
	Block chain.Ref // at which the chunk was cut
	Chunk []byte
}

func (*Snapshot) Kind() Kind { return KindSnapshot }

func (m *Snapshot) Fields(c *Codec) {
	Uint(c, 1, &m.ID)
	Optional(c, 2, &m.Block, blockRefFormat)
	c.Bytes(3, &m.Chunk, MaxSnapshotBytes)
}
