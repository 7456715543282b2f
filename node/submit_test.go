package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func certificateOf(h *chain.Header) *chain.Certificate {
	return chain.SignCertificate(keys.Genesis.Network(), h.Ref(), keys.FinalityKey)
}

// sealChild signs an empty block. Its weight tells it from its rivals.
func sealChild(t *testing.T, parent *chain.Header, weight uint64) *seal.Sealed {
	diff := chain.NewDiff(nil)
	sealed, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody([][]byte{{1}}, diff), Diff: diff, AddWeight: weight})
	if err != nil {
		t.Fatal(err)
	}
	return sealed
}

func TestAPowerCutJustAfterASubmissionKeepsIt(t *testing.T) {
	fs := vfs.NewCrashableMem()
	n := run(t, config(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	}))))
	afterPowerCut := func() *Node { return run(t, config(fs.CrashClone(vfs.CrashCloneCfg{}))) }
	block := sealChild(t, n.head(), 1)
	if err := block.SubmitTo(t.Context(), n); err != nil {
		t.Fatal(err)
	}
	if head := afterPowerCut().head(); head.Ref() != block.Header.Ref() {
		t.Errorf("it confirmed block %s, and came back at %s", block.Header.Ref(), head.Ref())
	}
	if err := n.ForceCertificate(t.Context(), certificateOf(block.Header)); err != nil {
		t.Fatal(err)
	}
	if final := afterPowerCut().Status().Certified; final != block.Header.Ref() {
		t.Errorf("it confirmed a certificate for %s, and came back with one for %s", block.Header.Ref(), final)
	}
	if err := n.ForceCertificate(t.Context(), certificateOf(sealChild(t, keys.Genesis.Block().Header, 2).Header)); err != nil {
		t.Fatal(err)
	}
	if status := afterPowerCut().Status(); status.State != "halted" {
		t.Errorf("it confirmed a conflicting certificate, and came back %s", status.State)
	}
}

func TestHeadersAreTakenAfterTheSegmentsOfEightBlocks(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	var headers []*chain.Header
	for tip, diff := n.head(), chain.NewDiff(nil); len(headers) < 8; tip = headers[len(headers)-1] {
		sealed, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: tip, Body: chain.NewBody(nil, diff), Diff: diff, Encrypted: len(headers)%2 == 0})
		if err == nil {
			err = n.SubmitSegment(t.Context(), sealed.Segments[0])
		}
		if err != nil {
			t.Fatal(err)
		}
		headers = append(headers, sealed.Header)
	}
	for _, h := range headers {
		if err := n.SubmitHeader(t.Context(), h); err != nil {
			t.Errorf("block %d: %v", h.Height, err)
		}
	}
}

// A leader hands over a header at its commit, and again in its turn, which may come after later ones.
func TestAHeaderIsTakenAgainAfterLaterOnes(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	var blocks []*seal.Sealed
	for tip := n.head(); len(blocks) < 3; tip = blocks[len(blocks)-1].Header {
		blocks = append(blocks, sealChild(t, tip, 1))
		if err := n.SubmitSegment(t.Context(), blocks[len(blocks)-1].Segments[0]); err != nil {
			t.Fatal(err)
		}
	}
	for _, i := range []int{0, 1, 0, 1, 2} {
		if err := n.SubmitHeader(t.Context(), blocks[i].Header); err != nil {
			t.Errorf("block %d: %v", i+1, err)
		}
	}
}

// Segments that are submitted twice must not cost the later blocks theirs, or those would be submitted twice too, for ever.
func TestSubmittingABlockAgainKeepsTheSegmentsThatWereSentAhead(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	first := sealChild(t, n.head(), 1)
	second := sealChild(t, first.Header, 1)
	ctx := t.Context()
	err := errors.Join(n.SubmitSegment(ctx, first.Segments[0]), n.SubmitSegment(ctx, second.Segments[0]), first.SubmitTo(ctx, n), n.SubmitHeader(ctx, second.Header))
	if err != nil {
		t.Error(err)
	}
}

// countedPropagation counts the blocks and segments that are published.
type countedPropagation struct {
	core.Propagation
	count *atomic.Int32
}

func (p countedPropagation) Publish(*chain.Block)            { p.count.Add(1) }
func (p countedPropagation) PublishSegment(*segment.Segment) { p.count.Add(1) }

