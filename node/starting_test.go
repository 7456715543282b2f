package node

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/unixsock"
)

func TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	opening, opened := make(chan struct{}), make(chan struct{})
	reached := sync.OnceFunc(func() { close(opening) })
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, BlocksDir) {
			reached()
			<-opened
		}
		return nil
	})))
	cfg.RPC = testport.Address(t)
	started := make(chan error)
	var n *Node
	go func() {
		var err error
		n, err = Start(cfg)
		started <- err
	}()
	<-opening
	probe := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for path, want := range map[string]int{"/livez": 200, "/readyz": 503, "/metrics": 200} {
		reply, err := probe.Get("http://" + cfg.RPC + path)
		if err != nil {
			t.Error(err)
			continue
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if reply.StatusCode != want || (path == "/metrics" && !strings.Contains(string(body), `tessel_finding{code="not-ready"`)) {
			t.Errorf("%s: %s", path, reply.Status)
		}
	}
	caller := client.New(cfg.RPC)
	defer caller.Close()
	if status, err := caller.Status(t.Context()); !errors.Is(err, api.ErrNotLive) {
		t.Errorf("its status is %+v, %v", status, err)
	}

	close(opened)
	if _, err := caller.Status(t.Context()); err != nil {
		t.Errorf("a call that came just before the node had started: %v", err)
	}
	if err := <-started; err != nil {
		t.Fatal(err)
	}
	n.Close()
}

func TestANodeOnAMachineWithoutAddressesStillHasOne(t *testing.T) {
	linkLocal := &net.IPNet{IP: net.ParseIP("fe80::1"), Mask: net.CIDRMask(64, 128)}
	for _, own := range [][]net.Addr{nil, {linkLocal}} {
		if got := spellOut(netip.MustParseAddrPort("0.0.0.0:7340"), own); len(got) != 1 {
			t.Errorf("with %v it has %v", own, got)
		}
	}
}

type unreadableStore struct{ storage.Store }

func (unreadableStore) Diff(chain.Ref) (*chain.Diff, error) { return nil, syscall.EIO }

// slowEnv lets other goroutines run in the middle of a turn.
type slowEnv struct{ machine.Env }

func (e slowEnv) After(d time.Duration, f func()) machine.Timer {
	time.Sleep(10 * time.Millisecond)
	return e.Env.After(d, f)
}

// A node that went on to let calls through would report a lower head than it had before.
func TestAStartWhoseReplayFailsIsAnError(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	first := run(t, config(disk))
	newOutsideChain(t, first).growTo(3)
	first.Close()
	if err := disk.RemoveAll("/var/tessel/state"); err != nil {
		t.Fatal(err)
	}
	cfg := config(disk)
	seams.Of(&cfg).Policies = func(c *core.Config, _ *p2p.Network) { c.Store = unreadableStore{c.Store} }
	seams.Of(&cfg).Machine = func(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
		return honest(slowEnv{env})
	}
	n, err := Start(cfg)
	if err == nil {
		t.Errorf("it started, with the head %v", n.Status().Head)
		n.Close()
	} else if !errors.Is(err, syscall.EIO) {
		t.Error(err)
	}
}

// Each needs the lock and the port, so neither may get one while the other has the other.
func TestOfTwoNodesThatStartTogetherWithTheSameSettingsOneRuns(t *testing.T) {
	t.Parallel()
	for range 20 {
		dir, rpc := t.TempDir(), testport.Address(t)
		var nodes [2]*Node
		var errs [2]error
		var both sync.WaitGroup
		for i := range nodes {
			cfg := config(vfs.Default)
			cfg.DataDir, cfg.RPC = dir, rpc
			both.Go(func() { nodes[i], errs[i] = Start(cfg) })
		}
		both.Wait()
		running := cmp.Or(nodes[:]...)
		if running == nil {
			t.Fatal(errs)
		}
		running.Close()
		if !errors.Is(errors.Join(errs[:]...), blockstore.ErrLocked) {
			t.Fatal(errs)
		}
	}
}

// As when a twin, which is about to fail for want of the lock, has been first at the port.
func TestANodeThatHasItsLockWaitsAMomentForItsPort(t *testing.T) {
	t.Parallel()
	twin, err := net.Listen("tcp", testport.Address(t))
	if err != nil {
		t.Fatal(err)
	}
	defer twin.Close()
	cfg := config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock {
			time.AfterFunc(100*time.Millisecond, func() { twin.Close() })
		}
		return nil
	})))
	cfg.RPC = twin.Addr().String()
	caller := client.New(run(t, cfg).RPCURL())
	defer caller.Close()
	if _, err := caller.Status(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestTheAdminSocketIsThereWhileTheNodeRecovers(t *testing.T) {
	cfg := config(vfs.NewMem())
	cfg.AdminSocket = filepath.Join(t.TempDir(), "admin.sock")
	seams.Of(&cfg).Policies = func(*core.Config, *p2p.Network) {
		if conn, err := unixsock.Dial(t.Context(), cfg.AdminSocket); err != nil {
			t.Error(err)
		} else {
			conn.Close()
		}
	}
	admin := client.NewAdmin(run(t, cfg).cfg.AdminSocket)
	defer admin.Close()
	if _, err := admin.Status(t.Context()); err != nil {
		t.Error(err)
	}
}
