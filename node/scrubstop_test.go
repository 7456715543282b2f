package node

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// scrubBugLog notes that the scrub has reported damage.
type scrubBugLog struct{ found atomic.Bool }

func (l *scrubBugLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("the state on disk is damaged")) {
		l.found.Store(true)
	}
	return len(line), nil
}

func TestANodeWhoseScrubHasFoundDamageStopsCleanly(t *testing.T) {
	fs := vfs.NewMem()
	cfg := config(fs)
	value := []byte("a value that nobody reads")
	diff := chain.NewDiff([]chain.Write{{Key: []byte("key"), Value: value}})
	b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{
		Parent: keys.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(map[string][]byte{"key": value}),
	})
	if err != nil {
		t.Fatal(err)
	}
	first := run(t, cfg)
	if err := first.SubmitBlock(t.Context(), b.Block); err != nil {
		t.Fatal(err)
	}
	await(t, "the block", func() bool { return first.head().Height == 1 })
	first.Close()

	dir := fs.PathJoin(cfg.DataDir, StateDir)
	names, _ := fs.List(dir)
	for _, name := range names {
		if data, _ := fs.UnsafeGetFileDataBuffer(fs.PathJoin(dir, name)); bytes.Contains(data, value) {
			data[bytes.Index(data, value)] ^= 1
		}
	}
	log := new(scrubBugLog)
	cfg.Log = slog.New(slog.NewTextHandler(log, nil))
	n := run(t, cfg)
	await(t, "the scrub", log.found.Load)
	if n.core.Stages.Status().Counters.Damaged == 0 {
		t.Error("what the scrub has found is not counted")
	}
	if err := n.Close(); err != nil {
		t.Fatal("it would exit with 1:", err)
	}
}
