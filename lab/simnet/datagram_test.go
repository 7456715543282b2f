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

const (
	mbit       = 1e6 / 8
	chunkBytes = 8300
	// A block is 144 chunks, 1.2 MB, and comes every blockInterval.
	blockChunks   = 144
	blockInterval = 2 * time.Second
	farthest      = 100 * time.Millisecond // one way
)

// fan is a hub with spokes on gigabit links, 20, 90 and 200 ms away.
type fan struct {
	*Network
	hub    *probe
	spokes []*probe
	blocks uint64
	got    int           // chunks of the present block
	lastAt time.Duration // when the latest came
}

func newFan(t testing.TB, spokes int, hubLink, network string, options Options) *fan {
	n, probes := build(t, fmt.Sprintf(`
network:
  regions:
    - {name: a, share: 0.5, rtt_ms: [20, 90, 200]}
    - {name: b, share: 0.3, rtt_ms: [20, 150]}
    - {name: c, share: 0.2, rtt_ms: [20]}
  %s
nodes: [{role: sequencer, region: a, links: [{%s}]}, {count: %d, links: [{down: 1Gbit}]}]`, network, hubLink, spokes), options)
	f := &fan{Network: n, hub: probes[0], spokes: probes[1:]}
	for _, p := range f.spokes {
		p.dial(f.hub)
	}
	n.RunUntil(-time.Second)
	for _, p := range probes {
		p.received = f.count
		p.host.Call(func() {
			for _, peer := range p.peers {
				p.env.Allot(peer, 1/float64(max(len(p.peers), 8)))
			}
		})
	}
	n.RunUntil(0)
	return f
}

func (f *fan) count(from *machine.Peer, n *note) {
	if n.Number == f.blocks {
		f.got++
		f.lastAt = max(f.lastAt, connOf(from).host.Now())
	}
}

// block runs one interval, and returns how long the chunks took to arrive.
func (f *fan) block(chunks int, push func()) time.Duration {
	f.blocks++
	f.got = 0
	start := f.Now()
	push()
	f.RunUntil(start + blockInterval)
	if f.got < chunks {
		return blockInterval
	}
	return f.lastAt - start
}

func (f *fan) push(p *probe, after time.Duration, chunks int) {
	number := f.blocks
	p.host.Call(func() {
		p.env.After(after, func() {
			for i := range chunks {
				p.env.Push(p.peers[i%len(p.peers)], &note{number, filler[:chunkBytes]}, number)
			}
		})
	})
}

// download has the spokes push a block to the hub, beginning within 50 ms of each other.
func (f *fan) download() time.Duration {
	return f.block(blockChunks, func() {
		for i, p := range f.spokes {
			f.push(p, time.Duration(i*37%50)*time.Millisecond, blockChunks/len(f.spokes))
		}
	})
}

// upload has the hub push chunks to its spokes in turn.
func (f *fan) upload(chunks int) time.Duration {
	return f.block(chunks, func() { f.push(f.hub, 0, chunks) })
}

func (f *fan) setRate(down, up float64) {
	link := f.hub.host.Node.Link
	link.Down, link.Up = scenario.Rate(down*1e6), scenario.Rate(up*1e6)
	f.hub.host.SetLink(link)
}

func (f *fan) measured() machine.Link { return f.hub.host.Transport().Measured(f.Now()) }

// answer is a message of the bulk stream.
type answer struct{ note }

func (*answer) Kind() wire.Kind { return 254 }

func init() {
	wire.Register(wire.Spec{Name: "answer", Stream: wire.Bulk, MaxBytes: 2 << 20, New: func() wire.Message { return new(answer) }})
}

const answerBytes = 64 << 10

// pour keeps a stream to the probe's first peer full: the bulk stream with history, and
// the live stream with a Reno flow.
func (p *probe) pour(stream wire.Stream) {
	var number uint64
	var fill func()
	fill = func() {
		for p.env.Queued(p.peers[0], stream) < 4<<20 {
			number++
			n := note{number, filler[:answerBytes]}
			if stream == wire.Bulk {
				p.env.Send(p.peers[0], &answer{n})
			} else {
				p.env.Send(p.peers[0], &n)
			}
		}
		p.env.After(10*time.Millisecond, fill)
	}
	p.host.Call(fill)
}

