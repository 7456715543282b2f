package node

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func certificateFor(block chain.Ref) *chain.Certificate {
	return chain.SignCertificate(keys.Genesis.Network(), block, keys.FinalityKey)
}

// submitBranch hands a node so many blocks that each add a weight, and does not wait for it to apply them.
func submitBranch(t *testing.T, n *Node, parent *chain.Header, blocks int, weight uint64) (branch []*chain.Header) {
	t.Helper()
	for range blocks {
		b := sealChild(t, parent, weight)
		must(t, b.SubmitTo(t.Context(), n))
		parent, branch = b.Header, append(branch, b.Header)
	}
	return branch
}

// prove adds a block that proves to a node that it has caught up, without which it approves no certificate.
func prove(t *testing.T, n *Node) *chain.Header {
	t.Helper()
	submitCovering(t, n, n.Status().Challenge)
	return n.head()
}

func wantRefusal(t *testing.T, n *Node, block chain.Ref, because string) {
	t.Helper()
	before := n.Status().Certified
	if err := n.SubmitCertificate(t.Context(), certificateFor(block)); !errors.Is(err, api.ErrRejected) || !strings.Contains(err.Error(), because) {
		t.Errorf("a certificate for block %s got %v, not a refusal with %q", block, err, because)
	}
	if now := n.Status().Certified; now != before {
		t.Errorf("after a refusal, block %s is certified", now)
	}
}

func TestACertificateOffTheHeadsChainIsNeitherSavedNorPublished(t *testing.T) {
	testmark.Slow(t)
	cfg, peerCfg := config(vfs.NewMem()), config(vfs.NewMem())
	n := run(t, cfg)
	peerCfg.Pinned = n.Addresses()[:1]
	peer := run(t, peerCfg)
	first := prove(t, n)
	former := extend(t, n, peer)
	winner := submitBranch(t, n, first, 3, 1)
	await(t, "the reorg", func() bool { return n.head() == winner[2] })

	wantRefusal(t, n, chain.Ref{Height: 3, Hash: chain.Hash{1}}, winner[1].Hash().Short())
	wantRefusal(t, n, chain.Ref{Height: 3, Hash: winner[0].Hash()}, winner[1].Hash().Short())
	wantRefusal(t, n, former.Ref(), winner[0].Hash().Short())
	extend(t, n, peer)
	if n.Certificate() != nil || peer.Status().Certified.Height > 0 {
		t.Fatal("a refused certificate was saved or published")
	}

	for _, h := range []*chain.Header{winner[1], winner[1], first} {
		must(t, n.SubmitCertificate(t.Context(), certificateOf(h)))
	}
	wantRefusal(t, n, former.Ref(), winner[0].Hash().Short())
	n.Close()
	n = run(t, cfg)
	if s := n.Status(); s.State == api.Halted || n.Certificate().Block != winner[1].Ref() {
		t.Errorf("it came back with %+v", s)
	}
}

func TestACertificateWaitsForItsSavedBlockToBeApplied(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	tip := prove(t, n)
	for round := range 50 {
		if round%2 == 1 {
			submitBranch(t, n, tip, 2, 1) // which the next block replaces
		}
		tip = submitBranch(t, n, tip, 1, 5)[0]
		must(t, n.SubmitCertificate(t.Context(), certificateOf(tip)))
	}

	missing := sealChild(t, tip, 5)
	extend(t, n)
	extend(t, n)
	rival := submitBranch(t, n, missing.Header, 1, 5)[0]
	late := time.AfterFunc(100*time.Millisecond, func() { missing.SubmitTo(t.Context(), n) })
	defer late.Stop()
	must(t, n.SubmitCertificate(t.Context(), certificateOf(rival)))
}

func TestOfTwoRivalCertificatesThatRaceAReorgExactlyOneIsTaken(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	final := prove(t, n)
	for round := range 100 {
		old, rival := submitBranch(t, n, final, 1, 1)[0], sealChild(t, final, 2)
		oldErr := make(chan error)
		time.AfterFunc(time.Duration(round)*10*time.Microsecond, func() { oldErr <- n.SubmitCertificate(t.Context(), certificateOf(old)) })
		_ = rival.SubmitTo(t.Context(), n) // finality may have ruled it out
		errs := []error{n.SubmitCertificate(t.Context(), certificateOf(rival.Header)), <-oldErr}
		if (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("in round %d they got %v", round, errs)
		}
		if final = old; errs[0] == nil {
			final = rival.Header
		}
	}
}