func TestABlockThatFinalityRulesOutIsAnErrorAndAHeldOneIsNot(t *testing.T) {
	var published atomic.Int32
	n := run(t, seams.With(config(nil), seams.Seams{FS: vfs.NewMem(), Policies: func(c *core.Config, _ *p2p.Network) {
		c.Propagation = func(c *core.Core) core.Propagation { return countedPropagation{core.Relay(c), &published} }
	}}))
	submit := func(b *seal.Sealed) {
		t.Helper()
		if err := b.SubmitTo(t.Context(), n); err != nil {
			t.Fatal(err)
		}
	}
	var blocks []*seal.Sealed
	for tip := n.head(); len(blocks) < 5; tip = blocks[len(blocks)-1].Header {
		blocks = append(blocks, sealChild(t, tip, 5))
		submit(blocks[len(blocks)-1])
	}
	lost := []*seal.Sealed{sealChild(t, blocks[1].Header, 1)}
	lost = append(lost, sealChild(t, lost[0].Header, 1))
	submit(lost[0])
	submit(lost[1])
	if err := n.ForceCertificate(t.Context(), certificateOf(blocks[2].Header)); err != nil {
		t.Fatal(err)
	}
	await(t, "finality", func() bool { return n.Status().Finalized.Height == 3 })

	published.Store(0)
	for _, b := range blocks {
		submit(b)
	}
	for _, b := range append(lost, sealChild(t, lost[1].Header, 99), sealChild(t, blocks[0].Header, 99), sealChild(t, blocks[1].Header, 99)) {
		if err := b.SubmitTo(t.Context(), n); !errors.Is(err, stages.ErrRuledOut) {
			t.Errorf("a rival at height %d got %v", b.Header.Height, err)
		}
	}
	if count := published.Load(); count > 0 {
		t.Errorf("it published %d blocks or segments that it held or had ruled out", count)
	}
}

func TestAHeldFinalBlockAboveAGapCanBeSubmittedAgainAfterARestart(t *testing.T) {
	cfg := config(vfs.NewMem())
	n := run(t, cfg)
	var blocks []*seal.Sealed
	for tip := n.head(); len(blocks) < 5; tip = blocks[len(blocks)-1].Header {
		blocks = append(blocks, sealChild(t, tip, 1))
	}
	submitAboveTheGap := func() {
		t.Helper()
		for _, b := range blocks[1:] {
			if err := b.SubmitTo(t.Context(), n); err != nil {
				t.Fatal(err)
			}
		}
	}
	submitAboveTheGap()
	if err := n.ForceCertificate(t.Context(), certificateOf(blocks[4].Header)); err != nil {
		t.Fatal(err)
	}
	n.Close()
	n = run(t, cfg)
	submitAboveTheGap()
	if err := sealChild(t, blocks[2].Header, 9).SubmitTo(t.Context(), n); !errors.Is(err, stages.ErrRuledOut) {
		t.Error("a rival got", err)
	}
}

func TestANodeIsIsolatedUntilAPeerHasToldItTheTip(t *testing.T) {
	peer := run(t, config(vfs.NewMem()))
	tip := extend(t, peer)
	if peer.Status().Isolated {
		t.Error("the first node of a network says that it is isolated")
	}
	cfg := config(vfs.NewMem())
	cfg.Pinned = peer.Addresses()[:1]
	n := run(t, cfg)
	await(t, "a peer", func() bool {
		status := n.Status()
		if !status.Isolated && status.Best.Ref() != tip.Ref() {
			t.Fatalf("it is no longer isolated, and its best header is %s", status.Best.Ref())
		}
		return !status.Isolated
	})
	peer.Close()
	await(t, "isolation", func() bool { return n.Status().Isolated })
}

func TestABanThatCannotBeSavedIsAnError(t *testing.T) {
	var full atomic.Bool
	n := run(t, config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && strings.HasPrefix(filepath.Base(op.Path), peersFile) {
			return syscall.ENOSPC
		}
		return nil
	}))))
	ban := func(peers rpc.Peers) error {
		peers.Ban(wire.PeerID{1}, time.Hour)
		return nil
	}
	if err := n.orderPeers(ban); err != nil {
		t.Fatal(err)
	}
	full.Store(true)
	if err := n.orderPeers(ban); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("on a full disk it got %v", err)
	}
}

// Its signer would otherwise take the head for the tip, and sign rivals of the lost blocks.
func TestANodeThatHasLostBlocksStillReportsTheirTipAsTheBest(t *testing.T) {
	cfg := outsideConfig(t)
	n := run(t, cfg)
	c := newOutsideChain(t, n)
	c.growTo(20)
	n.Close()
	log, size := outsideLargest(t, cfg.DataDir, BlocksDir, "*.log")
	if err := os.Truncate(log, size/2); err != nil {
		t.Fatal(err)
	}
	if s := run(t, cfg).Status(); s.Head.Height == 20 || s.Best.Ref() != c.headers[20].Ref() {
		t.Errorf("its head is %s, and its best header %s", s.Head, s.Best.Ref())
	}
}

func TestABlockThatTheNodesRuleRefusesIsNeitherConfirmedNorTaken(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.Rule = refuseHeight(1)
	n := run(t, cfg)
	b := child(n.head())
	if err := n.SubmitBlock(t.Context(), b); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("it got %v", err)
	}
	must(t, n.call(func() error {
		if n.core.Stages.Header(b.Header.Ref()) != nil {
			return errors.New("the block has reached the stages, and so the relay")
		}
		return nil
	}))
}
