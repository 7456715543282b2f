// Package swarm looks for broken promises in small random scenarios, whose
// nodes run the real stages, block store and state on crashable disks.
//
// Each seed enables only some kinds of fault, so that no kind always masks the
// others. Every fault ends in time for the network to heal, and then every
// honest node must be at the tip.
package swarm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/lab/report"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/sim"
)

// Times, in seconds. Faults begin in the first faultyTime and last at most
// longestFault, which outlasts a connection's idle timeout.
const (
	faultyTime   = 50
	longestFault = 40
	healingTime  = 60
	// A reorg at genesis signs the whole history anew. For 300 streamed blocks that is
	// 12 MB, or 96 s of the thinnest link, which is therefore given that much longer.
	deepestReorgTime = 96
)

// Run runs one seed. Its error says what broke.
func Run(ctx context.Context, seed uint64, options sim.Options) (*report.Report, error) {
	return run(ctx, Scenario(seed), seed, options)
}

// RunStreamed is Run for the seed's StreamedScenario.
func RunStreamed(ctx context.Context, seed uint64, options sim.Options) (*report.Report, error) {
	return run(ctx, StreamedScenario(seed), seed, options)
}

func run(ctx context.Context, text string, seed uint64, options sim.Options) (*report.Report, error) {
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		return nil, err
	}
	options.Network.Reencode = seed%2 == 0
	if seed%4 < 2 && options.Adjust == nil {
		// Short chains fill these windows as a long one fills the usual ones.
		options.Adjust = func(_ int, cfg *core.Config) { cfg.Stages.MemoryBytes, cfg.Stages.WindowHeaders = 64<<10, 16 }
	}
	recorded, err := sim.Run(ctx, s.Plan(seed), options)
	if err != nil {
		return nil, err
	}
	r := report.New(recorded, s)
	if len(r.Violations) > 0 {
		v := r.Violations[0]
		return r, fmt.Errorf("promise %d, node %d at %.1f s: %s", v.Promise, v.Node, v.AtS, v.What)
	}
	return r, r.Err()
}

// Scenario returns the text of a seed's scenario.
func Scenario(seed uint64) string { return write(seed, false) }

// StreamedScenario has a sequencer that streams, and often misbehaves in doing so.
// A block is then open at nearly every moment, so the other faults strike in mid-block.
func StreamedScenario(seed uint64) string { return write(seed, true) }

func write(seed uint64, streamed bool) string {
	w := &writer{Rand: rand.New(rand.NewPCG(seed, 0)), proofs: rand.New(rand.NewPCG(seed, 1))}
	w.line("name: swarm\nstorage: real\nwarmup: 6s\nblocks: %d", (faultyTime+longestFault)/2)
	w.line("queries: {per_second: 1, proofs: 0.2}")
	w.line("network: {loss: %v, loss_burst: %d, jitter: %s, reorder: %v}",
		pick(w, 0, 0.001, 0.02), pick(w, 1, 1, 3), pick(w, "0s", "20ms"), pick(w, 0, 0.05))
	history, lag := pick(w, 0, 0, 10, 60, 300), pick(w, 0, 2, 8, 25, 900)
	w.line("chain:\n  finality_lag: %d\n  max_weight: %d\n  deletes: %v", lag, pick(w, 1, 1, 4), pick(w, 0.02, 0.3))
	if streamed {
		w.line("  stream: true\n  stream_faults: %v\n  abandon_every: %d\n  late_share: %v\n  segment_min_bytes: %s",
			pick(w, 0, 0.3, 1), pick(w, 3, 50), pick(w, 0, 0.05, 0.25), pick(w, "1KB", "16KB"))
		w.line("  segment_deadline: %v", pick(w, true, false))
		// Only the largest have enough writes to be applied speculatively, in two passes or so.
		w.line("  eras: [{mix: [{kind: empty, share: 1}, {bytes: 8KB, share: 2}, {bytes: 90KB, writes: 600, share: 2}]}]")
	} else {
		w.line("  eras: [{mix: [{kind: empty, share: 10}, {bytes: 2KB, share: 10}, {bytes: 40KB, writes: 30, share: 1}]}]")
	}
	if history > 0 {
		w.line("  history: [{blocks: %d, bytes: 1KB}]", history)
	}
	settle := healingTime
	if streamed && history > 60 && lag > history {
		settle += deepestReorgTime
	}
	w.line("settle: %ds", settle)
	w.nodes(history, lag)
	w.events()
	return w.String()
}

type writer struct {
	*rand.Rand
	strings.Builder
	hostile bool
	proofs  *rand.Rand // draws the attacks on them, which come on top of the rest
}

