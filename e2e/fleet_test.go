package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// balancer is nginx or haproxy, run with the file in deploy/.
type balancer struct {
	*client.Client
	name             string
	answered, failed atomic.Int64
}

func startBalancer(t *testing.T, name string, nodes []place) *balancer {
	dir, front := t.TempDir(), newPlace(t, "")
	addresses := []string{"127.0.0.1:7380", front.rpc}
	for i, node := range nodes {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", 7401+i), node.rpc)
	}
	write := func(shipped, before, after string) string {
		text, err := os.ReadFile(filepath.Join("../deploy", shipped))
		check(t, err)
		path := filepath.Join(dir, shipped)
		check(t, os.WriteFile(path, []byte(before+strings.NewReplacer(addresses...).Replace(string(text))+after), 0o644))
		return path
	}
	if name == "haproxy" {
		testproc.Start(t, nil, name, "-db", "-n", "400", "-f", write("haproxy.cfg", "", ""))
	} else {
		main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			main += kind + "_temp_path " + dir + ";\n"
		}
		testproc.Start(t, nil, name, "-p", dir, "-e", "stderr", "-c", write("nginx.conf", main, "}"))
	}
	awaitStatus(t, front.Client, name, liveAt(1))
	return &balancer{Client: front.Client, name: name}
}

// load reads a key until ctx ends, and checks every answer.
func (b *balancer) load(ctx context.Context, t *testing.T, key, want []byte) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_, values, err := b.Get(ctx, api.Latest, key)
		if err == nil && bytes.Equal(values[0], want) {
			b.answered.Add(1)
		} else if ctx.Err() == nil && b.failed.Add(1) <= 3 {
			t.Errorf("through %s a call got %q, %v", b.name, values, err)
		}
	}
}

// readBlocks calls methods that a node answers in any state, often enough to come to each node.
func (b *balancer) readBlocks(t *testing.T, height uint64) {
	for range 12 {
		if h, err := b.Header(t.Context(), api.Latest); err != nil || h.Height < height {
			t.Fatalf("through %s the latest header is below block %d, or %v", b.name, height, err)
		}
	}
	for range 12 {
		if _, err := b.Block(t.Context(), api.AtHeight(height)); err != nil {
			t.Fatalf("through %s block %d is missing: %v", b.name, height, err)
		}
	}
}

func needBalancers(t *testing.T) {
	for _, needed := range []string{"nginx", "haproxy"} {
		if _, err := exec.LookPath(needed); err != nil {
			t.Skip(err)
		}
	}
}

func TestNoCallIsLostThroughABalancerWhileNodesAreRestartedAndReplaced(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	needBalancers(t)
	n := startDevnet(t, "--nodes", "1", "--history", "50", "--interval", "500ms", "--block-bytes", "5000")
	key, value := chain.Bytes("greeting"), chain.Bytes("hello")
	var put struct {
		Height uint64 `json:"height"`
	}
	check(t, n.sequencer.Call(t.Context(), "dev_put", map[string]chain.Bytes{"key": key, "value": value}, &put))
	nodes, running := []place{newPlace(t, n.Genesis), newPlace(t, n.Genesis), newPlace(t, n.Genesis)}, make([]*testproc.Process, 3)
	run := func(i int, more ...string) {
		running[i] = launch(t, append(nodes[i].args("--trusted-proxy", "127.0.0.0/8", "--drain", "5s"), more...)...)
	}
	for i, node := range nodes {
		run(i, "--bootstrap", n.Bootstrap[0])
		awaitStatus(t, node.Client, "the node", liveAt(put.Height))
	}

	balancers := []*balancer{startBalancer(t, "nginx", nodes), startBalancer(t, "haproxy", nodes)}
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for _, b := range balancers {
		for range 4 {
			callers.Go(func() { b.load(ctx, t, key, value) })
		}
	}
	serveAWhile := func() {
		for _, b := range balancers {
			enough := b.answered.Load() + 500
			await(t, "calls through "+b.name, func() bool { return b.answered.Load() >= enough })
			for range nodes {
				changes, err := b.Changes(t.Context(), api.Filter{Keys: []chain.Bytes{key}})
				check(t, err)
				changes.Close()
			}
		}
	}
	stopNode := func(i int) {
		if code := running[i].Stop(syscall.SIGTERM); code != 0 {
			t.Errorf("node %d exited with %d", i, code)
		}
	}

	for i, node := range nodes {
		stopNode(i)
		run(i, "--bootstrap", n.Bootstrap[0])
		awaitStatus(t, node.Client, "the restarted node", liveAt(put.Height))
	}

	// The replacement is empty, and stays so until the balancers have had time to send it calls.
	stopNode(0)
	check(t, os.RemoveAll(nodes[0].datadir))
	run(0)
	awaitStatus(t, nodes[0].Client, "the replacement", anyStatus)
	for _, b := range balancers {
		b.readBlocks(t, put.Height)
	}
	serveAWhile()
	admin := client.NewAdmin(filepath.Join(nodes[0].datadir, "admin.sock"))
	defer admin.Close()
	check(t, admin.Call(t.Context(), "admin_addPeer", map[string]string{"address": n.Bootstrap[0]}, nil))
	awaitStatus(t, nodes[0].Client, "the replacement to catch up", liveAt(put.Height))

	running[1].Stop(syscall.SIGKILL)
	serveAWhile()
	for _, b := range balancers {
		t.Logf("%s: %d calls were answered, and %d failed", b.name, b.answered.Load(), b.failed.Load())
	}
}

func TestADrainingNodeFailsReadyzAndGoesOnAnsweringUntilItIsToldAgain(t *testing.T) {
	testmark.Long(t)
	t.Parallel()
	n := startDevnet(t, "--nodes", "1", "--interval", "200ms", "--block-bytes", "5000")
	home := newPlace(t, n.Genesis)
	running := launch(t, home.args("--bootstrap", n.Bootstrap[0], "--drain", "1h")...)
	awaitStatus(t, home.Client, "the node", liveAt(1))
	check(t, running.Process.Signal(syscall.SIGTERM))
	await(t, "/readyz to fail", func() bool {
		reply, err := http.Get("http://" + home.rpc + "/readyz")
		check(t, err)
		defer reply.Body.Close()
		why, _ := io.ReadAll(reply.Body)
		return reply.StatusCode == http.StatusServiceUnavailable && bytes.Contains(why, []byte("draining"))
	})
	later := n.tip(t) + 3
	await(t, "an answer at a later block", func() bool {
		at, _, err := home.Get(t.Context(), api.Latest, []byte("key"))
		return err == nil && at.Height >= later
	})
	running.Stop(syscall.SIGTERM)
	if ended := running.ProcessState.Sys().(syscall.WaitStatus); ended.Signal() != syscall.SIGTERM {
		t.Errorf("after a second signal it ended with %s", running.ProcessState)
	}
}
