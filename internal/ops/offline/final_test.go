package offline

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

func TestASaveAfterAKillBeforeTheFirstCheckpointDoesNotBlameTheDirectory(t *testing.T) {
	fs := vfs.NewCrashableMem()
	if _, err := WithFinalState(Options{FS: fs, StateDir: "state"}, nil); err == nil || errors.Is(err, ErrNoFinalState) {
		t.Error("with no directory:", err)
	}
	s, err := statedb.Open(statedb.Options{FS: fs, Dir: "state", Genesis: chain.Ref{Hash: chain.Hash{1}}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if _, err := WithFinalState(Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), StateDir: "state"}, nil); !errors.Is(err, ErrNoFinalState) {
		t.Error(err)
	}
}
