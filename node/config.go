package node

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

// Defaults for the fields of Config that are left zero.
const (
	DefaultListen      = "/ip4/0.0.0.0/udp/7340/quic-v1"
	DefaultHistory     = blockstore.DefaultHistory // the least that a node keeps by default
	DefaultScanTime    = time.Duration(0)          // no limit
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
	// It lets a node behind a router or balancer that changes its port be dialled; that was not
	// measured, nor tried on a real router. It is empty because most nodes need none and only the
	// operator knows it. Set it for such a node. See journal/open.md.
	Advertise string
	// MaxPeers bounds the peers other than pinned ones. Zero leaves that to the node.
	// A bound saves connections and their upkeep; neither that nor its cost in lag was measured.
	// It is off because the node sizes its peer set to its link. Set it if a router or a quota
	// limits connections. See journal/upkeep.md and journal/open.md.
	MaxPeers int
	// Bootstrap are multiaddrs, ending in /p2p/ID, of nodes to ask for others.
	// They may have DNS names, which are looked up for as long as the node runs.
	// /dnsaddr/NAME needs no ID.
	Bootstrap []string
	// Pinned are multiaddrs of nodes to stay connected to at all times.
	Pinned []string
	// Hidden makes the node talk to its pinned peers only, and ask them not to
	// pass its address on. It is meant for a sequencer's node.
	// Strangers then cannot reach it: in a simulated attack they made an open one upload 49 copies
	// of each block. The gain itself was not measured. It is off because the node is cut off once
	// its pins are. Turn it on for a sequencer with several pins that you run. See
	// journal/relay-attacks.md and journal/peers.md.
	Hidden bool
	// AllowNet, unless empty, is the only addresses that the node dials.
	// Peers then cannot point the node anywhere else; there is no gain to measure. It is empty
	// because a public network's nodes can be anywhere. Set it on a private or test network. See
	// journal/host.md.
	AllowNet []netip.Prefix
	// GroupFile names a file that maps prefixes to network groups.
	// It makes an owner of many subnets count once among the peers; the gain was not measured. It
	// is empty because only the operator knows such owners. Set it if you do, or on a private
	// network within one /16. See journal/peers.md.
	GroupFile string
	// ASMap names a file that maps addresses to autonomous systems, in Bitcoin
	// Core's format. Each system is then one network group. GroupFile goes first.
	// It makes it harder for one provider to surround the node; the gain was not measured. It is
	// off because a map must be fetched and kept up to date. Set it on a public node. See
	// journal/hole-punching.md and journal/open.md.
	ASMap string
	// PortMapping asks the router, by UPnP or NAT-PMP, to forward the port.
	// Others can then dial a node behind NAT; the gain was not measured, as it has never met a
	// real router. It is off because it changes the router's settings, and a node takes full part
	// without it. Turn it on behind a router of your own whose port you cannot forward by hand.
	// See journal/peers.md.
	PortMapping bool
	// NoUDP uses TCP alone, and NoTCP QUIC alone.
	// Either spares attempts over a transport that is blocked; that gain was not measured. Both
	// are off because a node falls back from QUIC to TCP by itself, and needs both to reach every
	// peer. TCP took half the CPU for a block's chunks (10 to 11 ms against 20 to 23), but without
	// BBR delivered them in 266 ms against QUIC's 149 (real sockets, the former on a busier
	// machine, and before chunks went in datagrams). Turn one on if the firewall blocks that
	// transport. See journal/transport.md and journal/bugs/B41-no-udp.md.
	NoUDP, NoTCP bool
	// NoDatagrams sends everything on QUIC's own streams, which is slower on long or lossy paths.
	// It spares attempts on a network that drops UDP which is not QUIC; that gain was not
	// measured. It is off because streams alone gave 28 Mbit/s where the first version of the
	// datagrams gave 877 (real sockets, 90 ms, 0.1% loss). Turn it on if the metrics show steady
	// fallbacks. See journal/history-in-datagrams.md and journal/datagram.md.
	NoDatagrams bool
	// UploadBytesPerSecond caps all that is sent to peers, at the IP layer. Zero is no cap, and the least is 64,000.
	// The node then acts as if its uplink were that thin. With a quarter of all nodes capped at the chain's rate,
	// the network is about as quick. It is off because others must send what this node does not, and
	// a publisher needs four times the chain's peak. Set it if you pay for upload. See journal/upload-cap.md.
	UploadBytesPerSecond int

	// Checkpoint is a block that the operator declares final.
	// A new node then fetches the state and skips the replay: an estimated 50 minutes for 300 GB,
	// against 3 to 4 hours or a little more. It is off because no root below it is checked, so it
	// must come from someone you trust. Set it if you have one and cannot wait, or no peer has the
	// old blocks. See journal/returning-nodes.md and journal/catch-up.md; the estimates are in
	// results/catch-up.md.
	Checkpoint *chain.Ref
	// Snapshot is the path or the HTTP URL of a state file, which a node that has no state loads in place of fetching one. It is
	// checked as a peer's chunks are, so its block must be a moved chain's first, or at or above the Checkpoint. AllowNet applies.
	// A node that has lost its state, or a part of it, uses the file too if it can, and otherwise does without.
	// It spares the peers, and starts the first node of a moved chain. It is empty because only the operator knows of
	// a file. Set it if you have a recent one. See journal/moving-a-chain.md.
	Snapshot string
	// History is how many recent blocks to keep, or AllHistory. DataDir remembers it, and zero keeps what that
	// last did. A new one keeps DefaultHistory, and older blocks up to a quarter of the state's size while the disk has room.
	History uint64
	// StateHistory is how many blocks below the finalized one the state can be read and proved at. DataDir remembers
	// it too, and zero changes nothing. It is off in a new one because each takes disk: see docs/storage.md. Turn it
	// on for callers that read the past. See journal/swept-state.md.
	StateHistory uint64
	// NoStateHistory deletes the history that an earlier StateHistory has kept, which frees its disk.
	// It is off because that cannot be undone. See journal/bugs/B3060-absent-flag-deletes-an-archive.md.
	NoStateHistory bool
	// ScanTime is the longest that a scan of the state, or a copy of it for a signer or a file, outlasts finality.
	// Any caller can have the node keep the state's history for that long, and its blocks for twice that.
	// With zero it can until 1 GiB of disk is left.
	ScanTime time.Duration
	// MaxHeadAge is the age at which the head counts as stale.
	MaxHeadAge time.Duration
	// AllowStaleStart lets the node go live on a chain that has stopped. Its answers are stale until it has a proof.
	// Without it such a node refuses queries until the next block; there is no gain to measure. It
	// is off because only a new block shows that the head is recent, so an old disk or a lying
	// peer could have the node answer from the past. Turn it on only while you know that the chain
	// has stopped. See journal/liveness.md and journal/head-record.md.
	AllowStaleStart bool
	// MemoryBytes is the budget for caches and for catching up. Zero is DefaultMemoryBytes, which
	// after TuneRuntime grows with the state, as far as the machine has room.
	MemoryBytes int
	// Cores is how many the state tree is hashed on. Zero is GOMAXPROCS.
	Cores int
	// Rule is an embedder's own validity rule. Start first applies it to the saved blocks that
	// were applied without one, as by `tessel db import`, and fails if a final one breaks it,
	// or if one above the Checkpoint has been pruned since. One that has been damaged is fetched again, and
	// judged before any query is answered. If the rule is new, such a block fails the start too.
	Rule chain.Rule
	// RuleName must change whenever what Rule accepts does. Start then judges the saved blocks
	// again, as if they had met no rule. Empty is the name of Rule's type, as %T prints it.
	RuleName string

	// RPC is the HOST:PORT for JSON-RPC, health, metrics and the status page.
	// It never accepts blocks. Empty serves none.
	RPC string
	// Submit is the HOST:PORT of a second port that serves the same, and also
	// accepts blocks and certificates from a signer. Empty serves none.
	// It lets a signer on another machine publish; there is no gain to measure. It is off because
	// other nodes have no signer, and strangers' uploads could crowd out a real one. Set it on the
	// sequencer's node, open to the signer alone. See docs/launching.md, and journal/callers.md
	// for how callers crowd a port.
	Submit string
	// Metrics is the HOST:PORT of a port for metrics and health alone. Empty
	// serves none.
	// Load on the RPC port then does not delay probes; the gain was not measured. It is off
	// because the RPC port serves the same. Set it if that port is busy, or closed to your
	// monitoring. See journal/bugs/B18-descriptors.md.
	Metrics string
	// RPCOrigins are the web origins that may call the RPC, besides its own.
	// There is no gain to measure. It is empty so that no web page can call the node through a
	// visitor's browser. Set it behind a proxy, or for a web application. See
	// journal/operators.md.
	RPCOrigins []string
	// Forward are the sequencer's URLs, to which tessel_sendTransaction passes transactions on.
	// Callers then need only this node; there is no gain to measure. It is empty because only the chain's
	// operators know those URLs. Set it on a node that serves wallets. See journal/transactions.md.
	Forward []string
	// ForwardRate is how many transactions the node passes on in a second, of which one address may send a tenth. Zero means 1,000.
	ForwardRate int
	// TrustedProxies are believed when they say, in X-Forwarded-For, whom a call to RPC is from.
	// Each of their clients then has its own share of the node; journal/fleet.md has the gain. It is
	// empty because anybody can send that header. Set it to the addresses of your own proxies.
	TrustedProxies []netip.Prefix
	// AdminSocket is the path of the Unix socket for admin methods. Empty
	// serves none.
	AdminSocket string

	// Log receives the node's log. Nil discards it.
	Log *slog.Logger

	// Key is the identity. Nil uses the one in DataDir, made on first start.
	Key ed25519.PrivateKey

	hiddenSeams
	grouping       grouping
	ownsRuntime    bool  // see TuneRuntime
	containerBytes int   // the limit that TuneRuntime has found, or zero
	heapBytes      int64 // the limit that it has given Go's heap, or zero
	mostBytes      int64 // to which the budget may grow; zero if it is fixed
}

// hiddenSeams gives the embedded field an unexported name.
type hiddenSeams = seams.Holder

func (c *Config) setDefaults() error {
	if c.Genesis == nil {
		return errors.New("no genesis was given")
	}
	if err := c.Check(); err != nil {
		return err
	}
	orDefault(&c.Listen, DefaultListen)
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