// pouring connects senders to a hub, and has the first few send history and the rest Reno.
func pouring(t testing.TB, history, reno int, hubLink, network string, rtt int, options Options) (*Network, *probe) {
	n, probes := build(t, fmt.Sprintf(`
network: {regions: [{name: a, share: 1, rtt_ms: [%d]}], %s}
nodes: [{role: sequencer, links: [{%s}]}, {count: %d, links: [{down: 1Gbit}]}]`, rtt, network, hubLink, history+reno), options)
	hub := probes[0]
	for _, p := range probes[1:] {
		p.dial(hub)
	}
	n.RunUntil(0)
	hub.received = func(*machine.Peer, *note) {}
	for i, p := range probes[1:] {
		if i < history {
			p.pour(wire.Bulk)
		} else {
			p.pour(wire.Live)
		}
	}
	return n, hub
}

// rates runs for a time, and returns the Mbit/s of history and of Reno that the hub got.
func rates(n *Network, hub *probe, d time.Duration) (history, reno float64) {
	before := hub.host.Traffic.ReceivedByKind
	n.RunUntil(n.Now() + d)
	rate := func(kind wire.Kind) float64 {
		return float64(hub.host.Traffic.ReceivedByKind[kind]-before[kind]) / d.Seconds() / mbit
	}
	return rate(new(answer).Kind()), rate(new(note).Kind())
}

func near(t *testing.T, what string, bytesPerSecond, wantMbit float64) {
	t.Helper()
	if got := bytesPerSecond / mbit; got < 0.85*wantMbit || got > 1.15*wantMbit {
		t.Errorf("%s is taken for %.1f Mbit/s, and has %v", what, got, wantMbit)
	}
}

// linkTime is what some chunks need on a link, with their overheads.
func linkTime(chunks int, rateMbit float64) time.Duration {
	return time.Duration(float64(chunks) * chunkBytes * 1.05 / (rateMbit * mbit) * float64(time.Second))
}

func TestADownlinkIsKeptFullAndNotOverrunAsItsRateSteps(t *testing.T) {
	for _, queue := range []string{"100ms", "1s"} {
		f := newFan(t, 18, "down: 50Mbit, queue: "+queue, "loss: 0", Options{})
		for _, rate := range []float64{50, 8, 50, 15} {
			f.setRate(rate, 20)
			f.download()
			f.download()
			dropped := f.hub.host.Traffic.Dropped
			took := f.download()
			near(t, "the downlink", f.measured().Down, rate)
			dropped = f.hub.host.Traffic.Dropped - dropped
			if dropped > 0 || took > linkTime(blockChunks, rate)+farthest {
				t.Errorf("at %v Mbit/s with a queue of %s, the third block took %v and lost %d packets", rate, queue, took, dropped)
			}
		}
	}
}

func TestEighteenParentsSeldomOverflowAQueueOfSixteenPackets(t *testing.T) {
	f := newFan(t, 18, "down: 8Mbit, queue: 10ms", "loss: 0", Options{})
	f.download()
	dropped := f.hub.host.Traffic.Dropped
	for range 10 {
		within(t, "a block", f.download(), 1250, 1650) // a last loss costs up to two round trips
	}
	dropped = f.hub.host.Traffic.Dropped - dropped
	if dropped > 10*blockChunks*6/20 {
		t.Errorf("%d packets were dropped, over one in twenty", dropped)
	}
}

func TestChanceLossesAreNotTakenForAFullLink(t *testing.T) {
	f := newFan(t, 18, "down: 100Mbit", "loss: 0.02\n  loss_burst: 4", Options{})
	for range 30 {
		f.download()
	}
	if down := f.measured().Down / mbit; down < 85 {
		t.Errorf("the downlink is taken for %.0f Mbit/s", down)
	}
	if counted := f.hub.host.Transport().Counters(); counted.DownlinkOverflows > 1 {
		t.Errorf("%+v", counted)
	}
}

