package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/quic-go/quic-go"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessel-network/tessel/chain"
)

// The kinds of message that a peer here knows, from docs/protocol/tessel.proto.
const kindHello, kindPing, kindPong, kindAnnounce, kindChunk, kindStatus = 1, 2, 3, 16, 17, 32

const patience = 10 * time.Second

// An accomplice hands nodes the headers and chunks that it is told to, over QUIC, which the Python peer
// does not speak. It is written from docs/protocol, and answers no request.
type accomplice struct {
	network chain.Hash
	peers   map[string]*peer // by the node's address
}

func (a accomplice) obey(ctx context.Context, o order, _ reply) error {
	switch o.Op {
	case "visit":
		p, err := visit(ctx, o.Listen, o.Nodes[0], a.network[:])
		if err != nil {
			return err
		}
		a.peers[o.Nodes[0]] = p
	case "announce", "chunk":
		for _, address := range o.Nodes {
			if p := a.peers[address]; p != nil && o.Op == "chunk" {
				p.send(p.live, kindChunk, []byte(o.Data))
			} else if p != nil {
				p.send(p.control, kindAnnounce, []byte(o.Data))
			}
		}
	case "leave":
		for _, p := range a.peers {
			p.leave()
		}
		clear(a.peers)
	default:
		return unknown(o)
	}
	return nil
}

type peer struct {
	socket        net.PacketConn
	conn          *quic.Conn
	control, live *quic.Stream
	joined        func()
	writing       sync.Mutex
	readers       sync.WaitGroup
}

// visit joins a node as a stranger.
func visit(ctx context.Context, from, address string, network []byte) (*peer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	to, err := net.ResolveUDPAddr("udp", address)
	key, _, keyErr := crypto.GenerateKeyPair(crypto.Ed25519, 0)
	if err = errors.Join(err, keyErr); err != nil {
		return nil, err
	}
	identity, err := libp2ptls.NewIdentity(key)
	if err != nil {
		return nil, err
	}
	joined := make(chan struct{})
	p := &peer{joined: sync.OnceFunc(func() { close(joined) })}
	if p.socket, err = net.ListenPacket("udp", from); err != nil {
		return nil, err
	}
	security, _ := identity.ConfigForPeer("")
	if p.conn, err = quic.Dial(ctx, p.socket, to, security, nil); err != nil {
		return nil, errors.Join(err, p.socket.Close())
	}
	if err = p.greet(network); err == nil {
		select {
		case <-joined:
			return p, nil
		case <-ctx.Done():
			err = fmt.Errorf("%s did not admit a peer: %w", address, context.Cause(ctx))
		}
	}
	p.leave()
	return nil, err
}

func (p *peer) greet(network []byte) (err error) {
	var bulk *quic.Stream
	for name, stream := range map[string]**quic.Stream{"control": &p.control, "live": &p.live, "bulk": &bulk} {
		if *stream, err = p.conn.OpenStream(); err != nil {
			return err
		}
		p.write(*stream, []byte("/multistream/1.0.0\n"), []byte("/tessel/"+name+"/2\n"))
	}
	p.send(p.control, kindHello, network, uint64(1), uint64(0), uint64(1))
	p.readers.Go(func() {
		for {
			stream, err := p.conn.AcceptStream(context.Background())
			if err != nil {
				return
			}
			p.readers.Go(func() { p.read(stream) })
		}
	})
	return nil
}

// read agrees to a stream by echoing its proposal, whose lines are framed as messages are.
func (p *peer) read(stream *quic.Stream) {
	in := bufio.NewReader(stream)
	for frames := 0; ; frames++ {
		size, err := binary.ReadUvarint(in)
		if err != nil || size == 0 || size > 4<<20 {
			return
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(in, frame); err != nil {
			return
		}
		switch {
		case frames < 2:
			p.write(stream, frame)
		case frame[0] == kindHello:
			p.send(p.control, kindPong, number(frame[1:], 2))
		case frame[0] == kindPing:
			p.send(p.control, kindPong, number(frame[1:], 1))
		case frame[0] == kindStatus:
			p.joined()
		}
	}
}

// number finds an integer field of a message.
func number(fields []byte, want protowire.Number) (value uint64) {
	for {
		field, _, size := protowire.ConsumeField(fields)
		if size < 0 {
			return 0
		} else if field == want {
			value, _ = protowire.ConsumeVarint(fields[protowire.SizeTag(field):])
			return value
		}
		fields = fields[size:]
	}
}

// send writes a message whose fields, numbered from 1, are bytes and integers.
func (p *peer) send(stream *quic.Stream, kind byte, fields ...any) {
	message := []byte{kind}
	for i, field := range fields {
		switch value := field.(type) {
		case []byte:
			message = protowire.AppendBytes(protowire.AppendTag(message, protowire.Number(i+1), protowire.BytesType), value)
		case uint64:
			message = protowire.AppendVarint(protowire.AppendTag(message, protowire.Number(i+1), protowire.VarintType), value)
		}
	}
	p.write(stream, message)
}

// write ignores errors: a node may be dead, and what it then lacks shows when it must settle.
func (p *peer) write(stream *quic.Stream, frames ...[]byte) {
	p.writing.Lock()
	defer p.writing.Unlock()
	_ = stream.SetWriteDeadline(time.Now().Add(patience))
	for _, frame := range frames {
		_, _ = stream.Write(protowire.AppendBytes(nil, frame))
	}
}

func (p *peer) leave() {
	_, _ = p.conn.CloseWithError(0, ""), p.socket.Close()
	p.readers.Wait()
}
