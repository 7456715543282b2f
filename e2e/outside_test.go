package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// outsideNeeds is run in namespaces such as the outside check makes. It uses none of our code, so no bug of ours can cause a skip.
const outsideNeeds = `
import resource, socket, subprocess, sys
assert sys.version_info >= (3, 11), "Python is older than 3.11"
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
X25519PrivateKey.generate(), ChaCha20Poly1305(bytes(32))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["timeout", "600", "prlimit", "--nofile=2048", "true"], check=True)
socket.socket().bind(("127.7.0.1", 0))
assert resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= 4096, "fewer than 4,096 files may be open"
assert "VmHWM" in open("/proc/self/status").read(), "the system does not report a peak of memory"
`

var (
	peakLine = regexp.MustCompile(`(?m) peak \d+ MiB$`)
	// Other violations, such as a slow answer, depend on how busy the machine is, and are only logged.
	graveViolation = regexp.MustCompile(`VIOLATION (crash|down|stuck|wrong-).*`)
)

// exceedsMemoryBound runs a scenario of lab/outside that measures a node's peak after each of some loads.
// It skips on a machine that cannot run the check, and stops the test unless every load was measured.
func exceedsMemoryBound(t *testing.T, scenario string, loads int) bool {
	t.Helper()
	probe := []string{"--net", "--mount"}
	if os.Getuid() != 0 {
		probe = append(probe, "--map-root-user")
	}
	if out, err := exec.Command("unshare", append(probe, "python3", "-c", outsideNeeds)...).CombinedOutput(); err != nil {
		t.Skipf("this machine lacks what the outside check needs: %v: %s", err, out)
	}
	dir, err := os.MkdirTemp("", "outside") // t.TempDir may be too long for the nodes' sockets
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	program := filepath.Join(dir, "tessel")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/tessel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// Ten minutes is several times what either scenario takes on a busy machine.
	out, err := exec.Command("timeout", "-k", "10", "600", "python3", "-B", "../lab/outside/check.py", program, scenario, filepath.Join(dir, "run")).CombinedOutput()
	t.Logf("%v: %s", err, out)
	if violation := graveViolation.Find(out); violation != nil {
		t.Fatalf("%s", violation)
	}
	if measured := len(peakLine.FindAll(out, -1)); measured != loads {
		t.Fatalf("%s did not start, broke off or ran out of time: it measured %d loads of %d", scenario, measured, loads)
	}
	return strings.Contains(string(out), "VIOLATION P50 memory")
}
