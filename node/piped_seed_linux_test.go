package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Each record has the stages made again, which fails the chunks that are on their way.
func TestRecordsDoNotStopAnArchiveThatLoadsItsStateFromAPipe(t *testing.T) {
	testmark.Slow(t)
	_, first := movedChainOf(t, 100, 40_000)
	file, err := os.ReadFile(first.Snapshot)
	must(t, err)
	cfg := outsideConfig(t)
	cfg.Genesis, cfg.Snapshot, cfg.History = movedGenesis(first.Genesis.Block0.StateRoot), filepath.Join(t.TempDir(), "pipe"), AllHistory
	cfg.Genesis.Block0.Height = 100
	refchain.AddRules(cfg.Genesis, 1)
	must(t, syscall.Mkfifo(cfg.Snapshot, 0o600))
	go func() { _ = os.WriteFile(cfg.Snapshot, file, 0o600) }() // the node's head shows any failure
	n := run(t, cfg)
	for i := range uint64(3) {
		imported := func() uint64 { return n.core.Stages.View().Status().Counters.StateBytesImported }
		await(t, "a chunk", func() bool { return imported() > 0 || n.head().Height > 0 || n.ctx.Err() != nil })
		unseen := chain.Ref{Height: 1000 + i, Hash: chain.Hash{1}}
		must(t, n.ForceCertificate(t.Context(), chain.SignCertificate(cfg.Genesis.Network(), unseen, refchain.NewNetwork(1+i).FinalityKey)))
		must(t, n.SubmitRules(t.Context(), recordOf(n, withFinalityKey(refchain.NewNetwork(2+i).FinalityKey, cfg.Genesis.First())), true))
	}
	await(t, "the state", func() bool { return n.head().Height > 0 || n.ctx.Err() != nil })
	must(t, n.Close())
}
