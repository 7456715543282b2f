package sequencer_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

// restartRig is a sequencer's own node and one other node, both real, and a signer that
// does what examples/sequencer does: seal a block, and finalize the fifth before it.
type restartRig struct {
	*testing.T
	ownConfig node.Config
	own, peer *node.Node
	diskFull  atomic.Bool // of the sequencer's node
	submit    *client.Client

	signer    *sequencer.Sequencer
	watcher   seal.Watcher
	unsettled []chain.Ref
}

func (r *restartRig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func newRestartRig(t *testing.T) *restartRig {
	r := &restartRig{T: t}
	loopback := []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	var err error
	r.peer, err = node.Start(node.Config{Genesis: network.Genesis, DataDir: t.TempDir(), History: node.AllHistory,
		Listen: "/ip4/127.1.0.1/udp/0/quic-v1", AllowNet: loopback, UploadBytesPerSecond: 5 << 20})
	r.must(err)
	t.Cleanup(func() { r.peer.Close() })
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.diskFull.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.ownConfig = seams.With(node.Config{Genesis: network.Genesis, DataDir: t.TempDir(), History: node.AllHistory,
		Listen: "/ip4/127.2.0.1/udp/0/quic-v1", AllowNet: loopback, Pinned: r.peer.Addresses()[:1],
		Submit: testport.Address(t)}, seams.Seams{FS: disk})
	r.startOwn()
	t.Cleanup(func() { r.own.Close() })
	r.submit = client.New(r.ownConfig.Submit)
	t.Cleanup(r.submit.Close)
	return r
}

func (r *restartRig) startOwn() {
	var err error
	r.own, err = node.Start(r.ownConfig)
	r.must(err)
}

// openSigner is a start of the signer's process, which remembers nothing but its journal.
func (r *restartRig) openSigner(journal string) error {
	s, err := sequencer.Open(r.Context(), sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey, Node: r.submit, Journal: journal, NoJournal: journal == ""})
	if err == nil {
		r.signer, r.unsettled = s, nil
		r.watcher = seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey}
		r.Cleanup(func() { s.Close() })
	}
	return err
}

func (r *restartRig) seal(bytes int) (*seal.Sealed, error) {
	transaction := make([]byte, bytes)
	rand.Read(transaction)
	block := r.signer.Begin(r.Context(), time.Time{})
	r.must(block.Append(transaction, chain.Write{Key: []byte("time"), Value: []byte(time.Now().String())}))
	sealed, err := block.Seal(r.Context())
	if sealed != nil {
		r.unsettled = append(r.unsettled, sealed.Header.Ref())
	}
	return sealed, err
}

func (r *restartRig) settle() {
	for ; len(r.unsettled) > 5; r.unsettled = r.unsettled[1:] {
		certificate, err := r.watcher.Finalize(r.unsettled[0])
		r.must(err)
		r.must(r.submit.SubmitCertificate(r.Context(), certificate))
		r.signer.Finalize(r.unsettled[0].Height)
	}
}

