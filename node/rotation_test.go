package node

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestANodeThatMissedAKeyRotationSaysSoBansNobodyAndRecovers(t *testing.T) {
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
		return slices.ContainsFunc(r.Findings, func(f api.Finding) bool { return f.Code == "old-genesis" })
	})

	outdated.Close()
	cfg.Genesis = current
	corrected := run(t, cfg)
	await(t, "the block under the new key", func() bool { return corrected.head().Hash() == rotated.Header.Hash() })
}
