package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// The exit codes of docs/operating.md.
const (
	exitDiskFull  = 73
	exitDiskError = 74
	exitInUse     = 75
	exitSettings  = 78
)

func anyStatus(api.Status) bool { return true }

func said(p *testproc.Process, phrase string) bool {
	return strings.Contains(string(tail(p.Log)), phrase)
}

func TestAFailureToStartIsLoggedInTheChosenFormat(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
	file := filepath.Join(t.TempDir(), "tessel.toml")
	check(t, os.WriteFile(file, []byte(`log-format = "json"`), 0o644))
	for _, c := range []struct {
		variable, phrase string
		args             []string
	}{
		{"", "no-such-flag", []string{"--no-such-flag", "--log-format", "json"}},
		{"", "history", []string{"--history", "lots", "--log-format=json"}},
		{"TESSEL_LOG_FORMAT=json", "/no/such/file", []string{"--genesis", "/no/such/file"}},
		{"TESSEL_CONFIG=" + file, "no-such-flag", []string{"--no-such-flag"}},
		{"", "/p2p/", []string{"-c", file, "--bootstrap", "/ip4/127.0.0.1/udp/9/quic-v1"}},
	} {
		command := exec.CommandContext(t.Context(), program, home.args(c.args...)...)
		command.Env = append(withoutSettings(), c.variable)
		out, _ := command.CombinedOutput()
		var line struct {
			Level, Msg string
			ExitCode   int
		}
		err := json.Unmarshal(out, &line)
		if err != nil || line.Level != "ERROR" || !strings.Contains(line.Msg, c.phrase) || line.ExitCode != exitSettings {
			t.Errorf("%s %v said: %s", c.variable, c.args, out)
		}
	}
}

func TestAStateOfAnotherLaunchIsAWrongSetting(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
	other, err := statedb.Open(statedb.Options{FS: vfs.Default, Dir: filepath.Join(home.datadir, "state"), Genesis: chain.Ref{Hash: chain.Hash{1}}})
	check(t, err)
	check(t, other.Import(&proof.Chunk{Height: 1}))
	check(t, other.Close())
	refused(t, exitSettings, "another launch", home.args())
}

func TestANodeOutlivesAHangupAndSaysWhatToDoInstead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
	node := launch(t, home.args()...)
	awaitStatus(t, home.Client, "the node", anyStatus)
	check(t, node.Process.Signal(syscall.SIGHUP))
	await(t, "the log to answer the signal", func() bool { return said(node, "restart the node to change them") })
	awaitStatus(t, home.Client, "the node", anyStatus)
	if code := node.Stop(syscall.SIGTERM); code != 0 {
		t.Errorf("it exited with %d", code)
	}
}

