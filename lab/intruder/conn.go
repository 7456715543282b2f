// Package intruder is a hostile peer for real nodes. It has a transport of its
// own, so that it can send what a node's transport never would: frames of one
// byte, gaps that are never filled, and messages that are never finished.
//
// It dials and listens only on loopback addresses.
package intruder

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/multiformats/go-multistream"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

var streamProtocols = [wire.Streams]string{
	wire.Control: "/tessel/control/2",
	wire.Live:    "/tessel/live/2",
	wire.Bulk:    "/tessel/bulk/2",
}

var errNotLoopback = errors.New("an intruder uses only loopback addresses")

// session is a connection of either transport.
type session interface {
	open(context.Context) (io.ReadWriter, error)
	accept(context.Context) (io.ReadWriter, error)
	close()
}

// Conn is a connection to a node. It answers pings, and does nothing else unasked.
type Conn struct {
	session session
	ctx     context.Context
	end     context.CancelCauseFunc

	// Deaf stops the reading of answers to requests, once it is set.
	Deaf atomic.Bool
	// Slow has the live stream read at sipBytes in each sipEvery, once it is set.
	Slow atomic.Bool
	// Rude makes it stay after the node has said goodbye.
	Rude atomic.Bool
	// Answers counts the answers that have come, and Refusals the requests that were refused.
	Answers, Refusals atomic.Int64
	// UploadKbps is the node's estimate of its uplink, in the last offer that came on a stream.
	UploadKbps atomic.Uint32

	announced atomic.Pointer[chain.Header] // the latest

	hello  chan *wire.Hello
	joined chan struct{}      // closed by the first status, which only an admitted peer is sent
	theirs chan io.ReadWriter // the streams that the node has opened

	mu      sync.Mutex
	streams [wire.Streams]io.Writer
	written [wire.Streams]uint64
}

func newIdentity() (crypto.PrivKey, wire.PeerID) {
	public, private, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	key, _ := crypto.UnmarshalEd25519PrivateKey(private)
	return key, wire.PeerID(public)
}

func checkLoopback(addresses ...netip.Addr) error {
	for _, a := range addresses {
		if !a.IsLoopback() {
			return errNotLoopback
		}
	}
	return nil
}

// newConn opens the streams. The connection ends with ctx.
func newConn(ctx context.Context, s session) (*Conn, error) {
	c := &Conn{
		session: s,
		hello:   make(chan *wire.Hello, 1),
		joined:  make(chan struct{}),
		theirs:  make(chan io.ReadWriter, wire.Streams),
	}
	c.ctx, c.end = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, s.close)
	for id, protocol := range streamProtocols {
		stream, err := s.open(c.ctx)
		if err == nil {
			c.streams[id] = stream
			err = c.Write(wire.Stream(id), proposal(protocol))
		}
		if err != nil {
			c.end(err)
			return nil, err
		}
	}
	go c.acceptStreams()
	return c, nil
}

func proposal(protocol string) (b []byte) {
	for _, line := range []string{multistream.ProtocolID, protocol} {
		b = binary.AppendUvarint(b, uint64(len(line)+1))
		b = append(b, line+"\n"...)
	}
	return b
}

// Frame is a message as it goes into a stream.
func Frame(m wire.Message) []byte {
	return wire.Append(binary.AppendUvarint(nil, uint64(wire.Size(m))), m)
}

// Write puts any bytes into a stream.
func (c *Conn) Write(stream wire.Stream, b []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, err := c.streams[stream].Write(b)
	c.written[stream] += uint64(n)
	return err
}

// Send puts a message into its stream.
func (c *Conn) Send(m wire.Message) error { return c.Write(m.Kind().Stream(), Frame(m)) }

// Close ends the connection.
func (c *Conn) Close() { c.end(context.Canceled) }

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Join says hello as a dialler, stays, and waits until the node has admitted it.
func (c *Conn) Join(network chain.Hash, purpose wire.Purpose) error {
	if err := c.Send(&wire.Hello{Network: network, Nonce: 1, Purpose: purpose}); err != nil {
		return err
	}
	return c.answerHello(func(theirs *wire.Hello) wire.Message { return &wire.Pong{Echo: theirs.Nonce} })
}

// Welcome answers the hello of a node that has dialled, and waits until it has been admitted.
func (c *Conn) Welcome() error {
	return c.answerHello(func(theirs *wire.Hello) wire.Message {
		return &wire.Hello{Network: theirs.Network, Nonce: 1, Echo: theirs.Nonce, TimeMs: theirs.TimeMs}
	})
}

func (c *Conn) answerHello(answer func(*wire.Hello) wire.Message) error {
	select {
	case theirs := <-c.hello:
		if err := c.Send(answer(theirs)); err != nil {
			return err
		}
	case <-c.Done():
		return context.Cause(c.ctx)
	}
	select {
	case <-c.joined:
		return nil
	case <-c.Done():
		return context.Cause(c.ctx)
	}
}

func (c *Conn) acceptStreams() {
	for {
		stream, err := c.session.accept(c.ctx)
		if err != nil {
			c.end(err)
			return
		}
		select {
		case c.theirs <- stream:
		default:
		}
		go func() {
			if err := c.read(bufio.NewReader(stream)); err != nil {
				c.end(err)
			}
		}()
	}
}

// read takes one of the node's streams. It ignores those of other protocols.
func (c *Conn) read(r *bufio.Reader) error {
	if _, err := readFrame(r); err != nil {
		return err
	}
	line, err := readFrame(r)
	if err != nil {
		return err
	}
	switch string(line) {
	case streamProtocols[wire.Control] + "\n":
		return c.readControl(r)
	case streamProtocols[wire.Bulk] + "\n":
		return c.readAnswers(r)
	case streamProtocols[wire.Live] + "\n":
		return c.readLive(r)
	}
	io.Copy(io.Discard, r)
	return nil
}

// A slow reader takes just enough that none of the node's writes times out.
const (
	sipBytes = 16 << 10
	sipEvery = 10 * time.Second
)

func (c *Conn) readLive(r *bufio.Reader) error {
	for {
		if _, err := r.Discard(sipBytes); err != nil {
			return nil
		}
		if !c.Slow.Load() {
			continue
		}
		select {
		case <-time.After(sipEvery):
		case <-c.Done():
		}
	}
}

func (c *Conn) readAnswers(r *bufio.Reader) error {
	for {
		size, err := binary.ReadUvarint(r)
		if err != nil || c.Deaf.Load() {
			return nil
		}
		if _, err := r.Discard(int(size)); err != nil {
			return nil
		}
		c.Answers.Add(1)
	}
}

func (c *Conn) readControl(r *bufio.Reader) error {
	admitted := sync.OnceFunc(func() { close(c.joined) })
	for {
		frame, err := readFrame(r)
		if err != nil {
			return err
		}
		m, _ := wire.Decode(frame) // what it does not understand, it ignores
		switch m := m.(type) {
		case *wire.Hello:
			c.hello <- m
		case *wire.Status:
			admitted()
		case *wire.Refusal:
			c.Refusals.Add(1)
		case *wire.Ping:
			go c.Send(&wire.Pong{Echo: m.Nonce}) // the streams may be held up
		case *wire.Offer:
			c.UploadKbps.Store(m.UploadKbps)
		case *wire.Announce:
			c.announced.Store(m.Header)
		case *wire.Goodbye:
			if c.Rude.Load() {
				return nil
			}
			return fmt.Errorf("the node said goodbye: %s", m.Reason)
		}
	}
}

func readFrame(r *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	_, err = io.ReadFull(r, frame)
	return frame, err
}
