package wire

// Kinds of message for a node of release d759740e that has left the relay.
const (
	KindWatch Kind = KindSnapshot + 1 + iota
	KindHave
)

func init() {
	Register(Spec{"watch", Control, 64, func() Message { return new(Watch) }})
	Register(Spec{"have", Control, 1024, func() Message { return new(Have) }})
}

// Watch asks for a Have now, and whenever the receiver has more blocks or has been sent a request.
type Watch struct {
	Off bool // ends that
}

func (*Watch) Kind() Kind { return KindWatch }

func (m *Watch) Fields(c *Codec) { c.Bool(1, &m.Off) }

// Have tells a watcher what the sender holds, and invites one request.
type Have struct {
	Blocks []Span // as in Status
	Bytes  uint32 // that the request may ask for, though one block is always allowed
}

func (*Have) Kind() Kind { return KindHave }

func (m *Have) Fields(c *Codec) {
	Repeated(c, 1, &m.Blocks, MaxSpans, spanFormat)
	Uint(c, 2, &m.Bytes)
}
