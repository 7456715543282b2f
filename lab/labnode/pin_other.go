//go:build !linux

package labnode

// pin does nothing where a process cannot choose its cores.
func pin(index, cores int) {}
