package intruder

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/quicvarint"

	"github.com/tessel-network/tessel/wire"
)

const (
	// quicWindow is a little under the credit that a node gives each QUIC stream.
	quicWindow = 1200 << 10
	// packetBytes of frames fit any path.
	packetBytes = 1200
	// A burst of packets is followed by a pause, or the node would drop some, and
	// take that many gaps for an attack.
	burstPackets = 16
	burstPause   = 4 * time.Millisecond
	// heartbeat is how often a peer must send something if it is not to seem silent.
	heartbeat = time.Second
)

// ErrCipher means that the connection has a cipher that this package cannot
// write, which happens on processors without AES instructions.
var ErrCipher = errors.New("the connection does not use AES-128-GCM")

// Fragments says how to cut up a stream.
type Fragments struct {
	Bytes     int // in each frame
	PerPacket int // at most, over QUIC; zero is as many as fit
}

// Fragment fills a receive window with small frames that the node cannot read,
// and then keeps the connection alive for as long as it can. It calls full once
// all are sent.
//
// Over QUIC they lie behind a gap. The connection is of no other use afterwards,
// and its end at the node goes unnoticed.
func (c *Conn) Fragment(f Fragments, full func()) error {
	s, overQUIC := c.session.(quicSession)
	if !overQUIC {
		err := c.fragmentYamux(f)
		full()
		for err == nil {
			time.Sleep(heartbeat)
			err = c.Send(&wire.Cancel{})
		}
		return err
	}
	// Whatever quic-go has been given must leave before the socket is taken from it.
	time.Sleep(heartbeat / 4)
	c.mu.Lock()
	defer c.mu.Unlock()
	w, err := takeOver(s, c.streams[wire.Control].(*quic.Stream).StreamID(), c.written[wire.Control])
	if err != nil {
		return err
	}
	stream := c.streams[wire.Live].(*quic.Stream).StreamID()
	piece := make([]byte, f.Bytes)
	for offset := c.written[wire.Live] + 1; offset < quicWindow && c.ctx.Err() == nil; {
		var frames []byte
		for count := 1; len(frames)+f.Bytes < packetBytes; count++ {
			frames = appendStreamFrame(frames, stream, offset, piece)
			offset += uint64(f.Bytes)
			if count == f.PerPacket {
				break
			}
		}
		w.send(frames)
		if w.number%burstPackets == 0 {
			w.beat()
			time.Sleep(burstPause)
		}
	}
	full()
	for c.ctx.Err() == nil {
		w.beat()
		time.Sleep(heartbeat / 10)
	}
	return context.Cause(c.ctx)
}

func appendStreamFrame(b []byte, id quic.StreamID, offset uint64, data []byte) []byte {
	const streamWithOffsetAndLength = 0x0e
	b = append(b, streamWithOffsetAndLength)
	b = quicvarint.Append(b, uint64(id))
	b = quicvarint.Append(b, offset)
	b = quicvarint.Append(b, uint64(len(data)))
	return append(b, data...)
}

// packetWriter seals 1-RTT packets as RFC 9001 says, under a connection's first keys.
type packetWriter struct {
	session quicSession
	id      [connectionIDBytes]byte
	aead    cipher.AEAD
	iv      []byte
	mask    cipher.Block
	number  uint32

	control       quic.StreamID
	controlOffset uint64
	beaten        time.Time
}

func takeOver(s quicSession, control quic.StreamID, offset uint64) (*packetWriter, error) {
	if s.conn.ConnectionState().TLS.CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return nil, ErrCipher
	}
	s.tap.taken.Store(true)
	s.tap.mu.Lock()
	defer s.tap.mu.Unlock()
	// Keys of these lengths make none of the calls below fail.
	derive := func(label string, length int) []byte {
		label = "tls13 " + label
		info := string([]byte{0, byte(length), byte(len(label))}) + label + "\x00"
		key, _ := hkdf.Expand(sha256.New, s.tap.secret, info, length)
		return key
	}
	const aboveThoseUsed = 1000
	w := &packetWriter{session: s, id: s.tap.connectionID, number: aboveThoseUsed, control: control, controlOffset: offset}
	block, _ := aes.NewCipher(derive("quic key", 16))
	w.aead, _ = cipher.NewGCM(block)
	w.iv = derive("quic iv", 12)
	w.mask, _ = aes.NewCipher(derive("quic hp", 16))
	return w, nil
}

func (w *packetWriter) send(frames []byte) {
	const shortHeaderWithFourByteNumber = 0x43
	const numberAt = 1 + connectionIDBytes
	w.number++
	header := append([]byte{shortHeaderWithFourByteNumber}, w.id[:]...)
	header = binary.BigEndian.AppendUint32(header, w.number)
	nonce := binary.BigEndian.AppendUint32(w.iv[:8:8], binary.BigEndian.Uint32(w.iv[8:])^w.number)
	packet := append(header, w.aead.Seal(nil, nonce, frames, header)...)

	var mask [aes.BlockSize]byte
	w.mask.Encrypt(mask[:], packet[numberAt+4:])
	packet[0] ^= mask[0] & 0x1f
	for i := range 4 {
		packet[numberAt+i] ^= mask[1+i]
	}
	w.session.tap.PacketConn.WriteTo(packet, w.session.conn.RemoteAddr())
}

// beat sends a harmless message, if one is due.
func (w *packetWriter) beat() {
	if time.Since(w.beaten) < heartbeat {
		return
	}
	w.beaten = time.Now()
	message := Frame(&wire.Cancel{})
	for range 2 { // nothing is sent again if it is lost
		w.send(appendStreamFrame(nil, w.control, w.controlOffset, message))
	}
	w.controlOffset += uint64(len(message))
}
