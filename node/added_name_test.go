package node

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/seams"
)

func TestANameThatTheOperatorAddsIsFollowedUntilItIsRemoved(t *testing.T) {
	// The first lookup is the system's. By the next, the name has moved.
	const moved = "127.24.0.2"
	there, cfg, dns := config(vfs.NewMem()), config(vfs.NewMem()), new(zone)
	dns.set("localhost", moved)
	there.Listen = "/ip4/" + moved + "/udp/0/quic-v1"
	cfg.AdminSocket, seams.Of(&cfg).Resolver = filepath.Join(t.TempDir(), "admin.sock"), dns
	address, n, admin := run(t, there).Addresses()[0], run(t, cfg), client.NewAdmin(cfg.AdminSocket)
	defer admin.Close()
	order := func(method, name, value string) {
		if err := admin.Call(t.Context(), method, map[string]string{name: value}, nil); err != nil {
			t.Fatal(err)
		}
	}
	order("admin_addPeer", "address", strings.Replace(address, "/ip4/"+moved, "/dns4/localhost", 1))
	await(t, "the peer", func() bool { return n.PeerCounts().Outbound == 1 })
	order("admin_removePeer", "id", filepath.Base(address))
	n.names.running.Wait()
}
