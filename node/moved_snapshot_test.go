package node

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// scanAll reads a node's whole state at a block. It calls between after each page but the last.
func scanAll(t *testing.T, n *Node, at api.BlockID, between func()) (map[string][]byte, error) {
	own := client.New(n.RPCURL())
	defer own.Close()
	state := map[string][]byte{}
	for q := (api.ScanQuery{Block: &at}); ; between() {
		page, err := own.ScanState(t.Context(), q)
		for _, entry := range page.Entries {
			state[string(entry.Key)] = entry.Value
		}
		if err != nil || page.Cursor == nil {
			return state, err
		}
		q = api.ScanQuery{Cursor: page.Cursor}
	}
}

// spoilLargest flips some bits in the largest file of a state.
func spoilLargest(t *testing.T, fs vfs.FS, dir string, random *rand.Rand) {
	var path string
	var size uint64
	for _, dir := range []string{dir, dir + "/incoming"} {
		names, _ := fs.List(dir)
		for _, name := range names {
			if bytes := sizeOf(fs, dir+"/"+name); strings.Contains(name, ".") && bytes > size {
				path, size = dir+"/"+name, bytes
			}
		}
	}
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	for range 3 {
		one, at := make([]byte, 1), random.Int64N(int64(size))
		_, err := f.ReadAt(one, at)
		one[0] ^= 1
		_, writeErr := f.WriteAt(one, at)
		must(t, errors.Join(err, writeErr))
	}
	must(t, errors.Join(f.Sync(), f.Close()))
}

func TestAMovedChainsNodeRefusesOrScansRightlyAfterPowerCutsAndDamageAmidItsSnapshot(t *testing.T) {
	testmark.Long(t)
	for seed := range testmark.Seeds(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, first := movedChainOf(t, 9_000_000, 20_000)
		fs := vfs.NewCrashableMem()
		start := func() *Node {
			cfg := config(fs)
			cfg.Genesis, cfg.Bootstrap, cfg.MemoryBytes = first.Genesis, c.source.Addresses()[:1], 32<<20
			return run(t, cfg)
		}
		// A state is scanned at the head, of which the test knows every key. Without a head, the node must refuse.
		scansRightly := func(n *Node) bool {
			c.growTo(len(c.headers))
			head := c.source.head()
			if status := n.Status(); status.Head.Height == 0 && status.State == api.Live {
				t.Fatal("it is live with no head")
			}
			var state map[string][]byte
			var err error
			outsideWithin(time.Second, func() bool { return n.head().Height == head.Height })
			if state, err = scanAll(t, n, api.AtHash(head.Hash()), func() {}); err == nil && !maps.EqualFunc(state, c.state, bytes.Equal) {
				t.Fatalf("seed %d: the scan of block %s has %d keys of %d, or wrong values", seed, head.Ref(), len(state), len(c.state))
			} else if err != nil && !errors.Is(err, api.ErrNotLive) && !errors.Is(err, api.ErrUnknown) {
				t.Fatalf("seed %d: the scan gave %v", seed, err)
			}
			return err == nil
		}
		for cut := range 3 { // twice amid the snapshot if the machine is quick enough, and once after it
			n, share := start(), 0.3*(float64(cut)+random.Float64())
			if cut == 2 {
				await(t, "a whole scan", func() bool { return scansRightly(n) })
			}
			await(t, "a part of the state", func() bool {
				s := n.core.Stages.View().Status()
				return s.SnapshotShare > share || s.Head.Height > 0
			})
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			t.Logf("seed %d: a power cut while it is %s (%s)", seed, n.Status().State, n.Status().Reason)
			n.Close()
			spoilLargest(t, fs, "/var/tessel/"+StateDir, random)
			c.growTo(len(c.headers))
			c.certify(c.source, c.source.head().Ref())
		}
		n := start()
		await(t, "a whole scan", func() bool {
			c.certify(c.source, c.source.head().Ref())
			return scansRightly(n)
		})
		n.Close()
		c.source.Close()
	}
}

func TestAMovedChainsNodeThatHasLostItsStateReportsHead0AndAnswersNothingFromIt(t *testing.T) {
	testmark.Slow(t)
	c, first := movedChain(t, 9_000_000)
	cfg := c.follower(first)
	must(t, os.RemoveAll(filepath.Join(cfg.DataDir, StateDir)))
	alone := cfg
	alone.Snapshot, alone.Pinned, alone.Hidden, alone.RPC = "", nil, false, "127.0.0.1:0"
	alone.AllowNet = []netip.Prefix{netip.MustParsePrefix("127.255.255.254/32")} // so that it reaches no peer
	n := run(t, alone)
	if s := n.Status(); s.State != api.Syncing || s.Head.Height != 0 || s.Certified != c.headers[15].Ref() {
		t.Errorf("its status is %+v", s)
	}
	for _, at := range []api.BlockID{api.Latest, api.Finalized, api.AtHeight(0), api.AtHash(c.headers[15].Hash())} {
		_, _, getErr := n.Get(at, []byte("moved1"))
		_, scanErr := scanAll(t, n, at, func() {})
		_, blockErr := n.Block(at)
		if !errors.Is(getErr, api.ErrNotLive) || !errors.Is(scanErr, api.ErrNotLive) || blockErr == nil {
			t.Errorf("at %v a read gives %v, a scan %v, and the block %v", at, getErr, scanErr, blockErr)
		}
	}
	must(t, n.Close())

	cfg.RPC = alone.RPC
	n = run(t, cfg)
	c.await(n)
	if state, err := scanAll(t, n, api.Latest, func() {}); err != nil || !maps.EqualFunc(state, c.state, bytes.Equal) {
		t.Errorf("with its state file it has %d keys of %d: %v", len(state), len(c.state), err)
	}
}
