package node

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestANodeThatMissedAKeyRotationSaysSoBansNobodyAndRecovers(t *testing.T) {
	testmark.Slow(t)
	newKey, current := refchain.NewNetwork(2).SequencerKey, refchain.NewNetwork(1).Genesis
	current.Sequencers = append(current.Sequencers, chain.Sequencer{FromHeight: 2, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})
	sourceConfig, cfg := config(vfs.NewMem()), config(vfs.NewMem())
	sourceConfig.Genesis = current
	source := run(t, sourceConfig)
	cfg.Bootstrap = source.Addresses()[:1]
	outdated := run(t, cfg)
	await(t, "a connection", func() bool { return outdated.PeerCounts() != api.PeerCounts{} })

	rotated := *child(extend(t, source, outdated))
	rotated.Header = rotated.Header.Fields.Sign(newKey)
	if err := source.SubmitBlock(t.Context(), &rotated); err != nil {
		t.Fatal(err)
	}
	await(t, "the diagnosis", func() bool {
		r := outdated.monitor.Report(true, false)
		if len(r.Bans) > 0 {
			t.Fatalf("it banned its honest peer: %+v", r.Bans)
		}
		return slices.ContainsFunc(r.Findings, func(f api.Finding) bool {
			return f.Code == "old-genesis" && strings.Contains(f.Summary, "cannot verify")
		})
	})

	outdated.Close()
	cfg.Genesis = current
	corrected := run(t, cfg)
	await(t, "the block under the new key", func() bool { return corrected.head().Hash() == rotated.Header.Hash() })
}

func TestANodeThatHasFollowedARetiredKeyIsTakenBackWithTheNewGenesis(t *testing.T) {
	newKey, current := refchain.NewNetwork(2).SequencerKey, refchain.NewNetwork(1).Genesis
	current.Sequencers = append(current.Sequencers, chain.Sequencer{FromHeight: 2, PublicKey: chain.Bytes(newKey.Public().(ed25519.PublicKey))})
	sourceConfig, cfg := config(vfs.NewMem()), config(vfs.NewMem())
	sourceConfig.Genesis = current
	source := run(t, sourceConfig)
	cfg.Bootstrap = source.Addresses()[:1]
	late := run(t, cfg)
	await(t, "a connection", func() bool { return late.PeerCounts() != api.PeerCounts{} })

	retired := child(extend(t, source, late))
	if err := late.SubmitBlock(t.Context(), retired); err != nil {
		t.Fatal(err)
	}
	await(t, "the muting", source.hasMuted)
	if !source.Status().Isolated {
		t.Error("a muted peer passes for one that would tell the signer of a rival")
	}
	// It is signed well after that.
	rotated, fields := *retired, retired.Header.Fields
	fields.TimeMs += 20_000
	rotated.Header = fields.Sign(newKey)
	if err := source.SubmitBlock(t.Context(), &rotated); err != nil {
		t.Fatal(err)
	}
	await(t, "the new key's block", func() bool { return source.head().Hash() == rotated.Header.Hash() })

	late.Close()
	cfg.Genesis = current
	corrected := run(t, cfg)
	await(t, "the block under the new key", func() bool { return corrected.head().Hash() == rotated.Header.Hash() })
	if bans := source.monitor.Report(true, false).Bans; len(bans) > 0 {
		t.Errorf("the late node was banned: %+v", bans)
	}
}

func TestANodeThatMissedARotationLeavesABranchThatACertificateRulesOut(t *testing.T) {
	testmark.Slow(t)
	cfg, sourceConfig := config(vfs.NewMem()), config(vfs.NewMem())
	sourceConfig.Genesis = rotatedAt(2)
	source := run(t, sourceConfig)
	cfg.AllowStaleStart, cfg.Bootstrap = true, source.Addresses()[:1]
	late := run(t, cfg)
	fork := extend(t, source, late)
	rotated := rotationBugSign(t, secondKey, fork, "heir", 1)
	rotationBugSubmit(t, late, rotationBugSign(t, keys.SequencerKey, fork, "thief", 9))
	rotationBugSubmit(t, source, rotated)
	await(t, "the muting", func() bool { return late.head().Height == 2 && source.hasMuted() })

	must(t, source.ForceCertificate(t.Context(), certificateOf(rotated.Header)))
	if !outsideWithin(45*time.Second, func() bool { s := late.Status(); return s.Head == fork.Ref() && s.State == api.Syncing }) {
		t.Fatalf("it has not unwound: %+v", late.Status())
	}
}

func (n *Node) hasMuted() (muted bool) {
	_ = n.call(func() error { muted = n.core.Peers.Counters().OtherKeys > 0; return nil })
	return muted
}

func (n *Node) finding(code string) (found api.Finding) {
	for _, f := range n.Report().Findings {
		if f.Code == code {
			found = f
		}
	}
	return found
}

// The thief keeps the late node's head moving, and the node is never without a peer.
func TestANodeThatFollowsTheHolderOfARetiredKeyKeepsItsRotatedPeerAndSaysSo(t *testing.T) {
	testmark.Slow(t)
	cfg, sourceConfig := config(vfs.NewMem()), config(vfs.NewMem())
	sourceConfig.Genesis = rotatedAt(2)
	source, thief := run(t, sourceConfig), run(t, config(vfs.NewMem()))
	cfg.AllowStaleStart, cfg.Pinned = true, []string{source.Addresses()[0], thief.Addresses()[0]}
	late := run(t, cfg)
	fork := extend(t, source, late, thief)
	rotated := rotationBugSign(t, secondKey, fork, "heir", 1)
	rotationBugSubmit(t, source, rotated)
	await(t, "the muting", late.hasMuted)
	for range 3 {
		rotationBugSubmit(t, thief, rotationBugSign(t, keys.SequencerKey, thief.head(), "thief", 9))
		await(t, "the thief's block", func() bool { return late.head().Hash() == thief.head().Hash() })
	}
	await(t, "the diagnosis", func() bool { return late.finding("old-genesis").Severity == api.Problem })
	if s := late.Status(); s.State != api.Live || s.Peers.Inbound+s.Peers.Outbound != 2 {
		t.Fatalf("on a peer's word alone: %+v", s)
	}

	must(t, source.ForceCertificate(t.Context(), certificateOf(rotated.Header)))
	await(t, "the refusal", func() bool { s := late.Status(); return s.Head == fork.Ref() && s.State == api.Syncing })
	await(t, "the evidence", func() bool { return strings.Contains(late.finding("old-genesis").Summary, "has certified block") })
}
