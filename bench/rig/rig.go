// Package rig has what the benchmarks share that run real nodes: their processes, and copies of their data.
package rig

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

// Child is a process that does not outlive this one.
func Child(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// CPU is all that a process has used, or zero if it has gone.
func CPU(pid int) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &t) // as clock_getcpuclockid(3) names it
	return time.Duration(t.Nano())
}

// PeakResidentBytes is the most memory that a process has had, or zero if it has gone.
func PeakResidentBytes(pid int) (bytes int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

var stateLogs = []string{".extents", ".values", ".history", ".pages", ".mirror"}

// CopyDir links the state's segments, which no later run writes to, and copies the rest.
func CopyDir(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o755)
		case slices.Contains(stateLogs, filepath.Ext(name)):
			return vfs.LinkOrCopy(vfs.Default, source, target)
		}
		return vfs.Copy(vfs.Default, source, target)
	})
}

// These are in a data directory that onenode can run on.
const PlanFile, GenesisFile = "plan.json", "genesis.json"

// Plan is what is needed to carry on the chain in a data directory, without a state.
type Plan struct {
	Workload refchain.Workload
	Roots    []chain.Hash // of the blocks that follow
	Losing   []chain.Hash // the roots of a branch that onenode knows how to make
}

// Generate makes a workload's next blocks, side by side.
func Generate(w *refchain.Workload, shape refchain.Shape, n int) ([]*chain.Body, []*chain.Diff) {
	bodies, diffs := make([]*chain.Body, n), make([]*chain.Diff, n)
	var wg sync.WaitGroup
	for i := range n {
		from := *w
		wg.Go(func() { bodies[i], diffs[i] = from.Next(shape) })
		w.Skip(shape)
	}
	wg.Wait()
	return bodies, diffs
}
