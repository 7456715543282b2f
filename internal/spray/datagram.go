package spray

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// A datagram starts with Mark, which no QUIC packet does, its key's id, a serial
// and a type. Together they are the nonce. docs/protocol/spray.md has the rest.
const (
	Mark = 1
	// SecretBytes make one direction's Key: the id, and then the cipher's key.
	SecretBytes = idBytes + 16

	idBytes     = 4
	headerBytes = 1 + idBytes + 4 + 1
	sealBytes   = 16

	pieceHeaderBytes  = 4 + 2 + 1
	reportHeaderBytes = 4 + 4 + 8 + 1
	partBytes         = 1 + 2
	leastPollBytes    = headerBytes + sealBytes
	pieceOverhead     = leastPollBytes + pieceHeaderBytes

	// The type of a piece is its index, plus any of two flags.
	indexMask   = 0x0f
	lazyPiece   = 0x20
	lastOfBatch = 0x10
	pollType    = 0x40
	reportType  = 0x41
)

// DatagramBytes is the size of the report's datagram.
func (r *Report) DatagramBytes() int {
	return leastPollBytes + reportHeaderBytes + partBytes*len(r.Parts)
}

// Key seals or opens the datagrams of one direction. It is safe for concurrent use.
type Key struct {
	ID     uint32
	cipher cipher.AEAD
}

// NewKey makes a key of a secret that is used for nothing else.
func NewKey(secret [SecretBytes]byte) Key {
	block, _ := aes.NewCipher(secret[idBytes:]) // fails only for a key of the wrong size
	gcm, _ := cipher.NewGCM(block)
	return Key{binary.BigEndian.Uint32(secret[:]), gcm}
}

// nonceBytes is GCM's usual size: the header, and two zeros.
const nonceBytes = headerBytes + 2

// KeyID says which key would open a packet, if it has the form of a datagram.
func KeyID(packet []byte) (id uint32, ok bool) {
	if len(packet) < leastPollBytes || len(packet) > largeDatagram || packet[0] != Mark {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[1:]), true
}

func (k Key) appendHeader(b []byte, serial uint32, kind byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, Mark), k.ID)
	return append(binary.BigEndian.AppendUint32(b, serial), kind)
}

// seal encrypts, in place, the datagram that begins at an offset of b.
func (k Key) seal(b []byte, start int) []byte {
	var nonce [nonceBytes]byte
	content := start + copy(nonce[:headerBytes], b[start:])
	return k.cipher.Seal(b[:content], nonce[:], b[content:], nil)
}

// AppendPieces appends a batch's datagrams, given the encoding of its message.
func (k Key) AppendPieces(to []byte, b Batch, message []byte) []byte {
	size := b.pieceBytes()
	piece := func(i int) []byte { return message[min(i*size, len(message)):min((i+1)*size, len(message))] }
	for rest := b.Pieces; rest != 0; rest &= rest - 1 {
		index, start := bits.TrailingZeros16(uint16(rest)), len(to)
		kind := byte(index)
		if rest.Len() == 1 {
			kind |= lastOfBatch
		}
		if b.Lazy {
			kind |= lazyPiece
		}
		to = binary.BigEndian.AppendUint32(k.appendHeader(to, b.Serial, kind), b.Number)
		to = append(binary.BigEndian.AppendUint16(to, b.Bytes), b.Count)
		to = append(to, make([]byte, size)...)
		content := to[len(to)-size:]
		copy(content, piece(index))
		for i := 0; index == int(b.Count) && i < index; i++ {
			subtle.XORBytes(content, content, piece(i))
		}
		to = k.seal(to, start)
	}
	return to
}

// AppendPoll appends a poll, padded to a size.
func (k Key) AppendPoll(to []byte, serial uint32, bytes int) []byte {
	return k.seal(append(k.appendHeader(to, serial, pollType), make([]byte, bytes-leastPollBytes)...), len(to))
}

// AppendReport appends a report.
func (k Key) AppendReport(to []byte, r Report) []byte {
	b := binary.BigEndian.AppendUint32(k.appendHeader(to, r.Serial, reportType), r.Through)
	b = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, r.Next), r.Whole), 0)
	if r.Parity {
		b[len(b)-1] = 1
	}
	for _, p := range r.Parts {
		b = binary.BigEndian.AppendUint16(append(b, p.Age), uint16(p.Held))
	}
	return k.seal(b, len(to))
}

// Datagram is one that its peer is known to have sent.
type Datagram struct {
	serial  uint32
	kind    byte
	content []byte
}

// Open decrypts a packet in place.
func (k Key) Open(packet []byte) (Datagram, bool) {
	if _, ok := KeyID(packet); !ok {
		return Datagram{}, false
	}
	var nonce [nonceBytes]byte
	sealed := packet[copy(nonce[:headerBytes], packet):]
	content, err := k.cipher.Open(sealed[:0], nonce[:], sealed, nil)
	return Datagram{binary.BigEndian.Uint32(packet[1+idBytes:]), packet[headerBytes-1], content}, err == nil
}

// Receive takes in a datagram, and returns the encoding of any message that it
// completes. One that is malformed, or of a later version, is ignored.
func (l *Link) Receive(now time.Duration, d Datagram) (message []byte) {
	switch {
	case d.kind == pollType:
		l.Polled(now, d.serial)
	case d.kind == reportType:
		if r, ok := d.report(); ok {
			l.Reported(now, r)
		}
	case d.kind < pollType:
		if b, ok := d.piece(); ok {
			message, _ = l.take(now, b, d.kind&lastOfBatch != 0, d.content[pieceHeaderBytes:])
		}
	}
	return message
}

func (d Datagram) piece() (b Batch, ok bool) {
	c, index := d.content, d.kind&indexMask
	if len(c) <= pieceHeaderBytes {
		return b, false
	}
	b = Batch{d.serial, binary.BigEndian.Uint32(c), Shape{binary.BigEndian.Uint16(c[4:]), c[6]}, 1 << index, d.kind&lazyPiece != 0}
	return b, b.Number < math.MaxUint32 && b.Count > 0 && b.Count <= maxCount && index <= b.Count &&
		int(b.Bytes) <= wire.KindChunk.Spec().MaxBytes && len(c) == pieceHeaderBytes+b.pieceBytes()
}

func (d Datagram) report() (r Report, ok bool) {
	c := d.content
	if len(c) < reportHeaderBytes || len(c) > reportHeaderBytes+window*partBytes {
		return r, false
	}
	r = Report{
		Serial: d.serial, Through: binary.BigEndian.Uint32(c), Next: binary.BigEndian.Uint32(c[4:]),
		Whole: binary.BigEndian.Uint64(c[8:]), Parity: c[16]&1 != 0,
	}
	for c = c[reportHeaderBytes:]; len(c) >= partBytes; c = c[partBytes:] {
		r.Parts = append(r.Parts, Part{c[0], Pieces(binary.BigEndian.Uint16(c[1:]))})
	}
	return r, len(c) == 0
}

func (p *part) place(piece Pieces) []byte {
	return p.body[bits.TrailingZeros16(uint16(piece))*p.pieceBytes():][:p.pieceBytes()]
}

// assemble returns the message, with parity standing in for a missing piece.
func (p *part) assemble() []byte {
	if p.body == nil {
		return nil
	}
	if missing := p.data() &^ p.held; missing != 0 {
		gap := p.place(missing)
		clear(gap)
		for rest := p.held; rest != 0; rest &= rest - 1 {
			subtle.XORBytes(gap, gap, p.place(rest))
		}
	}
	return p.body[:p.Bytes:p.Bytes]
}
