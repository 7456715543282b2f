package group

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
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
				if err := <-g.Append(c.nextEntry(g)); !errors.Is(err, journal.ErrRejected) {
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

func TestAMemberStopsOnceItFindsAPayloadInItsJournalDamaged(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	m := c.machines[0]
	file, err := m.cfg.FS.OpenReadWrite(fmt.Sprintf("member/journal/%020d-%d.signed", c.confirmed[0].Height-1, c.confirmed[0].Height), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	file.WriteAt(make([]byte, 50), int64(chain.HeaderBytes))
	file.Close()
	_, err = m.group().Journal().Block(c.confirmed[0].Ref())
	c.refused(err, "damaged")
	c.eventually("the member stops", func() bool { return m.group().Err() != nil })
	c.refused(m.running.Swap(nil).Close(), rebuildAdvice)
	c.restartOn(m, vfs.NewCrashableMem())
	c.settle()
}

func TestCloseReturnsThoughAWriteFailsMeanwhile(t *testing.T) {
	testmark.Slow(t)
	c := runningCluster(t, 3)
	for round := range 12 {
		m := c.machines[round%3]
		var stalls atomic.Bool
		stalled, disk := make(chan struct{}, 1), m.backup()
		c.restartOn(m, onWrite(disk, func(errorfs.Op) error {
			if g := m.group(); stalls.Load() && g != nil {
				select {
				case stalled <- struct{}{}:
				default:
				}
				<-g.Done()
				return syscall.EIO
			}
			return nil
		}))
		c.commit(1)
		c.settle()
		if round%2 == 0 {
			c.eventually("it leads", func() bool { return m.group().Handover(t.Context(), m.Address) == nil && m.leads() })
		}
		leader, _ := c.roles()
		stalls.Store(true)
		e := c.nextEntry(leader.group())
		outcome := leader.group().Append(e)
		var closed atomic.Bool
		c.eventually("a write is under way", func() bool { return len(stalled) > 0 || len(outcome) > 0 })
		go func() { closed.Store(m.group().Close() == nil) }()
		c.eventually("Close returns", closed.Load)
		_ = c.record(e, outcome)
		c.restartOn(m, disk)
		c.commit(1)
		c.settle()
	}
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

func hangingDisk(m *machine, hung *atomic.Pointer[machine]) vfs.FS {
	return delayed(func() {
		for hung.Load() == m {
			time.Sleep(time.Millisecond)
		}
	})
}

// hangingCluster runs, and the disk of whichever machine is put in hung stops syncing.
func hangingCluster(t *testing.T) (c *cluster, hung *atomic.Pointer[machine]) {
	t.Parallel()
	c, hung = newCluster(t, 3), new(atomic.Pointer[machine])
	t.Cleanup(func() { hung.Store(nil) })
	for _, m := range c.machines {
		m.cfg.FS = hangingDisk(m, hung)
	}
	c.found()
	return c, hung
}

func TestHandoversToAMemberWhoseDiskHangsDoNotStopTheLeader(t *testing.T) {
	testmark.Slow(t)
	c, hung := hangingCluster(t)
	leader, others := c.roles()
	hung.Store(others[0])
	c.commit(1)
	time.Sleep(pipelineDepth * 2 * raft.DefaultConfig().CommitTimeout) // until empty messages have filled its pipeline
	for range 3 {
		c.refused(leader.group().Handover(t.Context(), others[0].Address), "")
		c.commit(1)
	}
}

func TestAHandoverToAnHeirThatStaysBehindIsRefusedBeforeItStopsTheChain(t *testing.T) {
	testmark.Slow(t)
	c, hung := hangingCluster(t)
	leader, others := c.roles()
	hung.Store(others[0])
	c.commit(2 * batchEntries)
	handOver := func() error { return leader.group().Handover(t.Context(), others[0].Address) }
	c.eventually("it is refused", func() bool { return strings.Contains(fmt.Sprint(handOver()), "has not caught up") })
	hung.Store(nil)
	c.eventually("it succeeds", func() bool { return handOver() == nil })
}

func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	c, hung := hangingCluster(t)
	leader, others := c.roles()
	hung.Store(leader)
	leader.group().Append(c.nextEntry(leader.group()))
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

// onWrite calls a function before each change to a disk, which fails with its error.
func onWrite(disk vfs.FS, do func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return do(op)
	}))
}

