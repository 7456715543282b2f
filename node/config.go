package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/seams"
)

// Defaults for the fields of Config that are left zero.
const (
	DefaultListen      = "/ip4/0.0.0.0/udp/7340/quic-v1"
	DefaultHistory     = 43_200 // a day of blocks
	DefaultMaxHeadAge  = time.Minute
	DefaultMemoryBytes = 1 << 30
)

// AllHistory, as Config.History, makes the node an archive.
const AllHistory = math.MaxUint64

// Config says how to run a node. Only Genesis and DataDir are required.
type Config struct {
	Genesis *chain.Genesis
	// DataDir is made if it is missing. It holds the node's identity too.
	DataDir string

	// Listen is a multiaddr with an IP address and a UDP or TCP port. The node
	// takes that port for both QUIC and TCP, and dials from that address. Port
	// 0 picks a free one.
	Listen string
	// Advertise is the multiaddr at which others can dial the node, if that is
	// not the port of Listen at the address from which the node dials.
	Advertise string
	// MaxPeers bounds the peers other than pinned ones. Zero leaves that to the node.
	MaxPeers int
	// Bootstrap are multiaddrs, ending in /p2p/ID, of nodes to ask for others.
	// They may have DNS names, which are looked up for as long as the node runs.
	// /dnsaddr/NAME needs no ID.
	Bootstrap []string
	// Pinned are multiaddrs of nodes to stay connected to at all times.
	Pinned []string
	// Hidden makes the node talk to its pinned peers only, and ask them not to
	// pass its address on. It is meant for a sequencer's node.
	Hidden bool
	// AllowNet, unless empty, is the only addresses that the node dials.
	AllowNet []netip.Prefix
	// GroupFile names a file that maps prefixes to network groups.
	GroupFile string
	// ASMap names a file that maps addresses to autonomous systems, in Bitcoin
	// Core's format. Each system is then one network group. GroupFile goes first.
	ASMap string
	// PortMapping asks the router, by UPnP or NAT-PMP, to forward the port.
	PortMapping bool
	// NoUDP uses TCP alone, and NoTCP QUIC alone.
	NoUDP, NoTCP bool
	// NoDatagrams sends everything on QUIC's own streams, which is slower on long or lossy paths.
	NoDatagrams bool
	// UploadBytesPerSecond caps the serving of saved blocks. Zero is no cap.
	UploadBytesPerSecond int

	// Checkpoint is a block that the operator declares final.
	Checkpoint *chain.Ref
	// History is how many recent blocks to keep, or AllHistory.
	History uint64
	// MaxHeadAge is the age at which the head counts as stale.
	MaxHeadAge time.Duration
	// AllowStaleStart lets the node go live on a chain that has stopped.
	AllowStaleStart bool
	// MemoryBytes is the budget for caches and for catching up.
	MemoryBytes int
	// Cores is how many the state tree is hashed on. Zero is GOMAXPROCS.
	Cores int
	// Rule is an embedder's own validity rule. Start first applies it to the saved blocks that
	// were applied without one, as by `tessel db import`, and fails if a final one breaks it,
	// or if one above the Checkpoint has been pruned or damaged since.
	Rule chain.Rule
	// RuleName must change whenever what Rule accepts does. Start then judges the saved blocks
	// again, as if they had met no rule. Empty is the name of Rule's type, as %T prints it.
	RuleName string

	// RPC is the HOST:PORT for JSON-RPC, health, metrics and the status page.
	// It never accepts blocks. Empty serves none.
	RPC string
	// Submit is the HOST:PORT of a second port that serves the same, and also
	// accepts blocks and certificates from a signer. Empty serves none.
	Submit string
	// Metrics is the HOST:PORT of a port for metrics and health alone. Empty
	// serves none.
	Metrics string
	// RPCOrigins are the web origins that may call the RPC, besides its own.
	RPCOrigins []string
	// AdminSocket is the path of the Unix socket for admin methods. Empty
	// serves none.
	AdminSocket string

	// Log receives the node's log. Nil discards it.
	Log *slog.Logger

	// Key is the identity. Nil uses the one in DataDir, made on first start.
	Key ed25519.PrivateKey

	hiddenSeams
	ownsRuntime bool // see TuneRuntime
}

// hiddenSeams gives the embedded field an unexported name.
type hiddenSeams = seams.Holder

func (c *Config) setDefaults() error {
	switch {
	case c.Genesis == nil:
		return errors.New("no genesis was given")
	case c.DataDir == "":
		return errors.New("no data directory was given")
	case c.MaxHeadAge < 0 || c.MemoryBytes < 0 || c.Cores < 0 || c.UploadBytesPerSecond < 0:
		return errors.New("the head age, the memory budget, the cores and the upload cap cannot be negative")
	case c.Hidden && len(c.Pinned) == 0:
		return errors.New("a hidden node needs at least one pinned peer")
	case c.Hidden && c.Advertise != "":
		return errors.New("a hidden node cannot advertise an address")
	case c.MaxPeers != 0 && c.MaxPeers < peerset.MinMaxPeers:
		return fmt.Errorf("the limit on peers is %d, but must be at least %d", c.MaxPeers, peerset.MinMaxPeers)
	}
	if err := c.Genesis.Validate(); err != nil {
		return fmt.Errorf("malformed genesis: %w", err)
	}
	orDefault(&c.Listen, DefaultListen)
	orDefault(&c.History, DefaultHistory)
	orDefault(&c.MaxHeadAge, DefaultMaxHeadAge)
	orDefault(&c.MemoryBytes, DefaultMemoryBytes)
	orDefault(&c.Cores, runtime.GOMAXPROCS(0)) // now, before a catch-up adds threads
	orDefault(&c.Log, slog.New(slog.DiscardHandler))
	world := seams.Of(&c.hiddenSeams)
	orDefault[vfs.FS](&world.FS, vfs.Default)
	orDefault[seams.Resolver](&world.Resolver, net.DefaultResolver)
	return nil
}

func orDefault[T comparable](v *T, fallback T) {
	var zero T
	if *v == zero {
		*v = fallback
	}
}
