package releases

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/sequencer"
)

// eachRefusal runs a test on files of another version, and on files of another chain.
func eachRefusal(t *testing.T, label string, test func(*testing.T, unpacked)) {
	t.Run("another version, "+label, func(t *testing.T) { test(t, unpack(t, Prerelease)) })
	t.Run("another chain, "+label, func(t *testing.T) {
		u := unpack(t, Stopped)
		u.Network = refchain.NewNetwork(2)
		test(t, u)
	})
}

func TestARefusedDataDirectoryIsNotWrittenTo(t *testing.T) {
	refused := func(t *testing.T, u unpacked, dir string) {
		t.Helper()
		defer expectUnchanged(t, u.path(dir))()
		_, nodeErr := node.Start(u.nodeConfig(dir))
		_, toolErr := offline.Open(u.toolOptions(dir))
		for _, err := range []error{nodeErr, toolErr} {
			if !errors.Is(err, blockstore.ErrIncompatible) && !errors.Is(err, statedb.ErrFormat) && !errors.Is(err, statedb.ErrOtherChain) {
				t.Errorf("opening %s gave %v", dir, err)
			}
		}
	}
	eachRefusal(t, "with files missing", func(t *testing.T, u unpacked) {
		refused(t, u, "archive")
		for _, lost := range []string{"node.key", "blocks/LOCK", "blocks/FORMAT", "blocks", "blocks.*", "state/checkpoint.spare"} {
			u.remove(t, "archive/"+lost)
			refused(t, u, "archive")
		}
		for _, lost := range []string{"state", "blocks/FORMAT", "blocks.tail"} {
			u.remove(t, "pruned/"+lost)
			refused(t, u, "pruned")
		}
	})
	eachRefusal(t, "beside blocks that would open", func(t *testing.T, u unpacked) {
		check(t, u.start(t, "new").Close())
		check(t, os.Rename(u.path("archive/state"), u.path("new/state/incoming")))
		refused(t, u, "new")
		u.remove(t, "new/state")
		check(t, os.Rename(u.path("pruned/state"), u.path("new/state")))
		refused(t, u, "new")
	})
}

func TestASequencerThatRefusesOneDirectoryWritesToNeither(t *testing.T) {
	for _, lost := range []string{"*/LOCK", "journal"} {
		eachRefusal(t, "without "+filepath.Base(lost), func(t *testing.T, u unpacked) { u.expectSequencerRefuses(t, lost) })
	}
	t.Run("another chain, without state", func(t *testing.T) {
		u := unpack(t, Stopped)
		u.Network = refchain.NewNetwork(2)
		u.expectSequencerRefuses(t, "state")
	})
}

func (u unpacked) expectSequencerRefuses(t *testing.T, lost string) {
	u.remove(t, "sequencer/"+lost)
	defer expectUnchanged(t, u.path("sequencer"))()
	own := client.New(u.start(t, "new").SubmitURL())
	defer own.Close()
	if s, err := sequencer.Open(t.Context(), u.sequencerConfig(own)); err == nil {
		t.Error("it opened, and then closed with", s.Close())
	}
}

func (u unpacked) remove(t *testing.T, pattern string) {
	paths, err := filepath.Glob(u.path(pattern))
	check(t, err)
	for _, path := range paths {
		check(t, os.RemoveAll(path))
	}
}

// expectUnchanged returns a function that fails if any name, content or time of modification under a directory has changed since.
func expectUnchanged(t *testing.T, dir string, except ...string) func() {
	count := map[string]int{}
	add := func(n int) {
		check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && !slices.Contains(except, info.Name()) {
				content, _ := os.ReadFile(path) // a directory has none
				count[fmt.Sprintf("%s at %s with hash %.4x", path, info.ModTime(), sha256.Sum256(content))] += n
			}
			return err
		}))
	}
	add(-1)
	return func() {
		t.Helper()
		add(1)
		for file, n := range count {
			if n != 0 {
				t.Errorf("%+d %s", n, file)
			}
		}
	}
}

// refusesAll is a rule that no block meets.
type refusesAll struct{}

func (refusesAll) Check(*chain.Block) error { return errors.New("it is a block") }

