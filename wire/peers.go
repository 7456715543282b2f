package wire

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Kinds of the messages that open, keep and end a connection.
const (
	KindHello Kind = 1 + iota
	KindPing
	KindPong
	KindGetAddresses
	KindAddresses
	KindGoodbye
	KindTunnel
	KindUpgrade
	KindGetIntroduction
	KindIntroduction
	// 11 was sent by d759740e, and must not be used again. 12 and 13 are in rules.go.
	KindTryTCP Kind = 14
)

// MaxAddresses is the most that one message may list.
const MaxAddresses = 64

func init() {
	Register(Spec{"hello", Control, 512, func() Message { return new(Hello) }})
	Register(Spec{"ping", Control, 64, func() Message { return new(Ping) }})
	Register(Spec{"pong", Control, 64, func() Message { return new(Pong) }})
	Register(Spec{"get-addresses", Control, 64, func() Message { return new(GetAddresses) }})
	Register(Spec{"addresses", Control, 8192, func() Message { return new(Addresses) }})
	Register(Spec{"goodbye", Control, 64, func() Message { return new(Goodbye) }})
	Register(Spec{"tunnel", Live, maxTunnelBytes + 32, func() Message { return new(Tunnel) }})
	Register(Spec{"upgrade", Control, 64, func() Message { return new(Upgrade) }})
	Register(Spec{"get-introduction", Control, 64, func() Message { return new(GetIntroduction) }})
	Register(Spec{"introduction", Control, 128, func() Message { return new(Introduction) }})
	Register(Spec{"try-tcp", Control, 64, func() Message { return new(TryTCP) }})
}

// Purpose is why a node dialled.
type Purpose uint8

const (
	ForVisit   Purpose = iota // to test an address or to ask for others, and leave
	ForRandom                 // drawn by chance
	ForNear                   // stays if the round trip is short
	ForHistory                // stays while it needs saved data
	ForFeeler                 // its tip is stale, and it stays if ours is better
	ForPin                    // its operator said so
	ForPunch                  // both are behind NAT, and a peer has introduced them
)

// Hello opens a connection. The dialler sends one, the listener answers with
// its own, and the dialler stays by answering that with a Pong.
type Hello struct {
	Network    chain.Hash     // of block 0
	Nonce      uint64         // to be echoed, so that a round trip cannot seem shorter than it is
	Echo       uint64         // the dialler's nonce, from the listener
	Purpose    Purpose        // from the dialler
	ListenPort uint16         // 0 if the sender is not to be dialled, nor its address passed on
	Observed   netip.AddrPort // where the sender sees the receiver
	TimeMs     uint64         // the sender's clock
	Weight     uint64         // of the sender's head: a hint, never trusted
	Keys       chain.Hash     // the sender's chain.Genesis.KeysHash, or zero
	// ListenIP goes with ListenPort if the sender's operator has named its public address.
	ListenIP netip.Addr
	// Starved says that the dialler lacks suppliers, and asks for a guest's seat if there is no slot.
	Starved bool
	// Rules names the sender's rules record, or is zero.
	Rules chain.RecordID
	// Version names the sender's build, in at most MaxVersionBytes, and the rest its head. They are only for operators, and release 28fb20fa sends none.
	Version            []byte
	Height, HeadTimeMs uint64
}

// MaxVersionBytes bounds Hello.Version.
const MaxVersionBytes = 64

// Printable is a peer's name for its build, cut to MaxVersionBytes, with nothing that a terminal or a table would act on.
func Printable(version []byte) string {
	text := slices.Clone(version[:min(len(version), MaxVersionBytes)])
	for i, b := range text {
		if b <= ' ' || b > '~' {
			text[i] = '?'
		}
	}
	return string(text)
}

func (*Hello) Kind() Kind { return KindHello }

func (m *Hello) Fields(c *Codec) {
	c.Fixed(1, m.Network[:])
	Uint(c, 2, &m.Nonce)
	Uint(c, 3, &m.Echo)
	Uint(c, 4, &m.Purpose)
	Uint(c, 5, &m.ListenPort)
	Optional(c, 6, &m.Observed, endpointFormat)
	Uint(c, 7, &m.TimeMs)
	Uint(c, 8, &m.Weight)
	c.Fixed(10, m.Keys[:])
	Optional(c, 11, &m.ListenIP, ipFormat)
	c.Bool(12, &m.Starved)
	Uint(c, 13, &m.Rules.Number)
	c.Fixed(14, m.Rules.Hash[:])
	c.Bytes(16, &m.Version, MaxVersionBytes)
	Uint(c, 17, &m.Height)
	Uint(c, 18, &m.HeadTimeMs)
}

// Ping asks for a Pong.
type Ping struct {
	Nonce uint64
}

func (*Ping) Kind() Kind { return KindPing }

func (m *Ping) Fields(c *Codec) {
	Uint(c, 1, &m.Nonce)
}

// Pong answers a Ping, or a listener's Hello.
type Pong struct {
	Echo       uint64
	ListenPort uint16 // as in Hello, brought up to date
}

func (*Pong) Kind() Kind { return KindPong }

func (m *Pong) Fields(c *Codec) {
	Uint(c, 1, &m.Echo)
	Uint(c, 2, &m.ListenPort)
}

// GetAddresses asks for Addresses: a random sample of the nodes that the
// receiver has met, or with Near those of its peers that are about as far from
// it as the sender is, and so may be close to the sender.
type GetAddresses struct{ Near bool }

func (*GetAddresses) Kind() Kind        { return KindGetAddresses }
func (m *GetAddresses) Fields(c *Codec) { c.Bool(1, &m.Near) }

