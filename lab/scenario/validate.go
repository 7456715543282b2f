package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

// faults collects everything that is wrong with a scenario, so that its author
// hears it all at once.
type faults struct {
	s     *Scenario
	where string
	list  []error
}

func (f *faults) need(ok bool, format string, args ...any) {
	if !ok {
		f.list = append(f.list, fmt.Errorf("%s: %s", f.where, fmt.Sprintf(format, args...)))
	}
}

func (f *faults) share(key string, v float64) {
	f.need(v >= 0 && v <= 1, "%s must be from 0 to 1", key)
}

func oneOf[T ~string](f *faults, key string, v T, allowed ...T) {
	f.need(slices.Contains(allowed, v), "%s is %q, not one of %q", key, v, allowed)
}

func (f *faults) groupName(name string) {
	f.need(name == "" || f.s.Group(name) != nil, "there is no group %q", name)
}

func (f *faults) regionName(name string) {
	f.need(name == "" || f.s.region(name) >= 0, "there is no region %q", name)
}

func (s *Scenario) validate() error {
	f := &faults{s: s, where: "scenario"}
	f.need(s.Blocks > 0 && s.Warmup >= 0 && s.Settle >= 0, "blocks must be positive, and warmup and settle not negative")
	oneOf(f, "relay", s.Relay, Tessel, GossipSub)
	f.need(s.Degree >= 3 && s.Degree <= 16, "degree must be from 3 to 16")
	oneOf(f, "storage", s.Storage, Modelled, Real)
	f.machines(s.Machines)
	f.need(s.StateWrite >= 0 && s.BaseFsync >= 0, "state_write or base_fsync is negative")
	f.need(s.Machines.Count == 0 || !s.Network.HasBottleneck(), "nodes can share machines or a bottleneck, but not both")
	f.need(s.Queries.PerSecond >= 0 && s.Queries.Subscribers >= 0, "queries.per_second or queries.subscribers is negative")
	f.share("queries.absent", s.Queries.Absent)
	f.share("queries.proofs", s.Queries.Proofs)
	f.network(&s.Network)
	f.chain(&s.Chain)
	f.signers()
	for i := range s.Nodes {
		f.group(&s.Nodes[i])
	}
	for i := range s.Events {
		f.where = fmt.Sprintf("event %d (%s)", i+1, s.Events[i].Name)
		f.event(&s.Events[i])
	}
	for i := range s.Limits {
		f.where = fmt.Sprintf("limit %d", i+1)
		f.limit(&s.Limits[i])
	}
	return errors.Join(f.list...)
}

func (f *faults) machines(m Machines) {
	f.need((m.Count == 0 && m.Cores == 0) || (m.Count > 0 && m.Cores > 0), "machines needs a count and cores")
	f.need(!slices.ContainsFunc(m.Slowness, func(x float64) bool { return !(x > 0) }), "machines.slowness must be positive")
	f.need(!slices.ContainsFunc(m.Withheld, func(x float64) bool { return !(x >= 0 && x < 1) }), "machines.withheld must be from 0 to below 1")
}

func (f *faults) network(n *Network) {
	f.where = "network"
	for i, r := range n.Regions {
		want := len(n.Regions) - i
		whole := len(r.RTTMs) == len(n.Regions)
		f.need(len(r.RTTMs) == want || whole, "region %q needs %d round trips, to itself and to each later region, or else one to every region", r.Name, want)
		f.need(r.Bottleneck >= 0, "region %q has a negative bottleneck", r.Name)
		f.need(!slices.ContainsFunc(r.RTTMs, func(ms float64) bool { return !(ms >= 0.1) }), "region %q has a round trip under 0.1 ms", r.Name)
		f.need(r.Share > 0, "region %q needs a share", r.Name)
	}
	f.links(n.Links)
	f.share("loss", n.Loss)
	f.share("punchable", n.Punchable)
	f.share("reorder", n.Reorder)
	f.need(n.LossBurst >= 1, "loss_burst must be at least 1")
	f.need(n.Queue > 0 && n.Jitter >= 0, "queue must be positive and jitter not negative")
}

