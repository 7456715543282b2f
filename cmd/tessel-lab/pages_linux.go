package main

import (
	"runtime"
	"syscall"
)

// preferHugePages asks for huge pages under the next so many bytes of heap. A
// simulation visits its nodes' memory at random, and with small pages it spends
// much of its time on address translation. Go has no setting for this, so the
// range is allocated, marked and freed, untouched, for the heap to use again.
func preferHugePages(bytes int) {
	const piece = 64 << 20
	var held [][]byte
	for range bytes / piece {
		held = append(held, make([]byte, piece))
		_ = syscall.Madvise(held[len(held)-1], syscall.MADV_HUGEPAGE) // only a hint
	}
	runtime.GC()
}
