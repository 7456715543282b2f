package node

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// outsideChain signs blocks that each write 5 KB to a key of their own, and hands them to a node.
type outsideChain struct {
	t       *testing.T
	source  *Node
	headers []*chain.Header
	state   map[string][]byte
}

func outsideConfig(t *testing.T, peers ...*Node) Config {
	cfg := Config{Genesis: keys.Genesis, DataDir: t.TempDir(), Listen: "/ip4/127.0.0.1/udp/0/quic-v1", AllowNet: loopback, AllowStaleStart: true}
	for _, peer := range peers {
		cfg.Pinned = append(cfg.Pinned, peer.Addresses()[0])
		cfg.Hidden = true
	}
	return cfg
}

func newOutsideChain(t *testing.T, source *Node) *outsideChain {
	return &outsideChain{t, source, []*chain.Header{source.cfg.Genesis.Block().Header}, map[string][]byte{}}
}

func (c *outsideChain) growTo(height int) {
	c.t.Helper()
	c.submitUpTo(height)
	c.await(c.source)
}

func (c *outsideChain) submitUpTo(height int) {
	c.t.Helper()
	for len(c.headers) <= height {
		key, value := fmt.Sprint("key", len(c.headers)), make([]byte, 5000)
		rand.Read(value)
		c.state[key] = value
		diff := chain.NewDiff([]chain.Write{{Key: []byte(key), Value: value}})
		draft := seal.Draft{Parent: c.headers[len(c.headers)-1], Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(c.state), Challenge: c.source.Status().Challenge}
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(draft)
		if err == nil {
			err = b.SubmitTo(c.t.Context(), c.source)
		}
		if err != nil {
			c.t.Fatal(err)
		}
		c.headers = append(c.headers, b.Header)
	}
}

func (c *outsideChain) await(n *Node) {
	c.t.Helper()
	await(c.t, "the tip", func() bool {
		s := n.Status()
		return s.State == api.Live && s.Head == c.headers[len(c.headers)-1].Ref()
	})
}

func (c *outsideChain) certify(n *Node, block chain.Ref) {
	c.t.Helper()
	certificate, err := (&seal.Watcher{Network: n.cfg.Genesis.Network(), Key: keys.FinalityKey}).Finalize(block)
	if err == nil {
		err = n.ForceCertificate(c.t.Context(), certificate)
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *outsideChain) finalize(height int) {
	c.t.Helper()
	c.certify(c.source, c.headers[height].Ref())
	await(c.t, "finality", func() bool { return c.source.Status().Finalized.Height == uint64(height) })
}

func outsideLargest(t *testing.T, pattern ...string) (path string, size int64) {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	for _, p := range paths {
		if info, err := os.Stat(p); err == nil && info.Size() > size {
			path, size = p, info.Size()
		}
	}
	if path == "" {
		t.Fatal("there is no file ", pattern)
	}
	return path, size
}

func outsideWithin(d time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(d); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

type outsideLog struct {
	sync.Mutex
	bytes.Buffer
}

func (l *outsideLog) Write(b []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.Buffer.Write(b)
}

func (l *outsideLog) saysDamaged() bool {
	l.Lock()
	defer l.Unlock()
	return strings.Contains(l.String(), "damaged")
}

// A node may stop, or write its blocks again, but must not call blocks saved that are in no file.
func TestNoBlockIsReportedSavedIntoADeletedLog(t *testing.T) {
	testmark.Slow(t)
	cfg := outsideConfig(t)
	n := run(t, cfg)
	c := newOutsideChain(t, n)
	c.growTo(5)
	n.Block(api.AtHeight(1)) // any read, by a caller, a peer or the scrub, leaves the log open, so that later ones do not miss it
	logs, _ := filepath.Glob(filepath.Join(cfg.DataDir, BlocksDir, "*.log"))
	os.Remove(logs[len(logs)-1])
	time.Sleep(3 * time.Second)
	head := c.headers[5]
	for range 20 {
		diff := chain.NewDiff(nil)
		b, _ := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: head, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: head.StateRoot})
		n.SubmitBlock(t.Context(), b.Block)
		head = b.Header
	}
	if !outsideWithin(3*time.Second, func() bool { return n.Status().Saved.Diffs == 25 }) {
		t.Log("it has not reported them as saved: ", n.Status())
		return
	}
	if err := n.Close(); err != nil {
		t.Log(err)
	}
	n = run(t, cfg)
	if s := n.Status(); n.Report().Target.Height < 25 {
		t.Errorf("it reported 20 blocks as saved after the log was deleted, and after a clean restart it has none of them: %+v", s.Saved)
	}
}

