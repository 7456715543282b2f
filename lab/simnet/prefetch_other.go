//go:build !amd64

package simnet

import "unsafe"

func prefetch(unsafe.Pointer, uintptr) {}