func (f *faults) links(links []Link) {
	f.need(len(links) > 0, "links is empty")
	for _, l := range links {
		f.need(l.Down > 0 && l.Share > 0 && l.Jitter >= 0 && l.Queue >= 0, "every link needs a down rate, and nothing negative")
		f.share("a link's loss", l.Loss)
	}
}

func (f *faults) chain(c *Chain) {
	f.where = "chain"
	f.need(c.Interval > 0 && len(c.Eras) > 0 && c.MaxWeight > 0, "interval, eras and max_weight must not be zero")
	f.need(c.Jitter >= 0 && c.Jitter <= c.Interval, "jitter must be from 0 to the interval")
	if c.Clump != (Clump{}) {
		f.need(c.Clump.Blocks > 1 && c.Clump.Gap > 0, "a clump needs at least two blocks and a gap")
		f.need(c.Clump.Gap <= c.Interval && c.Jitter <= c.Clump.Gap, "a clump's gap must be from the jitter to the interval")
	}
	f.share("late_share", c.LateShare)
	f.share("stream_faults", c.StreamFaults)
	f.need(c.AbandonEvery >= 0 && c.SegmentPeriod >= 0, "abandon_every or segment_period is negative")
	f.need(c.KeySkew >= 0, "key_skew is negative")
	f.need(0 < c.MinValue && c.MinValue <= c.MaxValue && c.MaxValue <= chain.MaxValueBytes, "values have from 1 to %d bytes", chain.MaxValueBytes)
	f.share("overwrites", c.Overwrites)
	f.share("deletes", c.Deletes)
	f.share("overwrites + deletes", c.Overwrites+c.Deletes)
	f.need(!hasRecorded(c.History), "recorded blocks cannot be part of the history")
	for _, era := range slices.Concat(c.History, c.Eras) {
		f.need(era.Blocks > 0, "an era has no blocks")
		for _, z := range append([]Size{era.Size}, era.Mix...) {
			oneOf(f, "kind", z.Kind, "", FullBlock, HistoryBlock, EmptyBlock, RecordedBlock)
			f.need(z.Bytes <= chain.MaxPayloadBytes && z.Writes > 0 && z.Share > 0, "a block has at most 1MiB, and nothing negative")
		}
	}
}

func (f *faults) signers() {
	s, members, first := f.s, 0, false
	for _, g := range s.Nodes {
		if g.Signer {
			members += g.Count
			first = first || g.Role == Sequencer
		}
	}
	if members == 0 {
		f.where = "events"
		f.need(!slices.ContainsFunc(s.Events, func(e Event) bool { return e.Leader }), "only a group of signers has a leader")
		f.need(!slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == Rotate }), "only a group of signers rotates its key")
		return
	}
	f.where = "signers"
	f.need(first && (members == 3 || members == 5), "a group has three or five, and one is the sequencer's node")
	c := &s.Chain
	f.need(!hasRecorded(c.History) && !hasRecorded(c.Eras), "they sign only generated blocks")
	f.need(c.Ahead == Encrypted || c.Ahead == Clear || c.Ahead == Nothing, "ahead is clear or nothing, or is left out for encrypted segments")
	f.need(s.Warmup+s.Duration()+s.Settle <= time.Duration(c.FinalityLag)*c.Interval, "nobody certifies their blocks, so finality_lag must outlast the run")
	rotations := 0
	for _, e := range s.Events {
		switch e.Do {
		case Reorg:
			f.need(e.Length == 0 && e.Fork == "" && e.Progress == 0, "their reorg has only a depth and a time")
		case Rotate:
			rotations++
			f.need(rotations == 1 && e.Every == 0 && e.Progress == 0, "they rotate their key once, at a time")
		default:
			f.need(e.Do == HaltSequencer || !slices.Contains(chainActions, e.Do), "they cannot do %s", e.Do)
		}
	}
}

