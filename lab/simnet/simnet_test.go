package simnet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

type note struct {
	Number uint64
	Text   []byte
}

func (*note) Kind() wire.Kind { return 255 }

func (n *note) Fields(c *wire.Codec) {
	wire.Uint(c, 1, &n.Number)
	c.Bytes(2, &n.Text, 2<<20)
}

func init() {
	wire.Register(wire.Spec{Name: "note", Stream: wire.Live, MaxBytes: 2 << 20, New: func() wire.Message { return new(note) }})
}

var filler = make([]byte, 4<<20)

// probe is a machine that remembers what happens to it.
type probe struct {
	env      machine.Env
	host     *Host
	peers    []*machine.Peer
	numbers  []uint64
	lastAt   time.Duration
	garbled  int
	received func(*machine.Peer, *note)
}

func (p *probe) Connected(peer *machine.Peer) { p.peers = append(p.peers, peer) }
func (p *probe) Garbled(*machine.Peer, error) { p.garbled++ }

func (p *probe) Disconnected(peer *machine.Peer) {
	p.peers = slices.DeleteFunc(p.peers, func(other *machine.Peer) bool { return other == peer })
}

func (p *probe) Received(from *machine.Peer, m wire.Message) {
	if answer, ok := m.(*answer); ok {
		m = &answer.note
	}
	p.lastAt = p.host.Now()
	if p.received != nil {
		p.received(from, m.(*note))
	} else {
		p.numbers = append(p.numbers, m.(*note).Number)
	}
}

func (p *probe) start() {
	p.peers = nil
	p.host.Start(func(env machine.Env) machine.Machine { p.env = env; return p })
}

func (p *probe) dial(to *probe) *error {
	result := new(error)
	p.host.Call(func() { p.env.Dial(to.host.Address(), func(_ *machine.Peer, err error) { *result = err }) })
	return result
}

func (p *probe) send(count, bytes int) {
	p.host.Call(func() {
		for _, peer := range p.peers {
			for i := range count {
				p.env.Send(peer, &note{uint64(i), filler[:bytes]})
			}
		}
	})
}

