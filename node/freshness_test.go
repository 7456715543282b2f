package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
)

func (n *Node) proofs() (count uint64) {
	_ = n.call(func() error { count = n.core.Prover.Status().Proofs; return nil })
	return count
}

// submitCovering adds a block with a challenge, and waits until it is the head.
func submitCovering(t *testing.T, n *Node, challenge chain.Challenge) {
	t.Helper()
	diff := chain.NewDiff(nil)
	b, _ := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: n.head(), Body: chain.NewBody(nil, diff), Diff: diff, Challenge: challenge})
	if err := n.SubmitBlock(t.Context(), b.Block); err != nil {
		t.Fatal(err)
	}
	await(t, "the block", func() bool { return n.head().Hash() == b.Header.Hash() })
}

func TestTheFirstBlockWithThisRunsChallengeProvesALoneNode(t *testing.T) {
	cfg := config(vfs.NewMem())
	first := run(t, cfg)
	earlier := first.Status().Challenge
	first.Close()

	n := run(t, cfg)
	if submitCovering(t, n, earlier); n.proofs() > 0 || earlier == (chain.Challenge{}) {
		t.Fatalf("the last run's challenge, %x, gave %d proofs", earlier, n.proofs())
	}
	if submitCovering(t, n, n.Status().Challenge); n.proofs() != 1 {
		t.Fatalf("its own challenge gave %d proofs", n.proofs())
	}
}

func TestAProofComesFromAHiddenSignerThroughItsPin(t *testing.T) {
	for _, noUDP := range []bool{true, false} {
		sentry := run(t, config(vfs.NewMem()))
		behind := func() *Node {
			cfg := config(vfs.NewMem())
			cfg.Hidden, cfg.NoUDP, cfg.Pinned = true, noUDP, sentry.Addresses()[:1]
			return run(t, cfg)
		}
		signer, other := behind(), behind()
		await(t, "proofs", func() bool {
			submitCovering(t, signer, signer.Status().Challenge)
			return signer.proofs() > 0 && sentry.proofs() > 0 && other.proofs() > 0
		})
	}
}
