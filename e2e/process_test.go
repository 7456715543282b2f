// Package e2e tries the tessel program as a user would: real processes, sockets
// and disks, seen from outside.
package e2e

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

var history = flag.Uint64("history", 300, "how many blocks of history a new node catches up on")

// timeout is only there to end a test that has hung.
const timeout = 3 * time.Minute

var (
	program string
	given   = flag.String("program", os.Getenv("TESSEL_PROGRAM"), "test this build of tessel, such as an older commit's")
)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "tessel-e2e")
	if err != nil {
		panic(err)
	}
	program = filepath.Join(dir, "tessel")
	code := 1
	flag.Parse()
	if *given != "" {
		program = *given
		code = m.Run()
	} else if out, err := exec.Command("go", "build", "-o", program, "../cmd/tessel").CombinedOutput(); err != nil {
		fmt.Printf("building tessel: %v\n%s", err, out)
	} else {
		code = m.Run()
	}
	os.RemoveAll(dir)
	os.Exit(code)
}

func launch(t testing.TB, args ...string) *testproc.Process {
	t.Helper()
	return testproc.Start(t, nil, program, args...)
}

func tail(path string) []byte {
	text, _ := os.ReadFile(path)
	return text[max(0, len(text)-4000):]
}

// place is where a node of the test's own runs.
type place struct {
	*client.Client
	genesis, datadir, listen, rpc string
}

func newPlace(t testing.TB, genesis string) place {
	ip := testproc.RandomLoopback()
	rpc := fmt.Sprint(ip, ":", testport.Reserve(t))
	p := place{client.New(rpc), genesis, filepath.Join(t.TempDir(), "data"), "/ip4/" + ip + "/udp/0/quic-v1", rpc}
	t.Cleanup(p.Close)
	return p
}

func (p place) args(more ...string) []string {
	return append([]string{"node", "--genesis", p.genesis, "--datadir", p.datadir, "--listen", p.listen, "--rpc", p.rpc, "--allow-net", "127.0.0.0/8"}, more...)
}

func await(t testing.TB, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}

func awaitStatus(t testing.TB, c *client.Client, what string, condition func(api.Status) bool) (status api.Status) {
	t.Helper()
	met := false
	defer func() {
		if !met {
			t.Logf("the last status was %+v", status)
		}
	}()
	await(t, what, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var err error
		status, err = c.Status(ctx)
		return err == nil && condition(status)
	})
	met = true
	return status
}

func liveAt(height uint64) func(api.Status) bool {
	return func(s api.Status) bool { return s.State == api.Live && s.Head.Height >= height }
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
