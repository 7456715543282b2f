package p2p

import (
	"sync/atomic"

	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/wire"
)

// otherKind counts what has no kind that this node knows.
const otherKind wire.Kind = 0

// Traffic is all that has been exchanged with peers since the start.
type Traffic struct {
	// WireIn and WireOut count QUIC's packets whole, with their IP headers, and
	// on TCP what is inside the encryption.
	WireIn, WireOut uint64
	// Received and Sent are by the name of the kind, or "other".
	Received, Sent map[string]Count
	Datagrams      datagram.Counters
	// HeldBytes is the memory that connections are charged for now.
	HeldBytes int64
}

// Count is of messages and their encodings.
type Count struct{ Messages, Bytes uint64 }

type meter struct {
	received, sent      [256]counter
	closedIn, closedOut uint64 // wire bytes of past connections; belong to the turn
	uploaded            uint64 // see Network.uploaded
}

type counter struct{ messages, bytes atomic.Uint64 }

func (c *counter) add(bytes int) {
	c.messages.Add(1)
	c.bytes.Add(uint64(bytes))
}

// Traffic takes a turn, so it is not for use within one.
func (n *Network) Traffic() Traffic {
	t := Traffic{Received: byName(&n.traffic.received), Sent: byName(&n.traffic.sent), HeldBytes: n.memory.used()}
	n.Call(func() {
		t.WireIn = n.traffic.closedIn
		t.WireOut = n.traffic.closedOut
		t.Datagrams = n.transport.Counters()
		for _, c := range n.conns {
			in, out := c.wireBytes()
			t.WireIn += in
			t.WireOut += out
		}
	})
	return t
}

func byName(counters *[256]counter) map[string]Count {
	counts := map[string]Count{}
	for kind := range counters {
		bytes := counters[kind].bytes.Load()
		if bytes == 0 {
			continue
		}
		name := "other"
		if wire.Kind(kind) != otherKind {
			name = wire.Kind(kind).String()
		}
		counts[name] = Count{counters[kind].messages.Load(), bytes}
	}
	return counts
}
