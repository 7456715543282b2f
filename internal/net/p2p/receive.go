package p2p

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// readBufferBytes holds a packet's worth of small messages. Large ones bypass it.
const readBufferBytes = 2 << 10

// firstFrameBytes is the room that a message gets before any of it has come. It holds a chunk.
const firstFrameBytes = 36 << 10

// answerPartBytes of an answer are read at a time. That leaves a peer whose answer has been given
// up well within strangerReserveBytes.
const answerPartBytes = 16 << 10

// paceBatch is how many messages are paid for at once, to spare timers.
const paceBatch = 100

// garbled marks bytes that are not a message, as opposed to a failed stream.
type garbled struct{ error }

func (c *conn) serveStream(id wire.Stream, s Stream) {
	var err error = garbled{errStreamTwice}
	l := &c.streams[id]
	// Defence: a stream is opened once.
	if !l.reading.Swap(true) {
		err = c.read(id, bufio.NewReaderSize(counted{s, &l.arrived}, readBufferBytes))
	}
	if g, ok := err.(garbled); ok {
		c.network.Call(func() {
			if !c.closing {
				c.network.machine.Garbled(c.peer, g.error)
				c.network.Close(c.peer)
			}
		})
	} else if err != io.EOF {
		c.fail(err)
	} else if id == wire.Control {
		c.cancel(errGoodbye)
	}
}

// counted is a stream that adds up what is read from it.
type counted struct {
	io.Reader
	bytes *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Reader.Read(b)
	c.bytes.Add(int64(n))
	return n, err
}

// Arrived implements machine.Env.
func (n *Network) Arrived(p *machine.Peer, stream wire.Stream) int64 {
	c := n.open(p)
	if c == nil {
		return 0
	}
	bytes := c.streams[stream].arrived.Load() + c.carrier.link.Arrived(stream)
	if stream == wire.Bulk {
		bytes += c.countUnordered()
	}
	return bytes
}

// read delivers a stream's messages. They are decoded, and so hashed, here and
// not during the machine's turn.
func (c *conn) read(stream wire.Stream, r *bufio.Reader) error {
	if stream == wire.Bulk {
		if _, err := r.Peek(1); err != nil {
			return err
		}
		// Defence: a stranger cannot begin an answer.
		if !c.mayAnswer() {
			return errTooEarly
		}
	}
	pace := tokenbucket.NewLimiter(streamMessagesPerSecond, streamMessagesPerSecond/10)
	own := tokenbucket.NewLimiter(ownMessagesPerSecond, ownMessageBurst)
	if stream == wire.Live {
		own = tokenbucket.NewLimiter(ownSmallTunnelsPerSecond, ownMessageBurst)
	}
	small := 0
	for count := 1; ; count++ {
		m, err := c.readFrame(stream, r)
		if err != nil {
			return err
		}
		wanted := c.dispatch(m)
		// Defence: nothing is decoded for a peer that has been closed.
		if !wanted {
			// A peer that has been closed lingers, and must not use that time to have more decoded.
			_, err := io.Copy(io.Discard, r)
			return cmp.Or(err, io.EOF)
		}
		// Defence: tiny messages are read at a bounded rate, with no goroutine each (CVE-2023-40591).
		if count%paceBatch == 0 {
			if err := pace.Wait(c.ctx, paceBatch); err != nil {
				return err
			}
		}
		// Defence: small tunnels share that rate.
		if stream != wire.Control && !isSmallTunnel(m) {
			continue
		}
		small++
		// Defence: flooding peers share one rate of control messages.
		if small%paceBatch == 0 && !own.Allow(paceBatch) {
			c.awaitSurplus()
		}
	}
}

// isSmallTunnel reports whether m is a Tunnel with next to nothing in it. Each costs a
// turn, and the peer set, which limits other small messages, never sees it.
func isSmallTunnel(m wire.Message) bool {
	t, ok := m.(*wire.Tunnel)
	return ok && len(t.Datagrams) < paidFrameBytes
}

// dispatch hands a message to the transport or to the machine. It reports false once
// the machine wants no more.
func (c *conn) dispatch(m wire.Message) (wanted bool) {
	n := c.network
	wanted = true
	switch m := m.(type) {
	case nil:
	case *wire.Tunnel:
		c.pause(c.carrier.receiveTunnel(m, wire.Size(m)))
	case *wire.Upgrade:
		n.Call(func() { c.carrier.upgraded = c.carrier.upgraded || m.Version == datagram.Version })
	default:
		var wait time.Duration
		n.Call(func() {
			if before := c.replied; !c.closing {
				c.received(m)
				wait = c.chargeReplies(m, c.replied-before)
			}
			wanted = !c.closing
		})
		c.pause(wait)
	}
	return wanted
}

// awaitSurplus pays for a batch of messages from the rate that all peers share.
func (c *conn) awaitSurplus() {
	n := c.network
	delay := n.surplus.Reserve(paceBatch)
	if delay == 0 {
		return
	}
	n.Call(func() { c.peer.Slowed = tooManyMessages })
	c.pause(delay)
}

