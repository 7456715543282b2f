package releases

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testport"
)

// version is the paths of one version's programs.
type version struct{ tessel, sign string }

// released builds a release, unless build.sh has, into a folder of its name under TESSEL_RELEASED.
func released(t *testing.T, commit string) version {
	dir := filepath.Join(os.Getenv("TESSEL_RELEASED"), commit)
	if dir == commit {
		dir = t.TempDir()
		run(t, "./build.sh", commit, dir)
	}
	return version{filepath.Join(dir, "tessel"), filepath.Join(dir, "sign")}
}

// current builds this tree, but for a tessel that TESSEL_PROGRAM names.
func current(t *testing.T) version {
	dir := t.TempDir()
	run(t, "go", "build", "-o", dir, "./testdata/sign")
	if os.Getenv("TESSEL_PROGRAM") == "" {
		run(t, "go", "build", "-o", dir, "../../cmd/tessel")
	}
	return version{cmp.Or(os.Getenv("TESSEL_PROGRAM"), filepath.Join(dir, "tessel")), filepath.Join(dir, "sign")}
}

func run(t *testing.T, program string, args ...string) {
	t.Helper()
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %s: %v\n%s", program, args, err, out)
	}
}

// process is one run of a program.
type process struct {
	cmd *exec.Cmd
	log string
}

func launch(t *testing.T, name string, stdout io.Writer, program string, args ...string) process {
	log, err := os.CreateTemp(t.TempDir(), "log")
	check(t, err)
	defer log.Close()
	p := process{exec.Command(program, args...), log.Name()}
	p.cmd.Stdout, p.cmd.Stderr = stdout, log
	check(t, p.cmd.Start())
	t.Cleanup(func() {
		_ = p.stop(syscall.SIGKILL)
		if said := p.said(); t.Failed() {
			t.Logf("%s (%s) said:\n%s", name, program, said[max(0, len(said)-2000):])
		}
	})
	return p
}

func (p process) stop(signal syscall.Signal) error {
	_ = p.cmd.Process.Signal(signal)
	return p.cmd.Wait()
}

func (p process) said() string {
	text, _ := os.ReadFile(p.log)
	return string(text)
}

// member is a node that keeps its directory, address and settings from one version to the next.
type member struct {
	*client.Client
	process
	name, submit string
	data, flags  []string
}

func randomLoopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}

func reservedAt(t *testing.T, ip string) string { return fmt.Sprint(ip, ":", testport.Reserve(t)) }

func newMember(t *testing.T, name, genesis string, flags ...string) *member {
	ip := randomLoopback()
	listen, rpc := fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", ip, testport.Reserve(t)), reservedAt(t, ip)
	m := &member{Client: client.New(rpc), name: name, submit: reservedAt(t, ip), data: []string{"--genesis", genesis, "--datadir", t.TempDir()}}
	m.flags = append([]string{"--listen", listen, "--rpc", rpc, "--submit", m.submit, "--allow-net", "127.0.0.0/8"}, flags...)
	t.Cleanup(m.Close)
	return m
}

func (m *member) start(t *testing.T, v version, flags ...string) api.Status {
	t.Helper()
	m.process = launch(t, m.name, nil, v.tessel, slices.Concat([]string{"node"}, m.data, m.flags, flags)...)
	return m.await(t, func(api.Status) bool { return true })
}

func (m *member) await(t *testing.T, condition func(api.Status) bool) api.Status {
	t.Helper()
	var err error
	return awaitStatus(t, m.name, func() (s api.Status) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		s, err = m.Status(ctx)
		return s
	}, func(s api.Status) bool { return err == nil && condition(s) })
}
