// Package hugepages puts part of Go's heap on huge pages, where the system has them.
//
// A block visits the state's tree at random, and a simulation its nodes. With
// small pages each visit also waits for its address to be translated.
package hugepages

import (
	"runtime"
	"unsafe"
)

// pieceBytes is small because Go zeroes, and so makes resident, the whole of a
// piece if any part of it has been used before.
const pieceBytes = 8 << 20

// Prefer asks for huge pages under the next so many bytes of heap. Go has no
// setting for this, so the range is allocated, marked and freed, untouched, for
// the heap to use again.
func Prefer(bytes int) {
	var held [][]byte
	for ; supported && bytes > 0; bytes -= pieceBytes {
		held = append(held, make([]byte, min(bytes, pieceBytes)))
		advise(held[len(held)-1])
	}
	runtime.GC()
}

// Make returns memory that is all on huge pages, if the system will. Up to two more are reserved.
func Make(bytes int) []byte {
	const page = 2 << 20
	whole := (bytes + page - 1) &^ (page - 1)
	b := make([]byte, whole+page)
	b = b[-uintptr(unsafe.Pointer(&b[0]))&(page-1):][:whole]
	release(b) // the small pages that Go may have used there before
	advise(b)
	return b[:bytes:bytes]
}

// Advise asks for huge pages under a large allocation that has not been touched yet.
func Advise(b []byte) { advise(b) }
