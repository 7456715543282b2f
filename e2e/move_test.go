package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

func piped(t *testing.T, input []byte, args ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), program, args...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	out, err := command.Output()
	if err != nil {
		t.Fatalf("tessel %s: %v: %s", args, err, &stderr)
	}
	return string(out)
}

func expectToEndWith(t *testing.T, p *testproc.Process, words string) {
	t.Helper()
	select {
	case <-p.Exited:
	case <-time.After(timeout):
	}
	if code := p.Stop(syscall.SIGTERM); code == 0 || !bytes.Contains(tail(p.Log), []byte(words)) {
		t.Fatalf("it ended with %d, and should have said %q", code, words)
	}
}

// rangeFrom is where a request's range begins.
func rangeFrom(r *http.Request) (offset int) {
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &offset)
	return offset
}

func TestAChainMovesHereAndItsStateGoesInAndOut(t *testing.T) {
	testmark.Slow(t)
	const height = 9_000_000
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	state := map[string][]byte{}
	var pairs []byte
	for i := range 4000 { // enough for eight chunks or more
		key, value := fmt.Sprint("key", i), bytes.Repeat([]byte{byte(i)}, 1500)
		state[key], pairs = value, fmt.Appendf(pairs, `{"key": "0x%x", "value": "0x%x"}`+"\n", key, value)
	}
	piped(t, pairs, "snapshot", "build", "--from", "-", "--out", in("state"))
	piped(t, []byte(`{"key": "0x01", "value": "0x01"}`), "snapshot", "build", "--from", "-", "--out", in("other"))
	piped(t, nil, "keygen", in("key"))
	text := piped(t, nil, "genesis", "--chain-id", "7", "--sequencer", in("key"), "--finality", in("key"), "--height", fmt.Sprint(height), "--state", in("state"))
	check(t, os.WriteFile(in("genesis"), []byte(text), 0o644))
	genesis, err := chain.ParseGenesis([]byte(text))
	check(t, err)
	if genesis.Block0.StateRoot != proof.Root(state) {
		t.Fatal("the genesis has another root")
	}

	// Bad files stop the first node. It keeps what was sound, and gets only the rest from a URL.
	file, err := os.ReadFile(in("state"))
	check(t, err)
	harmed := bytes.Clone(file)
	harmed[len(file)*9/10]++
	check(t, os.WriteFile(in("harmed"), harmed, 0o644))
	check(t, os.WriteFile(in("cut"), file[:len(file)/2], 0o644))
	first := newPlace(t, in("genesis"))
	for _, bad := range [][2]string{{"other", "the genesis begins with"}, {"cut", "cut short"}, {"harmed", "it is damaged"}} {
		expectToEndWith(t, launch(t, first.args("--snapshot", in(bad[0]))...), bad[1])
	}
	var resumed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if from := rangeFrom(r); from > len(file)/2 && from < len(file)*9/10 {
			resumed.Store(true)
		}
		http.ServeFile(w, r, in("state"))
	}))
	defer server.Close()
	launch(t, first.args("--snapshot", server.URL, "--history", "all")...)
	address := awaitStatus(t, first.Client, "the first state", func(s api.Status) bool { return s.Head == genesis.First() }).Addresses[0]
	if !resumed.Load() {
		t.Error("the download did not resume")
	}
	early := newPlace(t, in("genesis"))
	stopped := launch(t, early.args("--bootstrap", address)...)
	awaitStatus(t, early.Client, "the first state from a peer", func(s api.Status) bool { return s.Head == genesis.First() })
	stopped.Stop(syscall.SIGTERM)

	key, err := seal.ReadKey(in("key"))
	check(t, err)
	own := client.NewAdmin(filepath.Join(first.datadir, "admin.sock"))
	defer own.Close()
	s, err := sequencer.Open(t.Context(), sequencer.Config{Genesis: genesis, Key: key, Node: own, Journal: in("journal"), AllowIsolated: true})
	check(t, err)
	defer s.Close()
	watcher := seal.Watcher{Network: genesis.Network(), Key: key, Settler: s, Dir: in("watcher")}
	step := func() {
		parent := s.Head().Ref()
		w := chain.Write{Key: fmt.Append(nil, "key", parent.Height%4000), Value: fmt.Append(nil, parent.Height)}
		block := s.Begin(t.Context(), time.Now())
		check(t, block.Append([]byte{1}, w))
		_, err := block.Seal(t.Context())
		check(t, err)
		check(t, watcher.Certify(t.Context(), own, parent))
		state[string(w.Key)] = w.Value
	}
	expectTheState := func(p place) api.Status {
		t.Helper()
		last := time.Now()
		awaitStatus(t, p.Client, "a node to be live", func(status api.Status) bool {
			if status.State != api.Live && time.Since(last) > 300*time.Millisecond {
				step()
				last = time.Now()
			}
			return status.State == api.Live
		})
		status := awaitStatus(t, p.Client, "the tip", liveAt(s.Head().Height))
		proved, err := client.Verifier{Client: p.Client, Genesis: genesis}.Get(t.Context(), api.Latest, []byte("key0"), []byte("key3999"))
		check(t, err)
		if proved.Header.StateRoot != proof.Root(state) || !bytes.Equal(proved.Values[0], state["key0"]) || !bytes.Equal(proved.Values[1], state["key3999"]) {
			t.Fatalf("block %s has another state", proved.Header.Ref())
		}
		return status
	}
	for range 80 { // further than a peer's state may be behind
		step()
	}
	expectTheState(first)

	// A node that has only the first state takes the blocks from a pipe.
	archive := newPlace(t, in("genesis"))
	stopped = launch(t, archive.args("--bootstrap", address, "--snapshot", in("state"), "--history", "all")...)
	if status := expectTheState(archive); status.Base != genesis.First() {
		t.Fatalf("an archive has skipped to block %s", status.Base)
	}
	stopped.Stop(syscall.SIGTERM)
	piped(t, nil, "db", "export", "--genesis", in("genesis"), "--datadir", archive.datadir, in("blocks"))
	blocks, err := os.ReadFile(in("blocks"))
	check(t, err)
	if said := piped(t, blocks, "db", "import", "--genesis", in("genesis"), "--datadir", early.datadir, "-"); !strings.Contains(said, s.Head().Ref().String()) {
		t.Fatal(said)
	}

	// With no peer, it repairs its state from the first one and its own blocks.
	lost, err := filepath.Glob(filepath.Join(archive.datadir, "state", "*.extents"))
	check(t, err)
	for _, path := range []string{lost[0], filepath.Join(archive.datadir, "peers"), filepath.Join(archive.datadir, "node.key")} {
		check(t, os.RemoveAll(path))
	}
	stopped = launch(t, archive.args("--snapshot", in("state"), "--history", "all")...)
	awaitStatus(t, archive.Client, "the repair", func(status api.Status) bool { return status.Head == s.Head().Ref() && status.Base == genesis.First() })
	stopped.Stop(syscall.SIGTERM)

	// A saved state starts a node, with its own checkpoint or with only the genesis.
	advice := regexp.MustCompile(`--snapshot \S+ --checkpoint \S+`)
	ofRunning := strings.Fields(advice.FindString(piped(t, nil, "snapshot", "save", "--datadir", first.datadir, in("running"))))
	ofStopped := strings.Fields(advice.FindString(piped(t, nil, "snapshot", "save", "--datadir", archive.datadir, in("stopped"))))
	step()
	step() // so that the peer's state is of a later block
	for i, advised := range [][]string{ofRunning, ofStopped} {
		args := advised[:4-2*i]
		p := newPlace(t, in("genesis"))
		node := launch(t, append(p.args("--bootstrap", address), args...)...)
		expectTheState(p)
		saved, _, _ := strings.Cut(advised[3], ":")
		if log, _ := os.ReadFile(node.Log); !bytes.Contains(log, []byte(`"fetching the state" at="`+saved)) {
			t.Fatalf("with %s it did not take the state of block %s", args, saved)
		}
		node.Stop(syscall.SIGKILL)
		launch(t, p.args("--bootstrap", address)...)
		expectTheState(p)
	}
}
