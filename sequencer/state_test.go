package sequencer_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/sequencer"
)

func TestAStateIsEmptiedOnlyForReadErrorsThatLastOnADiskThatAnswers(t *testing.T) {
	isDataRead := func(op errorfs.Op) bool { return isRead(op) && !strings.Contains(strings.ToLower(op.Path), "manifest") }
	for name, c := range map[string]struct {
		affects func(errorfs.Op) bool
		lasts   time.Duration
		emptied bool
	}{
		"some files for 3 s":      {isDataRead, 3 * time.Second, false},
		"all files for a minute":  {isRead, time.Minute, false},
		"some files for a minute": {isDataRead, time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, false, func(g *fakeGroup, a, b, _ *fakeMember) {
				fork := a.seal(2)
				a.seal(3)
				b.leads()
				emptied := false
				b.cfg.Replayed = func(block *chain.Block) { emptied = emptied || block.Header.Height == 1 }
				fails := b.failing(syscall.EIO, c.affects)
				fails.Store(true)
				g.check(a.Unwind(fork)) // for which a standby must read its history
				for began := time.Now(); time.Since(began) < c.lasts; b.leads() {
					a.leads()
				}
				fails.Store(false)
				g.elect(b)
				if next := b.seal(1); next.ParentRef() != fork.Ref() || emptied != c.emptied {
					g.Errorf("it has built on block %s; its state was emptied: %t", next.ParentRef(), emptied)
				}
			})
		})
	}
}

func TestALoneSignerCarriesOnAfterItsDiskHasDroppedOut(t *testing.T) {
	withGroup(t, false, func(g *fakeGroup, a, _, _ *fakeMember) {
		a.goAlone()
		fork, tip := a.seal(2), a.seal(3)
		fails := a.failing(syscall.EIO, isRead)
		fails.Store(true)
		if a.Unwind(fork) == nil {
			g.Fatal("it has read nothing")
		}
		fails.Store(false)
		next := a.seal(1)
		a.node.set(func() { a.node.final = next.Ref() })
		a.seal(1)
		a.Finalize(next.Height)
		if a.seal(1); next.ParentRef() != tip.Ref() {
			g.Error("it has built on block", next.ParentRef())
		}
	})
}

// countedNode counts the headers that it is asked for, and lacks the block at a height.
type countedNode struct {
	*client.Client
	headers atomic.Int64
	gap     uint64
	onChunk func()
}

func (n *countedNode) Header(ctx context.Context, at api.BlockID) (*chain.Header, error) {
	if n.headers.Add(1) > 2000 {
		return nil, errors.New("it has been asked for too many headers")
	}
	return n.Client.Header(ctx, at)
}

func (n *countedNode) Block(ctx context.Context, at api.BlockID) (*chain.Block, error) {
	if *at.Height == n.gap {
		return nil, api.ErrUnknown
	}
	return n.Client.Block(ctx, at)
}

func (n *countedNode) StateChunk(ctx context.Context, p proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	defer n.onChunk()
	return n.Client.StateChunk(ctx, p)
}

func (n *countedNode) HeldStateChunk(ctx context.Context, at api.BlockID, p proof.Prefix) (*chain.Header, *proof.Chunk, error) {
	defer n.onChunk()
	return n.Client.HeldStateChunk(ctx, at, p)
}

// statelessSigner is a lone signer on a real node, which keeps its journal and loses its state at each start.
type statelessSigner struct {
	*sequencer.Sequencer
	r    *twoSites
	own  *node.Node
	node *countedNode
	fs   vfs.FS
	dir  string // keeps the state after all
	log  strings.Builder
}

func (r *twoSites) statelessSigner(cfg node.Config) *statelessSigner {
	cfg.Submit = "127.0.0.1:0"
	s := &statelessSigner{r: r, own: r.start(home, cfg), fs: vfs.NewMem()}
	s.node = &countedNode{Client: client.New(s.own.SubmitURL()), onChunk: func() {}}
	r.Cleanup(s.node.Close)
	r.until("the first state", func() bool { return s.own.Status().Head == r.genesis.First() })
	s.restart()
	return s
}

func (s *statelessSigner) restart() {
	s.r.Helper()
	if s.Sequencer != nil {
		s.r.must(s.Close())
	}
	opened, err := sequencer.Open(s.r.Context(), sequencer.Config{Genesis: s.r.genesis, Key: network.SequencerKey, Node: s.node, FS: s.fs, Journal: "journal",
		Dir: s.dir, Log: slog.New(slog.NewTextHandler(&s.log, nil))})
	s.r.must(err)
	s.r.Cleanup(func() { opened.Close() })
	s.Sequencer = opened
}

