package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/node"
)

var defaults = kong.Vars{
	"datadir":      "~/.tessel",
	"rpc":          "127.0.0.1:7341",
	"listen":       node.DefaultListen,
	"history":      strconv.Itoa(node.DefaultHistory),
	"scan_time":    node.DefaultScanTime.String(),
	"max_head_age": node.DefaultMaxHeadAge.String(),
	"memory":       byteSize(node.DefaultMemoryBytes).String(),
}

// leastMemory holds a few full blocks, and catches a size given without its unit.
const leastMemory byteSize = 32 << 20

// off closes a port.
const off = "off"

// settings are all that an operator can tell a node.
// For each switch that is off by default, the field of node.Config that is named above it says
// what it gains, why it is off and when to turn it on.
type settings struct {
	cli.SettingsFile

	Genesis string `group:"Chain" type:"path" placeholder:"FILE" help:"The chain's genesis file. Required."`
	// Off by default, since peers bring the record. It gains safety for a node that hears only a thief: see journal/rules-record.md.
	Rules   string `group:"Chain" placeholder:"FILE|URL" help:"The chain's rules record, for a node that should not depend on its peers for it. It is read at the start and then every minute."`
	Datadir string `group:"Chain" type:"path" default:"${datadir}" placeholder:"DIR" help:"Where to keep blocks, state and the node's identity (default ${default})."`
	// Off by default: see node.Config.Checkpoint and journal/returning-nodes.md.
	Checkpoint checkpoint `group:"Chain" placeholder:"HEIGHT:HASH" help:"A block known to be final. A new node fetches the state there instead of replaying from genesis."`
	// Off by default: see node.Config.Snapshot and journal/moving-a-chain.md.
	Snapshot     string        `group:"Chain" placeholder:"FILE|URL" help:"A state file to load if the node has no state. It is checked against the genesis or the checkpoint."`
	History      history       `group:"Chain" placeholder:"all|BLOCKS" help:"How many recent blocks to keep; all makes an archive. The directory remembers it, and a new one keeps ${history}, or more up to a quarter of the state's size while the disk has room."`
	StateHistory stateHistory  `group:"Chain" placeholder:"BLOCKS" help:"Also answer reads and proofs at so many blocks below the finalized one. The directory remembers it. A full block takes about 1.8 MB of disk."`
	MaxHeadAge   time.Duration `group:"Chain" default:"${max_head_age}" help:"The age at which the head counts as stale."`
	// Off by default: see node.Config.AllowStaleStart and journal/liveness.md.
	AllowStaleStart bool         `group:"Chain" help:"Answer queries without waiting for a fresh block, for a chain that has stopped."`
	Memory          memoryBudget `group:"Chain" default:"auto" placeholder:"SIZE" help:"Budget for caches and for catching up. The default, auto, is ${memory}, and grows with the state as far as the machine has room."`

	Listen string `group:"Peers" default:"${listen}" placeholder:"MULTIADDR" help:"Where to accept peers, on both UDP and TCP (default ${default})."`
	// Off by default: see node.Config.Advertise and journal/open.md.
	Advertise string `group:"Peers" placeholder:"MULTIADDR" help:"Where others can dial this node, if a router or balancer changes its address or port."`
	// Off by default: see node.Config.MaxPeers and journal/upkeep.md.
	MaxPeers  int      `group:"Peers" placeholder:"N" help:"Keep at most so many peers, besides pinned ones. At least 8."`
	Bootstrap []string `group:"Peers" placeholder:"MULTIADDR" help:"Nodes to ask for others, by IP address, /dns or /dnsaddr. Repeat the flag, or use commas."`
	Pin       []string `group:"Peers" placeholder:"MULTIADDR" help:"Nodes to stay connected to at all times."`
	// Off by default: see node.Config.Hidden and journal/relay-attacks.md.
	Hidden bool `group:"Peers" help:"Talk to pinned nodes only, and ask them to keep this address to themselves."`
	// Off by default: see node.Config.AllowNet and journal/host.md.
	AllowNet []cidr `group:"Peers" placeholder:"CIDR" help:"Dial nothing outside these ranges."`
	// Off by default: see node.Config.GroupFile and journal/peers.md.
	GroupFile string `group:"Peers" type:"path" placeholder:"FILE" help:"Lines of 'PREFIX GROUP' that say which addresses belong together."`
	// Off by default: see node.Config.ASMap and journal/hole-punching.md.
	ASMap string `group:"Peers" name:"asmap" type:"path" placeholder:"FILE" help:"A map of addresses to autonomous systems, in Bitcoin Core's format. Each system counts as one group."`
	// Off by default: see node.Config.PortMapping and journal/peers.md.
	PortMapping bool `group:"Peers" help:"Ask the router to forward the port, by UPnP or NAT-PMP."`
	// Off by default: see node.Config.NoUDP and journal/transport.md.
	NoUDP bool `group:"Peers" name:"no-udp" help:"Use TCP alone."`
	// Off by default: see node.Config.NoDatagrams and journal/history-in-datagrams.md.
	NoDatagrams bool `group:"Peers" help:"Send everything on QUIC's own streams, for networks that drop other UDP. It is slower on long or lossy paths."`
	// Off by default: see node.Config.UploadBytesPerSecond and journal/upload-cap.md.
	UploadLimit byteSize `group:"Peers" placeholder:"SIZE" help:"Bytes a second for all that is sent to peers, new blocks included, such as 5MB."`

	RPC string `group:"Serving" default:"${rpc}" placeholder:"HOST:PORT" help:"Where to serve JSON-RPC, health, metrics and the status page, or off (default ${default})."`
	// Off by default: see node.Config.Submit and journal/callers.md.
	Submit string `group:"Serving" placeholder:"HOST:PORT" help:"A second RPC port that also accepts blocks and certificates. Open it to your signer alone."`
	// Off by default: see node.Config.Metrics and journal/bugs/B18-descriptors.md.
	Metrics string `group:"Serving" placeholder:"HOST:PORT" help:"A port that serves only /metrics, /livez and /readyz."`
	// Off by default: see node.Config.Forward and journal/transactions.md.
	Forward     []string `group:"Serving" placeholder:"URL" help:"The sequencer's URLs, to which tessel_sendTransaction passes transactions on. Repeat the flag, or use commas."`
	ForwardRate int      `group:"Serving" default:"1000" placeholder:"N" help:"How many transactions to pass on in a second, of which one address may send a tenth (default ${default})."`
	// Off by default: see node.Config.RPCOrigins and journal/operators.md.
	RPCOrigin   []origin `group:"Serving" placeholder:"URL" help:"Web origins that may call the RPC, and names by which it may be called, or '*' for all."`
	AdminSocket string   `group:"Serving" type:"path" placeholder:"PATH" help:"The Unix socket for admin methods (default DATADIR/admin.sock)."`
	// Off by default: see node.Config.TrustedProxies and journal/fleet.md.
	TrustedProxy []cidr        `group:"Serving" placeholder:"CIDR" help:"Your proxies. A call from one counts against the client that its X-Forwarded-For names."`
	ScanTime     time.Duration `group:"Serving" default:"${scan_time}" help:"The longest that a scan or a copy of the state may take. Any caller can have the node keep that much history; with 0, until 1 GiB of disk is left."`
	// With it, a balancer that polls /readyz moves its traffic before the port closes. It is off because it only
	// delays the stop of a node that has none. See journal/fleet.md.
	Drain time.Duration `group:"Serving" placeholder:"DURATION" help:"When told to stop, fail /readyz but go on answering for so long."`

	cli.Log
}