func TestANodeThatKnowsItLostBlocksDoesNotAnswerBelowItsFormerHead(t *testing.T) {
	testmark.Slow(t)
	cfg := outsideConfig(t)
	n := run(t, cfg)
	c := newOutsideChain(t, n)
	c.growTo(100)
	c.finalize(50)
	n.Close()
	log, size := outsideLargest(t, cfg.DataDir, BlocksDir, "*.log")
	os.Truncate(log, size*3/4)
	n = run(t, cfg)
	outsideWithin(2*time.Second, func() bool { return n.Status().State == api.Live })
	if at, values, err := n.Get(api.Latest, []byte("key100")); err == nil && at.Height < 100 {
		t.Errorf("it had answered at block 100, and now answers for the latest block at %d, where key100 has %d bytes", at.Height, len(values[0]))
	}
}

func TestAConflictingCheckpointBelowTheFirstIsNotIgnored(t *testing.T) {
	testmark.Slow(t)
	source := run(t, outsideConfig(t))
	c := newOutsideChain(t, source)
	c.growTo(40)
	c.finalize(30)
	cfg, first, rival := outsideConfig(t, source), c.headers[30].Ref(), child(c.headers[9]).Header.Ref()
	cfg.Checkpoint = &first
	n := run(t, cfg)
	c.await(n)
	n.Close()
	cfg.Checkpoint = &rival
	n, err := Start(cfg)
	if err != nil {
		return // refusing to start will do
	}
	defer n.Close()
	if outsideWithin(5*time.Second, func() bool { return n.Status().State == api.Live }) {
		t.Errorf("it is live at %s, on a chain that does not contain its checkpoint %s", n.Status().Head, rival)
	}
}

func TestAHaltThatHasBeenReportedOutlivesACleanStop(t *testing.T) {
	testmark.Slow(t)
	var slow atomic.Bool
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			time.Sleep(300 * time.Millisecond)
		}
		return nil
	})))
	cfg.AllowStaleStart = true
	n := run(t, cfg)
	c := newOutsideChain(t, n)
	c.growTo(20)
	c.finalize(10)
	slow.Store(true)
	n.SubmitBlock(t.Context(), child(c.headers[19])) // so that a save is under way
	c.certify(n, child(c.headers[9]).Header.Ref())
	await(t, "the halt", func() bool { return n.Status().State == api.Halted })
	if err := n.Close(); err != nil {
		t.Fatal(err)
	}
	slow.Store(false)
	if s := run(t, cfg).Status(); s.State != api.Halted {
		t.Errorf("it had halted for conflicting certificates, and after a clean restart it is %s", s.State)
	}
}

func TestStoppingAfterTheScrubFoundDamageIsNoFailure(t *testing.T) {
	cfg, log := outsideConfig(t), new(outsideLog)
	n := run(t, cfg)
	newOutsideChain(t, n).growTo(30)
	n.Close()
	tree, size := outsideLargest(t, cfg.DataDir, StateDir, "*.values")
	if err := os.WriteFile(tree, make([]byte, size), 0o644); err != nil {
		t.Fatal(err)
	}
	cfg.Log = slog.New(slog.NewTextHandler(log, nil))
	n = run(t, cfg)
	await(t, "the scrub", log.saysDamaged)
	if err := n.Close(); err != nil {
		t.Errorf("it was asked to stop, and so must exit with 0, but Close says: %v", err)
	}
}

