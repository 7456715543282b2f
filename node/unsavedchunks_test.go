package node

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// chunkBugSavedShare is how much of a snapshot a power cut would leave.
func chunkBugSavedShare(t *testing.T, cut vfs.FS, dir string) float64 {
	s, err := statedb.Open(statedb.Options{FS: cut, Dir: dir, Genesis: keys.Genesis.Block().Header.Ref(), Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	p, importing := s.Importing()
	if !importing {
		return 0
	}
	share := 1.0
	for _, missing := range p.Missing {
		share -= math.Ldexp(1, -int(missing.Len))
	}
	return share
}

// It needs snapshot_test.go. A node fetches 20 MB of state at 1 MB a second.
func TestAtMostTwoSecondsOfChunksAreUnsaved(t *testing.T) {
	testmark.Long(t)
	const stateBytes, rate = 20e6, 1e6
	blocks, final := snapBugChain(t, snapBugWrites(stateBytes/2000, 2000))
	for _, fsync := range []time.Duration{0, 700 * time.Millisecond} {
		t.Run(fmt.Sprint("fsync takes ", fsync), func(t *testing.T) {
			serverCfg := config(vfs.NewMem())
			serverCfg.UploadBytesPerSecond = rate
			server, disk := snapBugServer(t, serverCfg, blocks, final), vfs.NewCrashableMem()
			slow := make(chan struct{})
			cfg := config(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
					select {
					case <-slow:
						time.Sleep(fsync)
					default:
					}
				}
				return nil
			})))
			cfg.Checkpoint, cfg.Pinned = &final.Block, server.Addresses()[:1]
			n := run(t, cfg)
			share := func() float64 { return n.core.Stages.View().Status().SnapshotShare }
			await(t, "a chunk", func() bool { return share() > 0 })
			time.Sleep(2 * time.Second) // a server's first answers are not limited
			close(slow)
			worst := 0.0
			for end := time.Now().Add(12 * time.Second); time.Now().Before(end) && share() > 0; time.Sleep(200 * time.Millisecond) {
				reported := share()
				saved := chunkBugSavedShare(t, disk.CrashClone(vfs.CrashCloneCfg{}), disk.PathJoin(cfg.DataDir, StateDir))
				worst = max(worst, (reported-saved)*stateBytes/rate)
			}
			t.Logf("a power cut would have lost up to %.1f s of downloads", worst)
			if worst > 2 {
				t.Fail()
			}
		})
	}
}
