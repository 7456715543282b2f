// Package monitor watches a node on its operator's behalf. It samples the
// policies, and makes of that the progress of sync, a diagnosis, the log's
// periodic lines, metrics, and the report behind `tessel status` and the page.
//
// Nothing here affects what the node does.
package monitor

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/freshness"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/relay"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/fetch"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

const (
	// keptSeconds is how much of the past the status page draws.
	keptSeconds = 300
	// sampleLife is how long a sample is reused, since taking one interrupts the policies.
	sampleLife = 100 * time.Millisecond
)

// Sample is a node at one moment.
type Sample struct {
	At         time.Time
	Chain      stages.Status
	Peers      peerset.Status
	Isolated   bool // see api.Status
	Settling   bool // see api.Status
	Draining   bool
	Fetch      fetch.Status
	Freshness  freshness.Status
	Serve      serve.Counters
	Relay      relay.Status
	Traffic    p2p.Traffic
	UDP        p2p.UDPState
	Supplanted p2p.Supplanted
	Addresses  []string
	Disk       Disk
	Shortage   Shortage
}

// Shortage is zero unless the state's tree does not fit in memory. Its sizes are in bytes.
type Shortage struct {
	Budget, Needed, Wanted int64 // of the whole node: what it has, what the tree would fit in, and what is best
	Machine                int64 // that has room for Needed
	Fixed                  bool  // the operator has set the budget
	HeapLimit              int64 // that GOMEMLIMIT would have to be; zero unless it is too low
}

// Facts are what never changes about a node.
type Facts struct {
	ID          string
	Genesis     *chain.Header
	Port        uint16
	Advertised  netip.Addr // the address that the operator gave, if any
	Contacts    int        // bootstrap and pinned addresses given
	Hidden      bool
	Archive     bool
	MaxHeadAge  time.Duration
	UploadLimit int // bytes a second, or zero
	BufferBytes int // of the UDP socket; zero if not known
	// ChainNow is Sample.Chain, from a source that never waits for the policies.
	ChainNow func() stages.Status
	// DataBytes measures the data directory, which may take some milliseconds.
	DataBytes func() uint64
	ReadCPU   func() sysres.CPU
}

// Monitor is safe for concurrent use.
type Monitor struct {
	timeline *Timeline
	facts    Facts
	sample   func() (Sample, error)

	// last is the public report of the last second. It needs no lock, since a frozen node's sample never returns.
	last atomic.Pointer[api.Report]

	mu        sync.Mutex
	first     Sample
	latest    Sample
	seconds   []second
	progress  progress
	disk      diskForecast
	statusLog statusLog
	waits     waits
	lateness  lateness
	cpu       cpuHistory
}

// second is what is kept of a sample.
type second struct {
	at                    time.Time
	head, in, out, blocks uint64
	chainBytes            uint64 // up to the best header
	live                  bool
}

// New takes the first sample. Sample may fail only once the node is stopping.
func New(facts Facts, timeline *Timeline, sample func() (Sample, error), metrics prometheus.Registerer, log *slog.Logger) (*Monitor, error) {
	first, err := sample()
	if err != nil {
		return nil, err
	}
	m := &Monitor{timeline: timeline, facts: facts, sample: sample, first: first, statusLog: newStatusLog(log, first.At)}
	m.disk = diskForecast{archive: facts.Archive, measure: facts.DataBytes}
	m.cpu.read = facts.ReadCPU
	m.record(first)
	m.last.Store(new(m.report(false)))
	return m, metrics.Register(collector{m})
}

// Run samples the node every second, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.tick()
		}
	}
}

func (m *Monitor) tick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s, err := m.sample(); err == nil {
		m.record(s)
		summary := m.summary()
		m.statusLog.tell(s.At, summary)
		m.last.Store(new(m.complete(summary, false)))
	}
}

func (m *Monitor) take(s Sample) {
	m.waits.follow(m.latest, s)
	m.latest = s
}

func (m *Monitor) record(s Sample) {
	m.take(s)
	m.progress.follow(s)
	m.disk.observe(s)
	m.lateness.follow(s)
	m.cpu.follow(s.At)
	m.seconds = keepLast(m.seconds, keptSeconds+1,
		second{s.At, s.Chain.Head.Height, s.Traffic.WireIn, s.Traffic.WireOut, s.Chain.Counters.PayloadBytesSaved, s.Chain.Bytes.Target, s.Chain.Mode == stages.Live})
}

func (m *Monitor) refresh() {
	if time.Since(m.latest.At) < sampleLife {
		return
	}
	if s, err := m.sample(); err == nil {
		m.take(s)
	}
}

// Report describes the node now. Private includes what only its operator may see.
func (m *Monitor) Report(private, history bool) api.Report {
	if status := m.facts.ChainNow(); status.Frozen {
		r := *m.last.Load()
		r.Stale, r.Findings = true, []api.Finding{*notReady(evidence{Sample: Sample{Chain: status}})}
		return r
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refresh()
	r := m.report(private)
	if history {
		r.History = &api.History{Blocks: m.timeline.recentBlocks()}
		for i, s := range m.seconds[1:] {
			r.History.Seconds = append(r.History.Seconds, api.Second{TimeMs: unixMs(s.at), Head: s.head, Traffic: s.since(m.seconds[i])})
		}
	}
	return r
}

func (s second) since(before second) api.Traffic {
	elapsed := s.at.Sub(before.at).Seconds()
	if elapsed <= 0 {
		return api.Traffic{}
	}
	// The transport's count of a closed connection can fall short of its last reading.
	return api.Traffic{In: float64(minus(s.in, before.in)) / elapsed, Out: float64(minus(s.out, before.out)) / elapsed}
}

// keepLast appends an item to a list of at most n.
func keepLast[T any](list []T, n int, item T) []T {
	return append(list[max(0, len(list)-n+1):], item)
}

func minus(a, b uint64) uint64 { return a - min(a, b) }

func unixMs(t time.Time) uint64 { return uint64(t.UnixMilli()) }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
