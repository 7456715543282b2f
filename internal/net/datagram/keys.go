package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
)

const (
	// Version is what a wire.Upgrade names.
	Version = 1
	// Mark is the first byte of a datagram. No QUIC packet begins with it.
	Mark = 2
	// ExporterLabel draws the secrets from the connection's TLS, so nothing is negotiated.
	// The dialler's comes first, and then the listener's.
	ExporterLabel = "EXPORTER-tessel-datagram-1"
	// SecretBytes make one direction's keys: an id, and then the first epoch's secret.
	SecretBytes = idBytes + sha256.Size

	// A key seals 2^epochBits datagrams, an eighth of what RFC 9001 allows AES-GCM.
	// The sequence number says which key, so rekeying needs no message.
	epochBits = 20
)

// epochKey is the key of one epoch, and the secret that the next one's comes from.
type epochKey struct {
	epoch  uint64
	cipher cipher.AEAD
	next   []byte
}

func newEpochKey(epoch uint64, secret []byte) epochKey {
	// None of these can fail with arguments of these sizes.
	key, _ := hkdf.Expand(sha256.New, secret, "key", 16)
	next, _ := hkdf.Expand(sha256.New, secret, "next", sha256.Size)
	block, _ := aes.NewCipher(key)
	gcm, _ := cipher.NewGCM(block)
	return epochKey{epoch, gcm, next}
}

func (k epochKey) successor() epochKey { return newEpochKey(k.epoch+1, k.next) }

// nonce is the key's id and the whole sequence number, so it covers the header.
type nonce [idBytes + 8]byte

func (n *nonce) of(seq uint64) []byte {
	binary.BigEndian.PutUint64(n[idBytes:], seq)
	return n[:]
}

// Sealer seals the datagrams of one direction, whose numbers never fall below its epoch.
type Sealer struct {
	nonce nonce
	key   epochKey
}

// NewSealer takes a secret that is used for nothing else.
func NewSealer(secret [SecretBytes]byte) *Sealer {
	s := &Sealer{key: newEpochKey(0, secret[idBytes:])}
	copy(s.nonce[:], secret[:idBytes])
	return s
}

func (s *Sealer) appendHeader(b []byte, seq uint64) []byte {
	b = append(append(b, Mark), s.nonce[:idBytes]...)
	return binary.BigEndian.AppendUint32(b, uint32(seq))
}

// seal encrypts, in place, the datagram that begins at an offset of b.
func (s *Sealer) seal(b []byte, start int, seq uint64) []byte {
	for s.key.epoch < seq>>epochBits {
		s.key = s.key.successor()
	}
	plain := start + headerBytes
	return s.key.cipher.Seal(b[:plain], s.nonce.of(seq), b[plain:], nil)
}

// Opener opens the datagrams of one direction. It holds the keys of three epochs,
// so a forged header never makes it derive one. It is not safe for concurrent use.
type Opener struct {
	nonce   nonce
	largest uint64
	keys    [3]epochKey // the last, the present and the next
}

// NewOpener takes the secret of the peer's Sealer.
func NewOpener(secret [SecretBytes]byte) *Opener {
	first := newEpochKey(0, secret[idBytes:])
	o := &Opener{keys: [3]epochKey{first, first, first.successor()}}
	copy(o.nonce[:], secret[:idBytes])
	return o
}

// ID is what KeyID finds in the packets that this opens.
func (o *Opener) ID() uint32 { return binary.BigEndian.Uint32(o.nonce[:]) }

// KeyID says which Opener a packet is for, if it has the form of a datagram.
func KeyID(packet []byte) (id uint32, ok bool) {
	if len(packet) < signalOverhead || len(packet) > largeDatagram || packet[0] != Mark {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[1:]), true
}

// Open decrypts a packet in place.
func (o *Opener) Open(packet []byte) (seq uint64, plain []byte, ok bool) {
	if id, ok := KeyID(packet); !ok || id != o.ID() {
		return 0, nil, false
	}
	low := binary.BigEndian.Uint32(packet[1+idBytes:])
	seq = o.largest + uint64(int32(low-uint32(o.largest)))
	for _, k := range o.keys {
		if k.epoch != seq>>epochBits {
			continue
		}
		sealed := packet[headerBytes:]
		plain, err := k.cipher.Open(sealed[:0], o.nonce.of(seq), sealed, nil)
		if err != nil {
			break
		}
		o.Follow(seq)
		return seq, plain, true
	}
	return 0, nil, false
}

// Follow moves on to a number that the peer is known to have used, by at most one
// epoch. It is also for those that come through the tunnel, which spend numbers too.
func (o *Opener) Follow(seq uint64) {
	if seq>>epochBits > o.keys[1].epoch {
		o.keys = [3]epochKey{o.keys[1], o.keys[2], o.keys[2].successor()}
	}
	if seq>>epochBits == o.keys[1].epoch {
		o.largest = max(o.largest, seq)
	}
}