// Addresses answers GetAddresses. It is ignored at any other time.
type Addresses struct {
	Near bool
	List []Address
}

func (*Addresses) Kind() Kind { return KindAddresses }

func (m *Addresses) Fields(c *Codec) {
	c.Bool(1, &m.Near)
	Repeated(c, 2, &m.List, MaxAddresses, AddressFormat)
}

// GetIntroduction asks for one Introduction to another node behind NAT. The sender
// will dial that node, or with Listen waits to be dialled by it. A request to
// listen stands until it is used; one to dial is answered at once or never.
type GetIntroduction struct{ Listen bool }

func (*GetIntroduction) Kind() Kind        { return KindGetIntroduction }
func (m *GetIntroduction) Fields(c *Codec) { c.Bool(1, &m.Listen) }

// Introduction answers GetIntroduction, and is ignored at any other time. The two
// ends of a hole punch each get one at the same moment.
type Introduction struct {
	Listen bool
	Peer   Address // the other end, where the sender sees it
}

func (*Introduction) Kind() Kind { return KindIntroduction }

func (m *Introduction) Fields(c *Codec) {
	c.Bool(1, &m.Listen)
	Optional(c, 2, &m.Peer, AddressFormat)
}

// TryTCP asks the dialler to connect again over TCP, since the listener's UDP delivers badly.
type TryTCP struct {
	// LeadMs, unless zero, is how much sooner than a ping TCP must answer. Otherwise it shares the datagrams' queue, and is of no use.
	LeadMs uint32
}

func (*TryTCP) Kind() Kind        { return KindTryTCP }
func (m *TryTCP) Fields(c *Codec) { Uint(c, 1, &m.LeadMs) }

// Goodbye says why the sender is closing the connection.
type Goodbye struct {
	Reason Farewell
	// RetryMs, unless zero, is how soon a full listener will have a seat for a starved dialler.
	RetryMs uint32
}

func (*Goodbye) Kind() Kind { return KindGoodbye }

func (m *Goodbye) Fields(c *Codec) {
	Uint(c, 1, &m.Reason)
	Uint(c, 2, &m.RetryMs)
}

// Farewell is a reason for Goodbye.
type Farewell uint8

const (
	ByeDone Farewell = iota
	ByeFull
	ByeOtherNetwork
	ByeBanned
	ByeSilent
	ByeReplaced
	ByeFlooding
	ByePrivate
	ByeStopping
	ByeOtherKeys
	ByeMoving
)

var farewells = [...]string{"no longer needed", "no room", "different genesis", "banned", "silent",
	"replaced", "too many messages", "only pinned peers are accepted", "shutting down", "different sequencer keys", "dialling again over the other transport"}

func (f Farewell) String() string {
	if int(f) < len(farewells) {
		return farewells[f]
	}
	return fmt.Sprintf("reason %d", uint8(f))
}

// ipFormat is 4 or 16 bytes of IP address.
var ipFormat = Format[netip.Addr]{
	Size:   func(ip netip.Addr) int { return ip.BitLen() / 8 },
	Encode: netip.Addr.AsSlice,
	Decode: decodeIP,
}

// endpointFormat is 4 or 16 bytes of IP address and a big-endian port.
var endpointFormat = Format[netip.AddrPort]{
	Size:   func(at netip.AddrPort) int { return at.Addr().BitLen()/8 + 2 },
	Encode: func(at netip.AddrPort) []byte { return appendEndpoint(nil, at) },
	Decode: decodeEndpoint,
}

// AddressFormat is 32 bytes of peer id, 4 or 16 of IP address, and a
// big-endian port.
var AddressFormat = Format[Address]{
	Size:   func(a Address) int { return len(a.ID) + endpointFormat.Size(a.At) },
	Encode: func(a Address) []byte { return appendEndpoint(a.ID[:], a.At) },
	Decode: func(b []byte) (a Address, err error) {
		a.At, err = decodeEndpoint(b[copy(a.ID[:], b):])
		return a, err
	},
}

func appendEndpoint(b []byte, at netip.AddrPort) []byte {
	return append(append(b, at.Addr().AsSlice()...), byte(at.Port()>>8), byte(at.Port()))
}

func decodeEndpoint(b []byte) (netip.AddrPort, error) {
	n := max(len(b)-2, 0)
	ip, err := decodeIP(b[:n])
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(ip, uint16(b[n])<<8|uint16(b[n+1])), nil
}

func decodeIP(b []byte) (netip.Addr, error) {
	ip, ok := netip.AddrFromSlice(b)
	if !ok {
		return netip.Addr{}, errors.New("malformed address")
	}
	return ip.Unmap(), nil
}

// maxTunnelBytes holds sixteen full datagrams.
const maxTunnelBytes = 24 << 10

// Tunnel carries datagrams on a stream, where the path lets no UDP through. Only the
// transport sends and receives it, and no policy sees one.
type Tunnel struct {
	Seq       uint64 // of the first datagram
	Count     uint64
	Datagrams []byte // of equal length, without encryption or headers
}

func (*Tunnel) Kind() Kind { return KindTunnel }

func (m *Tunnel) Fields(c *Codec) {
	Uint(c, 1, &m.Seq)
	Uint(c, 2, &m.Count)
	c.Bytes(3, &m.Datagrams, maxTunnelBytes)
}

// Upgrade says that the sender speaks the datagram transport. A peer that never
// says so gets every message on its stream. No policy sees one.
type Upgrade struct{ Version uint32 }

func (*Upgrade) Kind() Kind { return KindUpgrade }

func (m *Upgrade) Fields(c *Codec) { Uint(c, 1, &m.Version) }
