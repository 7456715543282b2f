package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// afterMounting makes the arguments by which unshare runs the program, after a script that mounts something at $0.
func afterMounting(t *testing.T, script, at string, args ...string) []string {
	own := []string{"--map-root-user", "--mount"}
	if out, err := exec.Command("unshare", append(own, "mount", "-t", "tmpfs", "none", t.TempDir())...).CombinedOutput(); err != nil {
		t.Skipf("a mount namespace cannot be made here: %v %s", err, out)
	}
	return slices.Concat(own, []string{"sh", "-c", script + ` && exec "$@"`, at, program}, args)
}

func (p place) awaitFinding(t *testing.T, code string) (report api.Report, found api.Finding) {
	t.Helper()
	await(t, "the finding "+code, func() bool {
		report, _ = p.Report(t.Context()) // it may not listen yet
		return slices.ContainsFunc(report.Findings, func(f api.Finding) bool { found = f; return f.Code == code })
	})
	return report, found
}

func TestAFullVolumeUnderAPartOfTheDataDirectoryIsReported(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	const small = `mkdir -p "$0" && mount -t tmpfs -o size=200m none "$0"`
	for _, part := range []string{"state", "blocks"} {
		home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
		at, named := filepath.Join(home.datadir, part), "under "+part+"/ is all but full"
		said, _ := exec.Command("unshare", afterMounting(t, small, at, "doctor", "--datadir", home.datadir)...).CombinedOutput()
		if !strings.Contains(string(said), named) {
			t.Errorf("of a node that is down, doctor said: %s", said)
		}
		testproc.Start(t, nil, "unshare", afterMounting(t, small, at, home.args()...)...)
		if report, found := home.awaitFinding(t, "disk-full"); *report.DiskFreeBytes > 200<<20 || !strings.Contains(found.Summary, named) {
			t.Errorf("%d bytes are said to be free: %+v", *report.DiskFreeBytes, found)
		}
	}
}

func TestADirectoryThatIsMountedReadOnlyCanBeCheckedUnlessANodeRunsInIt(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
	expect := func(tool string, code int) {
		t.Helper()
		const readOnly = `mount --bind "$0" "$0" && mount -o remount,ro,bind "$0"`
		command := exec.Command("unshare", afterMounting(t, readOnly, home.datadir, "db", tool, "--genesis", home.genesis, "--datadir", home.datadir)...)
		if said, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != code {
			t.Errorf("db %s ended with %s, want %d: %s", tool, command.ProcessState, code, said)
		}
	}
	running := launch(t, home.args()...)
	awaitStatus(t, home.Client, "the node", anyStatus)
	expect("check", exitInUse)
	running.Stop(syscall.SIGTERM)
	expect("stats", 0)
	expect("check", 0)
	check(t, os.Remove(filepath.Join(home.datadir, "blocks", "LOCK"))) // as some backups do
	expect("check", 0)
}

func TestNodesThatShareAnIdentitySaySo(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	genesis := writeGenesis(t, refchain.NewNetwork(1).Genesis)
	peer, original, clone := newPlace(t, genesis), newPlace(t, genesis), newPlace(t, genesis)
	launch(t, peer.args()...)
	address := awaitStatus(t, peer.Client, "the peer", anyStatus).Addresses[0]
	first := launch(t, original.args()...)
	awaitStatus(t, original.Client, "the node", anyStatus)
	first.Stop(syscall.SIGTERM)
	check(t, os.CopyFS(clone.datadir, os.DirFS(original.datadir)))
	twins := []*testproc.Process{launch(t, original.args("--pin", address)...), launch(t, clone.args("--pin", address)...)}
	original.awaitFinding(t, "shared-identity")
	await(t, "both logs to say so", func() bool { return said(twins[0], "node.key") && said(twins[1], "node.key") })
}
