package worlds

import (
	"fmt"
	"strings"

	"github.com/tessel-network/tessel/lab/scenario"
)

// largeBlockBytes is the mean size from which a world has a limit on copies.
const largeBlockBytes = 100_000

// file is a scenario being written.
type file struct{ strings.Builder }

func (f *file) line(format string, args ...any) { fmt.Fprintf(f, format+"\n", args...) }

// text writes the draft as a scenario. Its first limit is the one that every world
// must meet, the second is for the grade Near, and the others are for Close.
func (w *draft) text() string {
	var f file
	f.line("# Run it with --seed %d: other seeds place the nodes in other ways, which may not be feasible.", w.seed)
	f.line("name: world-%d\nabout: %q", w.seed, w.about())
	f.line("warmup: %v\nblocks: %d\nsettle: %v\nbase_fsync: %v", warmup, w.chain.blocks, w.settle(), baseFsync)
	w.writeChain(&f)
	f.line("nodes:\n  - {role: sequencer, region: site%d, %s}", w.sequencer, w.publisher.text())
	for i, t := range w.tiers {
		f.line("  - {name: tier%d, count: %d, nat: %.2f, blocked_udp: %.2f, %s}", i, t.count, w.nat, w.blockedUDP, t.text())
	}
	if len(w.events) > 0 {
		f.line("events:\n  - {%s}", strings.Join(w.events, "}\n  - {"))
	}
	f.line("limits:")
	f.line("  - {metric: tip_lag_ms.p99, par_times: 2, max: 300}")
	f.line("  - {metric: tip_lag_ms.p99, par_times: 1.5, max: 100}")
	f.line("  - {metric: tip_lag_ms.p99, par_times: 1.15, max: 75}")
	if meanBlockBytes(&w.chain.Chain, w.chain.blocks) >= largeBlockBytes {
		f.line("  - {metric: copies.mean, max: 1.5}")
	}
	w.writeNetwork(&f)
	return f.String()
}

func (t *tier) text() string {
	return fmt.Sprintf("cores: %d, fsync: %v, links: [{down: %v, up: %v, queue: %v}]",
		t.cores, t.fsync-baseFsync, t.link.Down, t.link.Up, t.link.Queue)
}

func (w *draft) writeChain(f *file) {
	c := &w.chain
	f.line("chain:\n  interval: %v", c.Interval)
	if c.Jitter > 0 {
		f.line("  jitter: %v", c.Jitter)
	}
	if c.Clump != (scenario.Clump{}) {
		f.line("  clump: {blocks: %d, gap: %v}", c.Clump.Blocks, c.Clump.Gap)
	}
	var eras []string
	for _, era := range c.Eras {
		eras = append(eras, fmt.Sprintf("{blocks: %d, bytes: %d}", era.Blocks, era.Bytes))
	}
	f.line("  eras_in_warmup: true\n  eras: [%s]", strings.Join(eras, ", "))
}

func (w *draft) writeNetwork(f *file) {
	f.line("network:\n  loss: %.4f\n  loss_burst: %.1f\n  queue: %v\n  regions:", w.loss, w.lossBurst, w.queue)
	for i, share := range w.shares {
		var bottleneck string
		if w.bottlenecks[i] > 0 {
			bottleneck = fmt.Sprintf(" bottleneck: %v,", w.bottlenecks[i])
		}
		roundTrips := strings.ReplaceAll(fmt.Sprintf("%.0f", w.rttMs[i]), " ", ", ")
		f.line("    - {name: site%d, share: %.4f,%s rtt_ms: %s}", i, share, bottleneck, roundTrips)
	}
}
