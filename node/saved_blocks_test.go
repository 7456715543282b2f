package node

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// retiredKeyWorld is a node that was restarted late with a genesis that rotates the
// sequencer's key at height 2. Before that, whoever holds the old key gave it a heavy block 2.
type retiredKeyWorld struct {
	current        *chain.Genesis
	late           *Node
	first          *chain.Block
	forged, honest *chain.Block
}

func newRetiredKeyWorld(t *testing.T, adjust func(*Config, *retiredKeyWorld)) *retiredKeyWorld {
	newKey := refchain.NewNetwork(2).SequencerKey
	w := &retiredKeyWorld{current: refchain.NewNetwork(1).Genesis}
	w.current.Sequencers = append(w.current.Sequencers, chain.Sequencer{FromHeight: 2, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})

	w.first = child(keys.Genesis.Block().Header)
	forged, honest := *child(w.first.Header), *child(w.first.Header)
	fields := forged.Header.Fields
	fields.Weight += 1_000_000
	fields.TimeMs += 3_600_000
	forged.Header = fields.Sign(keys.SequencerKey)
	honest.Header = honest.Header.Fields.Sign(newKey)
	w.forged, w.honest = &forged, &honest

	cfg := config(vfs.NewMem())
	outdated := run(t, cfg)
	for _, b := range []*chain.Block{w.first, w.forged} {
		if err := outdated.SubmitBlock(t.Context(), b); err != nil {
			t.Fatal(err)
		}
		await(t, "the block", func() bool { return outdated.head().Hash() == b.Header.Hash() })
	}
	outdated.Close()

	cfg.Genesis = w.current
	adjust(&cfg, w)
	w.late = run(t, cfg)
	return w
}

// Promise 1: the head never lacks a valid signature of the sequencer, even if the genesis has gained a key since it was saved.
func TestABlockSignedWithARetiredKeyDoesNotStayTheHead(t *testing.T) {
	w := newRetiredKeyWorld(t, func(*Config, *retiredKeyWorld) {})
	if err := w.late.SubmitBlock(t.Context(), w.honest); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && w.late.head().Hash() != w.honest.Header.Hash(); {
		time.Sleep(10 * time.Millisecond)
	}
	if h, _, err := w.late.Get(api.BlockID{}, []byte("key")); err == nil && w.current.VerifyHeader(h) != nil {
		t.Errorf("the node is %s, and answers from a block that its own genesis refuses: %v", w.late.Status().State, w.current.VerifyHeader(h))
	}
	if head := w.late.head(); head.Hash() != w.honest.Header.Hash() {
		t.Errorf("the head is %s, not the block under the new key, %s", head.Ref(), w.honest.Header.Ref())
	}
}

func TestANodeThatSavedABlockOfARetiredKeyIsNotBannedByHonestPeers(t *testing.T) {
	testmark.Slow(t)
	var source *Node
	w := newRetiredKeyWorld(t, func(cfg *Config, w *retiredKeyWorld) {
		sourceConfig := config(vfs.NewMem())
		sourceConfig.Genesis = w.current
		source = run(t, sourceConfig)
		for _, b := range []*chain.Block{w.first, w.honest} {
			if err := source.SubmitBlock(t.Context(), b); err != nil {
				t.Fatal(err)
			}
		}
		await(t, "the source's head", func() bool { return source.head().Hash() == w.honest.Header.Hash() })
		cfg.Bootstrap = source.Addresses()[:1]
	})
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if bans := source.monitor.Report(true, false).Bans; len(bans) > 0 {
			t.Fatalf("its honest peer has banned it: %+v", bans)
		}
	}
	if head := w.late.head(); head.Hash() != w.honest.Header.Hash() {
		t.Errorf("the head is %s, not %s", head.Ref(), w.honest.Header.Ref())
	}
}

// Promise 2: what a node reports as saved survives. Once the newest log has been deleted,
// as by a job that cleans up *.log, the node goes on writing to the nameless file. It
// may repair that, or stop, but must not report as saved what no restart can find.
func TestBlocksThatAreSavedAfterTheNewestLogWasDeletedOutliveARestart(t *testing.T) {
	cfg := config(vfs.Default)
	cfg.DataDir = t.TempDir()
	n := run(t, cfg)
	head := extend(t, n)
	first, err := n.Block(api.BlockID{}) // as any client, peer or the scrub does; the file now stays open
	if err != nil {
		t.Fatal(err)
	}
	logs, _ := filepath.Glob(filepath.Join(cfg.DataDir, BlocksDir, "*.log"))
	if err := os.Remove(slices.Max(logs)); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		b := child(head)
		if n.SubmitBlock(t.Context(), b) != nil {
			break
		}
		await(t, "the block", func() bool { return n.ctx.Err() != nil || n.Status().Head.Hash == b.Header.Hash() })
		if n.Status().Head.Hash != b.Header.Hash() {
			break
		}
		head = b.Header
	}
	before, damage := n.Status(), n.core.Stages.Status().Counters.Damaged
	closeErr := n.Close()

	again := run(t, cfg)
	if err := again.SubmitBlock(t.Context(), first); err != nil { // the one block that was in the file when it was deleted
		t.Fatal(err)
	}
	for end := time.Now().Add(3 * time.Second); again.head().Hash() != head.Hash(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("the node had reported %+v as saved, with %d cases of damage, and closed with %v. Only block 1 was in the deleted file, but it now has %+v",
				before.Saved, damage, closeErr, again.Status().Saved)
		}
	}
}

// A mistyped checkpoint is taken back, and the node then follows a chain that has no certificate yet.
func TestACheckpointThatWasTakenBackDoesNotCostTheHeadAtTheNextStart(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Checkpoint = &chain.Ref{Height: 500, Hash: chain.Hash{1}}
	run(t, cfg).Close() // a start saves its checkpoint before it returns

	cfg.Checkpoint = nil
	corrected := run(t, cfg)
	extend(t, corrected)
	head := extend(t, corrected)
	corrected.Close()

	if status := run(t, cfg).Status(); status.Head.Hash != head.Hash() {
		t.Fatalf("the head was %s, and after a clean restart it is %d (%s: %s)", head.Ref(), status.Head.Height, status.State, status.Reason)
	}
}

// Promise 1: the head is saved. A node that is behind is stopped, cleanly, while a slow fsync saves the
// headers that link it to finality. It has the next block in memory.
func TestACleanStopLeavesNoHeadThatWasNeverSaved(t *testing.T) {
	testmark.Slow(t)
	source := run(t, config(vfs.NewMem()))
	var tip *chain.Header
	for range 3 {
		tip = extend(t, source)
	}
	if err := source.ForceCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), tip.Ref(), keys.FinalityKey)); err != nil {
		t.Fatal(err)
	}

	for range 5 { // the order in which the certificate and the headers come is left to chance
		disk := vfs.NewMem()
		cfg := config(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && filepath.Ext(op.Path) == ".log" {
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		})))
		cfg.Bootstrap = source.Addresses()[:1]
		n := run(t, cfg)
		await(t, "the first block to be applied", func() bool { return n.core.Stages.Status().Counters.BlocksApplied > 0 })
		if err := n.Close(); err != nil {
			t.Fatal(err)
		}

		again := run(t, config(disk))
		if _, err := again.Block(api.BlockID{}); err != nil {
			status := again.Status()
			t.Fatalf("the head is %d, saved is %+v and the gaps are %v, but the head block gives: %v", status.Head.Height, status.Saved, status.Gaps, err)
		}
	}
}
