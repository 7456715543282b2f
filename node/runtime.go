package node

import (
	"cmp"
	"os"
	"runtime/debug"
)

// gcPercent is half of Go's default. The heap is mostly blocks and pages with
// no pointers in them, so collecting twice as often costs next to nothing.
const gcPercent = 50

// TuneRuntime sets up Go's garbage collector for a process that is only this
// node. It leaves alone what GOGC and GOMEMLIMIT have set.
func (c *Config) TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	// The limit is soft: near it the collector works harder, and nothing fails.
	// It has a margin for what the budget does not count, such as connections.
	if budget := cmp.Or(c.MemoryBytes, DefaultMemoryBytes); os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(budget + max(budget/3, 256<<20)))
	}
}
