package sequencer

import (
	"log/slog"
	"os"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

const (
	// leastStateBytes are taken without asking. They are all that a state of under 4 GB wants.
	leastStateBytes = 192 << 20
	// shortageTime is how long a state lacks memory before each warning.
	shortageTime = time.Minute
)

// stateMemory answers the state's demands for memory, from the process's fair share as a node does. See journal/default-memory.md.
// The process is the embedder's, so it changes no setting of the collector, and leaves room for the garbage that those allow.
type stateMemory struct {
	log        *slog.Logger
	least      int64
	readSystem func() sysres.Reading
	readHeap   func() heapReading

	mu       sync.Mutex
	system   sysres.Recent
	heap     heapReading // of the same moment
	beside   int64       // of heap.live, what is not the state's
	enoughAt time.Time   // when the state last had what it needs, or was last warned of
}

// heapReading is Go's memory, and the collector's settings.
type heapReading struct{ live, resident, limit, gcPercent int64 }

func newStateMemory(log *slog.Logger) *stateMemory {
	return &stateMemory{log: log, least: leastStateBytes, readSystem: func() sysres.Reading { return sysres.Read(os.DirFS("/")) }, readHeap: readHeap}
}

func readHeap() heapReading {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	at := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return heapReading{live: at(0), resident: at(1) - at(2), limit: at(3), gcPercent: at(4)}
}

// offGCPercent is the room for garbage that is left under GOGC=off, when only GOMEMLIMIT makes the collector run.
const offGCPercent = 25

func (m *stateMemory) grant(d statedb.Demand) int64 {
	if d.Wanted <= m.least {
		return m.least
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.system.Refresh(d.Held, m.readSystem) {
		m.heap = m.readHeap()
		m.beside = max(m.heap.live-d.Held, 0)
	}
	granted := min(d.Wanted, m.allowedWith(d.Held))
	if m.enoughAt.IsZero() || max(granted, m.allowedWith(d.Needed)) >= d.Needed {
		m.enoughAt = time.Now()
	} else if time.Since(m.enoughAt) >= shortageTime {
		m.enoughAt = time.Now()
		m.log.Warn("the signer's state lacks memory, so blocks take longer to sign; add some, lower GOGC, or raise any GOMEMLIMIT", "MiB", granted>>20, "neededMiB", d.Needed>>20)
	}
	return granted
}

// allowedWith is the most that the state may be given, by the last readings, once it holds so much.
func (m *stateMemory) allowedWith(held int64) int64 {
	growth := 1 + float64(m.heap.gcPercent)/100
	if m.heap.gcPercent < 0 {
		growth = 1 + offGCPercent/100.0
	}
	outsideGo := max(m.system.Own-m.heap.resident, 0)
	claimed := outsideGo + int64(growth*float64(m.beside+max(held, m.least)))
	heap := min(m.system.FairShare(claimed)-outsideGo, m.heap.limit)
	return max(int64(float64(heap)/growth)-m.beside, m.least)
}
