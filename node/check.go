package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/util/redact"
)

// settingError names the flag of `tessel node` that an error is about, so that the command can say where it was set.
type settingError struct {
	flag string
	error
}

func (e settingError) Setting() string { return e.flag }
func (e settingError) Unwrap() error   { return e.error }

// mostMemoryBytes is the largest budget that a node starts with. The state reserves about a fiftieth of the budget
// at once, and the program crashes if the system denies that, as it may once that is more than the machine has.
func mostMemoryBytes() uint64 {
	const timesTheMachine, unknownMachineBytes = 32, 1 << 40
	machine, _ := memlimit.FromSystem() // zero if there is no way to know
	return timesTheMachine * cmp.Or(machine, unknownMachineBytes)
}

// leastUploadBytesPerSecond leaves room for pings, offers and dials, which cannot wait for the cap.
const leastUploadBytesPerSecond = 64_000

// Check finds what Start would refuse in a Config, but for a missing Genesis. It reads the files
// that are named, and touches neither the data directory nor the network.
func (c *Config) Check() error {
	switch {
	case c.DataDir == "":
		return errors.New("no data directory was given")
	case c.MaxHeadAge < 0 || c.MemoryBytes < 0 || c.Cores < 0 || c.UploadBytesPerSecond < 0:
		return errors.New("the head age, the memory budget, the cores and the upload cap cannot be negative")
	case c.UploadBytesPerSecond > 0 && c.UploadBytesPerSecond < leastUploadBytesPerSecond:
		return settingError{"upload-limit", errors.New("the upload limit is in bytes a second, and must be 0 for none or at least 64kB, which a node needs to keep its peers")}
	case uint64(c.MemoryBytes) > mostMemoryBytes():
		return settingError{"memory", errors.New("the memory budget is many times what this machine has: check its unit")}
	case c.NoStateHistory && c.StateHistory > 0:
		return errors.New("StateHistory and NoStateHistory cannot both be set")
	case c.ScanTime < 0:
		return settingError{"scan-time", errors.New("the time for a scan cannot be negative")}
	case c.containerBytes > 0 && c.containerBytes < leastFittedBytes+marginBytes:
		return fmt.Errorf("this container allows %d MiB of memory, and peers and callers can make a node use %d: raise its limit to at least that",
			c.containerBytes>>20, (leastFittedBytes+marginBytes)>>20)
	case c.Checkpoint != nil && c.Checkpoint.Height > chain.MaxFinalHeight:
		return settingError{"checkpoint", fmt.Errorf("the checkpoint is at height %d, which cannot be final", c.Checkpoint.Height)}
	case c.Hidden && len(c.Pinned) == 0:
		return settingError{"hidden", errors.New("a hidden node needs at least one pinned peer")}
	case c.Hidden && c.Advertise != "":
		return settingError{"advertise", errors.New("a hidden node cannot advertise an address")}
	case c.MaxPeers != 0 && c.MaxPeers < peerset.MinMaxPeers:
		return settingError{"max-peers", fmt.Errorf("the limit on peers is %d, but must be at least %d", c.MaxPeers, peerset.MinMaxPeers)}
	}
	if c.Genesis != nil {
		if err := c.Genesis.Validate(); err != nil {
			return fmt.Errorf("malformed genesis: %w", err)
		}
		if _, err := c.Genesis.Checkpoint(*cmp.Or(c.Checkpoint, new(chain.Ref))); err != nil {
			return settingError{"checkpoint", err}
		}
	}
	if _, err := p2p.ParseListen(c.Listen); err != nil && c.Listen != "" {
		return settingError{"listen", err}
	}
	policies, err := c.policies()
	if err != nil {
		return err
	}
	if _, err := c.contacts(&policies.Peers); err != nil {
		return err
	}
	if c.ForwardRate < 0 {
		return settingError{"forward-rate", errors.New("--forward-rate cannot be negative")}
	}
	for i, url := range c.Forward {
		if err := forward.CheckURL(url); err != nil {
			return settingError{"forward", fmt.Errorf("entry %d of --forward: %w", i+1, err)}
		}
	}
	return c.checkPorts()
}

func (c *Config) checkPorts() error {
	taken := map[string]string{}
	peers, _ := p2p.ParseListen(cmp.Or(c.Listen, DefaultListen)) // it has been checked
	for _, port := range []struct{ flag, hostPort string }{{"rpc", c.RPC}, {"submit", c.Submit}, {"metrics", c.Metrics}} {
		if port.hostPort == "" {
			continue
		}
		_, digits, _ := net.SplitHostPort(port.hostPort) // none after an error
		number, err := strconv.ParseUint(digits, 10, 16)
		if err != nil {
			return settingError{port.flag, fmt.Errorf("cannot listen on %q: write --%s like 127.0.0.1:7341", redact.URL(port.hostPort), port.flag)}
		}
		if other := taken[port.hostPort]; other != "" && number != 0 {
			return settingError{port.flag, fmt.Errorf("--%s and --%s cannot both have %s", other, port.flag, port.hostPort)}
		}
		if at, err := netip.ParseAddrPort(port.hostPort); err == nil && number != 0 && !c.NoTCP && clashes(at, peers) {
			return settingError{port.flag, fmt.Errorf("--listen and --%s cannot both have port %d", port.flag, number)}
		}
		taken[port.hostPort] = port.flag
	}
	return nil
}

// clashes reports whether two listeners cannot both be bound.
func clashes(a, b netip.AddrPort) bool {
	either := a.Addr().IsUnspecified() || b.Addr().IsUnspecified()
	return a == b || (a.Port() == b.Port() && either && a.Addr().Is4() == b.Addr().Is4())
}
