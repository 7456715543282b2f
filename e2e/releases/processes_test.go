package releases

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/testproc"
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

// member is a node that keeps its directory, address and settings from one version to the next.
type member struct {
	*client.Client
	*testproc.Process
	name, submit string
	data, flags  []string
}

func reservedAt(t *testing.T, ip string) string { return fmt.Sprint(ip, ":", testport.Reserve(t)) }

func newMember(t *testing.T, name, genesis string, flags ...string) *member {
	ip := testproc.RandomLoopback()
	listen, rpc := fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", ip, testport.Reserve(t)), reservedAt(t, ip)
	m := &member{Client: client.New(rpc), name: name, submit: reservedAt(t, ip), data: []string{"--genesis", genesis, "--datadir", t.TempDir()}}
	m.flags = append([]string{"--listen", listen, "--rpc", rpc, "--submit", m.submit, "--allow-net", "127.0.0.0/8"}, flags...)
	t.Cleanup(m.Close)
	return m
}

func (m *member) start(t *testing.T, v version, flags ...string) api.Status {
	t.Helper()
	m.Process = testproc.Start(t, nil, v.tessel, slices.Concat([]string{"node"}, m.data, m.flags, flags)...)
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

// end fails unless the exit is clean.
func end(p *testproc.Process, signal syscall.Signal) error {
	if p.Stop(signal) != 0 {
		return fmt.Errorf("%s ended with %s", p.Path, p.ProcessState)
	}
	return nil
}