func TestAWriteThatFailsOnlyInTheJournalStopsItsMemberAndLosesNothing(t *testing.T) {
	c := runningCluster(t, 3)
	m := c.machines[0]
	for _, leader := range c.machines[:2] {
		var full atomic.Bool
		c.kill(m)
		disk := m.cfg.FS
		c.restartOn(m, onWrite(disk, func(op errorfs.Op) error {
			if full.Load() && strings.HasPrefix(op.Path, "member/journal") {
				return errorfs.ErrInjected
			}
			return nil
		}))
		c.eventually("the lead is passed", func() bool { return m.group().Handover(t.Context(), leader.Address) == nil })
		full.Store(true)
		c.commit(3)
		c.eventually("the member stops", func() bool { return m.group().Err() != nil })
		c.refused(m.running.Swap(nil).Close(), "in the journal")
		c.restartOn(m, disk)
		c.settle()
	}
}

func TestAPowerCutAtAnyWriteKeepsWhatTheMemberHadAcknowledged(t *testing.T) {
	testmark.Long(t)
	c := runningCluster(t, 3)
	m, chance := c.machines[0], rand.New(rand.NewPCG(1, 0))
	type cut struct {
		disk  vfs.FS
		saved uint64 // an index of the log
	}
	var mu sync.Mutex
	var cuts []cut
	var saved atomic.Uint64
	c.kill(m)
	c.commit(2 * keptEntries)
	c.awaitCompaction() // so that it begins with a snapshot
	disk := m.cfg.FS.(*vfs.MemFS)
	c.restartOn(m, onWrite(disk, func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		cuts = append(cuts, cut{saved: saved.Load(), disk: disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * chance.IntN(3), RNG: chance})})
		return nil
	}))
	c.settle()
	c.kill(c.machines[1]) // so that each commit needs the member
	for first, _ := m.group().store.span(); first == 0 || m.group().store.holds(first); {
		c.commit(1)
		if first == 0 {
			first, _ = m.group().store.span()
		}
		saved.Store(c.machines[2].group().raft.CommitIndex())
	}
	c.kill(m)
	for i, at := range cuts {
		c.restartOn(m, at.disk)
		if last := m.group().store.last(); last.Index < at.saved {
			t.Fatalf("after cut %d the log ends at entry %d, and %d was acknowledged", i, last.Index, at.saved)
		}
	}
	c.start(c.machines[1])
	for i := 0; i < len(cuts); i += len(cuts) / 8 {
		c.settle()
		c.restartOn(m, cuts[i].disk)
	}
	c.settle()
	t.Log(len(cuts), "cuts")
}

func TestARefusedDirectoryIsNotWrittenTo(t *testing.T) {
	c := runningCluster(t, 3)
	m := c.machines[0]
	c.kill(m)
	for words, edit := range map[string]func(*Config){
		"belongs to member": func(cfg *Config) { cfg.Key = c.machines[1].cfg.Key },
		"has format 4": func(cfg *Config) {
			_ = (&store{fs: cfg.FS, dir: "member/log"}).saveState(func(s *savedState) { s.Format = 4 })
		},
		"member/journal": func(cfg *Config) {
			cfg.Genesis = refchain.NewNetwork(2).Genesis
			_ = cfg.FS.RemoveAll("member/log")
		},
	} {
		cfg := m.cfg
		cfg.FS = m.backup()
		edit(&cfg)
		cfg.FS = onWrite(cfg.FS, func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileClose {
				t.Errorf("%s: it has written to %s", words, op.Path)
			}
			return nil
		})
		_, err := Open(cfg)
		c.refused(err, words)
	}
}

// The disk lets no sync end until all four have begun, so the test hangs if any waits for another.
func TestAnEntryIsSavedInOneRoundOfSyncsThoughASnapshotIsBeingSaved(t *testing.T) {
	var syncs sync.WaitGroup
	var armed atomic.Bool
	files, snapshotBegun := vfs.NewMem(), make(chan struct{})
	disk := errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			if strings.HasSuffix(op.Path, "draft") {
				close(snapshotBegun)
			}
			syncs.Done()
			syncs.Wait()
			armed.Store(false)
		}
		return nil
	}))
	s, err := openStore(disk, "/", "owner", nil, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	s.saved, s.journal = func(time.Time) {}, new(journal.Journal)
	_ = s.StoreLog(&raft.Log{Index: 1, Term: 1})
	s.blank.named <- <-s.blank.named
	syncs.Add(4) // the snapshot, two entries and their directory
	armed.Store(true)
	var saving sync.WaitGroup
	saving.Go(func() { _ = (&sink{store: s, meta: raft.SnapshotMeta{Index: 1, Term: 1}}).Close() })
	<-snapshotBegun
	_ = s.StoreLogs([]*raft.Log{{Index: 2, Term: 1}, {Index: 3, Term: 1}})
	if saving.Wait(); s.last().Index != 3 {
		t.Error("the log ends at", s.last())
	}
}
