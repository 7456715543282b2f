package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

// shell runs command lines in a directory of its own, with no TESSEL_ variables.
type shell struct{ *testing.T }

func newShell(t *testing.T) shell {
	t.Chdir(t.TempDir())
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "TESSEL_") {
			t.Setenv(name, "")
		}
	}
	return shell{t}
}

// run returns the output, followed by any error.
func (s shell) run(line string) string {
	var out strings.Builder
	if err := program.Run(s.Context(), new(commands), strings.Fields(line), &out, &cli.LogWriter{Out: os.Stderr}); err != nil {
		out.WriteString("error: " + err.Error())
	}
	return out.String()
}

func (s shell) expect(line string, wants ...string) {
	s.Helper()
	got := s.run(line)
	for _, want := range wants {
		if !strings.Contains(got, want) {
			s.Errorf("tessel %s: no %q in:\n%s", line, want, got)
		}
	}
}

func (s shell) await(line, want string) {
	s.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(s.run(line), want); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("tessel %s: still no %q in:\n%s", line, want, s.run(line))
		}
	}
}

func (s shell) write(name, text string) {
	s.check(errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(text), 0o644)))
}

func (s shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// node runs one until the test ends, and returns its address.
func (s shell) node(datadir, flags string) string {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	s.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		line := "node --log-level error --rpc off --memory 64MiB --listen /ip4/127.0.0.1/udp/0/quic-v1 --allow-net 127.0.0.0/8 --datadir " + datadir + " " + flags
		if err := program.Run(ctx, new(commands), strings.Fields(line), nil, &cli.LogWriter{Out: os.Stderr}); err != nil {
			s.Error(err)
		}
	})
	s.await("status --datadir "+datadir, "address")
	status, err := client.NewAdmin(filepath.Join(datadir, "admin.sock")).Status(ctx)
	s.check(err)
	return status.Addresses[0]
}

func TestAFlagBeatsAVariableWhichBeatsTheFile(t *testing.T) {
	s := newShell(t)
	s.write("etc/tessel.toml", "genesis = 'g.json'\nhistory = 7\nmemory = '2GB'\nrpc = 'file:1'\nno-udp = true\nallow-net = ['10.0.0.0/8', '::1/128']\n")
	s.launchNetwork()
	s.check(os.Rename("genesis.json", "etc/g.json"))
	t.Setenv("TESSEL_CONFIG", "etc/tessel.toml")
	t.Setenv("TESSEL_MEMORY", "3GiB")
	t.Setenv("TESSEL_RPC", "variable:1")
	t.Setenv("TESSEL_SERVICE_HOST", "9")
	s.expect("config --rpc flag:1",
		`rpc = "flag:1"  # from --rpc`, `memory = "3GiB"  # from TESSEL_MEMORY`, `history = "7"  # from etc/tessel.toml`,
		"no-udp = true", `allow-net = ["10.0.0.0/8", "::1/128"]`, filepath.Join("etc", `g.json"`), `max-head-age = "1m0s"`+"\n", "TESSEL_SERVICE_HOST")
}

func TestWhatConfigPrintsIsASettingsFile(t *testing.T) {
	s := newShell(t)
	printed := s.run("config --history all --checkpoint 5:" + strings.Repeat("ab", 32) + " --upload-limit 1.5MB --bootstrap /dnsaddr/a,/dnsaddr/b --log-level warn")
	s.write("again.toml", printed)
	for line := range strings.Lines(printed) {
		setting, _, _ := strings.Cut(strings.TrimSpace(line), "  #")
		s.expect("config -c again.toml", setting)
	}
}

func TestBadSettingsGetOneClearError(t *testing.T) {
	s := newShell(t)
	s.write("typo.toml", "bootstraps = []")
	s.write("snake.toml", "allow_net = []")
	s.write("broken.toml", "\nrpc = ")
	s.write("list.toml", "rpc = ['a', 'b']")
	s.write("value.toml", "history = 'some'")
	for line, want := range map[string]string{
		"node -c typo.toml":             `typo.toml:1: unknown setting "bootstraps"`,
		"node -c broken.toml":           "broken.toml:2:",
		"node -c list.toml":             "rpc takes one value",
		"node -c value.toml":            `--history: "some" is neither all nor a number of blocks from 1 up (from value.toml:1)`,
		"node -c snake.toml":            `did you mean "allow-net"?`,
		"node --rpc-origin example.org": "such as https://",
		"node -c none.toml":             "no such file",
		"node":                          "--genesis",
		"node --genesis typo.toml":      "malformed genesis",
		"node --checkpoint 5":           "a colon",
		"node --history 0":              "from 1 up",
		"node --memory 512":             "at least 32MiB",
		"node --memory lots":            "such as 500MB",
		"node --allow-net 10.0.0.1":     "such as 10.0.0.0/8",
		"node --max-head-age 0s":        "above zero",
		"node --scan-time=-1s":          "negative",
		"devnet --nodes 0":              "--nodes",
		"devnet --block-bytes 2000000":  "--block-bytes",
	} {
		s.expect(line, "error: ", want)
	}
}