func (r *restartRig) within(d time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(d); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (r *restartRig) bothAtTheTip() bool {
	tip := r.signer.Head().Ref()
	return r.own.Status().Head == tip && r.peer.Status().Head == tip
}

// run makes blocks that reach both nodes.
func (r *restartRig) run(blocks, bytes int) {
	r.Helper()
	for range blocks {
		_, err := r.seal(bytes)
		r.must(err)
		if !r.within(20*time.Second, r.bothAtTheTip) {
			r.Fatalf("a block did not arrive: %+v", r.peer.Status())
		}
		r.settle()
	}
}

// carryOn seals ten more blocks. If Seal reports no failure, they must become the chain.
func (r *restartRig) carryOn(journal string, lost *seal.Sealed) {
	r.Helper()
	for range 10 {
		if _, err := r.seal(1000); err != nil {
			r.Log("the signer was told:", err)
			return
		}
		r.settle()
		time.Sleep(200 * time.Millisecond)
	}
	if r.within(15*time.Second, r.bothAtTheTip) {
		return
	}
	_, inOwn := r.own.Block(api.AtHash(lost.Header.Hash()))
	_, inPeer := r.peer.Block(api.AtHash(lost.Header.Hash()))
	kept, _ := filepath.Glob(filepath.Join(journal, fmt.Sprintf("*-%d.signed", lost.Header.Height)))
	r.Errorf("every Seal succeeded, up to block %d, but the sequencer's node is at %d (%s) and its peer at %d (%s)",
		r.signer.Head().Height, r.own.Status().Head.Height, r.own.Status().State, r.peer.Status().Head.Height, r.peer.Status().State)
	r.Errorf("block %d is final, and is nowhere: own node: %v; peer: %v; journal: %v", lost.Header.Height, inOwn, inPeer, kept)
	r.signer.Close()
	r.Errorf("opening the sequencer again: %v", r.openSigner(journal))
}

// The node stops after it has accepted a block, and before it has saved that.
func TestABlockThatAFullDiskLostIsHandedOverAgain(t *testing.T) {
	testmark.Slow(t)
	r, journal := newRestartRig(t), t.TempDir()
	r.must(r.openSigner(journal))
	r.run(8, 1000)

	r.diskFull.Store(true)
	sealed, err := r.seal(1_000_000)
	<-r.own.Done()
	t.Logf("Seal: %v; the node: %v", err, r.own.Close())
	r.diskFull.Store(false)
	r.startOwn()
	if err != nil {
		r.must(sealed.SubmitTo(t.Context(), r.submit)) // as Seal's comment asks
	}
	r.carryOn(journal, sealed)
}

// The node's disk has been replaced, and the signer is started before it has caught up.
func TestASequencerOpenedOnANodeThatIsBehindSignsNoRivalOfAFinalBlock(t *testing.T) {
	testmark.Slow(t)
	r := newRestartRig(t)
	r.must(r.openSigner(""))
	r.run(40, 1_000_000)
	final := r.peer.Status().Finalized
	r.must(r.signer.Close())
	r.must(r.own.Close())

	r.ownConfig.DataDir = t.TempDir()
	r.startOwn()
	before := r.own.Status()
	if err := r.openSigner(""); err != nil {
		t.Log("it refused, which is right:", err)
		return
	}
	if r.signer.Head().Height >= final.Height {
		return // it has waited for its node
	}
	t.Errorf("block %d is final, and the sequencer carries on from block %d of a node that is %s", final.Height, r.signer.Head().Height, before.State)
	for range 8 {
		_, err := r.seal(1000)
		r.must(err)
		r.settle()
		time.Sleep(200 * time.Millisecond)
	}
	r.within(10*time.Second, func() bool { return r.peer.Status().State == api.Halted })
	t.Errorf("the sequencer's node is %s: %s", r.own.Status().State, r.own.Status().Reason)
	t.Errorf("the other node is %s: %s", r.peer.Status().State, r.peer.Status().Reason)
}

// There is no doing without a journal by default. Even without one, a block that Seal confirmed
// is not lost with the node's last write, so the next start signs no other at its height.
func TestByDefaultASequencerSignsOneBlockAtAHeight(t *testing.T) {
	testmark.Slow(t)
	r := newRestartRig(t)
	config := sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey, Node: r.submit, Dir: t.TempDir()}
	if signer, err := sequencer.Open(t.Context(), config); err == nil {
		signer.Close()
		t.Error("it opened without a journal, though nobody asked for that")
	}
	config.NoJournal = true
	var err error
	r.signer, err = sequencer.Open(t.Context(), config)
	r.must(err)
	r.run(3, 1000)
	r.diskFull.Store(true)
	first, err := r.seal(1000)
	<-r.own.Done()
	r.own.Close()
	r.must(r.signer.Close())
	if err != nil {
		return // it was not confirmed
	}

	r.diskFull.Store(false)
	r.ownConfig.Pinned = nil // the signer starts before its node has found a peer
	r.startOwn()
	r.signer, err = sequencer.Open(t.Context(), config)
	if err != nil {
		return
	}
	defer r.signer.Close()
	second, err := r.seal(1000)
	r.must(err)
	if second.Header.Height == first.Header.Height {
		t.Errorf("Seal confirmed both %s and %s", first.Header.Ref(), second.Header.Ref())
	}
}

// A supervisor may start a second copy of the signer before the first has ended.
func TestTwoSequencersCannotShareOneJournal(t *testing.T) {
	testmark.Slow(t)
	r, dir := newRestartRig(t), t.TempDir()
	config := sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey, Node: r.submit,
		Dir: filepath.Join(dir, "state"), Journal: filepath.Join(dir, "journal")}
	var signers []*sequencer.Sequencer
	for range 2 {
		signer, err := sequencer.Open(t.Context(), config)
		if err != nil && len(signers) == 1 {
			return // as it should
		}
		r.must(err)
		defer signer.Close()
		signers = append(signers, signer)
	}
	var signed []chain.Ref
	for _, r.signer = range signers {
		sealed, err := r.seal(1000)
		r.must(err)
		signed = append(signed, sealed.Header.Ref())
	}
	files, _ := filepath.Glob(filepath.Join(config.Journal, "*.signed"))
	t.Errorf("they signed %v, and the journal has %d file", signed, len(files))
}

func TestALoneSignerTakesCommandsWhileItsOpenWaits(t *testing.T) {
	testmark.Slow(t)
	node := newTreeNode()
	cfg := sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey, Node: node, Journal: t.TempDir()}
	g := newFakeGroup(t)
	first, err := sequencer.Open(t.Context(), cfg)
	g.check(err)
	own, err := first.Extend(t.Context(), emptyDraft())
	g.check(errors.Join(err, first.Close()))
	stolen := g.foreignChild(own[0].Header, 1)
	g.check(node.SubmitBlock(t.Context(), stolen))

	ctx, cancel := context.WithCancel(t.Context())
	var operator sync.WaitGroup
	operator.Go(func() {
		for ctx.Err() == nil && group.At(cfg.Journal).Overrule(ctx, stolen.Header.Hash()) != nil {
			time.Sleep(10 * time.Millisecond)
		}
	})
	second, err := sequencer.Open(t.Context(), cfg)
	cancel()
	operator.Wait()
	g.check(err)
	defer second.Close()
	if second.Head().Ref() != own[0].Header.Ref() {
		t.Error("it has opened at block", second.Head().Ref())
	}
}
