package monitor

import (
	"reflect"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/net/p2p"
)

// collector turns a sample into metrics when Prometheus asks.
type collector struct{ m *Monitor }

// Describe says nothing, which leaves the set of metrics open.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	c.m.mu.Lock()
	c.m.refresh()
	s, r := c.m.latest, c.m.report(false)
	c.m.mu.Unlock()

	out := sink(ch)
	out.chain(s, r)
	out.peers(s, r)
	out.traffic(s)
	out.events("chain", "the stages", s.Chain.Counters)
	out.events("peer", "the peer set", s.Peers.Counters)
	out.events("relay", "the relay of new blocks", s.Relay.Counters)
	out.events("fetch", "requests to peers", s.Fetch.Counters)
	out.events("freshness", "the proof of freshness", s.Freshness.Counters)
	out.events("serve", "requests from peers", s.Serve)
}

// Starting stands in for a Monitor's metrics while the node opens its disk, which may hang or take hours.
type Starting struct{ Ended atomic.Bool }

// Describe says nothing, which leaves the set of metrics open.
func (*Starting) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *Starting) Collect(ch chan<- prometheus.Metric) {
	if !s.Ended.Load() {
		sink(ch).state(api.Syncing)
		sink(ch).finding(api.Finding{Code: notReadyCode, Severity: api.Warning})
	}
}

type sink chan<- prometheus.Metric

// put takes labels as names and values in turn. A name that ends in _total is a counter.
func (out sink) put(name, help string, value float64, labels ...string) {
	var names, values []string
	for i := 0; i < len(labels); i += 2 {
		names, values = append(names, labels[i]), append(values, labels[i+1])
	}
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("tessel_"+name, help, names, nil), kind, value, values...)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (out sink) state(present api.State) {
	for _, state := range []api.State{api.Syncing, api.Unwinding, api.Live, api.Halted} {
		out.put("state", "1 for the state that the node is in.", truth(present == state), "state", string(state))
	}
}

func (out sink) finding(f api.Finding) {
	out.put("finding", "1 for each thing that `tessel doctor` finds wrong.", 1, "code", f.Code, "severity", string(f.Severity))
}

func (out sink) chain(s Sample, r api.Report) {
	out.put("info", "What this node is.", 1, "version", r.Version, "id", r.ID, "network", r.Network.Short())
	out.state(r.State)
	out.put("stale", "1 if answers are stale.", truth(r.Stale))
	out.put("unproved", "1 until a block has proved that the node has caught up since its start.", truth(r.Unproved))
	out.put("head_age_seconds", "Time since the head was signed.", (float64(r.TimeMs)-float64(r.HeadTimeMs))/1000)
	for of, height := range map[string]uint64{
		"head": r.Head.Height, "finalized": r.Finalized.Height, "base": r.Base.Height, "target": r.Target.Height,
		"headers": r.Saved.Headers, "bodies": r.Saved.Bodies, "diffs": r.Saved.Diffs, "replayed": replayed(s.Chain),
	} {
		out.put("height", "Height of a block, or that a stage has saved. The target is the best signed header known. "+
			"Replayed runs ahead of the head during a long window of replay.", float64(height), "of", of)
	}
	if r.EtaMs != nil {
		out.put("sync_eta_seconds", "A rough estimate of the time left until the tip. Absent at the tip, or if unknown.", float64(*r.EtaMs)/1000)
	}
	out.put("block_bytes_saved_total", "Bytes of bodies and diffs saved.", float64(s.Chain.Counters.PayloadBytesSaved))
	if r.DiskFreeBytes != nil {
		out.put("disk_free_bytes", "Space left on the fullest volume of the data directory.", float64(*r.DiskFreeBytes))
	}
	for _, f := range r.Findings {
		out.finding(f)
	}
}

func (out sink) peers(s Sample, r api.Report) {
	out.put("peers", "Connected peers.", float64(r.Peers.Inbound), "direction", "inbound")
	out.put("peers", "Connected peers.", float64(r.Peers.Outbound), "direction", "outbound")
	groups := map[string]bool{}
	for _, p := range s.Peers.Peers {
		groups[p.Group] = true
	}
	out.put("peer_groups", "Network groups among the peers.", float64(len(groups)))
	out.put("peers_banned", "Bans in force.", float64(len(s.Peers.Bans)))
	out.put("nonces_waiting", "Peers, and this node, whose nonces wait for a signed header.", float64(s.Freshness.Waiting))
	out.put("known_addresses", "Addresses in the book.", float64(r.KnownAddresses))
	out.put("clock_offset_seconds", "This machine's clock, less the median of its outbound peers'.", s.Peers.ClockOffset.Seconds())
}

func (out sink) traffic(s Sample) {
	direction := func(name string, wire uint64, byKind map[string]p2p.Count) {
		out.put("network_bytes_total", "Bytes exchanged with peers, with the transport's overhead.", float64(wire), "direction", name)
		for kind, count := range byKind {
			out.put("message_bytes_total", "Bytes of messages exchanged with peers.", float64(count.Bytes), "direction", name, "kind", kind)
		}
	}
	out.put("peer_memory_bytes", "Memory that connections hold in buffers and queues.", float64(s.Traffic.HeldBytes))
	direction("in", s.Traffic.WireIn, s.Traffic.Received)
	direction("out", s.Traffic.WireOut, s.Traffic.Sent)
	out.events("datagram", "the datagram transport", s.Traffic.Datagrams)
}

var wordStart = regexp.MustCompile(`([a-z])([A-Z])`)

// events exports each uint64 of a policy's counters, so that a policy needs to
// know nothing of Prometheus to have one more.
func (out sink) events(name, of string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() == reflect.Uint64 {
			event := strings.ToLower(wordStart.ReplaceAllString(field.Name, "${1}_$2"))
			out.put(name+"_events_total", "Counts kept by "+of+".", float64(value.Uint()), "event", event)
		}
	}
}