// write seals a block with so many new keys, each with the largest value.
func (s *statelessSigner) write(keys int) chain.Ref {
	block := s.Begin(s.r.Context(), time.Time{})
	for i := range keys {
		s.r.must(block.Append(nil, chain.Write{Key: fmt.Append(nil, s.Head().Height, i), Value: make([]byte, chain.MaxValueBytes)}))
	}
	sealed, err := block.Seal(s.r.Context())
	s.r.must(err)
	s.r.until("the block to be applied", func() bool { return s.own.Status().Head == sealed.Header.Ref() })
	return sealed.Header.Ref()
}

func (s *statelessSigner) certify(block chain.Ref) {
	s.r.must(s.node.ForceCertificate(s.r.Context(), chain.SignCertificate(s.r.genesis.Network(), block, network.FinalityKey)))
	s.r.until("finality", func() bool { return s.own.Status().Finalized == block })
}

// forget has the journal drop the blocks so far, and returns the one that follows them.
func (s *statelessSigner) forget() chain.Ref {
	final := s.Head().Ref()
	s.certify(final)
	defer s.Finalize(final.Height)
	return s.write(1)
}

func TestASignerOfAMovedChainAsksForNoHeaderBelowTheFirstBlock(t *testing.T) {
	testmark.Slow(t)
	r, file := newTwoSites(t), filepath.Join(t.TempDir(), "state")
	built, err := statefile.Build(t.Context(), strings.NewReader(`{"key": "0x01", "value": "0x02"}`), file, statefile.BuildOptions{})
	r.must(err)
	r.genesis = &chain.Genesis{ChainID: 1, Block0: chain.Block0{Height: 9_000_000, StateRoot: built.Root}, Sequencers: r.genesis.Sequencers, FinalityKey: r.genesis.FinalityKey}
	s := r.statelessSigner(node.Config{Snapshot: file})
	for _, tip := range []func() chain.Ref{func() chain.Ref { return s.write(1) }, s.forget} {
		want := tip()
		if s.restart(); s.Head().Ref() != want {
			t.Fatal("it has opened at block", s.Head().Ref())
		}
	}
}

func TestASignerFetchesTheStateIfItsNodeHasAGap(t *testing.T) {
	testmark.Slow(t)
	s := newTwoSites(t).statelessSigner(node.Config{})
	s.node.gap = s.write(1).Height
	s.write(1)
	tip := s.forget()
	if s.restart(); s.Head().Ref() != tip {
		t.Fatal("it has opened at block", s.Head().Ref())
	}
}

func TestASignerFetchesTheStateWhileFinalityCatchesUpAndItsNodePrunes(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	s := r.statelessSigner(node.Config{History: 2})
	for range 10 {
		s.write(15)
	}
	s.forget()
	var steps []chain.Ref
	for range 12 {
		s.write(0)
		s.write(0)
		steps = append(steps, s.write(0))
	}
	r.until("pruning", func() bool {
		_, err := s.node.Block(t.Context(), api.AtHeight(1))
		return errors.Is(err, api.ErrPruned)
	})
	s.fs = vfs.NewMem() // or the journal would have the blocks
	s.node.onChunk = func() {
		if len(steps) > 1 {
			s.certify(steps[0])
			steps = steps[1:]
		}
	}
	if s.restart(); s.Head().Ref() != last(steps) {
		t.Fatal("it has opened at block", s.Head().Ref())
	}
}

func TestASignerKeepsWhatIsSoundInADamagedState(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	s := r.statelessSigner(node.Config{})
	s.dir = "state"
	s.restart()
	s.write(5)
	s.forget()
	tip := s.write(1)
	r.must(s.Close())
	names, err := s.fs.List(s.dir)
	r.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, ".values") {
			r.must(s.fs.Remove(s.dir + "/" + name))
		}
	}
	s.Sequencer = nil
	if s.restart(); s.Head().Ref() != tip {
		t.Fatal("it has opened at block", s.Head().Ref())
	}
	s.write(1) // whose root the node checks
	r.must(s.Close())
	if log := s.log.String(); !strings.Contains(log, "damaged") || strings.Contains(log, "building the state again") {
		t.Error("it has logged:", log)
	}
}
