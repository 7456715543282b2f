package node

import (
	"cmp"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"time"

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

// tipThreads is how many more threads than cores run, to read sockets while a new block
// is hashed on every core. Go's scheduler would leave a packet waiting for up to 10 ms.
const tipThreads = 2

// TuneRuntime sets up Go's collector and scheduler for a process that is only
// this node. It leaves alone what GOGC, GOMEMLIMIT and GOMAXPROCS have set.
// It holds the process to its memory bound, lets a budget of zero follow the machine and the state,
// and keeps threads free to read sockets; the gain of the call as a whole was not measured.
// An embedded node does without, since these settings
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
	allowed := c.readMemory().GroupLimit()
	if c.MemoryBytes == 0 {
		c.mostBytes, allowed = math.MaxInt64, c.systemBytes()
	}
	if heap := c.fitMemory(allowed); os.Getenv("GOMEMLIMIT") == "" {
		c.heapBytes = heap
		debug.SetMemoryLimit(heap)
	} else if c.mostBytes > 0 {
		c.mostBytes = max(debug.SetMemoryLimit(-1)-heapMarginBytes, 1)
	}
	// The system may keep every huge page resident, so ask for well under the budget.
	hugepages.Prefer(min(tipHeapBytes, c.MemoryBytes/3))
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