func TestAnOriginIsSpeltAsBrowsersSendIt(t *testing.T) {
	newShell(t).expect("config --rpc-origin https://App.example.org:443/,http://localhost:3000,*", `["https://app.example.org", "http://localhost:3000", "*"]`)
}

func TestADevnetLeavesOtherPeoplesFilesAlone(t *testing.T) {
	s := newShell(t)
	s.write("real/genesis.json", "precious")
	s.expect("devnet --dir real --fresh", "was not made by a devnet")
	if text, _ := os.ReadFile("real/genesis.json"); string(text) != "precious" {
		t.Error("the file was lost")
	}
}

func TestCompletionFollowsTheCommandLine(t *testing.T) {
	s := newShell(t)
	for typed, want := range map[string]string{
		"ge":                     "get\ngenesis\n",
		"node --allow":           "--allow-stale-start\n--allow-net\n",
		"node --log-format j":    "json\n",
		"node --genesis g":       "",
		"peers --datadir list b": "ban\n",
		"peers --json ban x --f": "--for\n",
	} {
		if got := s.run("completion bash -- " + typed); got != want {
			t.Errorf("%q completes to %q, want %q", typed, got, want)
		}
	}
}

func (s shell) launchNetwork() {
	public := strings.TrimSpace(s.run("keygen sequencer.key"))
	s.expect("keygen sequencer.key", "left alone")
	s.expect("keygen --show sequencer.key", public)
	s.run("keygen finality.key")
	s.write("genesis.json", s.run("genesis --chain-id 7 --sequencer "+public+" --finality finality.key"))
	s.write("other.json", s.run("genesis --chain-id 8 --sequencer sequencer.key --sequencer 100:finality.key --finality finality.key"))
}

// sealBlock writes hello=world by way of the node in a directory.
func (s shell) sealBlock(datadir string) (height uint64) {
	node := client.NewAdmin(filepath.Join(datadir, "admin.sock"))
	defer node.Close()
	key, err1 := seal.ReadKey("sequencer.key")
	head, err2 := node.Header(s.Context(), api.Latest)
	status, err3 := node.Status(s.Context())
	s.check(errors.Join(err1, err2, err3))
	diff := chain.NewDiff([]chain.Write{{Key: []byte("hello"), Value: []byte("world")}})
	block, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: head, Body: chain.NewBody(nil, diff), Diff: diff,
		StateRoot: proof.Root(map[string][]byte{"hello": []byte("world")}), Challenge: status.Challenge})
	s.check(err)
	s.check(block.SubmitTo(s.Context(), node))
	return block.Header.Height
}

func TestANetworkCanBeLaunchedFromNewKeysAndLookedAfter(t *testing.T) {
	testmark.Slow(t)
	s := newShell(t)
	s.launchNetwork()
	first := s.node("a", "--genesis genesis.json")
	s.expect("doctor --datadir a --json", `"no-bootstrap"`, `"healthy": false`)
	s.node("b", "--genesis genesis.json --max-head-age 1h --bootstrap "+first)
	s.await("peers --datadir b", shortID(first))
	s.expect("status --datadir b", "syncing", "waiting for a block signed since")
	var height uint64
	for ; height < 100 && !strings.Contains(s.run("status --datadir b"), "live at"); time.Sleep(100 * time.Millisecond) {
		height = s.sealBlock("a")
		s.await("status --datadir a", fmt.Sprint("live at block ", height))
	}
	s.await("status --datadir b", fmt.Sprint("live at block ", height))
	s.expect("get --datadir b --genesis genesis.json hello 0x00", `hello = 0x776f726c64 ("world")`, "0x00 is absent", fmt.Sprint("Proved against block ", height))
	s.expect("get --datadir b --genesis other.json hello", "does not verify")
	s.expect("doctor --datadir b --genesis other.json", "problem: The node's block 0", "error: ")

	s.expect("peers --datadir b ban "+shortID(first)+" --for 1h", "Banned")
	s.await("peers --datadir b", "No peers")
	s.await("peers --datadir b", shortID(first)+" is banned")
	s.await("doctor --datadir b", "1 banned by the operator")
	id, err := p2p.ParseID(first[strings.LastIndex(first, "/")+1:])
	s.check(err)
	s.expect("peers --datadir b unban "+id.String(), "lifted") // as the log names a peer
	s.expect("peers --datadir b add "+first, "Connecting")
	s.await("peers --datadir b", "pinned")
	s.expect("peers --datadir b remove "+first[strings.LastIndex(first, "/")+1:], "Removed")
	s.expect("peers --datadir b add /ip4/nonsense", "error: invalid parameters")

	s.node("c", "--genesis other.json --bootstrap "+first)
	s.await("doctor --datadir c --json", `"wrong-genesis"`)
}

func TestTheDoctorSaysWhatKeepsANodeFromStarting(t *testing.T) {
	s := newShell(t)
	squatter, err := net.ListenPacket("udp", "127.0.0.1:0")
	s.check(err)
	defer squatter.Close()
	_, port, _ := net.SplitHostPort(squatter.LocalAddr().String())
	s.expect("doctor --datadir . --genesis none.json --listen /ip4/127.0.0.1/udp/"+port+"/quic-v1",
		"No node answers", "Another program has UDP 127.0.0.1:"+port, "genesis cannot be used", "error: ")
}
