package node

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/util/hugepages"
)

const (
	// gcPercent is half of Go's default, for a node that is catching up. Its heap
	// is large, and mostly blocks with no pointers in them, so
	// collecting twice as often costs next to nothing.
	gcPercent = 50
	// smallHeapGCPercent gives such a node leastRoomBytes while its heap is small, as it is during a snapshot.
	smallHeapGCPercent = 400
	// liveGCPercent is Go's default. Twice that saves little CPU; see journal/cheaper-packets.md.
	liveGCPercent = 100
)

// tipHeapBytes is about the heap of a node at the tip on a few gigabytes of state.
const tipHeapBytes = 320 << 20

// marginBytes is what the process may take beyond its budget. A container must have room for that
// too, since peers and callers have their least budgets however small it is.
const marginBytes = 256 << 20

// leastFittedBytes is the least budget that a node runs on. A container with less than that and the margin could be overrun, and is refused.
const leastFittedBytes = 32 << 20

// heapMarginBytes keeps the whole process, with its code, within 256 MiB of the
// budget, however much garbage peers and callers cause.
const heapMarginBytes = 208 << 20

// tipThreads is how many more threads than cores run, to read sockets while a new block
// is hashed on every core. Go's scheduler would leave a packet waiting for up to 10 ms.
const tipThreads = 2

// TuneRuntime sets up Go's collector and scheduler for a process that is only
// this node. It leaves alone what GOGC, GOMEMLIMIT and GOMAXPROCS have set.
// It holds the process to its memory bound, and keeps threads free to read sockets; the gain
// of the call as a whole was not measured. An embedded node does without, since these settings
// belong to the whole program. Call it if the node is all that the program runs, as `tessel
// node` does. See journal/one-node.md.
func (c *Config) TuneRuntime() {
	c.ownsRuntime = true
	// Under a CPU quota more threads would only use it up sooner.
	if cores := runtime.NumCPU(); os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == cores {
		c.Cores = cmp.Or(c.Cores, cores)
		runtime.GOMAXPROCS(cores + tipThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	allowed, _ := memlimit.FromCgroup() // zero if there is no limit, or no way to know
	if heap := c.fitMemory(allowed); os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heap)
	}
	// The system may keep every huge page resident, so ask for well under the budget.
	hugepages.Prefer(min(tipHeapBytes, c.MemoryBytes/3))
}

// fitMemory lowers the budget if a container allows too few bytes for it, and
// returns a limit for Go's heap. That limit is soft: near it the collector works
// harder, and nothing fails. It has a margin for what the budget does not count,
// such as connections. A container's limit kills, and counts the program's code
// and the page cache as well.
func (c *Config) fitMemory(allowed uint64) (heapBytes int64) {
	if allowed == 0 || allowed > math.MaxInt {
		allowed = math.MaxInt
	}
	c.containerBytes = int(allowed)
	c.MemoryBytes = min(cmp.Or(c.MemoryBytes, DefaultMemoryBytes), int(allowed)/3*2)
	c.MemoryBytes = min(c.MemoryBytes, max(int(allowed)-marginBytes, leastFittedBytes))
	return int64(min(c.MemoryBytes+heapMarginBytes, int(allowed)/5*4))
}

// systemBytes is the memory of the container, or else of the machine. It is zero if there is no way to know.
func systemBytes() uint64 {
	bytes, _ := memlimit.FromSystem()
	if allowed, err := memlimit.FromCgroup(); err == nil && allowed > 0 {
		bytes = min(allowed, cmp.Or(bytes, allowed))
	}
	return bytes
}

// pageCacheBytes is what a system of some size has left to cache the state's files, or zero if its size is unknown.
func (c *Config) pageCacheBytes(system uint64) int64 {
	return max(int64(system)-int64(c.MemoryBytes), int64(system)/8)
}

// roomInterval is how often keepHeapRoom looks at the heap.
const roomInterval = time.Second

// leastRoomBytes of garbage are allowed, which is that of a few full blocks.
const leastRoomBytes = 64 << 20

// keepHeapRoom sets how far the heap may grow, until the node stops.
func (n *Node) keepHeapRoom(state *storage.OnDisk) {
	ticker := time.NewTicker(roomInterval)
	defer ticker.Stop()
	for percent := gcPercent; ; {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
		next := gcPercentFor(n.live.Load(), int64(readHeap().live), state.Stats().HeapBytes)
		if 8*max(next-percent, percent-next) > percent { // a change stops the world
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// gcPercentFor leaves the state's own heap out of Go's, since it takes the collector no time and makes no garbage.
func gcPercentFor(live bool, heapBytes, stateBytes int64) int {
	percent, most := int64(gcPercent), int64(smallHeapGCPercent)
	if live {
		percent, most = liveGCPercent, 2*liveGCPercent
	}
	room := max((heapBytes-stateBytes)*percent/100, leastRoomBytes)
	return int(min(100*room/(heapBytes+1)+1, most))
}

// farBehindBlocks is the backlog from which replay keeps every core busy for more than a moment.
const farBehindBlocks = 1000

// spareThreads keeps the network served while replay and signature checks fill
// every core. Go lets a waiting goroutine sit behind busy ones for tens of
// milliseconds, in which a gigabit overflows the socket; a sender takes that for
// congestion, and on a long path needs minutes to recover. With more threads
// than workers the kernel decides, and it favours a thread that has just woken.
type spareThreads struct {
	allowed bool
	cores   int // GOMAXPROCS without the spare threads; zero while there are none
}

// newSpareThreads makes none if the operator has set GOMAXPROCS.
func newSpareThreads() *spareThreads { return &spareThreads{allowed: os.Getenv("GOMAXPROCS") == ""} }

func (t *spareThreads) adjust(status stages.Status) {
	switch {
	case !t.allowed:
	case t.cores == 0 && status.Target.Height > status.Head.Height+farBehindBlocks:
		t.cores = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(2*t.cores + 2) // the state's workers, the policies', and two more
	case t.cores > 0 && status.Target.Height <= status.Head.Height:
		runtime.GOMAXPROCS(t.cores)
		t.cores = 0
	}
}
