package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/lab/intruder"
	"github.com/tessel-network/tessel/wire"
)

const (
	// marginBytes is how far peers may take a node above its memory budget.
	marginBytes = 256 << 20
	// smallBudgetBytes keeps the attacks that would pass it short.
	smallBudgetBytes = 256 << 20
)

// sequencerKey is that of a devnet with the default seed.
var sequencerKey = refchain.NewNetwork(1).SequencerKey

// victim is a node at the tip, for intruders to attack.
type victim struct {
	place
	process *testproc.Process
	address wire.Address
	network chain.Network
	devnet  *network
}

func (n *network) newVictim(t *testing.T, start func(args ...string) *testproc.Process, flags ...string) *victim {
	return n.newVictimThat(t, liveAt(n.tip(t)), start, flags...)
}

// newVictimThat returns as soon as the node's status is as wanted.
func (n *network) newVictimThat(t *testing.T, wanted func(api.Status) bool, start func(args ...string) *testproc.Process, flags ...string) *victim {
	v := &victim{place: newPlace(t, n.Genesis), devnet: n}
	v.process = start(v.args(append(flags, "--bootstrap", n.Bootstrap[0])...)...)
	status := awaitStatus(t, v.Client, "the victim", wanted)
	text, err := os.ReadFile(n.Genesis)
	check(t, err)
	genesis, err := chain.ParseGenesis(text)
	check(t, err)
	v.network = genesis.Network()
	v.address, err = p2p.ParseAddress(t.Context(), status.Addresses[0])
	check(t, err)
	return v
}

func (n *network) smallVictim(t *testing.T, flags ...string) *victim {
	start := func(args ...string) *testproc.Process { return launch(t, args...) }
	return n.newVictim(t, start, append(flags, "--memory", fmt.Sprint(smallBudgetBytes))...)
}

func (v *victim) metric(t *testing.T, name string) float64 { return metric(t, "http://"+v.rpc, name) }

type dialer func(context.Context, netip.Addr, wire.Address) (*intruder.Conn, error)

// join connects an intruder, and waits until it has been admitted.
func (v *victim) join(ctx context.Context, dial dialer, from netip.Addr, purpose wire.Purpose) (*intruder.Conn, error) {
	c, err := dial(ctx, from, v.address)
	if err != nil {
		return nil, err
	}
	return c, c.Join(v.network.GenesisHash, purpose)
}

// hostIn is an address in one of 255 subnets.
func hostIn(subnet, host int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(subnet), byte(host >> 7), byte(1 + host&127)})
}

func (v *victim) mustJoin(t *testing.T, dial dialer, subnet int) *intruder.Conn {
	c, err := v.join(t.Context(), dial, hostIn(subnet, 0), wire.ForRandom)
	check(t, err)
	return c
}

func TestANodeAmongHostilePeers(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	n := startDevnet(t, "--nodes", "1", "--history", "200", "--interval", "200ms", "--block-bytes", "2000", "--finality-lag", "10")
	awaitStatus(t, n.nodes[0], "the devnet", liveAt(200))
	for name, attack := range map[string]struct {
		dial  dialer
		count int
		intruder.Fragments
	}{
		"QUIC frames of one byte":  {intruder.DialQUIC, 5, intruder.Fragments{Bytes: 1}},
		"QUIC frames of 128 bytes": {intruder.DialQUIC, 48, intruder.Fragments{Bytes: 128}},
		"yamux frames of one byte": {intruder.DialTCP, 24, intruder.Fragments{Bytes: 1}},
	} {
		t.Run("stays within its memory under "+name, func(t *testing.T) {
			v := n.smallVictim(t)
			var conns []*intruder.Conn
			for subnet := range attack.count {
				conns = append(conns, v.mustJoin(t, attack.dial, subnet))
			}
			v.withstandsFragments(t, conns, attack.Fragments)
		})
	}
	t.Run("stays within its memory when it has dialled the attackers", n.withstandsTraps)
	t.Run("spends little on snapshots that are cancelled", n.limitsCancelledSnapshots)
	t.Run("admits visitors no faster than other callers", n.judgesVisitors)
	t.Run("does not let a connection move to another host", n.endsMovedConnections)
	t.Run("keeps to the operator's GOMAXPROCS when it is far behind", n.keepsToGOMAXPROCS)
}

func (v *victim) withstandsFragments(t *testing.T, conns []*intruder.Conn, f intruder.Fragments) {
	var sent atomic.Int32
	var noCipher atomic.Bool
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, c := range conns {
		running.Go(func() {
			full := sync.OnceFunc(func() { sent.Add(1) })
			noCipher.CompareAndSwap(false, errors.Is(c.Fragment(f, full), intruder.ErrCipher))
			full()
		})
	}
	most := 0.0
	fits := func() {
		most = max(most, v.metric(t, "process_resident_memory_bytes"))
		if most > smallBudgetBytes+marginBytes {
			t.Fatalf("the node takes %.0f MiB", most/(1<<20))
		}
	}
	await(t, "the attack", func() bool { fits(); return int(sent.Load()) == len(conns) })
	if noCipher.Load() {
		t.Skip(intruder.ErrCipher)
	}
	awaitStatus(t, v.Client, "the next blocks", liveAt(v.devnet.tip(t)+2))
	fits()
	t.Logf("the node took at most %.0f MiB", most/(1<<20))
	await(t, "the log to name a peer and a reason", func() bool {
		log, _ := os.ReadFile(v.process.Log)
		return strings.Contains(string(log), "dropped a peer")
	})
}