// nodeConfig has been checked, but has no genesis if none was named. That is under the record of --rules, unless it is a URL.
func (s *settings) nodeConfig() (node.Config, error) {
	if s.MaxHeadAge <= 0 {
		return node.Config{}, errors.New("--max-head-age must be above zero")
	}
	if s.Drain < 0 {
		return node.Config{}, errors.New("--drain cannot be negative")
	}
	genesis, err := readGenesis(s.Genesis)
	if err != nil && err != errNoGenesis {
		return node.Config{}, err
	}
	if s.Rules != "" && !statefile.IsURL(s.Rules) {
		r, err := readRecord(context.Background(), s.Rules)
		if err == nil && genesis != nil {
			genesis, err = under(genesis, r)
		}
		if err != nil {
			return node.Config{}, fmt.Errorf("--rules: %w", err)
		}
	}
	cfg := node.Config{
		Genesis:              genesis,
		DataDir:              s.Datadir,
		Checkpoint:           s.Checkpoint.block,
		Snapshot:             s.Snapshot,
		History:              uint64(s.History),
		StateHistory:         s.StateHistory.blocks,
		NoStateHistory:       s.StateHistory == stateHistory{given: true},
		ScanTime:             s.ScanTime,
		MaxHeadAge:           s.MaxHeadAge,
		AllowStaleStart:      s.AllowStaleStart,
		MemoryBytes:          int(s.Memory),
		Listen:               s.Listen,
		Advertise:            s.Advertise,
		MaxPeers:             s.MaxPeers,
		Bootstrap:            s.Bootstrap,
		Pinned:               s.Pin,
		Hidden:               s.Hidden,
		GroupFile:            s.GroupFile,
		ASMap:                s.ASMap,
		PortMapping:          s.PortMapping,
		NoUDP:                s.NoUDP,
		NoDatagrams:          s.NoDatagrams,
		UploadBytesPerSecond: int(s.UploadLimit),
		Submit:               unlessOff(s.Submit),
		RPC:                  unlessOff(s.RPC),
		Metrics:              unlessOff(s.Metrics),
		Forward:              s.Forward,
		ForwardRate:          s.ForwardRate,
		AdminSocket:          adminSocket(s.AdminSocket, s.Datadir),
	}
	for _, allowed := range s.RPCOrigin {
		cfg.RPCOrigins = append(cfg.RPCOrigins, allowed.String())
	}
	for _, allowed := range s.AllowNet {
		cfg.AllowNet = append(cfg.AllowNet, allowed.Prefix)
	}
	for _, proxy := range s.TrustedProxy {
		cfg.TrustedProxies = append(cfg.TrustedProxies, proxy.Prefix)
	}
	err = cfg.Check()
	return cfg, err
}

