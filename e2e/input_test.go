package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// refused runs the program, which must fail with one line that has the phrase.
func refused(t *testing.T, code int, phrase string, args []string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	command.Env = withoutSettings()
	out, _ := command.CombinedOutput()
	if text := strings.TrimSpace(string(out)); command.ProcessState.ExitCode() != code || strings.Contains(text, "\n") || !strings.Contains(text, phrase) {
		t.Errorf("wanted code %d and one line with %q from %v; it exited with %d and said:\n%s", code, phrase, args[len(args)-2:], command.ProcessState.ExitCode(), out)
	}
}

// withoutSettings is the environment without the tests' own variables, of which a node would warn as misspelt settings.
func withoutSettings() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "TESSEL_") })
}

func TestBadInputGetsOneClearErrorAndLosesNothing(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	keys := refchain.NewNetwork(1)
	home := newPlace(t, writeGenesis(t, keys.Genesis))
	running := launch(t, home.args()...)
	awaitStatus(t, home.Client, "the node", func(api.Status) bool { return true })
	diff := chain.NewDiff([]chain.Write{{Key: []byte("k"), Value: []byte("v")}})
	home.seal(t, keys, seal.Draft{
		Parent: keys.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(map[string][]byte{"k": []byte("v")}),
	})
	before := awaitStatus(t, home.Client, "a block", func(s api.Status) bool { return s.Head.Height == 1 })

	other := newPlace(t, home.genesis)
	// A lock that cannot be opened, as when it is another user's, is not one that another node holds.
	unopenable := t.TempDir()
	check(t, os.MkdirAll(filepath.Join(unopenable, "blocks", "LOCK"), 0o755))
	refused(t, 1, "opening the block store", other.args("--datadir", unopenable))
	refused(t, exitInUse, "locked", other.args("--datadir", home.datadir))
	for _, flag := range []string{"--rpc", "--submit", "--metrics"} {
		refused(t, exitInUse, "in use", other.args(flag, home.rpc))
	}
	refused(t, exitInUse, "in use", other.args("--listen", strings.Split(before.Addresses[0], "/p2p/")[0]))
	survivesBadRequests(t, home)
	if code := running.Stop(syscall.SIGTERM); code != 0 {
		t.Fatalf("it exited with %d", code)
	}

	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file")
		check(t, os.WriteFile(path, []byte(text), 0o644))
		return path
	}
	taken, err := net.Listen("tcp", testproc.RandomLoopback()+":0")
	check(t, err)
	defer taken.Close()
	ip, port, _ := net.SplitHostPort(taken.Addr().String())
	refused(t, exitInUse, "in use", home.args("--listen", "/ip4/"+ip+"/udp/"+port+"/quic-v1"))
	for _, c := range [][3]string{
		{"--genesis", writeGenesis(t, refchain.NewNetwork(2).Genesis), "chain"},
		{"--genesis", file(`{"chainId": 1`), "malformed genesis"},
		{"--genesis", file(`{"chainId": 1, "finalityKey": "0x00"}`), "finalityKey"},
		{"--genesis", "/no/such/file", "/no/such/file"},
		{"--datadir", file(""), "not a directory"},
		{"--listen", "127.0.0.1:9", "/ip4/"},
		{"--bootstrap", "/ip4/127.0.0.1/udp/9/quic-v1", "/p2p/"},
		{"--advertise", "nowhere", "advertise"},
		{"--asmap", "/no/such/file", "/no/such/file"},
		{"--max-peers", "1", "peers"},
		{"--rpc", "nowhere", "rpc"},
		{"--allow-net", "127.0.0.0/33", "allow-net"},
		{"--checkpoint", "12", "checkpoint"},
		{"--history", "lots", "history"},
		{"--no-such-flag", "1", "no-such-flag"},
	} {
		refused(t, exitSettings, c[2], home.args(c[0], c[1]))
	}

	launch(t, home.args()...)
	after := awaitStatus(t, home.Client, "the node", func(api.Status) bool { return true })
	identity := func(s api.Status) string { return strings.Split(s.Addresses[0], "/p2p/")[1] }
	if after.Head != before.Head || identity(after) != identity(before) {
		t.Fatalf("it was %+v, and is %+v", before, after)
	}
}

func survivesBadRequests(t *testing.T, p place) {
	call := func(method, params string) string {
		return `{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":` + params + `}`
	}
	for request, code := range map[string]string{
		`{"jsonrpc":`:                "-32700",
		`[]`:                         "-32600",
		call("tessel_nothing", `{}`): "-32601",
		call("tessel_getState", `{"keys":["zz"]}`):               "-32602",
		call("tessel_getHeader", `{"block":-1}`):                 "-32602",
		call("tessel_getHeader", `{"block":99}`):                 "-32002",
		call("tessel_submitBlock", `{"block":"0x00"}`):           "-32601",
		call("tessel_submitCertificate", `{"certificate":"0x"}`): "-32601",
	} {
		response, err := http.Post("http://"+p.rpc, "application/json", strings.NewReader(request))
		check(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(body), `"code":`+code) {
			t.Errorf("%s got %s", request, body)
		}
	}
}
