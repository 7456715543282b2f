package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/lab/callers"
	"github.com/tessel-network/tessel/lab/intruder"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

var (
	siegeFor      = flag.Duration("siege", 0, "run TestASiege, with phases of this length")
	siegeMemory   = flag.Int("siege-memory", 1<<30, "the besieged node's --memory")
	siegeCores    = flag.String("siege-cores", "", "run the besieged node on these cores, as taskset names them")
	attackerCores = flag.String("siege-attacker-cores", "", "and the attackers on these")
	siegePhases   = flag.String("siege-phases", "callers,peers,both", "what follows the calm phase; also the name of any one attack or load")
	siegeCrowd    = flag.Int("siege-crowd", 0, "how many peers make an attack that has a phase to itself, if not as many as usual")
	siegeInterval = flag.Duration("siege-interval", 2*time.Second, "between blocks; a shorter one shows sooner what piles up")
)

// mostAddedLag is how much later any load on the public port may make a block.
const mostAddedLag = 50 * time.Millisecond

// peerAttack is kept up on some connections. Each that ends is dialled again.
type peerAttack struct {
	name  string
	count int
	dial  dialer
	run   func(context.Context, *intruder.Conn)
}

func fragments(f intruder.Fragments, hold time.Duration) func(context.Context, *intruder.Conn) {
	return func(_ context.Context, c *intruder.Conn) {
		c.Fragment(f, func() { time.AfterFunc(hold, c.Close) })
	}
}

func peerAttacks(blocks []chain.Ref) []peerAttack {
	quic, tcp := intruder.DialQUIC, intruder.DialTCP
	plain := func(run func(*intruder.Conn)) func(context.Context, *intruder.Conn) {
		return func(_ context.Context, c *intruder.Conn) { run(c) }
	}
	deaf := plain(func(c *intruder.Conn) {
		c.Deaf.Store(true)
		c.Download(time.Second)
	})
	return []peerAttack{
		{"tiny-frames", 2, quic, fragments(intruder.Fragments{Bytes: 1}, 5*time.Second)},
		{"sly-frames", 4, quic, fragments(intruder.Fragments{Bytes: 1, PerPacket: 6}, 5*time.Second)},
		{"pooled-frames", 32, quic, fragments(intruder.Fragments{Bytes: 128}, 10*time.Second)},
		{"yamux-frames", 4, tcp, fragments(intruder.Fragments{Bytes: 1}, 5*time.Second)},
		{"unfinished", 8, quic, plain((*intruder.Conn).Dangle)},
		{"unread-quic", 8, quic, deaf},
		{"unread-tcp", 8, tcp, deaf},
		{"cancels", 8, quic, plain((*intruder.Conn).CancelSnapshots)},
		{"downloads", 2, quic, plain(func(c *intruder.Conn) { c.Download(250 * time.Millisecond) })},
		{"seeks", 4, quic, plain(func(c *intruder.Conn) { c.Scatter(blocks) })},
		{"chatter", 16, quic, plain((*intruder.Conn).Chatter)},
		{"visits", 4, quic, plain(func(*intruder.Conn) {})},
		{"hoard", 4, quic, plain(func(c *intruder.Conn) { c.Hoard(rand.N(segment.Chunks)) })},
		{"sip", 4, quic, plain(func(c *intruder.Conn) { c.Sip(rand.N(segment.Chunks)) })},
		{"polls", 4, quic, plain((*intruder.Conn).Poll)},
		{"unread-polls", 4, quic, plain((*intruder.Conn).PollUnread)},
		{"empty-tunnels", 4, tcp, plain((*intruder.Conn).EmptyTunnels)},
		{"tip-splinters", 2, quic, plain(func(c *intruder.Conn) { c.Splinter(datagram.Tip) })},
		{"history-splinters", 2, quic, plain(func(c *intruder.Conn) { c.Splinter(datagram.History) })},
		{"swamp", 2, quic, plain((*intruder.Conn).Swamp)},
		{"false-queues", 4, quic, plain((*intruder.Conn).InventQueue)},
		{"requeues", 4, quic, plain(func(c *intruder.Conn) { c.Requeue(blocks[0]) })},
		{"fidgets", 4, quic, plain((*intruder.Conn).Fidget)},
		{"bombs", 2, quic, plain((*intruder.Conn).Bomb)},
	}
}

// orders tell a process whom to attack. The attackers have one of their own, so that
// they do not hold up the probes.
type orders struct {
	Address wire.Address
	Network chain.Network
	RPC     string
	Blocks  []chain.Ref
	Phase   string
}

const ordersVariable = "SIEGE_ORDERS"