func TestAStartThatIsRefusedForItsKeysOrItsRuleChangesNothing(t *testing.T) {
	eachEnding(t, "archive", func(t *testing.T, u unpacked) {
		rotated, ruled := u.toolOptions("archive"), u.nodeConfig("archive")
		keys := append(slices.Clone(u.Genesis.Sequencers), chain.Sequencer{FromHeight: 20, PublicKey: u.Genesis.FinalityKey})
		rotated.Genesis = &chain.Genesis{ChainID: u.Genesis.ChainID, Block0: u.Genesis.Block0, Sequencers: keys, FinalityKey: u.Genesis.FinalityKey}
		ruled.Rule = refusesAll{}
		for range 2 { // before the migration, and after it
			unchanged := expectUnchanged(t, u.path("archive"), "LOCK")
			if _, err := node.Start(ruled); !errors.Is(err, blockstore.ErrIncompatible) {
				t.Fatal("the start gave", err)
			}
			if _, err := offline.Open(rotated); !errors.Is(err, blockstore.ErrIncompatible) {
				t.Fatal("the tool gave", err)
			}
			unchanged()
			check(t, u.start(t, "archive").Close())
		}
	})
}

func TestAMistakenGenesisAtTheUpgradeCostsAReleasedDirectoryNothing(t *testing.T) {
	eachEnding(t, "archive", func(t *testing.T, u unpacked) {
		cfg := u.nodeConfig("archive")
		keys := append(slices.Clone(u.Genesis.Sequencers), chain.Sequencer{FromHeight: u.Genesis.Block0.Height + 20, PublicKey: u.Genesis.FinalityKey})
		cfg.Genesis = &chain.Genesis{ChainID: u.Genesis.ChainID, Block0: u.Genesis.Block0, Sequencers: keys, FinalityKey: u.Genesis.FinalityKey}
		n, err := node.Start(cfg)
		check(t, err)
		check(t, n.Close())

		n, was := u.start(t, "archive"), u.Statuses["archive"]
		awaitStatus(t, "the node", n.Status, func(s api.Status) bool { return len(s.Gaps) == 0 }) // it reads the disowned blocks back
		blocks := upTo(u.Blocks, was.Head.Height)
		checkPosition(t, n.Status(), was)
		checkState(t, n, blocks, was.Finalized.Height)
		checkHistory(t, n, blocks, retained{firstHeader: 1, firstBlock: 1})
	})
}

// fullDisk says that it has no room.
type fullDisk struct{ vfs.FS }

func (fullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{}, nil }

func TestAMigrationThatIsRefusedForWantOfDiskChangesNothing(t *testing.T) {
	u := unpack(t, Stopped)
	defer expectUnchanged(t, u.path("archive"), "LOCK")()
	cfg, o := u.nodeConfig("archive"), u.toolOptions("archive")
	seams.Of(&cfg).FS, o.FS = fullDisk{vfs.Default}, fullDisk{vfs.Default}
	_, nodeErr := node.Start(cfg)
	if _, toolErr := offline.Open(o); !errors.Is(nodeErr, syscall.ENOSPC) || !errors.Is(toolErr, syscall.ENOSPC) {
		t.Fatalf("the node gave %v, and the tool %v", nodeErr, toolErr)
	}
}

// expectBusyPeerPortChangesNothing starts the archive on a port that is taken.
func (u unpacked) expectBusyPeerPortChangesNothing(t *testing.T) {
	taken, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	defer taken.Close()
	cfg := u.nodeConfig("archive")
	cfg.Listen = fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", taken.LocalAddr().(*net.UDPAddr).Port)
	defer expectUnchanged(t, u.path("archive"), "LOCK")()
	if _, err := node.Start(cfg); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatal("the start gave", err)
	}
}

func TestAStartThatIsRefusedForItsPeerPortMigratesNothing(t *testing.T) {
	unpack(t, Stopped).expectBusyPeerPortChangesNothing(t)
}

func TestAStartThatIsRefusedForItsPeerPortLeavesADirectoryThatNeedsNoMigrationAsItWas(t *testing.T) {
	u := unpack(t, Stopped)
	check(t, u.start(t, "archive").Close())
	u.expectBusyPeerPortChangesNothing(t)
}
