package node

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

func TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead(t *testing.T) {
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
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	cfg.RPC = free.Addr().String()
	free.Close()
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
		reply.Body.Close()
		if reply.StatusCode != want {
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