func (w *writer) line(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

func pick[T any](w *writer, choices ...T) T { return choices[w.IntN(len(choices))] }

// nodes always has an archive whose disk is never harmed, since the promises
// assume that some honest node holds the data.
func (w *writer) nodes(history, lag int) {
	w.line("nodes:\n  - {role: sequencer, history: all}\n  - {name: archive, history: all, bootstraps: 1}")
	w.line("  - {name: followers, count: %d, nat: %v, blocked_udp: %v, fsync: %s, history: %s}",
		1+w.IntN(3), pick(w, 0, 0.5), pick(w, 0, 0, 0.5), pick(w, "0s", "100ms", "400ms"), pick(w, "all", "43200", "10"))
	start := pick(w, "data: none", fmt.Sprint("behind: ", w.IntN(history+1)))
	if final := history - lag; final > 0 && w.IntN(2) == 0 {
		start = fmt.Sprint(start, ", checkpoint: ", 1+w.IntN(final))
	}
	w.line("  - {name: newcomer, offline: true, %s, fsync: %s, links: [{down: %s}]}", start, pick(w, "0s", "200ms"), pick(w, "1Mbit", "100Mbit"))
	w.hostile = w.IntN(3) == 0
	if w.hostile {
		w.line("  - {name: liars, role: hostile, count: %d, attack: %s}", 1+w.IntN(3), w.attack())
	}
}

func (w *writer) attack() string {
	var chosen []string
	for range 1 + w.IntN(3) {
		if b := pick(w, scenario.AgainstBlocks...); b != scenario.Flood { // which only costs time
			chosen = append(chosen, string(b))
		}
	}
	for _, b := range scenario.AgainstProofs {
		if w.proofs.IntN(3) == 0 {
			chosen = append(chosen, string(b))
		}
	}
	return fmt.Sprintf("{behaviours: [%s]}", strings.Join(chosen, ", "))
}

func (w *writer) events() {
	arrival := w.IntN(faultyTime * 1000 / 2)
	w.line("events:\n  - {do: start, at: %dms, group: newcomer}", arrival)
	kinds := w.faults()
	w.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+w.IntN(6)]
	for range 2 + w.IntN(12) {
		// Most bugs hide just after something else has begun.
		when := pick(w,
			fmt.Sprintf("at: %dms", w.IntN(faultyTime*1000)),
			fmt.Sprintf("at: %ds, after_signing: %dms", w.IntN(faultyTime-2), 1+w.IntN(500)),
			fmt.Sprintf("at: %dms", arrival+w.IntN(4000)))
		w.line("  - {%s, do: %s}", when, pick(w, kinds...)())
	}
}

// faults lists the kinds of fault, each as a function that draws one.
func (w *writer) faults() []func() string {
	lasting := func() string {
		return fmt.Sprintf("for: %dms", 1+w.IntN(pick(w, 500, 5000, longestFault*1000)))
	}
	on := func(action string, targets ...string) func() string {
		return func() string { return fmt.Sprintf("%s, %s, %s", action, pick(w, targets...), lasting()) }
	}
	mortal := []string{"group: followers, count: 1", "group: followers", "group: newcomer"}
	harm := func(how string) func() string { return on("harm-files, "+how, mortal...) }
	anyone := append([]string{"count: 2", "share: 1", "group: sequencer"}, mortal...)
	reorg := func() string { return fmt.Sprintf("reorg, depth: %d, length: %d", 1+w.IntN(12), 1+w.IntN(12)) }
	faults := []func() string{
		on("kill", anyone...), on("power-cut", anyone...), on("power-cut", anyone...), on("pause", anyone...),
		on("wipe", mortal...), on("old-disk, age: 20s", mortal...), on("flip-bytes", mortal...), on("new-address", mortal...),
		harm("age: 20s"), harm("age: 3s"), harm("age: 10s, running: true"),
		on("full-disk", anyone...), on("fail-fsync", anyone...),
		on("clock-skew, skew: 5s", mortal...), on("clock-skew, skew: -5s", mortal...),
		on("partition", anyone...), on("partition, one_way: true", anyone...),
		on("path, rtt: 600ms, loss: 0.05", anyone...), on("move-sequencer", "group: archive"),
		func() string { return "halt-sequencer, " + lasting() },
		func() string { return "halt-finality, " + lasting() },
		reorg, reorg,
		func() string { return pick(w, "flip-back", reorg()) },
		func() string { return "reorg, fork: " + pick(w, "at-finality", "below-finality") },
		func() string { return "bad-block, defect: " + string(pick(w, scenario.Defects...)) },
		func() string {
			return fmt.Sprintf("bad-branch, depth: %d, defect: %s", w.IntN(8), pick(w, scenario.Defects...))
		},
	}
	if w.hostile {
		faults = append(faults, func() string { return "attack, group: liars, attack: " + w.attack() })
	}
	return faults
}
