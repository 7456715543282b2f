package gossipsub

import (
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// The library has one stream to each peer, so all of these share a stream.
const (
	KindBlock wire.Kind = 160 + iota
	kindControl
)

func init() {
	wire.Register(wire.Spec{Name: "gossip-block", Stream: wire.Live, MaxBytes: 2 * chain.MaxPayloadBytes, New: func() wire.Message { return new(block) }})
	wire.Register(wire.Spec{Name: "gossip-control", Stream: wire.Live, MaxBytes: 1 << 18, New: func() wire.Message { return new(control) }})
}

type block chain.Block

func (*block) Kind() wire.Kind { return KindBlock }

func (b *block) Fields(c *wire.Codec) {
	wire.Required(c, 1, &b.Header, wire.HeaderFormat)
	wire.Required(c, 2, &b.Body, wire.BodyFormat)
	wire.Required(c, 3, &b.Diff, wire.DiffFormat)
}

type verb uint8

const (
	graft verb = iota
	prune
	iHave
	iWant
	iDontWant
)

type control struct {
	verb verb
	ids  []chain.Hash
}

func (*control) Kind() wire.Kind { return kindControl }

var idFormat = wire.Nested(func(id *chain.Hash, c *wire.Codec) { c.Fixed(1, id[:]) })

func (m *control) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &m.verb)
	wire.Repeated(c, 2, &m.ids, 5000, idFormat)
}
