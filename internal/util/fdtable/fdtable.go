// Package fdtable sizes the kernel's table of a process's descriptors.
package fdtable

import "golang.org/x/sys/unix"

// Grow makes room for so many, if the process may have them. Linux otherwise doubles the table
// as it fills, and each time holds up every thread that opens or accepts for tens of milliseconds.
func Grow(count int) {
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count-1); err == nil {
		unix.Close(last)
	}
}
