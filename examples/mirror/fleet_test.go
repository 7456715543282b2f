package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

const finalityLag = 20

// fleet is a devnet of three node processes behind nginx, set up as deploy/nginx.conf says.
type fleet struct {
	*testing.T
	dir       string
	sequencer *client.Client
	balancer  string
	nodes     []fleetNode
}

type fleetNode struct {
	RPC, Datadir string
	PID          int
	Command      []string
}

func (f *fleet) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fleet) await(what string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) || f.Failed() {
			f.Fatal("gave up waiting for " + what)
		}
	}
}

// launch starts a process that ends with the test.
func (f *fleet) launch(command ...string) (pid int) {
	return testproc.Start(f.T, nil, command[0], command[1:]...).Process.Pid
}

func startFleet(t *testing.T) *fleet {
	f := &fleet{T: t, dir: t.TempDir()}
	program := os.Getenv("TESSEL_PROGRAM")
	if program == "" {
		program = filepath.Join(f.dir, "tessel")
		build := exec.Command("go", "build", "-o", program, "./cmd/tessel")
		build.Dir, build.Stderr = "../..", os.Stderr
		f.check(build.Run())
	}
	f.launch(program, "devnet", "--dir", f.dir, "--nodes", "3", "--history", "20", "--interval", "200ms",
		"--block-bytes", "20000", "--finality-lag", fmt.Sprint(finalityLag))
	var devnet struct {
		Sequencer struct{ RPC string }
		Nodes     []fleetNode
	}
	f.await("the devnet", func() bool {
		text, err := os.ReadFile(filepath.Join(f.dir, "devnet.json"))
		return err == nil && json.Unmarshal(text, &devnet) == nil
	})
	f.sequencer, f.nodes = client.New(devnet.Sequencer.RPC), devnet.Nodes
	for i := range f.nodes {
		f.awaitLive(f.nodes[i].RPC)
	}
	f.startNginx()
	return f
}

func (f *fleet) startNginx() {
	f.balancer = testport.Address(f)
	site, err := os.ReadFile("../../deploy/nginx.conf")
	f.check(err)
	addresses := []string{"127.0.0.1:7380", f.balancer}
	for i, node := range f.nodes {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", 7401+i), strings.TrimPrefix(node.RPC, "http://"))
	}
	config := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off;\n"
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path " + f.dir + ";\n"
	}
	config += strings.NewReplacer(addresses...).Replace(string(site)) + "}\n"
	path := filepath.Join(f.dir, "nginx.conf")
	f.check(os.WriteFile(path, []byte(config), 0o644))
	f.launch("nginx", "-p", f.dir, "-c", path, "-e", filepath.Join(f.dir, "nginx.log"))
	f.awaitLive(f.balancer)
}

func (f *fleet) awaitLive(address string) {
	node := client.New(address)
	defer node.Close()
	f.await(address+" to be live", func() bool {
		status, err := node.Status(f.Context())
		return err == nil && status.State == api.Live
	})
}

func (f *fleet) signal(node int, signal syscall.Signal) {
	f.check(syscall.Kill(f.nodes[node].PID, signal))
}

func (f *fleet) kill(node int) {
	f.signal(node, syscall.SIGKILL)
	f.await("the node to end", func() bool { return syscall.Kill(f.nodes[node].PID, 0) != nil })
}

func (f *fleet) restart(node int) {
	f.nodes[node].PID = f.launch(f.nodes[node].Command...)
	f.awaitLive(f.nodes[node].RPC)
}

func (f *fleet) reorg(depth int) {
	f.check(f.sequencer.Call(f.Context(), "dev_reorg", map[string]int{"depth": depth}, nil))
}

func (f *fleet) tip() uint64 {
	status, err := f.sequencer.Status(f.Context())
	f.check(err)
	return status.Head.Height
}

func (f *fleet) awaitBlocks(blocks uint64) {
	height := f.tip() + blocks
	f.await("more blocks", func() bool { return f.tip() >= height })
}
