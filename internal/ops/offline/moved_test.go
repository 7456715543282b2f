package offline

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

func TestAMovedChainsEmptyDirectoryAsksForAStateAndNotForBlocks(t *testing.T) {
	genesis, err := chain.ParseGenesis(fmt.Appendf(nil,
		`{"chainId": 7, "block0": {"time": 1, "height": 100, "stateRoot": "%s"}, "sequencers": [{"fromHeight": 101, "publicKey": "%#x"}], "finalityKey": "%#x"}`,
		chain.Hash{1}, network.SequencerKey.Public(), network.FinalityKey.Public()))
	must(t, err)
	d, err := Open(Options{FS: vfs.NewMem(), BlocksDir: "blocks", StateDir: "state", Genesis: genesis})
	must(t, err)
	defer d.Close()
	if _, _, err = d.Export(t.Context(), io.Discard, 0, 0); !errors.Is(err, errAwaitsState) || !strings.Contains(err.Error(), "--snapshot") {
		t.Fatal(err)
	}
}
