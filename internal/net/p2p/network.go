// Package p2p is the machine.Env of a real node: sockets, timers and workers.
//
// Its connections are those of a go-libp2p host, over QUIC or TCP, and our datagrams
// share the host's UDP sockets. Whom to dial, keep and drop is the peer set's business,
// so the host has no connection manager and remembers no addresses. What a peer may
// cost is limited below the host, in the sockets and sessions that it is given.
//
// The machine has no goroutine of its own. Whichever goroutine has an event
// for it, a stream's reader, the clock or a worker, takes a turn under one lock.
// A chunk is thus relayed by the goroutine that read it, and a busy machine
// holds up its readers and so, through flow control, its peers. What "belongs to
// the turn" may be touched only while that lock is held.
package p2p

import (
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// Config says where and as whom to listen.
type Config struct {
	Key ed25519.PrivateKey
	// Listen is taken for both UDP and TCP, and dials leave from its address.
	Listen netip.AddrPort
	// Advertise, if valid, is another endpoint that identify announces.
	Advertise netip.AddrPort
	// Allow, unless empty, is the only addresses that may be dialled.
	Allow []netip.Prefix
	// These four switches are off by default. The fields of node.Config with the same names say
	// why, what each gains and when to turn it on.
	NoUDP, NoTCP bool
	// NoDatagrams leaves every connection to its streams.
	NoDatagrams bool
	PortMapping bool
	// UploadBytesPerSecond caps what is sent to all peers together, at the IP layer. Zero is no cap.
	UploadBytesPerSecond int
	// MemoryBytes is what all connections together may make the node hold. Zero is 96 MiB.
	MemoryBytes int
	// InboundSockets bounds the TCP sockets that others open, in a handshake or after it. Zero
	// leaves that to the limits on handshakes and connections.
	InboundSockets int
	// ListenUDP, if set, opens one socket for all of QUIC, dials included.
	ListenUDP func(netip.AddrPort) (net.PacketConn, error)
	Log       *slog.Logger
}

// Network drives one machine. The methods of machine.Env may be used only by
// that machine or inside Call; the others are safe for concurrent use.
type Network struct {
	cfg       Config
	self      wire.Address
	host      *basichost.BasicHost
	closers   []io.Closer    // what the host was built from, closed after it
	dialGuard dialGuard      // of both swarms
	quic      *quicPorts     // nil without UDP
	tcp       *gatedUpgrader // nil without TCP
	dials     dials
	circuits  circuits
	autoNAT   autoNAT
	gate      *gate
	memory    *memoryBudget
	surplus   *tokenbucket.Limiter // of control messages beyond each peer's own rate
	replies   tokenbucket.Bucket   // see chargeReplies; it belongs to the turn
	traffic   meter

	warnOfVersion sync.Once
	mapped        atomic.Pointer[netip.AddrPort]
	udpMisses     atomic.Int32 // dials in a row that failed over QUIC and succeeded over TCP

	started  chan struct{}
	ctx      context.Context
	stop     context.CancelFunc
	routines sync.WaitGroup
	workers  [machine.Queues]jobQueue

	turn         sync.Mutex // guards the machine and all below
	machine      machine.Machine
	closed       bool
	rand         *rand.Rand
	clock        clock
	conns        map[*machine.Peer]*conn
	byID         map[wire.PeerID]*conn
	strangers    strangers
	deadFlows    deadFlows
	supplantings []supplanting
	transport    transport
	soon         []func()     // to run before this turn ends
	written      []*sendQueue // whose writers are woken when this turn ends
}

var _ machine.Env = (*Network)(nil)

// Listen binds the port. No peer is accepted until Start.
func Listen(cfg Config) (*Network, error) {
	if cfg.NoUDP && cfg.NoTCP {
		return nil, errors.New("UDP and TCP cannot both be turned off")
	}
	n, err := bind(cfg)
	// A port that the kernel picked for UDP may be taken for TCP.
	for try := 0; try < 16 && cfg.Listen.Port() == 0 && errors.Is(err, syscall.EADDRINUSE); try++ {
		n, err = bind(cfg)
	}
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("cannot listen on %s: %w; stop what holds the port, or choose another", cfg.Listen, syscall.EADDRINUSE)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("cannot listen on %s: %w", cfg.Listen, syscall.EADDRNOTAVAIL)
	case err != nil:
		return nil, fmt.Errorf("cannot listen on %s: %w", cfg.Listen, err)
	}
	n.startTransport()
	n.startWorkers()
	go n.clock.reader.Run(func() { n.Call(n.clock.fire) })
	return n, nil
}

func bind(cfg Config) (*Network, error) {
	var seed [32]byte
	crand.Read(seed[:])
	n := &Network{
		cfg:     cfg,
		self:    wire.Address{ID: IDOf(cfg.Key), At: cfg.Listen},
		gate:    newGate(),
		memory:  newMemoryBudget(cfg.MemoryBytes),
		surplus: tokenbucket.NewLimiter(surplusMessagesPerSecond, surplusMessagesPerSecond),
		started: make(chan struct{}),
		rand:    rand.New(rand.NewChaCha8(seed)),
		conns:   map[*machine.Peer]*conn{},
		byID:    map[wire.PeerID]*conn{},
	}
	var err error
	if n.clock.reader, err = udp.NewReader(); err != nil {
		return nil, err
	}
	n.ctx, n.stop = context.WithCancel(context.Background())
	if err := n.openHost(); err != nil {
		n.Shutdown()
		return nil, err
	}
	return n, nil
}

// Start makes the machine, in a turn of its own, and begins to accept peers.
func (n *Network) Start(build func(machine.Env) machine.Machine) {
	n.Call(func() { n.machine = build(n) })
	if n.quic != nil {
		n.Call(n.endMovedConnections)
	}
	close(n.started)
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
	n.transport.Flush(transportTime)
	for i := 0; i < len(n.soon); i++ {
		n.soon[i]()
		n.transport.Flush(transportTime)
	}
	n.clock.arm()
	// Waking writers only now lets all that a turn sends a peer share packets.
	for _, l := range n.written {
		l.wake()
	}
	clear(n.soon)
	clear(n.written)
	n.soon, n.written = n.soon[:0], n.written[:0]
	return true
}

// spawn starts a goroutine that Shutdown waits for, unless that has begun. It must not
// be used from within a turn.
func (n *Network) spawn(f func()) { n.Call(func() { n.routines.Go(f) }) }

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
	for q := range n.workers {
		n.workers[q].close()
	}
	n.routines.Wait()
	n.closeHost()
	n.clock.reader.Close()
}

// Now implements machine.Env.
func (n *Network) Now() time.Time { return time.Now() }

// Rand implements machine.Env.
func (n *Network) Rand() *rand.Rand { return n.rand }
