package node

import (
	"runtime"
	"syscall"
)

// preferHugePages asks for huge pages under the next so many bytes of heap. A
// block visits the state's tree at random, and with small pages each visit also
// waits for its address to be translated. Go has no setting for this, so the
// range is allocated, marked and freed, untouched, for the heap to use again.
func preferHugePages(bytes int) {
	_ = syscall.Madvise(make([]byte, bytes), syscall.MADV_HUGEPAGE) // only a hint
	runtime.GC()
}
