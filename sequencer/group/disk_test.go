package group

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestAFailingDiskStopsItsMemberAndLosesNothing(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"full", "fsync"} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(fault+"/"+role, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				c := newCluster(t, 3)
				m := c.machines[0]
				disk, _ := faultfs.New(faultfs.Options{})
				m.cfg.FS, m.cfg.Dir = disk, dir
				c.found()
				leader := map[string]*machine{"leader": m, "follower": c.machines[1]}[role]
				c.eventually("the lead is passed", func() bool { return m.group().Handover(t.Context(), leader.Address) == nil })

				failing := map[string]*atomic.Bool{"full": &disk.Full, "fsync": &disk.FailSync}[fault]
				failing.Store(true)
				c.commit(3)
				c.eventually("the member stops", func() bool { return m.group().Err() != nil && !m.leads() })
				g := m.running.Swap(nil)
				if err := <-g.Append(nextEntry(g)); !errors.Is(err, journal.ErrRejected) {
					t.Error("a stopped member's entry got", err)
				}
				c.refused(g.Close(), dir)
				_, err := Open(m.cfg)
				c.refused(err, dir)

				failing.Store(false)
				c.start(m)
				c.settle()
			})
		}
	}
}

func TestADamagedLogIsMendedFromTheLeader(t *testing.T) {
	c := runningCluster(t, 3)
	m := c.machines[0]
	c.kill(m)
	file, err := m.cfg.FS.OpenReadWrite("member/log/"+fmt.Sprintf(entryName, 4), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	file.WriteAt([]byte{0xff}, 9)
	file.Close()
	c.start(m)
	c.settle()
	c.kill(c.machines[1])
	c.commit(1)
}

// delayed calls wait before each sync of a disk.
func delayed(wait func()) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			wait()
		}
		return nil
	}))
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var hung atomic.Pointer[machine]
	defer hung.Store(nil)
	for _, m := range c.machines {
		m.cfg.FS = delayed(func() {
			for hung.Load() == m {
				time.Sleep(time.Millisecond)
			}
		})
	}
	c.found()
	leader, others := c.roles()
	hung.Store(leader)
	leader.group().Append(nextEntry(leader.group()))
	c.eventually("another member leads", func() bool { return others[0].leads() || others[1].leads() })
}

func TestElectionsTakeLongerUntilSlowDisksCanSaveAVote(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.cfg.FS = delayed(func() { time.Sleep(c.timeout / 3) }) // a vote takes six
	}
	c.found()
}
