// Package p2p is the machine.Env of a real node: sockets, timers and workers.
//
// It speaks libp2p on the wire (QUIC with the libp2p TLS handshake, or TCP with
// Noise and yamux) but uses no libp2p host. Whom to dial, keep and drop is the
// peer set's business, so there is no dial backoff, connection manager or
// identify exchange here that could overrule it.
//
// The machine has no goroutine of its own. Whichever goroutine has an event
// for it, a lane's reader, the clock or a worker, takes a turn under one lock.
// A chunk is thus relayed by the goroutine that read it, and a busy machine
// holds up its readers and so, through flow control, its peers.
package p2p

import (
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/multiformats/go-multistream"
	"golang.org/x/time/rate"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Config says where and as whom to listen.
type Config struct {
	Key ed25519.PrivateKey
	// Listen is taken for both UDP and TCP, and dials leave from its address.
	Listen netip.AddrPort
	// Allow, unless empty, is the only addresses that may be dialled.
	Allow        []netip.Prefix
	NoUDP, NoTCP bool
	// NoDatagrams leaves every connection to its streams.
	NoDatagrams bool
	PortMapping bool
	// MemoryBytes is what all connections together may make the node hold. Less
	// than 96 MiB counts as that.
	MemoryBytes int
	// ListenUDP, if set, opens one socket for all of QUIC, dials included.
	ListenUDP func(netip.AddrPort) (net.PacketConn, error)
	Log       *slog.Logger
}

// Network drives one machine. The methods of machine.Env may be used only by
// that machine or inside Call; the others are safe for concurrent use.
type Network struct {
	cfg       Config
	self      wire.Address
	quic      *quicTransport // nil without UDP
	tcp       *tcpTransport  // nil without TCP
	gate      *gate
	memory    *memoryBudget
	surplus   *rate.Limiter // of control messages beyond each peer's own rate
	protocols *multistream.MultistreamMuxer[string]
	guests    sync.Map // protocol name to its handler
	traffic   meter
	mapped    atomic.Pointer[netip.AddrPort]
	udpMisses atomic.Int32 // connections in a row that only TCP could make

	ctx      context.Context
	stop     context.CancelFunc
	routines sync.WaitGroup
	workers  [machine.Queues]jobQueue

	turn      sync.Mutex // guards the machine and all below
	machine   machine.Machine
	closed    bool
	rand      *rand.Rand
	clock     clock
	conns     map[*machine.Peer]*conn
	byID      map[wire.PeerID]*conn
	strangers strangers
	transport transport
	soon      []func() // to run before this turn ends
	written   []*lane  // whose writers are to be woken when it does
}

var _ machine.Env = (*Network)(nil)

// Listen takes the port. Nobody is let in until Start.
func Listen(cfg Config) (*Network, error) {
	if cfg.NoUDP && cfg.NoTCP {
		return nil, errors.New("UDP and TCP cannot both be turned off")
	}
	var seed [32]byte
	crand.Read(seed[:])
	n := &Network{
		cfg:       cfg,
		self:      wire.Address{ID: IDOf(cfg.Key)},
		gate:      newGate(),
		memory:    newMemoryBudget(cfg.MemoryBytes),
		surplus:   rate.NewLimiter(surplusMessagesPerSecond, surplusMessagesPerSecond),
		protocols: multistream.NewMultistreamMuxer[string](),
		rand:      rand.New(rand.NewChaCha8(seed)),
		conns:     map[*machine.Peer]*conn{},
		byID:      map[wire.PeerID]*conn{},
	}
	for _, name := range laneProtocols {
		n.protocols.AddHandler(name, nil)
	}
	err := n.bind()
	// A port that the kernel picked for UDP may be taken for TCP.
	for try := 0; try < 16 && cfg.Listen.Port() == 0 && errors.Is(err, syscall.EADDRINUSE); try++ {
		err = n.bind()
	}
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("cannot listen on %s: %w; stop what holds the port, or choose another", cfg.Listen, syscall.EADDRINUSE)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("cannot listen on %s: this machine has no such address", cfg.Listen)
	case err != nil:
		return nil, fmt.Errorf("cannot listen on %s: %w", cfg.Listen, err)
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.clock.alarm = time.NewTimer(time.Hour)
	n.startTransport()
	n.startWorkers()
	return n, nil
}

func (n *Network) bind() error {
	key, err := crypto.UnmarshalEd25519PrivateKey(n.cfg.Key)
	if err != nil {
		return err
	}
	n.self.At = n.cfg.Listen
	if !n.cfg.NoUDP {
		if n.quic, err = listenQUIC(n.cfg, key, n.gate, n.memory); err != nil {
			return err
		}
		n.self.At = netip.AddrPortFrom(n.self.At.Addr(), addrPortOf(n.quic.socket.LocalAddr()).Port())
	}
	if !n.cfg.NoTCP {
		if n.tcp, err = listenTCP(n.self.At, key, n.gate, n.memory); err != nil {
			n.quic.close()
			return err
		}
		n.self.At = netip.AddrPortFrom(n.self.At.Addr(), addrPortOf(n.tcp.listener.Addr()).Port())
	}
	return nil
}

// Start makes the machine, in a turn of its own, and begins to accept peers.
func (n *Network) Start(build func(machine.Env) machine.Machine) {
	n.Call(func() { n.machine = build(n) })
	n.routines.Go(n.runClock)
	if n.quic != nil {
		n.Call(n.endMovedConnections)
		n.routines.Go(func() { n.quic.serve(n.ctx, n.accept) })
	}
	if n.tcp != nil {
		n.routines.Go(func() { n.tcp.serve(n.ctx, n.accept) })
	}
	if n.cfg.PortMapping {
		n.routines.Go(n.mapPort)
	}
}

// Self is this node's id and the address that it listens on.
func (n *Network) Self() wire.Address { return n.self }

// Call runs f as a turn of the machine. After Shutdown it does not, and
// returns false. It must not be used from within a turn.
func (n *Network) Call(f func()) bool {
	n.turn.Lock()
	defer n.turn.Unlock()
	if n.closed {
		return false
	}
	f()
	n.transport.Flush(transportTime())
	for i := 0; i < len(n.soon); i++ {
		n.soon[i]()
		n.transport.Flush(transportTime())
	}
	// Waking writers only now lets all that a turn sends a peer share packets.
	for _, l := range n.written {
		l.wake()
	}
	clear(n.soon)
	clear(n.written)
	n.soon, n.written = n.soon[:0], n.written[:0]
	return true
}

// Shutdown gives the machine no more turns, closes every connection, finishes
// the writes to disk that were asked for, and waits for all goroutines.
func (n *Network) Shutdown() {
	n.turn.Lock()
	again := n.closed
	n.closed = true
	n.turn.Unlock()
	if again {
		return
	}
	n.stop()
	n.tcp.close()
	for q := range n.workers {
		n.workers[q].close()
	}
	n.routines.Wait()
	n.quic.close() // last, so that peers are told
}

// Now implements machine.Env.
func (n *Network) Now() time.Time { return time.Now() }

// Rand implements machine.Env.
func (n *Network) Rand() *rand.Rand { return n.rand }
