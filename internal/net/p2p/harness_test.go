package p2p

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// note is a message of which each stream has a kind.
type note struct {
	stream wire.Stream
	Number uint64
	Data   []byte
}

const (
	firstNoteKind = 200
	maxNoteBytes  = 1 << 20
)

func (m *note) Kind() wire.Kind { return firstNoteKind + wire.Kind(m.stream) }

func (m *note) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &m.Number)
	c.Bytes(2, &m.Data, maxNoteBytes)
}

func init() {
	for stream := range wire.Streams {
		wire.Register(wire.Spec{Name: streamProtocols[stream], Stream: stream, MaxBytes: maxNoteBytes + 32, New: func() wire.Message { return &note{stream: stream} }})
	}
}

// host is a network whose machine remembers what it is told.
type host struct {
	*Network
	t        testing.TB
	peers    map[wire.PeerID]*machine.Peer
	notes    []*note
	chunks   []*segment.Chunk
	replies  []wire.Message // answers and refusals
	others   int            // messages that are neither
	garbled  []error
	left     int
	dropped  string                     // why the last to leave was
	wary     bool                       // it admits nobody
	unasked  bool                       // it awaits no answer from those that connect
	received func(*machine.Peer, *note) // in place of remembering, if set
}

func (h *host) Connected(p *machine.Peer) {
	if h.peers[p.ID] != nil {
		h.t.Error("two connections to one peer at once")
	}
	h.peers[p.ID], p.Stranger, p.Unasked = p, h.wary, h.unasked
}

func (h *host) Received(p *machine.Peer, m wire.Message) {
	if h.peers[p.ID] != p {
		h.t.Error("a message from a peer that has gone")
	}
	if n, ok := m.(*notice); ok {
		m = &n.note
	}
	if c, ok := m.(*wire.Chunk); ok {
		h.chunks = append(h.chunks, c.Chunk)
	} else if m.Kind() < firstNoteKind {
		h.others++
		if wire.AnswerID(m) != 0 || m.Kind() == wire.KindRefusal {
			h.replies = append(h.replies, m)
		}
	} else if h.received != nil {
		h.received(p, m.(*note))
	} else {
		h.notes = append(h.notes, m.(*note))
	}
}

func (h *host) Garbled(_ *machine.Peer, err error) { h.garbled = append(h.garbled, err) }

func (h *host) Disconnected(p *machine.Peer) {
	if h.peers[p.ID] != p {
		h.t.Error("a peer has gone twice")
	}
	delete(h.peers, p.ID)
	h.left++
	h.dropped = p.Dropped
}

// start completes cfg with a new key and a loopback address, where it has none.
func start(t testing.TB, cfg Config) *host {
	t.Helper()
	if cfg.Key == nil {
		_, cfg.Key, _ = ed25519.GenerateKey(nil)
	}
	if !cfg.Listen.IsValid() {
		cfg.Listen = netip.AddrPortFrom(randomLoopback(), 0)
	}
	if cfg.Allow == nil {
		cfg.Allow = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	}
	cfg.Log = slog.New(slog.DiscardHandler)
	n, err := Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Shutdown)
	h := &host{Network: n, t: t, peers: map[wire.PeerID]*machine.Peer{}}
	n.Start(func(machine.Env) machine.Machine { return h })
	return h
}

func (h *host) dial(to wire.Address) (p *machine.Peer, err error) {
	done := make(chan struct{})
	h.Call(func() {
		h.Dial(to, func(peer *machine.Peer, failure error) {
			p, err = peer, failure
			close(done)
		})
	})
	<-done
	return p, err
}

// connect returns each end's handle for the other.
func connect(a, b *host) (toB, toA *machine.Peer) {
	a.t.Helper()
	toB, err := a.dial(b.Self())
	if err != nil {
		a.t.Fatal(err)
	}
	b.await("the connection", func() bool { toA = b.peers[a.Self().ID]; return toA != nil })
	return toB, toA
}

// await polls a condition, within turns.
func (h *host) await(what string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		met := false
		h.Call(func() { met = condition() })
		if met {
			return
		}
	}
	h.t.Fatal("gave up waiting for " + what)
}

func overBoth(t *testing.T, test func(*testing.T, Config)) {
	t.Run("QUIC", func(t *testing.T) { test(t, Config{NoTCP: true}) })
	t.Run("TCP", func(t *testing.T) { test(t, Config{NoUDP: true}) })
}

func randomLoopback() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](250), rand.N[byte](250), 1 + rand.N[byte](250)})
}

// lastingAddress is for a host whose port is to be taken again after it.
func lastingAddress(t *testing.T) netip.AddrPort {
	return netip.AddrPortFrom(randomLoopback(), testport.Reserve(t))
}
