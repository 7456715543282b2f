package sysres

import (
	"cmp"
	"math"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// This file divides a machine's memory among programs that do not know of each other. See journal/default-memory.md.

const (
	// MarginBytes is what a process may take beyond its budget.
	MarginBytes = 256 << 20
	// UsualSpareBytes are for the margin and the page cache. A cold state is read past that cache, so the rest is worth more to the state.
	UsualSpareBytes = 1280 << 20

	// A reading is good for readingTime, unless the caller has taken readingBytes more.
	readingTime, readingBytes = 400 * time.Millisecond, 64 << 20
)

// Usable is how much of a machine or a container may go to budgets.
func Usable(limit int64) int64 {
	return limit - max(MarginBytes, min(limit/3, UsualSpareBytes), limit/16)
}

// PageCacheBytes is what a system of some size has left beside a budget to cache files, or zero if its size is unknown.
func PageCacheBytes(system, budget int64) int64 { return max(system-budget, system/8) }

// SystemBytes is the memory of the container, or else of the machine. It is zero if there is no way to know.
func (r Reading) SystemBytes() int64 {
	machine, _ := memlimit.FromSystem() // which knows other systems too
	bytes := cmp.Or(r.Machine.Limit, int64(machine))
	return min(cmp.Or(r.GroupLimit(), bytes), cmp.Or(bytes, r.GroupLimit()))
}

// FairShare is the largest budget that a reading allows, or zero if it says nothing. Of the machine and of each
// cgroup, the process gets the same share of what is usable as it has of what is in use. So the budgets of any number
// of processes fit together, though none knows of the others. At least claimedBytes count as in use.
func (r Reading) FairShare(claimedBytes int64) int64 {
	if r.Machine.Limit == 0 {
		return 0
	}
	own, share := max(r.Own, claimedBytes), int64(math.MaxInt64)
	for _, pool := range append(r.Groups, r.Machine) {
		others := max(pool.Used-r.Own, 0)
		share = min(share, int64(float64(Usable(pool.Limit))*float64(own)/float64(own+others)))
	}
	return share
}

// Recent is the last of some readings.
type Recent struct {
	Reading
	at       time.Time
	heldThen int64
}

// Refresh reads again if the last reading is old, given how many bytes the caller holds. It reports whether it has.
func (r *Recent) Refresh(held int64, read func() Reading) bool {
	old := time.Since(r.at) > readingTime || held > r.heldThen+readingBytes
	if old {
		*r = Recent{read(), time.Now(), held}
	}
	return old
}
