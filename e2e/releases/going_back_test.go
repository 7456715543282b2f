package releases

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

func TestAnUpgradeAfterGoingBackKeepsWhatTheReleaseHasStoredSince(t *testing.T) {
	testmark.Slow(t)
	old, next, u := released(t, "d759740e"), current(t), unpack(t, Stopped)
	for name, restores := range map[string]bool{"a backup over the directory": true, "only the binary": false} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t, "node", newNetwork(t).genesis, "--allow-stale-start")
			dir, backup := m.data[len(m.data)-1], t.TempDir()
			follow := func(v version, blocks []*chain.Block) {
				m.start(t, v)
				own, last := client.New(m.submit), blocks[len(blocks)-1].Header.Ref()
				defer own.Close()
				for _, b := range blocks {
					check(t, own.SubmitBlock(t.Context(), b))
				}
				certify := own.ForceCertificate // as these blocks prove nothing to the node
				if v == old {
					certify = own.SubmitCertificate // which knows no force
				}
				check(t, certify(t.Context(), chain.SignCertificate(u.Genesis.Network(), last, u.FinalityKey)))
				m.await(t, func(s api.Status) bool { return s.Finalized == last })
				check(t, end(m.Process, syscall.SIGTERM))
			}
			follow(old, u.Blocks[1:11])
			run(t, "cp", "-a", dir+"/.", backup)
			follow(next, u.Blocks[11:21])
			if restores {
				run(t, "cp", "-a", backup+"/.", dir)
			}
			follow(old, u.Blocks[21:41])

			// The state is looked at before a node can replay its blocks, as a pruned one could not.
			o := u.toolOptions("")
			o.BlocksDir, o.StateDir = filepath.Join(dir, node.BlocksDir), filepath.Join(dir, node.StateDir)
			data, err := offline.Open(o)
			check(t, err)
			stats, err := data.Stats()
			report, checkErr := data.Check(t.Context())
			check(t, errors.Join(err, checkErr, data.Close()))
			if stats.State.Height != 40 || !report.Sound() {
				t.Errorf("the state is at block %d, and the check says %+v", stats.State.Height, report)
			}
			store, err := blockstore.Open(blockstore.Options{FS: o.FS, Dir: o.BlocksDir, Genesis: u.Genesis.First().Hash})
			check(t, err)
			if w := store.Progress().HighWater; w.Best().Height != 40 {
				t.Errorf("the head record has block %d", w.Best().Height)
			}
			check(t, store.Close())
			if s := m.start(t, next); s.Head.Height != 40 || s.Finalized.Height != 40 {
				t.Errorf("the head is %s, and %s is final", s.Head, s.Finalized)
			}
		})
	}
}
