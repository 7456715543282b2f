//go:build !linux

package labnode

import "syscall"

// pin does nothing where a process cannot choose its cores.
func pin(index, cores int) {}

// diesWithParent has nothing to offer here, so the lab runs shipped nodes only on Linux.
func diesWithParent() *syscall.SysProcAttr { return nil }
