package group

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	random "math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/journal"
)

const patience = 90 * time.Second

var network = refchain.NewNetwork(1)

// cluster is members in one process, on loopback and on disks that can lose power.
type cluster struct {
	*testing.T
	subnet     string
	port       uint16 // of every machine
	timeout    time.Duration
	blockBytes int
	machines   []*machine
	cuts       sync.Map // of two addresses, from and to

	mu        sync.Mutex
	confirmed []*chain.Header
}

type machine struct {
	Member
	cfg     Config
	running atomic.Pointer[Group]
}

func (m *machine) group() *Group { return m.running.Load() }

// newCluster makes machines and starts none.
func newCluster(t *testing.T, size int) *cluster {
	c := &cluster{T: t, subnet: fmt.Sprintf("127.%d.%d.", 210+random.N(40), random.N(256)), port: testport.Reserve(t), timeout: 150 * time.Millisecond, blockBytes: 100}
	for range size {
		c.newMachine()
	}
	for _, m := range c.machines {
		m.cfg.Members = membersOf(c.machines...)
	}
	return c
}

func membersOf(machines ...*machine) (members []Member) {
	for _, m := range machines {
		members = append(members, m.Member)
	}
	return members
}

func (c *cluster) address(host int) string { return fmt.Sprintf("%s%d:%d", c.subnet, host, c.port) }

func (c *cluster) newMachine() *machine {
	public, key, _ := ed25519.GenerateKey(nil)
	m := &machine{Member: Member{public, c.address(len(c.machines) + 1)}}
	log := slog.New(slog.NewTextHandler(c.Output(), nil)).With("at", m.Address)
	m.cfg = Config{Genesis: network.Genesis, Dir: "member", Key: key, Timeout: c.timeout, Log: log, FS: vfs.NewCrashableMem()}
	m.cfg.wrap = func(to Member, conn net.Conn) net.Conn { return cuttable{conn, c, m.Address, to.Address} }
	c.machines = append(c.machines, m)
	c.Cleanup(func() { c.kill(m) })
	return m
}

// runningCluster has committed a few blocks, which all its members hold.
func runningCluster(t *testing.T, size int) *cluster {
	t.Parallel()
	c := newCluster(t, size)
	c.found()
	return c
}

func (c *cluster) found() {
	c.start(c.machines...)
	c.eventually("the group is founded", func() bool { return c.machines[0].group().Init(c.Context()) == nil })
	c.commit(3)
	c.settle()
}

func (c *cluster) start(machines ...*machine) {
	c.Helper()
	for _, m := range machines {
		g, err := Open(m.cfg)
		if err != nil {
			c.Fatal(err)
		}
		g.ShowObstacle(func() error { return nil }) // the test stands for its sequencer
		m.running.Store(g)
	}
}

// kill cuts the power.
func (c *cluster) kill(machines ...*machine) {
	for _, m := range machines {
		if g := m.running.Swap(nil); g != nil {
			if err := g.Close(); err != nil {
				c.Errorf("%s had stopped: %v", m.Address, err)
			}
			if _, ok := m.cfg.FS.(*vfs.MemFS); ok {
				m.cfg.FS = m.backup()
			}
		}
	}
}

func (m *machine) backup() vfs.FS { return m.cfg.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}) }

func (c *cluster) restartOn(m *machine, disk vfs.FS) {
	c.kill(m)
	m.cfg.FS = disk
	c.start(m)
}

// cuttable holds bytes back across a cut, and breaks if that lasts.
type cuttable struct {
	net.Conn
	cluster  *cluster
	from, to string
}

func (l cuttable) cross(from, to string) error {
	for range 100 {
		if _, cut := l.cluster.cuts.Load([2]string{from, to}); !cut {
			return nil
		}
		time.Sleep(5 * time.Millisecond)
	}
	return os.ErrDeadlineExceeded
}

func (l cuttable) Write(p []byte) (int, error) {
	if err := l.cross(l.from, l.to); err != nil {
		return 0, err
	}
	return l.Conn.Write(p)
}

