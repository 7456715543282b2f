// Package prefetch asks the processor to bring memory into its cache, and does not wait for it. A load
// would do the same, but only a few of those can be under way. On other processors than amd64 it does nothing.
package prefetch

import "unsafe"

// Bytes prefetches some bytes.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), len(b)) }

// Value prefetches what a pointer points to, if anything.
func Value[T any](p *T) { lines(unsafe.Pointer(p), int(unsafe.Sizeof(*p))) }