func TestANodeBegunAtACheckpointSyncsFromAnyPeerFromWhichAnEmptyDiskDoes(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	pruned := outsideConfig(t)
	pruned.History, seams.Of(&pruned).Policies = 30, seams.NoSlice
	c := newOutsideChain(t, run(t, pruned))
	c.growTo(20)
	c.finalize(10)
	cfg, first := outsideConfig(t, c.source), c.headers[10].Ref()
	cfg.Checkpoint = &first
	n := run(t, cfg)
	c.await(n)
	n.Close()
	c.growTo(120)
	c.finalize(110)
	if _, err := c.source.Block(api.AtHeight(21)); err == nil {
		t.Fatal("the peer has not pruned the node's next block")
	}
	empty := cfg
	empty.DataDir = t.TempDir()
	c.await(run(t, empty))
	if n := run(t, cfg); !outsideWithin(45*time.Second, func() bool { return n.Status().Head.Height == 120 }) {
		t.Errorf("with the same settings and an empty disk it reaches block 120, but with its old disk it stays at %d: %s", n.Status().Head.Height, n.Status().Reason)
	}
}

func TestAfterASkipAFollowerResumesAtBlocksThatAreRetained(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	archive := outsideConfig(t)
	archive.History = AllHistory
	c := newOutsideChain(t, run(t, archive))
	c.growTo(20)
	cfg := outsideConfig(t, c.source)
	cfg.History = AllHistory
	n := run(t, cfg)
	c.await(n)
	n.Close()
	c.growTo(120)
	c.finalize(110)
	pruned, checkpoint := outsideConfig(t, c.source), c.headers[110].Ref()
	pruned.Hidden, pruned.Checkpoint = false, &checkpoint
	peer := run(t, pruned)
	c.await(peer)

	cfg.Checkpoint, cfg.Pinned = &checkpoint, peer.Addresses()[:1]
	n = run(t, cfg)
	c.await(n) // after 30 s, by a snapshot
	n.Close()
	cfg.Pinned = c.source.Addresses()[:1]
	n = run(t, cfg)
	await(t, "the gap to be filled", func() bool { return len(n.Status().Gaps) == 0 && n.Status().State == api.Live })
	for height := range uint64(120) {
		if _, err := n.Block(api.AtHeight(height + 1)); err != nil {
			t.Fatal(height+1, err)
		}
	}
	changes, err := n.Changes(api.Filter{}, c.headers[15].Hash())
	if err != nil {
		t.Fatalf("the archive serves every block from 1 to 120, but refuses to resume after block 15: %v", err)
	}
	if event, err := changes.Next(t.Context()); err != nil || event.Height != 16 {
		t.Error(event.Height, err)
	}
}

// A peer's status names its best header once, perhaps while the node's own head is still the heavier. Here a slow disk delays the unwinding.
func TestAfterFinalityRulesOutItsHeadANodeLearnsItsPeersLighterTip(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	var slow atomic.Bool
	own := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && strings.Contains(op.Path, StateDir) {
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})))
	own.AllowStaleStart = true
	n := run(t, own)
	heavy := newOutsideChain(t, n)
	heavy.growTo(40)
	slow.Store(true)
	time.AfterFunc(3*time.Second, func() { slow.Store(false) })

	cfg := outsideConfig(t)
	c := newOutsideChain(t, run(t, cfg))
	c.growTo(20)
	c.finalize(5)
	c.source.Close()
	cfg.Pinned = n.Addresses()[:1]
	run(t, cfg)
	if !outsideWithin(30*time.Second, func() bool { return n.Status().Head == c.headers[20].Ref() }) {
		s := n.Status()
		t.Errorf("its peer is at block 20, but after 30 s it is %s at block %d, with peers %+v", s.State, s.Head.Height, s.Peers)
	}
}
