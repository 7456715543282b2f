package node

import (
	"math"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

func TestACheckpointAtTheLastHeightIsRefused(t *testing.T) {
	cfg := Config{Genesis: refchain.NewNetwork(1).Genesis, DataDir: t.TempDir(), Checkpoint: &chain.Ref{Height: math.MaxUint64}}
	if err := cfg.setDefaults(); err == nil || !strings.Contains(err.Error(), "checkpoint") {
		t.Fatal(err)
	}
}
