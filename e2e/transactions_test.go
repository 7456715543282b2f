package e2e

import (
	"bytes"
	"crypto/sha256"
	"path/filepath"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestATransactionThroughAJoinedNodeReachesItsState(t *testing.T) {
	testmark.Long(t)
	for _, signers := range []string{"1", "3"} {
		t.Run(signers+" signers", func(t *testing.T) {
			n := startDevnet(t, "--nodes", "1", "--signers", signers, "--interval", "200ms", "--block-bytes", "2000")
			yours, transaction := newPlace(t, n.Genesis), []byte("hello")
			launch(t, yours.args("--config", filepath.Join(filepath.Dir(n.Genesis), "join.toml"))...)
			await(t, "the sequencer to accept it", func() bool { return yours.SendTransaction(t.Context(), transaction) == nil })
			await(t, "it in the state", func() bool {
				key := sha256.Sum256(transaction)
				_, values, err := yours.Get(t.Context(), api.Latest, key[:])
				return err == nil && bytes.Equal(values[0], transaction)
			})
		})
	}
}
