package rpc_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/dev/devseq"
)

func TestAPutLandsInTheBlockThatItNamesThoughTheSequencerLosesPower(t *testing.T) {
	r, disk := start(t), vfs.NewCrashableMem()
	restart := func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		s, err := devseq.Open(t.Context(), devseq.Config{Network: network, BlockBytes: 2000, FinalityLag: finalityLag, FS: disk, Dir: "state"}, r.signer)
		r.check(err)
		t.Cleanup(func() { s.Close() })
		r.sequencer = s
	}
	restart()
	for _, value := range [][]byte{[]byte("v"), nil} {
		_, err := r.sequencer.Put([]byte("k"), []byte("replaced"))
		r.check(err)
		height, err := r.sequencer.Put([]byte("k"), value)
		r.check(err)
		restart()
		r.step(1)
		if _, values, err := r.node.Get(api.AtHeight(height), []byte("k")); err != nil || string(values[0]) != string(value) {
			t.Fatalf("block %d has %q, and not %q: %v", height, values, value, err)
		}
	}
}