func (n *network) withstandsTraps(t *testing.T) {
	var traps []*intruder.Trap
	var flags []string
	for subnet := range 5 {
		trap, err := intruder.Listen(t.Context(), hostIn(subnet, 0))
		check(t, err)
		address, _ := p2p.Multiaddrs(trap.Address)
		traps, flags = append(traps, trap), append(flags, "--pin", address)
	}
	conns := make([]*intruder.Conn, len(traps))
	var welcomed sync.WaitGroup
	for i, trap := range traps {
		welcomed.Go(func() {
			var err error
			conns[i], err = trap.Accept(t.Context())
			if err == nil {
				err = conns[i].Welcome()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	v := n.smallVictim(t, flags...)
	welcomed.Wait()
	if !t.Failed() {
		v.withstandsFragments(t, conns, intruder.Fragments{Bytes: 1})
	}
}

func (n *network) limitsCancelledSnapshots(t *testing.T) {
	const requests = 1500
	v := n.smallVictim(t)
	conns := []*intruder.Conn{v.mustJoin(t, intruder.DialQUIC, 1), v.mustJoin(t, intruder.DialQUIC, 1)}
	began, before := time.Now(), v.metric(t, "process_cpu_seconds_total")
	for _, c := range conns {
		go c.CancelSnapshots()
	}
	await(t, "the refusals", func() bool { return conns[0].Refusals.Load()+conns[1].Refusals.Load() >= requests })
	cores := (v.metric(t, "process_cpu_seconds_total") - before) / time.Since(began).Seconds()
	t.Logf("the node used %.2f cores", cores)
	if cores > 0.75 {
		t.Fail()
	}
	honest := v.mustJoin(t, intruder.DialQUIC, 2)
	check(t, honest.Send(&wire.GetSnapshot{ID: 1}))
	await(t, "another host's chunk", func() bool { return honest.Answers.Load() == 1 })
}

func (n *network) judgesVisitors(t *testing.T) {
	// A crowded subnet displaces 32 peers at once, and then one a second.
	const visitors, burst = 133, 40
	v := n.smallVictim(t)
	evicted := make(chan struct{})
	evict := sync.OnceFunc(func() { close(evicted) })
	for i, full := 0, false; !full; i++ {
		c, err := v.join(t.Context(), intruder.DialTCP, hostIn(1+i%250, i/250), wire.ForRandom)
		check(t, err)
		go func() { <-c.Done(); evict() }()
		select {
		case <-evicted:
			full = true
		default:
		}
	}
	began, admitted := time.Now(), 0
	for host := range visitors {
		if _, err := v.join(t.Context(), intruder.DialTCP, hostIn(0, host), wire.ForVisit); err == nil {
			admitted++
		}
	}
	if admitted == 0 || admitted > burst+int(time.Since(began).Seconds()) {
		t.Errorf("a full node admitted %d of %d visitors in %v", admitted, visitors, time.Since(began))
	}
}

func (n *network) endsMovedConnections(t *testing.T) {
	v := n.smallVictim(t)
	rebound, moved := v.mustJoin(t, intruder.DialQUIC, 1), v.mustJoin(t, intruder.DialQUIC, 2)
	check(t, rebound.Migrate(hostIn(1, 0)))
	check(t, rebound.Send(&wire.Cancel{}))
	check(t, moved.Migrate(hostIn(3, 0)))
	moved.Send(&wire.Cancel{}) // it may have been ended already
	select {
	case <-moved.Done():
	case <-time.After(timeout):
		t.Fatal("the node keeps a peer under an address that it has left")
	}
	check(t, rebound.Send(&wire.GetSnapshot{ID: 1}))
	await(t, "an answer at the port that has changed", func() bool { return rebound.Answers.Load() == 1 })
}

func (n *network) keepsToGOMAXPROCS(t *testing.T) {
	v := n.newVictim(t, func(args ...string) *testproc.Process {
		return testproc.Start(t, nil, "env", append([]string{"GOMAXPROCS=2", program}, args...)...)
	})
	far := chain.Fields{Network: v.network, Height: 1 << 20, Weight: 1 << 20}
	check(t, v.mustJoin(t, intruder.DialQUIC, 1).Send(&wire.Status{Best: far.Sign(sequencerKey)}))
	await(t, "the node to be far behind", func() bool {
		var report api.Report
		return v.Call(t.Context(), "tessel_report", nil, &report) == nil && report.Target.Height == far.Height
	})
	if threads := v.metric(t, "go_sched_gomaxprocs_threads"); threads != 2 {
		t.Errorf("GOMAXPROCS is %v", threads)
	}
}