const tooManyMessages = "it sent more than its share of messages"

func (c *conn) pause(delay time.Duration) {
	if delay == 0 {
		return
	}
	select {
	case <-time.After(delay):
	case <-c.ctx.Done():
	}
}

// readFrame returns no message for a kind that it does not know. It allocates
// nothing until the length has passed the limit of the kind.
func (c *conn) readFrame(stream wire.Stream, r *bufio.Reader) (wire.Message, error) {
	n := c.network
	size, err := readLength(r)
	if err != nil {
		return nil, err
	}
	first, err := r.Peek(1)
	if err != nil {
		return nil, err
	}
	kind := wire.Kind(first[0])
	spec := kind.Spec()
	switch {
	case spec.New == nil && size <= maxUnknownBytes:
		n.traffic.received[otherKind].add(size)
		_, err := r.Discard(size)
		return nil, err
	// Defence: a frame's length allocates nothing above its kind's limit (CVE-2024-32972).
	case size > spec.MaxBytes:
		return c.skipOverlong(kind, size, r)
	case spec.Stream != stream:
		return nil, garbled{fmt.Errorf("%s: in the wrong stream", kind)}
	}
	if kind.IsAnswer() && size > firstFrameBytes {
		return c.readAnswer(kind, size, r)
	}
	var frame []byte
	defer func() { c.account.charge(-len(frame)) }()
	for filled := 0; filled < size; filled = len(frame) {
		// Defence: room for a message is made as it arrives.
		room := min(size, max(2*filled, firstFrameBytes))
		c.account.charge(room - filled)
		frame = append(make([]byte, 0, room), frame...)[:room]
		if _, err := io.ReadFull(r, frame[filled:]); err != nil {
			return nil, err
		}
	}
	n.traffic.received[kind].add(size)
	return c.decode(frame)
}

// decode skips a message with a header or certificate of a later version, which an honest peer may send.
func (c *conn) decode(frame []byte) (wire.Message, error) {
	m, err := wire.Decode(frame)
	if errors.Is(err, chain.ErrLaterVersion) {
		return c.inPlaceOfLater(frame), nil
	}
	if err != nil {
		return nil, garbled{err}
	}
	return m, nil
}

// skipOverlong passes over a frame that is above its kind's limit, if a later version may be why. Any other is garbled.
func (c *conn) skipOverlong(kind wire.Kind, size int, r *bufio.Reader) (wire.Message, error) {
	if kind.IsVersioned() && size <= maxUnknownBytes {
		start, err := r.Peek(min(size, wire.VersionBytes))
		if err != nil {
			return nil, err
		}
		if wire.BeginsLaterVersion(start) {
			m := c.inPlaceOfLater(start)
			c.network.traffic.received[kind].add(size)
			_, err := r.Discard(size)
			return m, err
		}
	}
	return nil, garbled{fmt.Errorf("%s: %d bytes, above its limit", kind, size)}
}

// inPlaceOfLater takes the start of a frame of a later version. An answer counts as a refusal, and any other as nothing.
func (c *conn) inPlaceOfLater(frame []byte) wire.Message {
	c.network.warnOfVersion.Do(func() {
		c.network.cfg.Log.Warn("a peer has sent a header or certificate of a later version; if this node stops following the chain, upgrade it", "from", c.remote)
	})
	if wire.Kind(frame[0]).IsAnswer() {
		return &wire.Refusal{ID: wire.BegunAnswerID(frame), Why: wire.NotHeld}
	}
	return nil
}

// readAnswer leaves what has come with the account, so that the budget can free it while the peer is silent.
func (c *conn) readAnswer(kind wire.Kind, size int, r *bufio.Reader) (wire.Message, error) {
	c.account.charge(answerPartBytes)
	defer c.account.charge(-answerPartBytes)
	var id uint64
	for filled := 0; filled < size; {
		part := make([]byte, min(size-filled, answerPartBytes))
		if _, err := io.ReadFull(r, part); err != nil {
			c.arriving.finish()
			return nil, err
		}
		if filled == 0 {
			id = wire.BegunAnswerID(part)
		}
		c.arriving.keep(part)
		filled += len(part)
	}
	c.network.traffic.received[kind].add(size)
	frame := c.arriving.finish()
	if frame == nil {
		return inPlaceOf(id), nil
	}
	return c.decode(frame)
}

// readLength reads a varint of at most four bytes that is not zero.
func readLength(r io.ByteReader) (size int, err error) {
	for shift := 0; shift < 28; shift += 7 {
		b, err := r.ReadByte()
		if err != nil {
			return 0, err
		}
		size |= int(b&0x7f) << shift
		if b < 0x80 && size > 0 {
			return size, nil
		} else if b < 0x80 {
			break
		}
	}
	return 0, garbled{errors.New("a frame's length is zero or absurd")}
}
