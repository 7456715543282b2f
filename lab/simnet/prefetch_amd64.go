package simnet

import "unsafe"

// prefetch asks the processor for some memory, and does not wait for it.
//
//go:noescape
func prefetch(p unsafe.Pointer, bytes uintptr)