func (l cuttable) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if err := l.cross(l.to, l.from); err != nil {
		return 0, err
	}
	return n, err
}

func (c *cluster) cut(from, to *machine) { c.cuts.Store([2]string{from.Address, to.Address}, true) }

func (c *cluster) isolate(m *machine) {
	for _, other := range c.machines {
		c.cut(m, other)
		c.cut(other, m)
	}
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) < patience {
			continue
		}
		for _, m := range c.machines {
			if g := m.group(); g != nil {
				c.Logf("%s: %+v; %v", m.Address, g.report(), g.Err())
			}
		}
		c.Fatal("it never came about that", what)
	}
}

func (m *machine) leads() bool {
	g := m.group()
	if g == nil {
		return false
	}
	lead, _ := g.Lead()
	return lead.Mine
}

// roles waits for a leader.
func (c *cluster) roles() (leader *machine, others []*machine) {
	c.Helper()
	c.eventually("a member leads", func() bool {
		leader, others = nil, nil
		for _, m := range c.machines {
			if leader == nil && m.leads() {
				leader = m
			} else {
				others = append(others, m)
			}
		}
		return leader != nil
	})
	return leader, others
}

// entryAfter has a block of random bytes.
func entryAfter(end journal.Position, parent *chain.Header, size int) journal.Entry {
	if parent == nil {
		parent = network.Genesis.Block().Header
	}
	transaction, diff := make([]byte, size), chain.NewDiff(nil)
	rand.Read(transaction)
	sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody([][]byte{transaction}, diff), Diff: diff, Uncoded: true})
	if err != nil {
		panic(err)
	}
	return journal.Entry{After: end, Blocks: []*chain.Block{sealed.Block}}
}

func (c *cluster) nextEntry(g *Group) journal.Entry {
	state := g.Journal().State()
	return entryAfter(state.End, state.Tip, c.blockBytes)
}

// record notes an entry if it was confirmed.
func (c *cluster) record(e journal.Entry, outcome <-chan error) error {
	err := <-outcome
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.confirmed = append(c.confirmed, e.Tip())
	}
	return err
}

// commit has some more blocks confirmed, by whoever leads.
func (c *cluster) commit(blocks int) {
	c.Helper()
	c.eventually("blocks are confirmed", func() bool {
		for leader, _ := c.roles(); blocks > 0; blocks-- {
			if e := c.nextEntry(leader.group()); c.record(e, leader.group().Append(e)) != nil {
				return false
			}
		}
		return true
	})
}

// settle waits until the running members agree and vote, and checks that each has every confirmed block.
func (c *cluster) settle() {
	c.Helper()
	for _, m := range c.machines {
		g := m.group()
		if g == nil {
			continue
		}
		c.eventually(m.Address+" catches up", func() bool {
			leader, _ := c.roles()
			return g.report().caughtUp() && g.Journal().State().End == leader.group().Journal().State().End
		})
		for _, h := range c.confirmed {
			if block, err := g.Journal().Block(h.Ref()); block == nil {
				c.Fatalf("%s lacks the confirmed block %s: %v", m.Address, h.Ref(), err)
			}
		}
	}
}

// staysLeaderless watches for as long as several elections, and a recovery through a leader, would take.
func (c *cluster) staysLeaderless(machines ...*machine) {
	c.Helper()
	for began := time.Now(); time.Since(began) < 15*c.timeout; time.Sleep(5 * time.Millisecond) {
		for _, m := range machines {
			if m.leads() {
				c.Fatalf("%s leads", m.Address)
			}
		}
	}
}

func (c *cluster) says(m *machine, words string) {
	c.Helper()
	c.eventually("the status says: "+words, func() bool {
		status, _ := m.group().Status(c.Context())
		return strings.Contains(fmt.Sprint(status), words)
	})
}

func (c *cluster) refused(err error, words string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		c.Fatalf("got %v, and wanted an error with %q", err, words)
	}
}