func TestAnUplinkIsMeasuredWithinThreeBurstsAsItsRateSteps(t *testing.T) {
	for _, options := range []Options{{}, {Reencode: true}} {
		f := newFan(t, 24, "down: 1Gbit", "loss: 0.001", options)
		for _, rate := range []float64{50, 8, 100, 8, 0.5} {
			f.setRate(1000, rate)
			for range 3 {
				f.upload(max(int(3*rate), 6))
			}
			if rate >= 1 {
				near(t, "the uplink", f.measured().Up, rate)
			} else if up := f.measured().Up / mbit; up < 0.8*rate || up > 1.5*rate {
				// Only three chunks of a burst get through, which bounds the rate loosely.
				t.Errorf("the uplink is taken for %.2f Mbit/s, and has %v", up, rate)
			}
		}
	}
}

func TestAChildOnANarrowPathDoesNotPassForTheUplink(t *testing.T) {
	f := newFan(t, 24, "down: 100Mbit", "loss: 0", Options{})
	from, to := make([]bool, len(f.Hosts)), make([]bool, len(f.Hosts))
	from[0] = true
	for i := 1; i <= 8; i++ {
		to[i] = true
	}
	f.AddRule(Rule{From: from, To: to, Rate: scenario.Mbit})
	for range 6 {
		f.upload(200)
	}
	if up := f.measured().Up / mbit; up < 70 {
		t.Errorf("the uplink is taken for %.0f Mbit/s", up)
	}
}

func TestHistoryFillsALongLossyPath(t *testing.T) {
	for _, network := range []string{"loss: 0.001", "loss: 0.03", "loss: 0.02, loss_burst: 4"} {
		n, hub := pouring(t, 1, 0, "down: 10Mbit", network, 215, Options{})
		if history, _ := rates(n, hub, 30*time.Second); history < 8.5 {
			t.Errorf("with %s it got %.1f of 10 Mbit/s", network, history)
		}
	}
}

func TestHistoryFillsAPathWithJitter(t *testing.T) {
	for _, jitter := range []string{"20ms", "40ms"} {
		n, hub := pouring(t, 1, 0, "down: 7Mbit", "loss: 0.001, jitter: "+jitter, 90, Options{})
		if history, _ := rates(n, hub, time.Minute); history < 5.5 {
			t.Errorf("with %s it got %.1f of 7 Mbit/s", jitter, history)
		}
	}
}

func TestHistoryTakesNoMoreThanItsShareBesideReno(t *testing.T) {
	for _, queue := range []string{"10ms", "20ms", "50ms", "300ms"} {
		n, hub := pouring(t, 1, 1, "down: 20Mbit, queue: "+queue, "loss: 0", 90, Options{})
		if history, reno := rates(n, hub, 40*time.Second); history > reno || history < 0.25 {
			t.Errorf("with a queue of %s history got %.1f Mbit/s, and Reno %.1f", queue, history, reno)
		}
	}
}

func TestHistoryYieldsToTheTip(t *testing.T) {
	f := newFan(t, 18, "down: 15Mbit", "loss: 0", Options{})
	for _, p := range f.spokes[:4] {
		p.pour(wire.Bulk)
	}
	f.hub.pour(wire.Bulk)
	f.blocks = 1 << 32 // so that no answer is counted as a chunk
	var down, up time.Duration
	for range 2 { // the links are measured meanwhile
		f.download()
		f.upload(72)
	}
	for blocks := time.Duration(1); blocks <= 40; blocks++ {
		down += f.download()
		up += f.upload(72)
		// What is under way when a block begins cannot be held back, and that is a round trip's worth.
		late := down/blocks > linkTime(blockChunks, 15)+2*farthest || up/blocks > linkTime(72, 15)+farthest*5/4
		if late && (blocks == 10 || blocks == 40) {
			t.Errorf("beside history, %d blocks came in %v each, and half of each left in %v", blocks, down/blocks, up/blocks)
		}
	}
	if history, _ := rates(f.Network, f.hub, 2*time.Second); history < 10 {
		t.Errorf("history has only %.1f Mbit/s afterwards", history)
	}
}