// TestTheBesiegers is that process.
func TestTheBesiegers(t *testing.T) {
	text, err := os.ReadFile(os.Getenv(ordersVariable))
	if err != nil {
		t.Skip("TestASiege runs it")
	}
	var o orders
	check(t, json.Unmarshal(text, &o))
	v := &victim{place: place{rpc: o.RPC}, address: o.Address, network: o.Network}
	ctx, cancel := context.WithTimeout(t.Context(), *siegeFor)
	defer cancel()
	leftOut := func(side, name string) bool { return o.Phase != "both" && o.Phase != side && o.Phase != name }
	attacks := slices.DeleteFunc(peerAttacks(o.Blocks), func(a peerAttack) bool { return leftOut("peers", a.name) })
	loads := slices.DeleteFunc(callers.Loads(), func(l callers.Load) bool { return leftOut("callers", l.Name) })
	if len(attacks) == 1 && *siegeCrowd > 0 {
		attacks[0].count = *siegeCrowd
	}
	if len(attacks)+len(loads) == 0 && o.Phase != "calm" {
		t.Fatalf("there is no attack or load named %q", o.Phase)
	}
	go v.attackAsPeers(ctx, attacks)
	go v.attackAsCallers(ctx, loads)
	<-ctx.Done()
}

func launchOn(t *testing.T, cores, program string, args ...string) *testproc.Process {
	if cores == "" {
		return testproc.Start(t, nil, program, args...)
	}
	return testproc.Start(t, nil, "taskset", append([]string{"-c", cores, program}, args...)...)
}

func (o orders) launch(t *testing.T, lasting time.Duration) *testproc.Process {
	text, err := json.Marshal(o)
	check(t, err)
	path := filepath.Join(t.TempDir(), "orders.json")
	check(t, os.WriteFile(path, text, 0o600))
	return launchOn(t, *attackerCores, "env", ordersVariable+"="+path, "GOMAXPROCS=8", "nice", "-n", "19",
		os.Args[0], "-test.run", "TestTheBesiegers", "-program", program, "-siege", lasting.String(), "-siege-crowd", fmt.Sprint(*siegeCrowd))
}

// attackAsPeers returns when ctx has ended. Every connection has a subnet of its own.
func (v *victim) attackAsPeers(ctx context.Context, attacks []peerAttack) {
	const redialPause = 250 * time.Millisecond
	var running sync.WaitGroup
	subnet := 0
	for _, attack := range attacks {
		for range attack.count {
			subnet++
			first := subnet
			running.Go(func() {
				for host := 0; ctx.Err() == nil; host++ {
					// A host that has been dropped is refused by a full node, so the next takes over.
					if c, err := v.join(ctx, attack.dial, hostIn(first, host), wire.ForVisit); err == nil {
						attack.run(ctx, c)
						c.Close()
					}
					time.Sleep(redialPause)
				}
			})
		}
	}
	running.Wait()
}

// attackAsCallers returns when ctx has ended. Each load has a quarter of its usual connections, so
// that together they fit the usual limit on descriptors.
func (v *victim) attackAsCallers(ctx context.Context, loads []callers.Load) {
	const hosts, share = 16, 4
	var running sync.WaitGroup
	for _, load := range loads {
		load.Connections /= share
		running.Go(func() {
			load.Run(ctx, callers.Target{Address: netip.MustParseAddrPort(v.rpc), Hosts: hosts}, *siegeFor)
		})
	}
	running.Wait()
}

// lags records how long after its signing a node first answered a query at each block.
type lags struct {
	mu   sync.Mutex
	list []time.Duration
}

func probeLags(t *testing.T, node *client.Client) *lags {
	heads, err := node.Heads(t.Context())
	check(t, err)
	l := new(lags)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		defer heads.Close()
		for t.Context().Err() == nil {
			head, err := heads.Next(t.Context())
			if err != nil {
				return
			}
			for answered := false; !answered && t.Context().Err() == nil; {
				_, err := node.State(t.Context(), api.Query{Keys: []chain.Bytes{{1}}, Block: api.AtHash(head.Hash)})
				answered = err == nil
			}
			l.mu.Lock()
			l.list = append(l.list, time.Since(time.UnixMilli(int64(head.TimeMs))))
			l.mu.Unlock()
		}
	})
	return l
}

type lagSummary struct {
	blocks        int
	median, worst time.Duration
}

// take summarises the lags since it was last called.
func (l *lags) take() lagSummary {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := slices.Sorted(slices.Values(l.list))
	l.list = nil
	if len(list) == 0 {
		return lagSummary{}
	}
	return lagSummary{len(list), list[len(list)/2], list[len(list)-1]}
}

func (s lagSummary) String() string {
	return fmt.Sprintf("p50 %d ms, worst %d, of %d", s.median.Milliseconds(), s.worst.Milliseconds(), s.blocks)
}

func everyThirdBlock(t *testing.T, node *client.Client, top uint64) (blocks []chain.Ref) {
	for height := uint64(1); height <= top; height += 3 {
		header, err := node.Header(t.Context(), api.AtHeight(height))
		check(t, err)
		blocks = append(blocks, header.Ref())
	}
	return blocks
}

