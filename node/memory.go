package node

import (
	"cmp"
	"math"
	"os"
	"runtime/debug"
	"sort"
	"sync"

	"github.com/tessel-network/tessel/internal/ops/monitor"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

// This file fits the memory budget to the machine and to the state. See journal/default-memory.md.

const (
	// marginBytes is what the process may take beyond its budget. A container must have room for that
	// too, since peers and callers have their least budgets however small it is.
	marginBytes = sysres.MarginBytes
	// heapMarginBytes keeps the whole process, with its code, within 256 MiB of the
	// budget, however much garbage peers and callers cause.
	heapMarginBytes = 208 << 20
	// leastFittedBytes is the least budget that a node runs on. A container with less than that and the margin could be overrun, and is refused.
	leastFittedBytes = 32 << 20
)

func (c *Config) readMemory() sysres.Reading {
	if read := seams.Of(c).Memory; read != nil {
		return read()
	}
	return sysres.Read(os.DirFS("/"))
}

// fitMemory lowers the budget if a container allows too few bytes for it, and
// returns a limit for Go's heap. That limit is soft: near it the collector works
// harder, and nothing fails. It has a margin for what the budget does not count,
// such as connections. A container's limit kills, and counts the program's code
// and the page cache as well.
func (c *Config) fitMemory(allowed int64) (heapBytes int64) {
	allowed = cmp.Or(allowed, math.MaxInt)
	c.containerBytes = int(allowed)
	c.MemoryBytes = int(min(int64(cmp.Or(c.MemoryBytes, DefaultMemoryBytes)), max(sysres.Usable(allowed), min(allowed/3*2, leastFittedBytes))))
	return min(int64(c.MemoryBytes)+heapMarginBytes, allowed-min(allowed/5, sysres.UsualSpareBytes/2))
}

func (c *Config) systemBytes() int64 { return c.readMemory().SystemBytes() }

func (c *Config) pageCacheBytes(system int64) int64 {
	return sysres.PageCacheBytes(system, int64(c.MemoryBytes))
}

// stateMemory answers the state's demands for memory. If the budget was left to the node, the state's share
// grows from that of the starting budget as far as the state wants and its fair share allows. The other shares never change.
type stateMemory struct {
	cfg *Config

	mu        sync.Mutex
	demand    statedb.Demand // the last
	granted   int64
	mostGrown int64
	reading   sysres.Recent
}

func (m *stateMemory) grant(d statedb.Demand) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	budget, share := int64(m.cfg.MemoryBytes), int64(m.cfg.stateBytes())
	m.demand, m.granted = d, share
	if d.Wanted <= share || m.cfg.mostBytes <= budget {
		return share
	}
	m.reading.Refresh(d.Held, m.cfg.readMemory)
	growth := min(d.Wanted, m.allowedWith(d.Held)) - share
	// The heap's limit never falls, since the state takes some time to give memory back.
	if growth > m.mostGrown && m.cfg.heapBytes > 0 {
		m.mostGrown = growth
		debug.SetMemoryLimit(m.cfg.heapBytes + growth)
	}
	m.granted += growth
	return m.granted
}

// allowedWith is the most that the state may be given, by the last reading, once it holds so much. The other shares count whether or
// not they are used. Otherwise a small node would use less of its budget than a large one, and lose all to it.
func (m *stateMemory) allowedWith(held int64) int64 {
	least, beside := int64(m.cfg.stateBytes()), m.besideTheState()
	return max(min(m.reading.FairShare(beside+max(held, least)), m.cfg.mostBytes)-beside, least)
}

func (m *stateMemory) besideTheState() int64 { return int64(m.cfg.MemoryBytes - m.cfg.stateBytes()) }

// shortage is zero unless the state has less than it needs, and would not get that by loading more.
func (m *stateMemory) shortage() monitor.Shortage {
	m.mu.Lock()
	defer m.mu.Unlock()
	if max(m.granted, m.allowedWith(m.demand.Needed)) >= m.demand.Needed {
		return monitor.Shortage{}
	}
	budgetFor := func(state int64) int64 {
		if m.cfg.mostBytes > 0 {
			return m.besideTheState() + state
		}
		return leastBytesWith(func(bytes int64) bool { return int64((&Config{MemoryBytes: int(bytes)}).stateBytes()) >= state })
	}
	needed := budgetFor(m.demand.Needed)
	s := monitor.Shortage{
		Budget: m.besideTheState() + m.granted, Needed: needed, Wanted: budgetFor(m.demand.Wanted),
		Machine: leastBytesWith(func(bytes int64) bool { return sysres.Usable(bytes) >= needed }), Fixed: m.cfg.mostBytes == 0,
	}
	if !s.Fixed && m.cfg.mostBytes < needed {
		s.HeapLimit = needed + heapMarginBytes
	}
	return s
}

// leastBytesWith finds the least size that is enough, in whole MiB.
func leastBytesWith(enough func(bytes int64) bool) int64 {
	return int64(sort.Search(math.MaxInt>>21, func(mib int) bool { return enough(int64(mib) << 20) })) << 20
}
