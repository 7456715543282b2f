package node

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/textfile"
	"github.com/tessel-network/tessel/internal/util/version"
)

// The blocks on their way to the state get an eighth of the memory budget, up to maxShareBytes. Connections may hold
// as much, which they reach only under attack. An eighth is for garbage that awaits collection. The
// state gets the rest, as the more writes can wait in memory, the less it rewrites on disk.
func (c *Config) stateBytes() int {
	return c.MemoryBytes - min(c.MemoryBytes/8, mostGarbageBytes) - c.payloadBytes() - c.peerBytes() - (c.headerBytes() - marginHeaderBytes) - c.servingBytes()
}

// mostGarbageBytes is enough for any budget, since the state collects its own.
const mostGarbageBytes = 768 << 20

// servingBytes is for the relay's segments and for cutting chunks of state. A small node has room for those in its margin.
func (c *Config) servingBytes() int { return min(max(c.MemoryBytes-256<<20, 0)/8, 80<<20) }

func (c *Config) payloadBytes() int { return min(c.MemoryBytes/8, maxShareBytes) }
func (c *Config) peerBytes() int    { return min(c.MemoryBytes/8, maxShareBytes) }

// connectionBytes is what all peers' connections may hold. What that is beyond peerBytes comes out of the margin, which a
// small node needs for other things too. 96 MiB has room for a download at a gigabit.
func (c *Config) connectionBytes() int { return max(c.peerBytes(), min(32<<20+c.peerBytes(), 96<<20)) }

// servingCores has a small node cut one chunk of state at a time, since each takes about 16 MiB.
func (c *Config) servingCores() int { return min(c.Cores, max(2, c.MemoryBytes/(128<<20))) }

// maxShareBytes is some 500 full blocks.
const maxShareBytes = 512 << 20

// headerBytes is for the tree of headers: a sixteenth of a small budget, 64 MiB of the default, and of a large one enough
// for the state's windows. The first marginHeaderBytes come out of the margin, and the rest out of the state's share.
func (c *Config) headerBytes() int {
	return marginHeaderBytes + max(min(c.MemoryBytes/16, 60<<20), c.MemoryBytes/48, 4<<20)
}

const marginHeaderBytes = 4 << 20

// policies fills in those of the policies' settings that need no open disk or port.
func (c *Config) policies() (core.Config, error) {
	p := core.Config{
		Peers: peerset.Config{Version: version.String(), Hidden: c.Hidden, AllowNets: c.AllowNet, MaxPeers: c.MaxPeers},
		Stages: stages.Config{Genesis: c.Genesis, MaxHeadAge: c.MaxHeadAge, AllowStaleStart: c.AllowStaleStart,
			Rule: c.Rule, RuleName: c.RuleName, MemoryBytes: c.payloadBytes(), HeaderBytes: c.headerBytes(), Readers: 2 * c.Cores, ReaderTimeout: readerTimeout,
			ScrubBytesPerSecond: stages.ScrubBytesPerSecond, ForkTime: stages.ForkTime, ScanTime: c.ScanTime},
		UploadBytesPerSecond: c.UploadBytesPerSecond,
		Cores:                c.servingCores(),
		Log:                  c.Log,
	}
	if c.Checkpoint != nil {
		p.Stages.Checkpoint = *c.Checkpoint
	}
	var err error
	p.Peers.Advertise, err = parseAdvertised(c.Advertise)
	if err != nil {
		return p, settingError{"advertise", err}
	}
	if files := [2]string{c.GroupFile, c.ASMap}; c.grouping.files != files {
		c.grouping.groups, err = c.groups()
		if err == nil {
			c.grouping.files = files
		}
	}
	p.Peers.Groups = c.grouping.groups
	return p, err
}

// parseAdvertised gives the zero endpoint for an empty multiaddr.
func parseAdvertised(multiaddr string) (netip.AddrPort, error) {
	if multiaddr == "" {
		return netip.AddrPort{}, nil
	}
	at, err := p2p.ParseListen(multiaddr)
	dialable := at.Addr().IsGlobalUnicast() || at.Addr().IsLoopback()
	if err != nil || !dialable || at.Port() == 0 {
		return at, fmt.Errorf("cannot advertise %q: give the IP address and port that others can dial, like /ip4/203.0.113.7/udp/7340/quic-v1", multiaddr)
	}
	return at, nil
}

// grouping is what has been read from GroupFile and ASMap. Each is read only once, as it may be a pipe.
type grouping struct {
	files  [2]string
	groups *addrbook.Groups
}

// groups is nil if no file is named.
func (c *Config) groups() (groups *addrbook.Groups, err error) {
	if c.GroupFile != "" {
		groups, err = readGroups(c.GroupFile)
		if err != nil {
			return nil, settingError{"group-file", err}
		}
	}
	if c.ASMap == "" {
		return groups, nil
	}
	data, err := os.ReadFile(c.ASMap)
	if err != nil {
		return nil, settingError{"asmap", fmt.Errorf("cannot read the asmap: %w", err)}
	}
	groups, err = groups.WithASMap(data)
	if err != nil {
		return nil, settingError{"asmap", fmt.Errorf("%s is not an asmap in Bitcoin Core's binary format: %w", c.ASMap, err)}
	}
	return groups, nil
}

func readGroups(path string) (*addrbook.Groups, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the group file: %w", err)
	}
	groups, err := addrbook.ParseGroups(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("group file %s: %w", path, err)
	}
	return groups, nil
}

// readerTimeout is far longer than the stages take to publish a reorg that the
// state has made, unless the disk is failing.
func readerTimeout() <-chan time.Time { return time.After(time.Second) }