// TestASiege holds a node on full blocks to its two promises under load: callers add
// at most 50 ms of lag, and peers take it at most 256 MiB above its budget. A node
// that is left alone shows how much of any change is the machine's.
//
//	go test ./e2e -run TestASiege -v -timeout 30m -siege 2m -history 3000 -siege-cores 0-3 -siege-attacker-cores 8-15
func TestASiege(t *testing.T) {
	testmark.Slow(t)
	if *siegeFor == 0 {
		t.Skip("it needs -siege")
	}
	interval := *siegeInterval
	n := startDevnet(t, "--nodes", "2", "--history", fmt.Sprint(*history), "--interval", interval.String(), "--block-bytes", fmt.Sprint(chain.MaxPayloadBytes))
	for _, node := range n.nodes {
		awaitStatus(t, node, "the devnet", liveAt(*history))
	}
	metricsAt := newPlace(t, n.Genesis).rpc
	v := n.newVictim(t, func(args ...string) *testproc.Process {
		return launchOn(t, *siegeCores, program, args...)
	}, "--memory", fmt.Sprint(*siegeMemory), "--metrics", metricsAt)
	read := func(name string) float64 { return metric(t, "http://"+metricsAt, name) }
	blocks := everyThirdBlock(t, n.sequencer, *history)
	besieged, spared := probeLags(t, v.Client), probeLags(t, n.nodes[1])

	var calm lagSummary
	for phase := range strings.SplitSeq("calm,"+*siegePhases, ",") {
		awaitStatus(t, v.Client, "a pause", liveAt(n.tip(t)+4))
		besieged.take()
		spared.take()
		const in, out = `tessel_network_bytes_total{direction="in"}`, `tessel_network_bytes_total{direction="out"}`
		cpu, received, sent := read("process_cpu_seconds_total"), read(in), read(out)
		attackers := orders{v.address, v.network, v.rpc, blocks, phase}.launch(t, *siegeFor)
		resident, charged := 0.0, 0.0
		for end := time.Now().Add(*siegeFor); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
			resident, charged = max(resident, read("process_resident_memory_bytes")), max(charged, read("tessel_peer_memory_bytes"))
		}
		lag, seconds := besieged.take(), siegeFor.Seconds()
		t.Logf("%-13s lag %v (left alone: %v); %.2f cores; %.0f MiB resident, %.0f charged to peers; %.0f Mbit/s from peers, %.0f to them; %.0f dropped so far",
			phase, lag, spared.take(), (read("process_cpu_seconds_total")-cpu)/seconds, resident/(1<<20), charged/(1<<20),
			(read(in)-received)*8/1e6/seconds, (read(out)-sent)*8/1e6/seconds, read(`tessel_peer_events_total{event="dropped"}`))
		<-attackers.Exited
		if !attackers.ProcessState.Success() {
			t.Fatal("the attackers failed")
		}

		if phase == "calm" {
			calm = lag
		}
		if lag.blocks < int(*siegeFor/interval)-1 {
			t.Errorf("%s: only %d blocks were answered", phase, lag.blocks)
		}
		if resident > float64(*siegeMemory+marginBytes) {
			t.Errorf("%s: the node passed its budget by more than 256 MiB", phase)
		}
		underCallers := phase == "callers" || phase == "both"
		if underCallers && (lag.median > calm.median+mostAddedLag || lag.worst > calm.worst+mostAddedLag) {
			t.Errorf("%s: lag rose by more than %v", phase, mostAddedLag)
		}
	}
}

// TestASiegeOfANodeThatIsCatchingUp makes every attack of peers on a new node, from its
// start. The length of the siege is also how long it may take to reach the tip.
func TestASiegeOfANodeThatIsCatchingUp(t *testing.T) {
	testmark.Slow(t)
	if *siegeFor == 0 {
		t.Skip("it needs -siege")
	}
	n := startDevnet(t, "--nodes", "1", "--history", fmt.Sprint(*history), "--block-bytes", fmt.Sprint(chain.MaxPayloadBytes))
	awaitStatus(t, n.nodes[0], "the devnet", liveAt(*history))
	first, err := n.sequencer.Header(t.Context(), api.AtHeight(1))
	check(t, err)
	for _, phase := range []string{"calm", "peers"} {
		t.Run(phase, func(t *testing.T) {
			began := time.Now()
			v := n.newVictimThat(t, func(s api.Status) bool { return len(s.Addresses) > 0 }, func(args ...string) *testproc.Process {
				return launchOn(t, *siegeCores, program, args...)
			}, "--memory", fmt.Sprint(*siegeMemory))
			orders{v.address, v.network, v.rpc, []chain.Ref{first.Ref()}, phase}.launch(t, *siegeFor)
			resident := 0.0
			for arrived := false; !arrived; time.Sleep(250 * time.Millisecond) {
				status, err := v.Status(t.Context())
				check(t, err)
				arrived, resident = liveAt(*history)(status), max(resident, v.metric(t, "process_resident_memory_bytes"))
				if time.Since(began) > *siegeFor || resident > float64(*siegeMemory+marginBytes) {
					t.Fatalf("after %v its head is %d, and it takes %.0f MiB", time.Since(began), status.Head.Height, resident/(1<<20))
				}
			}
			t.Logf("it reached the tip in %.1f s, and took %.0f MiB", time.Since(began).Seconds(), resident/(1<<20))
		})
	}
}
