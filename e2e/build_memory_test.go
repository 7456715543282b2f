package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestASnapshotIsBuiltWithinItsMemoryOnManyCores(t *testing.T) {
	testmark.Long(t)
	const limitKiB = 128 << 10
	highWater := regexp.MustCompile(`VmHWM:\s*(\d+)`)
	for valueBytes, count := range map[int]int{32: 1_500_000, 64 << 10: 3000} {
		var pairs []byte
		for i, value := 0, strings.Repeat("ab", valueBytes); i < count; i++ {
			pairs = fmt.Appendf(pairs, `{"key":"0x%064x","value":"0x%s"}`+"\n", i, value)
		}
		build := exec.CommandContext(t.Context(), program, "snapshot", "build", "--from", "-", "--out", filepath.Join(t.TempDir(), "state"), "--memory", "128MiB")
		build.Stdin, build.Env = bytes.NewReader(pairs), append(os.Environ(), "GOMAXPROCS=128")
		check(t, build.Start())
		peakKiB := 0
		for ; ; time.Sleep(10 * time.Millisecond) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", build.Process.Pid))
			found := highWater.FindSubmatch(status)
			if found == nil { // it has ended
				break
			}
			peakKiB, _ = strconv.Atoi(string(found[1]))
		}
		check(t, build.Wait())
		if t.Logf("values of %d bytes took %d KiB", valueBytes, peakKiB); peakKiB == 0 || peakKiB > limitKiB {
			t.Errorf("the limit is %d KiB", limitKiB)
		}
	}
}
