package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/tessel-network/tessel/internal/stages"
)

// gcPercent is half of Go's default. The heap is mostly blocks and pages with
// no pointers in them, so collecting twice as often costs next to nothing.
const gcPercent = 50

// TuneRuntime sets up Go's garbage collector and threads for a process that is only this
// node. It leaves alone what GOGC and GOMEMLIMIT have set.
func (c *Config) TuneRuntime() {
	c.ownsRuntime = true
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// The limit is soft: near it the collector works harder, and nothing fails.
	// It has a margin for what the budget does not count, such as connections.
	if budget := cmp.Or(c.MemoryBytes, DefaultMemoryBytes); os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(budget + max(budget/3, 256<<20)))
	}
}

// farBehindBlocks is when replay keeps every core busy for more than a moment.
const farBehindBlocks = 1000

// spareThreads keeps the network served while replay and signature checks fill
// every core. Go lets a waiting goroutine sit behind busy ones for tens of
// milliseconds, in which a gigabit overflows the socket; a sender takes that for
// congestion, and on a long path needs minutes to recover. With more threads
// than workers the kernel decides, and it favours a thread that has just woken.
type spareThreads struct{ cores int } // zero while there are none

func (t *spareThreads) adjust(status stages.Status) {
	switch {
	case t.cores == 0 && status.Target.Height > status.Head.Height+farBehindBlocks:
		t.cores = runtime.GOMAXPROCS(0)
		runtime.GOMAXPROCS(2*t.cores + 2) // the state's workers, the policies', and two more
	case t.cores > 0 && status.Target.Height <= status.Head.Height:
		runtime.GOMAXPROCS(t.cores)
		t.cores = 0
	}
}
