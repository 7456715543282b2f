package labnode

import (
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// pin confines the process to some cores, chosen by its index. GOMAXPROCS alone
// leaves out the time spent in system calls.
func pin(index, cores int) {
	var allowed, chosen unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	var ids []int
	for id := 0; len(ids) < allowed.Count(); id++ {
		if allowed.IsSet(id) {
			ids = append(ids, id)
		}
	}
	for i := range cores {
		chosen.Set(ids[(index*cores+i)%len(ids)])
	}
	for range 2 { // again, for a thread that was born meanwhile
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.SchedSetaffinity(id, &chosen) // it may have ended
			}
		}
	}
}

// diesWithParent keeps a child from outliving a parent that is killed.
func diesWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
