// Package wire defines the messages that peers exchange, and their encoding.
// It does no I/O of its own.
//
// A message is one byte of Kind followed by its fields in protobuf encoding.
// Every field has a limit, enforced while decoding, so no count chosen by a
// peer drives an allocation. A message is immutable once sent or received.
package wire

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/mr-tron/base58"

	"github.com/tessel-network/tessel/chain"
)

// PeerID is a node's Ed25519 public key.
type PeerID [32]byte

// libp2pIDPrefix begins an identity multihash of an Ed25519 key in libp2p's encoding.
const libp2pIDPrefix = "\x00\x24\x08\x01\x12\x20"

// String is the id as libp2p writes it, 12D3KooW…, and as logs and commands do.
func (id PeerID) String() string { return base58.Encode(append([]byte(libp2pIDPrefix), id[:]...)) }

// Address says where a node listens: QUIC and TCP share the port.
type Address struct {
	ID PeerID
	At netip.AddrPort
}

// Stream is one of the ordered streams that a connection has in each direction.
// Messages in different streams may overtake each other.
type Stream uint8

const (
	Control Stream = iota // small messages that must not wait behind data
	Live                  // new headers and their chunks
	Bulk                  // answers to requests for saved data
	Streams               // how many there are
)

// Kind tells messages apart: 1 to 15 are about peers, 16 to 31 about new
// blocks, 32 to 63 about saved ones. The lab uses 128 and above.
type Kind uint8

// Message is anything that can be sent to a peer.
type Message interface {
	Kind() Kind
	// Fields lists the fields to c, in rising order of number.
	Fields(c *Codec)
}

// Spec describes one kind of message.
type Spec struct {
	Name     string
	Stream   Stream
	MaxBytes int // of the encoding
	New      func() Message
}

var specs [256]Spec

// Register makes a kind of message known. It is for use during initialisation.
func Register(s Spec) {
	kind := s.New().Kind()
	if specs[kind].New != nil {
		panic(fmt.Sprintf("wire: %s and %s share kind %d", s.Name, specs[kind].Name, kind))
	}
	specs[kind] = s
}

// Spec describes the kind. Its New is nil if the kind is unknown.
func (k Kind) Spec() Spec { return specs[k] }

// Stream is where messages of this kind travel.
func (k Kind) Stream() Stream { return specs[k].Stream }

func (k Kind) String() string {
	if specs[k].New == nil {
		return fmt.Sprintf("kind-%d", uint8(k))
	}
	return specs[k].Name
}

// ErrUnknownKind marks a message of a later version, which is to be skipped.
var ErrUnknownKind = errors.New("unknown kind of message")

// Size is the length of m's encoding.
func Size(m Message) int {
	c := Codec{mode: sizing}
	m.Fields(&c)
	return 1 + c.size
}

// Append appends m's encoding to b.
func Append(b []byte, m Message) []byte {
	c := Codec{mode: encoding, buf: append(b, byte(m.Kind()))}
	m.Fields(&c)
	return c.buf
}

// Decode reads one message, which takes ownership of b.
func Decode(b []byte) (Message, error) {
	if len(b) == 0 {
		return nil, errors.New("empty message")
	}
	spec := specs[b[0]]
	if spec.New == nil {
		return nil, ErrUnknownKind
	}
	if len(b) > spec.MaxBytes {
		if BeginsLaterVersion(b) {
			return nil, fmt.Errorf("%s: %w", spec.Name, chain.ErrLaterVersion)
		}
		return nil, fmt.Errorf("%s: %d bytes, above the limit of %d", spec.Name, len(b), spec.MaxBytes)
	}
	m := spec.New()
	if err := decodeFields(b[1:], m.Fields); err != nil {
		return nil, fmt.Errorf("%s: %w", spec.Name, err)
	}
	return m, nil
}