func unlessOff(hostPort string) string {
	if hostPort == off {
		return ""
	}
	return hostPort
}

func adminSocket(given, datadir string) string {
	if given != "" {
		return given
	}
	return filepath.Join(datadir, "admin.sock")
}

var errNoGenesis = errors.New("no genesis was given: name the chain's file with --genesis, or the node's settings with --config (to try Tessel out, run `tessel devnet`)")

func readGenesis(path string) (*chain.Genesis, error) {
	if path == "" {
		return nil, errNoGenesis
	}
	return cli.ReadGenesis(path)
}

// Each type below reads a setting with UnmarshalText, and String writes it back.

type checkpoint struct{ block *chain.Ref }

func (c *checkpoint) UnmarshalText(text []byte) error {
	height, hash, _ := strings.Cut(string(text), ":")
	var block chain.Ref
	var err error
	block.Height, err = strconv.ParseUint(height, 10, 64)
	if err == nil {
		err = block.Hash.UnmarshalText([]byte("0x" + strings.TrimPrefix(hash, "0x")))
	}
	if err != nil {
		return fmt.Errorf("%q is not a height, a colon and a 32-byte hash in hex", text)
	}
	c.block = &block
	return nil
}

func (c checkpoint) String() string {
	if c.block == nil {
		return ""
	}
	return fmt.Sprintf("%d:%s", c.block.Height, c.block.Hash)
}

// history is zero, and written as nothing, if it was not given.
type history uint64

func (h *history) UnmarshalText(text []byte) error {
	blocks, err := strconv.ParseUint(string(text), 10, 64)
	if string(text) == "all" {
		blocks = node.AllHistory
	} else if err != nil || blocks == 0 {
		return fmt.Errorf("%q is neither all nor a number of blocks from 1 up", text)
	}
	*h = history(blocks)
	return nil
}

