package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// This is a scenario of lab/outside, and needs what that does.
func TestBugUploadsOutrunAStarvedCollector(t *testing.T) {
	testmark.KnownRace(t, "B976")
	dir := t.TempDir()
	program := filepath.Join(dir, "tessel")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/tessel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	out, err := exec.Command("timeout", "-k", "10", "120", "python3", "-B", "../lab/outside/check.py", program, "starved-collector", filepath.Join(dir, "run")).CombinedOutput()
	t.Logf("%v: %s", err, out)
	if strings.Contains(string(out), "VIOLATION P50 memory") {
		t.Error("the node went over its bound")
	}
}