func TestTheMetricsPortServesNothingElse(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	home := newPlace(t, writeGenesis(t, refchain.NewNetwork(1).Genesis))
	launch(t, home.args("--rpc", "off", "--metrics", home.rpc)...)
	statusOf := func(path string) int {
		response, err := http.Get("http://" + home.rpc + path)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	await(t, "the metrics", func() bool { return statusOf("/metrics") == http.StatusOK })
	if live, ready, page := statusOf("/livez"), statusOf("/readyz"), statusOf("/"); live != 200 || ready != 503 || page != 404 {
		t.Errorf("/livez gave %d, /readyz %d and the page %d", live, ready, page)
	}
	if _, err := home.Status(t.Context()); err == nil {
		t.Error("it answered a call")
	}
}

func TestAPeerCanBeBannedByTheIdInTheLogAndTheDoctorSaysSo(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	genesis := writeGenesis(t, refchain.NewNetwork(1).Genesis)
	home, away := newPlace(t, genesis), newPlace(t, genesis)
	node := launch(t, home.args("--log-level", "debug")...)
	address := awaitStatus(t, home.Client, "the node", anyStatus).Addresses[0]
	peer := launch(t, away.args("--bootstrap", address)...)
	awaitStatus(t, home.Client, "a peer", func(s api.Status) bool { return s.Peers != api.PeerCounts{} })
	peer.Stop(syscall.SIGTERM) // by the time that anyone reads a log, the peer has often left
	awaitStatus(t, home.Client, "the peer to leave", func(s api.Status) bool { return s.Peers == api.PeerCounts{} })
	log, err := os.ReadFile(node.Log)
	check(t, err)
	logged := regexp.MustCompile(` peer=(\S+)`).FindSubmatch(log)
	if logged == nil {
		t.Fatal("the log names no peer")
	}

	for _, step := range []struct{ line, want string }{
		{fmt.Sprintf("peers --datadir %s ban %s", home.datadir, logged[1]), "Banned until"},
		{"doctor --datadir " + home.datadir, "1 banned by the operator"},
		{"doctor --rpc " + home.rpc, "Banned peers: 1"},
		{fmt.Sprintf("peers --datadir %s unban %s", home.datadir, logged[1]), "lifted"},
		{"doctor --json --datadir " + home.datadir, `"banned": 0`},
	} {
		await(t, step.line+" to say "+step.want, func() bool {
			out, _ := exec.Command(program, strings.Fields(step.line)...).CombinedOutput()
			return strings.Contains(string(out), step.want)
		})
	}
}

// The disk is a tmpfs that only the node's own mount namespace sees.
func TestAFullDiskAndABadOneHaveExitCodesOfTheirOwn(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	disk := t.TempDir()
	onDisk := func(options string, command ...string) []string {
		return append([]string{"--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o ` + options + ` none "$0" && exec "$@"`, disk}, command...)
	}
	if out, err := exec.Command("unshare", onDisk("ro", "true")...).CombinedOutput(); err != nil {
		t.Skipf("this machine allows no private mounts: %v %s", err, out)
	}
	n := startDevnet(t, "--nodes", "1", "--history", "100")
	for _, c := range []struct {
		options, reason, wayOut string
		code                    int
	}{
		{"size=4k", "no space left on device", "Free some space", exitDiskFull}, // too small to start
		{"size=3m", "no space left on device", "Free some space", exitDiskFull}, // too small to catch up
		{"ro", "read-only file system", "Check the disk", exitDiskError},
	} {
		args := newPlace(t, n.Genesis).args("--datadir", disk, "--bootstrap", n.Bootstrap[0])
		node := testproc.Start(t, nil, "unshare", onDisk(c.options, append([]string{program}, args...)...)...)
		await(t, "the node to stop", func() bool { return said(node, "tessel: ") })
		<-node.Exited
		if code := node.ProcessState.ExitCode(); code != c.code || !said(node, c.reason) || !said(node, c.wayOut) {
			t.Errorf("on a disk with %s it exited with %d", c.options, code)
		}
	}
}

func TestADevnetStopsItsNodesWhenItsTerminalCloses(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("under nohup a devnet carries on")
	}
	n := startDevnet(t, "--nodes", "1")
	if code := n.process.Stop(syscall.SIGHUP); code != 0 {
		t.Errorf("it exited with %d", code)
	}
	if syscall.Kill(n.Nodes[0].PID, 0) == nil {
		t.Error("its node is still running")
	}
}

func TestANodeOnIPv6FollowsTheChain(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	probe, err := net.Listen("tcp", "[::1]:0")
	if err != nil {
		t.Skipf("this machine has no IPv6: %v", err)
	}
	probe.Close()
	keys := refchain.NewNetwork(1)
	genesis := writeGenesis(t, keys.Genesis)
	onIPv6 := []string{"--listen", "/ip6/::1/udp/0/quic-v1", "--allow-net", "::1/128"}
	first, second := newPlace(t, genesis), newPlace(t, genesis)
	launch(t, first.args(onIPv6...)...)
	address := awaitStatus(t, first.Client, "the first node", anyStatus).Addresses[0]
	launch(t, second.args(append(onIPv6, "--bootstrap", address)...)...)
	awaitStatus(t, second.Client, "the second node", anyStatus)

	tip, diff := keys.Genesis.Block().Header, chain.NewDiff(nil)
	awaitStatus(t, second.Client, "a block that proves it", func(s api.Status) bool {
		tip = first.seal(t, keys, seal.Draft{Parent: tip, Body: chain.NewBody(nil, diff), Diff: diff})
		return liveAt(1)(s)
	})
}
