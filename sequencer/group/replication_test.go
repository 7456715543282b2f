package group

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/sequencer/journal"
)

func TestALeaderWithoutAMajorityConfirmsAndShowsNothing(t *testing.T) {
	c := runningCluster(t, 3)
	leader, _ := c.roles()
	c.isolate(leader)
	e := c.nextEntry(leader.group())
	if err := <-leader.group().Append(e); !errors.Is(err, journal.ErrUnknown) && !errors.Is(err, journal.ErrRejected) {
		t.Fatal("the outcome is", err)
	}
	c.commit(2)
	c.cuts.Clear()
	c.settle()
	if _, held := leader.group().Journal().Find(e.Tip().Ref()); held {
		t.Error("the journal has a block that no majority saved")
	}
}

func TestARejectedEntryStaysRejectedWhenTheLogIsReplayed(t *testing.T) {
	j, _ := journal.Open(vfs.NewMem(), "/", network.Genesis)
	first := entryAfter(journal.Position{}, nil, 1)
	second := entryAfter(first.End(), first.Tip(), 1)
	for range 2 {
		r := &replica{journal: j, stop: func(err error) { t.Error(err) }}
		if err, _ := r.Apply(&raft.Log{Data: second.Encode()}).(error); !errors.Is(err, journal.ErrRejected) {
			t.Fatal("an entry ahead of its predecessor got", err)
		}
		if err := r.Apply(&raft.Log{Data: first.Encode()}); err != nil || j.State().End != first.End() {
			t.Fatal(err, j.State().End)
		}
	}
}

// awaitCompaction waits until no running member's log has the blocks that runningCluster made.
func (c *cluster) awaitCompaction() {
	for _, m := range c.machines {
		if g := m.group(); g != nil {
			c.eventually("the log is compacted", func() bool {
				first, _ := g.store.span()
				return first > keptEntries/2
			})
		}
	}
}

func TestAMemberThatWasLongAwayIsSentOnlyTheBlocksThatItLacks(t *testing.T) {
	c := runningCluster(t, 3)
	away := c.machines[0]
	c.kill(away)
	c.commit(2 * keptEntries)
	c.awaitCompaction()
	for _, m := range c.machines[1:] { // so that sending it would fail
		if err := m.cfg.FS.Remove("member/journal/00000000000000000000-1.signed"); err != nil {
			t.Fatal(err)
		}
	}
	c.confirmed = c.confirmed[1:]
	c.start(away)
	c.settle()
	c.kill(c.machines[1])
	c.commit(1)
}

func TestAnEmptyMemberGetsAllThatIsNotFinal(t *testing.T) {
	c := runningCluster(t, 3)
	c.commit(2 * keptEntries)
	c.settle()
	c.awaitCompaction()
	for _, m := range c.machines {
		m.group().Journal().Forget(c.confirmed[9].Height)
	}
	c.confirmed = c.confirmed[10:]
	for _, m := range c.machines {
		c.restartOn(m, vfs.NewCrashableMem())
		c.commit(1)
		c.settle()
	}
}

// brittle is a connection that breaks once it has carried so many bytes.
type brittle struct {
	net.Conn
	left   int
	broken *atomic.Int64
}

func (b *brittle) Write(p []byte) (int, error) {
	if b.left -= len(p); b.left < 0 {
		b.broken.Add(1)
		b.Close()
	}
	return b.Conn.Write(p)
}

func TestATransferOfTheJournalThatKeepsBreakingResumes(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	wiped := c.machines[0]
	var breaking atomic.Bool
	var broken atomic.Int64
	for _, m := range c.machines {
		m.cfg.wrap = func(to Member, conn net.Conn) net.Conn {
			if breaking.Load() && to.Address == wiped.Address {
				return &brittle{conn, 24 << 10, &broken}
			}
			return conn
		}
	}
	c.found()
	c.kill(wiped)
	c.commit(4 * keptEntries)
	c.awaitCompaction()
	breaking.Store(true)
	c.restartOn(wiped, vfs.NewCrashableMem())
	c.eventually("a part has come", func() bool { return wiped.group().report().Entries > 0 })
	c.restartOn(wiped, wiped.backup())
	c.settle()
	if broken.Load() == 0 {
		t.Error("no transfer broke")
	}
}

// load has each member that believes that it leads propose blocks, several at a time, until stop is called.
func (c *cluster) load() (stop func()) {
	var stopped atomic.Bool
	var loading sync.WaitGroup
	for _, m := range c.machines {
		loading.Go(func() {
			for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
				if g := m.group(); g != nil && m.leads() {
					var waiting sync.WaitGroup
					for i, e := 0, c.nextEntry(g); i < 3; i, e = i+1, entryAfter(e.End(), e.Tip(), c.blockBytes) {
						outcome := g.Append(e)
						waiting.Go(func() { _ = c.record(e, outcome) })
					}
					waiting.Wait()
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		loading.Wait()
	}
}

func TestNoConfirmedBlockIsLostAmidRandomFaults(t *testing.T) {
	testmark.Slow(t)
	for seed, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) { runningCluster(t, size).sufferRandomFaults(uint64(seed)) })
	}
}

func (c *cluster) sufferRandomFaults(seed uint64) {
	size, chance := len(c.machines), rand.New(rand.NewPCG(seed, 0))
	pick := func() *machine { return c.machines[chance.IntN(size)] }
	backups := map[*machine]vfs.FS{}
	stop := c.load()
	defer stop()
	for range 15 {
		for range 3 {
			switch m := pick(); chance.IntN(5) {
			case 0:
				c.kill(m)
			case 1:
				c.isolate(m)
			case 2:
				c.cut(m, pick())
			case 3:
				backups[m] = m.backup()
			case 4:
				if g := m.group(); g != nil {
					_ = g.PassLead(c.Context())
				}
			}
			time.Sleep(time.Duration(chance.IntN(400)) * time.Millisecond)
		}
		for range size / 2 { // a minority forgets
			m := pick()
			if backups[m] == nil {
				backups[m] = vfs.NewCrashableMem()
			}
			c.restartOn(m, backups[m])
			delete(backups, m)
		}
		c.cuts.Clear()
		for _, m := range c.machines {
			if m.group() == nil {
				time.Sleep(time.Duration(chance.IntN(600)) * time.Millisecond)
				c.start(m)
			}
		}
		for _, m := range c.machines {
			c.eventually(m.Address+" votes again", func() bool { return m.group().report().caughtUp() })
		}
	}
	stop()
	c.commit(1)
	c.settle()
	c.Log(len(c.confirmed), "blocks were confirmed")
}