func build(t testing.TB, text string, options Options) (*Network, []*probe) {
	t.Helper()
	s, err := scenario.Parse([]byte("warmup: 2s\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	n := New(s.Plan(1), options)
	var probes []*probe
	for _, h := range n.Hosts {
		p := &probe{host: h}
		p.start()
		probes = append(probes, p)
	}
	return n, probes
}

// star connects count nodes to one at 100 ms, and stops at time zero.
func star(t testing.TB, count int, rate string, loss float64) (n *Network, hub *probe, spokes []*probe) {
	n, probes := build(t, fmt.Sprintf(`
network: {regions: [{name: a, share: 1, rtt_ms: [100]}], loss: %v}
nodes: [{role: sequencer, links: [{down: %s}]}, {count: %d, links: [{down: 1Gbit}]}]`, loss, rate, count), Options{})
	for _, p := range probes[1:] {
		p.dial(probes[0])
	}
	n.RunUntil(0)
	return n, probes[0], probes[1:]
}

func within(t *testing.T, what string, got time.Duration, lowMs, highMs int64) {
	t.Helper()
	if got < time.Duration(lowMs)*time.Millisecond || got > time.Duration(highMs)*time.Millisecond {
		t.Errorf("%s took %v, want %d to %d ms", what, got, lowMs, highMs)
	}
}

func TestASmallMessageTakesOneFlightAndOneAck(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	before := hub.host.Traffic
	hub.send(1, 100)
	n.RunUntil(time.Second)
	within(t, "the message", spokes[0].lastAt, 50, 51)
	after := hub.host.Traffic
	if sent, received := after.Sent-before.Sent, after.Received-before.Received; sent != 104+packetOverhead || received != ackBytes {
		t.Errorf("sent %d bytes and received %d", sent, received)
	}
}

func TestAColdConnectionNeedsSlowStartAndAWarmOneDoesNot(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	hub.send(1, 1<<20)
	n.RunUntil(2 * time.Second)
	within(t, "the first MiB", spokes[0].lastAt, 450, 560)
	hub.send(1, 1<<20)
	n.RunUntil(4 * time.Second)
	within(t, "the second", spokes[0].lastAt-2*time.Second, 90, 200)
}

func TestConnectionsShareALinkEachWay(t *testing.T) {
	n, hub, spokes := star(t, 32, "50Mbit", 0)
	for _, p := range spokes {
		p.send(1, 12500)
	}
	n.RunUntil(time.Second)
	within(t, "400 KB down", hub.lastAt, 50+64, 50+70)
	hub.send(1, 12500)
	n.RunUntil(2 * time.Second)
	last := slices.MaxFunc(spokes, func(a, b *probe) int { return int(a.lastAt - b.lastAt) })
	within(t, "400 KB up", last.lastAt-time.Second, 50+64, 50+70)
}

func TestAFullQueueDropsAndTheLinkStaysBusy(t *testing.T) {
	n, hub, spokes := star(t, 8, "50Mbit", 0)
	for _, p := range spokes {
		p.send(7, 1<<20)
	}
	n.RunUntil(time.Minute)
	within(t, "56 MiB", hub.lastAt, 9700, 11500)
	if len(hub.numbers) != 56 || hub.host.Traffic.Dropped == 0 {
		t.Errorf("%d messages arrived and %d packets were dropped", len(hub.numbers), hub.host.Traffic.Dropped)
	}
}

func TestLossSlowsAConnectionAndKeepsItsOrder(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0.01)
	hub.send(500, 16000)
	n.RunUntil(2 * time.Minute)
	if got := spokes[0].numbers; len(got) != 500 || !slices.IsSorted(got) {
		t.Fatalf("got %v", got)
	}
	within(t, "8 MB at about 2 Mbit/s", spokes[0].lastAt, 25000, 45000)
}

func TestALostLastPacketWaitsForTheProbe(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	for range 30 {
		hub.send(1, 100)
		n.RunUntil(n.Now() + time.Second)
	}
	start := n.Now()
	heal := n.AddRule(Rule{From: []bool{true, false}, To: []bool{false, true}, Block: true})
	hub.send(1, 100)
	n.RunUntil(start + time.Millisecond)
	heal()
	n.RunUntil(start + time.Second)
	within(t, "the message", spokes[0].lastAt-start, 100+25+50, 180)
}

func TestRecallDropsOnlyWhatHasNotBegun(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	hub.send(4, 100_000)
	hub.host.Call(func() {
		hub.env.Recall(hub.peers[0], wire.Live, func(m wire.Message) bool { return m.(*note).Number != 2 })
		if queued := hub.env.Queued(hub.peers[0], wire.Live); queued < 180_000 || queued > 190_000 {
			t.Errorf("%d bytes are queued", queued)
		}
	})
	n.RunUntil(5 * time.Second)
	if got := spokes[0].numbers; !slices.Equal(got, []uint64{0, 2}) {
		t.Errorf("got %v", got)
	}
}

func TestNATCanDialButNotBeDialled(t *testing.T) {
	n, p := build(t, "nodes: [{nat: 1}]", Options{})
	inward := p[0].dial(p[1])
	n.RunUntil(10 * time.Second)
	outward := p[1].dial(p[0])
	n.RunUntil(20 * time.Second)
	if *inward == nil || *outward != nil || len(p[0].peers) != 1 {
		t.Errorf("inward: %v, outward: %v", *inward, *outward)
	}
}

func TestCrossedDialsLeaveOneConnection(t *testing.T) {
	n, p := build(t, "nodes: [{}]", Options{})
	p[0].dial(p[1])
	p[1].dial(p[0])
	n.RunUntil(2 * time.Minute)
	if len(p[0].peers) != 1 || len(p[1].peers) != 1 || p[0].peers[0].Outbound == p[1].peers[0].Outbound {
		t.Errorf("the ends have %v and %v", p[0].peers, p[1].peers)
	}
}

func TestADeadPeerIsNoticedByTimeoutOrByItsReset(t *testing.T) {
	n, hub, spokes := star(t, 2, "1Gbit", 0)
	spokes[0].host.Kill()
	spokes[1].start()
	hub.send(1, 100)
	n.RunUntil(time.Second)
	if len(hub.peers) != 1 {
		t.Fatalf("%d peers after one restarted", len(hub.peers))
	}
	n.RunUntil(idleTimeout + sweepEvery)
	if len(hub.peers) != 0 {
		t.Error("the dead peer is still connected")
	}
}

func TestAPausedHostCatchesUp(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	spokes[0].host.Pause()
	hub.send(3, 100)
	n.RunUntil(3 * time.Second)
	spokes[0].host.Resume()
	n.RunUntil(4 * time.Second)
	within(t, "delivery", spokes[0].lastAt, 3000, 3010)
	if len(spokes[0].numbers) != 3 {
		t.Errorf("got %v", spokes[0].numbers)
	}
}

func TestAnOversizedMessageIsGarbage(t *testing.T) {
	n, hub, spokes := star(t, 1, "1Gbit", 0)
	hub.send(1, 3<<20)
	n.RunUntil(10 * time.Second)
	if spokes[0].garbled != 1 || len(hub.peers) != 0 {
		t.Errorf("garbled %d times, %d peers", spokes[0].garbled, len(hub.peers))
	}
}

func TestSavesWaitForEachOtherAndComputationsDoNot(t *testing.T) {
	n, hub, _ := star(t, 1, "1Gbit", 0)
	n.options.Costs = Costs{Fsync: 10 * time.Millisecond, Signature: 10 * time.Millisecond}
	var done [machine.Queues]time.Duration
	hub.host.Call(func() {
		for range 3 {
			hub.env.Do(machine.Job{Queue: machine.Compute, Cost: machine.Cost{Signatures: 1}}, func() { done[machine.Compute] = hub.host.Now() })
			hub.env.Do(machine.Job{Queue: machine.Save, Cost: machine.Cost{Fsyncs: 1}}, func() { done[machine.Save] = hub.host.Now() })
		}
	})
	n.RunUntil(time.Second)
	within(t, "computing", done[machine.Compute], 10, 13)
	within(t, "saving", done[machine.Save], 30, 30)
}

func TestAStormOfDialsOverflowsAThinLinkAndLeavesNoBacklog(t *testing.T) {
	// The hub can answer 12 a second. An endless queue would take 25 s to drain.
	n, p := build(t, "nodes: [{role: sequencer, links: [{down: 1Gbit, up: 1Mbit}]}, {count: 301}]", Options{})
	for _, caller := range p[2:] {
		caller.dial(p[0])
	}
	n.RunUntil(n.Now() + dialTimeout)
	admitted, late := len(p[0].peers), p[1].dial(p[0])
	n.RunUntil(n.Now() + 2*dialTimeout)
	if dropped := p[0].host.Traffic.Dropped; dropped == 0 || admitted < 5 || admitted > 60 || *late != nil {
		t.Errorf("%d packets dropped, %d admitted, and a later dial gave %v", dropped, admitted, *late)
	}
}

func TestAClockStepsWithoutStretchingIntervals(t *testing.T) {
	n, hub, _ := star(t, 1, "1Gbit", 0)
	before := hub.env.Now()
	hub.host.SetClock(-time.Hour)
	n.RunUntil(time.Second)
	after := hub.env.Now()
	if wall := time.Duration(after.UnixNano() - before.UnixNano()); wall != time.Second-time.Hour || after.Sub(before) != time.Second {
		t.Errorf("the clock moved by %v, and measured %v", wall, after.Sub(before))
	}
}

func TestNodesOnOneMachineWaitForItsCores(t *testing.T) {
	n, probes := build(t, "machines: {count: 2, cores: 4, slowness: [2, 1]}\nnodes: [{count: 7}]", Options{Costs: Costs{StateWrite: 10 * time.Millisecond}})
	n.RunUntil(0)
	for _, p := range []*probe{probes[0], probes[1], probes[3], probes[5]} {
		p.host.Call(func() {
			p.env.Do(machine.Job{Queue: machine.Apply, Cost: machine.Cost{StateWrites: 3}}, func() { p.lastAt = p.host.Now() })
		})
	}
	n.RunUntil(time.Second)
	within(t, "a job alone on a slow machine", probes[0].lastAt, 60, 60)
	within(t, "one of three", probes[3].lastAt, 88, 92)
}

// flood has every node pass each new note to a few peers and mention it to one.
func flood(t testing.TB, nodes, blocks int, options Options) (*Network, []*probe) {
	n, probes := build(t, fmt.Sprintf("nodes: [{count: %d}]", nodes), options)
	for _, p := range probes {
		for range 20 {
			p.dial(probes[p.env.Rand().IntN(len(probes))])
		}
		seen := make([]bool, 25*blocks)
		p.received = func(_ *machine.Peer, m *note) {
			if len(m.Text) > 0 && !seen[m.Number] {
				seen[m.Number] = true
				mention := &note{Number: m.Number}
				for i := range 9 {
					if to := p.peers[p.env.Rand().IntN(len(p.peers))]; i < 3 {
						p.env.Send(to, m)
					} else {
						p.env.Send(to, mention)
					}
				}
			}
		}
	}
	for block := range blocks {
		n.RunUntil(time.Duration(block) * 2 * time.Second)
		probes[0].host.Call(func() {
			for i := range 25 {
				probes[0].received(nil, &note{uint64(25*block + i), filler[:16<<10]})
			}
		})
	}
	n.RunUntil(n.Now() + 2*time.Second)
	return n, probes
}

func TestTheOutcomeDoesNotDependOnTheWorkers(t *testing.T) {
	_, one := flood(t, 100, 2, Options{Workers: 1})
	_, many := flood(t, 100, 2, Options{Workers: 5})
	for i := range one {
		if one[i].host.Traffic != many[i].host.Traffic || one[i].lastAt != many[i].lastAt || one[i].lastAt < 2*time.Second {
			t.Fatalf("node %d last heard at %v and at %v", i, one[i].lastAt, many[i].lastAt)
		}
	}
}

// BenchmarkThousandNodes has about the traffic of 60 full blocks.
func BenchmarkThousandNodes(b *testing.B) {
	for b.Loop() {
		n, _ := flood(b, 1000, 60, Options{Workers: 4})
		b.ReportMetric(float64(n.Events()), "events")
	}
}

func TestAMachineStandsStillForTheShareThatIsWithheld(t *testing.T) {
	n, probes := build(t, "machines: {count: 2, cores: 4, withheld: [0.75, 0]}\nnodes: [{count: 2}]", Options{Costs: Costs{StateWrite: 10 * time.Millisecond}})
	n.RunUntil(0)
	for _, p := range probes[:2] {
		p.host.Call(func() {
			p.env.Do(machine.Job{Queue: machine.Apply, Cost: machine.Cost{StateWrites: 1000}}, func() { p.lastAt = p.host.Now() })
		})
	}
	n.RunUntil(time.Minute)
	within(t, "10 s of work with three quarters withheld", probes[0].lastAt, 36_000, 44_000)
	within(t, "the same on the other machine", probes[1].lastAt, 10_000, 10_000)
}
