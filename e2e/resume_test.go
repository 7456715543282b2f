package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestADevnetCarriesOnWhereItStopped(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	flags := []string{"--nodes", "1", "--interval", "100ms", "--block-bytes", "2000", "--finality-lag", "3"}
	first := startDevnet(t, flags...)
	var put struct {
		Height uint64 `json:"height"`
	}
	check(t, first.sequencer.Call(t.Context(), "dev_put", map[string]string{"key": "0x01", "value": "0x02"}, &put))
	before := awaitStatus(t, first.nodes[0], "the put to be final", liveAt(put.Height+5))
	first.process.Stop(syscall.SIGTERM)

	dir := filepath.Dir(first.Genesis)
	check(t, os.Remove(filepath.Join(dir, "devnet.json")))
	second := startDevnetIn(t, dir, flags...)
	awaitStatus(t, second.nodes[0], "new blocks", liveAt(before.Head.Height+10))
	await(t, "the old value", func() bool {
		answer, err := second.nodes[0].State(t.Context(), api.Query{Keys: []chain.Bytes{{1}}})
		if err == nil && answer.Values[0] == nil {
			t.Fatalf("it is gone at block %d", answer.Height)
		}
		return err == nil
	})
}
