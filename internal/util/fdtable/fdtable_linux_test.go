package fdtable

import (
	"os"
	"strings"
	"testing"
)

func TestTheTableStaysGrownAndNothingIsLeftOpen(t *testing.T) {
	Grow(1024)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil || !strings.Contains(string(status), "FDSize:\t1024\n") {
		t.Errorf("the table has not grown: %s%v", status, err)
	}
	if _, err := os.Lstat("/proc/self/fd/1023"); err == nil {
		t.Error("its last descriptor is open")
	}
}