func TestACertificateForAPrunedBlockSucceeds(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.History, seams.Of(&cfg).Policies = 2, seams.NoSlice
	n := run(t, cfg)
	blocks := submitBranch(t, n, prove(t, n), 30, 1)
	must(t, n.SubmitCertificate(t.Context(), certificateOf(blocks[28])))
	await(t, "pruning", func() bool {
		_, err := n.Block(api.AtHeight(3))
		return errors.Is(err, api.ErrPruned)
	})
	must(t, n.SubmitCertificate(t.Context(), certificateOf(blocks[2])))
}

func TestACertificateThatTheNodeCannotJudgeIsRefusedInTheEnd(t *testing.T) {
	testmark.Slow(t)
	t.Run("its block is saved, and has a wrong root", func(t *testing.T) {
		t.Parallel()
		n, diff := run(t, config(vfs.NewMem())), chain.NewDiff(nil)
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: n.head(), Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: chain.Hash{1}})
		must(t, err)
		_ = b.SubmitTo(t.Context(), n) // the verdict may come before the save or after it
		wantRefusal(t, n, b.Header.Ref(), "chain ends at block 0")
	})
	t.Run("a higher one may be of another branch", func(t *testing.T) {
		t.Parallel()
		n := run(t, config(vfs.NewMem()))
		unheld := certificateOf(child(sealChild(t, n.head(), 1).Header).Header)
		head := extend(t, n)
		must(t, n.ForceCertificate(t.Context(), unheld))
		must(t, n.SubmitCertificate(t.Context(), unheld))
		wantRefusal(t, n, head.Ref(), "has yet to find")
	})
}

func TestAHaltedNodeTakesOnlyTheCertificatesThatItHas(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	final, head := certificateOf(prove(t, n)), extend(t, n)
	conflict := certificateFor(chain.Ref{Height: 1, Hash: chain.Hash{1}})
	must(t, n.SubmitCertificate(t.Context(), final))
	must(t, n.ForceCertificate(t.Context(), conflict))
	must(t, n.SubmitCertificate(t.Context(), final))
	must(t, n.SubmitCertificate(t.Context(), conflict))
	wantRefusal(t, n, head.Ref(), "halted")
}

// Its last certificate may be public, though this node never got it.
func TestAWatcherSignsNoRivalOfItsLastBlock(t *testing.T) {
	n := run(t, config(vfs.NewMem()))
	watcher := watcherIn("")
	fork := prove(t, n)
	last := extend(t, n)
	_, err := watcher.Finalize(last.Ref())
	must(t, err)
	rival := submitBranch(t, n, fork, 2, 1)[1]
	if err := watcher.Certify(t.Context(), n, rival.Ref()); !errors.Is(err, api.ErrRejected) || watcher.Last != last.Ref() {
		t.Fatalf("it got %v, and has signed block %s", err, watcher.Last)
	}
	must(t, watcher.Certify(t.Context(), n, submitBranch(t, n, last, 1, 5)[0].Ref()))
}

func TestTheDoctorNamesACertificateForABlockThatNobodyHas(t *testing.T) {
	testmark.Slow(t)
	n, cfg := run(t, config(vfs.NewMem())), config(vfs.NewMem())
	cfg.Pinned = n.Addresses()[:1]
	peer := run(t, cfg)
	for range 3 {
		extend(t, n, peer)
	}
	mistake := chain.Ref{Height: 2, Hash: chain.Hash{1}}
	must(t, n.ForceCertificate(t.Context(), certificateFor(mistake)))
	for _, n := range []*Node{n, peer} {
		await(t, "the finding", func() bool {
			return slices.ContainsFunc(n.Report().Findings, func(f api.Finding) bool {
				return f.Code == "unknown-certified-block" && strings.Contains(f.Summary, mistake.Hash.String())
			})
		})
	}
}