func TestATipThatNeverDrainsLeavesSomeOfTheUplinkToHistory(t *testing.T) {
	f := newFan(t, 8, "down: 10Mbit", "loss: 0", Options{})
	f.hub.pour(wire.Bulk)
	var push func()
	push = func() { // 12 Mbit/s, for all but the peer that is catching up
		for _, peer := range f.hub.peers[1:] {
			f.hub.env.Push(peer, &note{1, filler[:chunkBytes]}, machine.Yielding)
		}
		f.hub.env.After(40*time.Millisecond, push)
	}
	f.hub.host.Call(push)
	f.RunUntil(f.Now() + 3*time.Second)
	reader := slices.IndexFunc(f.spokes, func(p *probe) bool { return p.host.Node.ID() == f.hub.peers[0].ID })
	// It takes less than its share, since its window sees the tip's queue.
	if history, _ := rates(f.Network, f.spokes[reader], 4*time.Second); history < 0.25 || history > 3 {
		t.Errorf("history has %.1f of 10 Mbit/s", history)
	}
}

func TestAnOutageIsNotTakenForAThinLink(t *testing.T) {
	f := newFan(t, 18, "down: 50Mbit", "loss: 0", Options{})
	everyone := slices.Repeat([]bool{true}, len(f.Hosts))
	for i := range 6 {
		restore := func() {}
		if i == 4 {
			restore = f.AddRule(Rule{From: everyone, To: everyone, Block: true})
		}
		f.push(f.hub, 0, blockChunks)
		f.download()
		restore()
	}
	near(t, "the uplink", f.measured().Up, 50)
	near(t, "the downlink", f.measured().Down, 50)
	within(t, "the next block", f.download(), 200, 300)
}

// BenchmarkSharing reports how long a block takes to cross a downlink from 18 parents,
// in simulated time, and how many of its 864 packets the link's queue drops.
func BenchmarkSharing(b *testing.B) {
	links := []string{"8Mbit, queue: 10ms", "8Mbit", "8Mbit, queue: 1s", "15Mbit, queue: 30ms", "50Mbit, queue: 10ms", "50Mbit", "1Gbit"}
	for _, link := range links {
		b.Run(link, func(b *testing.B) {
			const blocks = 60
			f := newFan(b, 18, "down: "+link, "loss: 0.001", Options{Workers: 1})
			for range 5 {
				f.download()
			}
			dropped := f.hub.host.Traffic.Dropped
			var took []time.Duration
			for range blocks {
				took = append(took, f.download())
			}
			slices.Sort(took)
			b.ReportMetric(float64(took[blocks/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(took[blocks*9/10].Milliseconds()), "p90-ms")
			b.ReportMetric(float64(f.hub.host.Traffic.Dropped-dropped)/blocks, "drops/block")
		})
	}
}

func TestANodeWithoutDatagramsMeasuresItsLinkToo(t *testing.T) { measuresWithoutDatagrams(t, Measured) }

func TestANodeWithoutDatagramsMeasuresItsLinkBesideGigabitSenders(t *testing.T) {
	costs := Measured
	costs.Packet = costs.Datagram
	measuresWithoutDatagrams(t, costs)
}

func measuresWithoutDatagrams(t *testing.T, costs Costs) {
	f := newFan(t, 18, "down: 8Mbit, up: 2Mbit", "loss: 0.001", Options{NoDatagrams: true, Costs: costs})
	for range 6 {
		f.download()
		f.upload(36)
	}
	if m := f.measured(); m.Down < 6*mbit || m.Down > 14*mbit || m.Up < 1.2*mbit || m.Up > 3*mbit {
		t.Errorf("8 and 2 Mbit/s are taken for %.1f and %.1f", m.Down/mbit, m.Up/mbit)
	}
}

func TestADownloadOfHistoryMeasuresTheDownlink(t *testing.T) {
	n, hub := pouring(t, 1, 0, "down: 10Mbit", "loss: 0.001", 90, Options{})
	rates(n, hub, 5*time.Second)
	near(t, "the downlink", hub.host.Transport().Measured(n.Now()).Down, 10)
}