func (f *faults) group(g *Group) {
	f.where = fmt.Sprintf("group %q", g.Name)
	f.need(f.s.Group(g.Name) == g, "another group has this name")
	f.need(g.Count > 0 && g.Identities > 0 && g.Cores > 0, "count, identities and cores must be positive")
	f.need(g.Bootstraps >= 0 && g.Bootstraps <= g.Count, "bootstraps must be from 0 to count")
	oneOf(f, "role", g.Role, Full, Sequencer, Hostile)
	oneOf(f, "data", g.Data, AllData, NoData)
	f.regionName(g.Region)
	f.links(g.Links)
	f.share("nat", g.NAT)
	f.share("blocked_udp", g.BlockedUDP)
	history := f.s.Chain.HistoryBlocks()
	f.need(g.Behind >= 0 && g.Behind <= history && g.Checkpoint <= uint64(history), "behind and checkpoint must be within the %d blocks of chain.history", history)
	f.need(g.Role == Hostile || len(g.Attack.Behaviours) == 0, "only a hostile group has an attack")
	for _, name := range slices.Sorted(maps.Keys(g.BootstrapFrom)) {
		f.groupName(name)
		f.need(g.BootstrapFrom[name] > 0, "bootstrap_from needs positive counts")
	}
	f.attack(&g.Attack)
}

func (f *faults) attack(a *Attack) {
	f.need(a.Stripes >= 0 && a.Stripes <= segment.Chunks, "stripes must be from 0 to 64")
	for _, b := range a.Behaviours {
		oneOf(f, "behaviour", b, Behaviours...)
	}
	f.target(a.Victims)
}

func (f *faults) target(t Target) {
	f.groupName(t.Group)
	f.regionName(t.Region)
	f.share("share", t.Share)
	f.need(t.Count >= 0 && (t.Count == 0 || t.Share == 0), "give a positive count or a share, not both")
}

func (f *faults) event(e *Event) {
	oneOf(f, "do", e.Do, slices.Concat(nodeActions, chainActions)...)
	f.need(e.At >= -f.s.Warmup, "it comes before the warm-up begins")
	f.need(e.Every >= 0 && e.For >= 0 && e.AfterSigning >= 0 && e.Age >= 0 && e.RTT >= 0 && e.Depth >= 0 && e.Length >= 0, "only at, until and skew can be negative")
	f.share("progress", e.Progress)
	f.share("loss", e.Loss)
	f.need((e.Progress > 0) == (e.Of != ""), "progress and of go together")
	f.groupName(e.Of)
	f.target(e.Target)
	f.target(e.Others)
	f.attack(&e.Attack)
	switch e.Do {
	case Reorg:
		oneOf(f, "fork", e.Fork, "", AtFinality, BelowFinality)
		f.need(e.Depth > 0 != (e.Fork != ""), "a reorg needs either a depth or a fork")
	case BadBlock, BadBranch:
		oneOf(f, "defect", e.Defect, Defects...)
	case Reach:
		f.need(e.Others != Target{}, "reach needs others")
	case CrossTraffic, SetLink:
		f.need(e.Rate > 0, "%s needs a rate", e.Do)
		oneOf(f, "direction", e.Direction, BothWays, Downlink, Uplink)
	case OldDisk, HarmFiles:
		f.need(e.Age > 0 && e.Progress == 0 && !e.Busiest, "%s needs an age, and a time and targets that are known ahead", e.Do)
	case SwitchAttack:
		g := f.s.Group(e.Group)
		f.need(g != nil && g.Role == Hostile, "attack needs a hostile group")
	}
}

func (f *faults) limit(l *Limit) {
	oneOf(f, "metric", l.Metric, Metrics...)
	oneOf(f, "blocks", l.Blocks, "", SmallBlocks, LargeBlocks, FirstAfterQuiet)
	f.need(l.Max != nil || l.Min != nil, "it needs a max or a min")
	f.need(l.To == nil || *l.To > l.From, "to must be after from")
	f.need(l.ParTimes == 0 || l.Metric == "tip_lag_ms.p99", "par_times is only for tip_lag_ms.p99")
	f.groupName(l.Group)
	known := slices.ContainsFunc(f.s.Events, func(e Event) bool { return e.Name == l.Event })
	f.need(l.Event == "" || known, "there is no event %q", l.Event)
}
