// Package seams lets the lab, the devnet and tests reach into a node. The seams are made
// of internal types, so node.Config carries them where only this module can get at them.
package seams

import (
	"context"
	"net"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

// Seams replace what the node takes from the world. The lab brings faults,
// emulated links and adversaries in through them. A nil one changes nothing.
type Seams struct {
	// FS carries all disk access.
	FS vfs.FS
	// ListenUDP opens the one socket through which all QUIC packets pass.
	ListenUDP func(at netip.AddrPort) (net.PacketConn, error)
	// Machine makes the machine that the network drives. It may call honest,
	// at most once, with env or a wrapper of it, and wrap what that returns.
	Machine func(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine
	// Policies has the last word on the policies' settings, and so can replace
	// propagation. One that is an io.Closer is closed when the node stops.
	Policies func(*core.Config, *p2p.Network)
	// Memory reads how much the machine has, and State has the last word on the state's options.
	// With both, a small state can stand for a large one.
	Memory func() sysres.Reading
	State  func(*statedb.Options)
	// Resolver looks up the DNS names of bootstraps and pinned peers.
	Resolver Resolver
	// Methods are served on the RPC port beside the node's own.
	Methods jsonrpc.Methods
}

// NoSlice is a Policies for a node that must prune its first blocks. One identity in 256 would keep them, as its slice of history.
func NoSlice(c *core.Config, _ *p2p.Network) { c.Stages.Slice.Blocks = 0 }

// Resolver looks up DNS names. A *net.Resolver is one.
type Resolver interface {
	LookupIPAddr(ctx context.Context, host string) ([]net.IPAddr, error)
	LookupTXT(ctx context.Context, name string) ([]string, error)
}

// Holder is embedded in node.Config.
type Holder struct{ seams Seams }

func (h *Holder) get() *Seams { return &h.seams }

// Config is a *node.Config.
type Config interface{ get() *Seams }

// Of returns a configuration's seams, to be read or changed.
func Of(c Config) *Seams { return c.get() }

// With returns a node.Config with its seams set.
func With[C any, P interface {
	*C
	Config
}](config C, s Seams) C {
	*Of(P(&config)) = s
	return config
}
