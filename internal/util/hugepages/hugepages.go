// Package hugepages puts part of Go's heap on huge pages, where the system has them.
//
// A block visits the state's tree at random, and a simulation its nodes. With
// small pages each visit also waits for its address to be translated.
package hugepages

import "runtime"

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

// Advise asks for huge pages under a large allocation that has not been touched yet.
func Advise(b []byte) { advise(b) }