func (h history) String() string {
	switch h {
	case 0:
		return ""
	case node.AllHistory:
		return "all"
	}
	return strconv.FormatUint(uint64(h), 10)
}

type stateHistory struct {
	blocks uint64
	given  bool
}

func (h *stateHistory) UnmarshalText(text []byte) (err error) {
	if h.blocks, err = strconv.ParseUint(string(text), 10, 64); err != nil {
		return fmt.Errorf("%q is not a number of blocks", text)
	}
	h.given = true
	return nil
}

func (h stateHistory) String() string {
	if !h.given {
		return ""
	}
	return strconv.FormatUint(h.blocks, 10)
}

type cidr struct{ netip.Prefix }

func (c *cidr) UnmarshalText(text []byte) (err error) {
	c.Prefix, err = netip.ParsePrefix(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a range such as 10.0.0.0/8", text)
	}
	return nil
}

// origin is kept as a browser sends it, since no other spelling would ever match.
type origin struct{ text string }

func (o *origin) UnmarshalText(text []byte) error {
	o.text = strings.ToLower(strings.TrimSuffix(string(text), "/"))
	if o.text == "*" {
		return nil
	}
	u, err := url.Parse(o.text)
	if err != nil || u.Host == "" || o.text != u.Scheme+"://"+u.Host || strings.Contains(u.Host, "*") {
		return fmt.Errorf("%q is neither * nor an origin such as https://app.example.org", text)
	}
	o.text = strings.TrimSuffix(o.text, map[string]string{"http": ":80", "https": ":443"}[u.Scheme])
	return nil
}

func (o origin) String() string { return o.text }

type byteSize int

var sizeUnits = []struct {
	name  string
	bytes int
}{{"GiB", 1 << 30}, {"GB", 1e9}, {"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"kB", 1e3}, {"B", 1}, {"", 1}}

var (
	// Those who write "mb" mean bytes, and those who take the trouble to write "Mb" may not.
	inBits = regexp.MustCompile(`([KMG]i?b|(?i:bits?|bps))(/s)?$`)
	// Kubernetes leaves out the B. A small "m" is a thousandth there and a MiB to Docker, so it is refused.
	withoutB = regexp.MustCompile(`([KMG]i?|k)$`)
	// 1.500MB is one and a half to some, and fifteen hundred to others.
	dotOfThousands = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}(\D|$)`)
)

func (b *byteSize) UnmarshalText(text []byte) error {
	if inBits.Match(text) {
		return fmt.Errorf("%q: sizes are in bytes, not bits, so write MB or GB; 8 Mbit is 1MB", text)
	}
	if dotOfThousands.Match(text) {
		return fmt.Errorf("%q: that dot may set thousands apart or begin a fraction; write it like 1500MB or 1.5GB", text)
	}
	spelt := strings.ToLower(withoutB.ReplaceAllString(string(text), "${1}B"))
	for _, unit := range sizeUnits {
		number, ok := strings.CutSuffix(spelt, strings.ToLower(unit.name))
		size, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		size *= float64(unit.bytes)
		if ok && err == nil && (size == 0 || size >= 1) && size < math.MaxInt {
			*b = byteSize(size)
			return nil
		}
	}
	return fmt.Errorf("%q is not a size such as 500MB or 2GiB", text)
}

// memoryBudget is a size, or zero for "auto".
type memoryBudget byteSize

const autoMemory = "auto"

// UnmarshalText takes "auto" or a size.
func (m *memoryBudget) UnmarshalText(text []byte) error {
	if *m = 0; strings.EqualFold(string(text), autoMemory) {
		return nil
	}
	err := (*byteSize)(m).UnmarshalText(text)
	if err == nil && byteSize(*m) < leastMemory {
		return fmt.Errorf("it must be at least %s", leastMemory)
	}
	return err
}

func (m memoryBudget) String() string {
	if m == 0 {
		return autoMemory
	}
	return byteSize(m).String()
}

func (b byteSize) String() string {
	for _, unit := range sizeUnits {
		if b > 0 && int(b)%unit.bytes == 0 {
			return fmt.Sprintf("%d%s", int(b)/unit.bytes, unit.name)
		}
	}
	return "0"
}
