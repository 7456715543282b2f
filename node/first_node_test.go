package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/rpc"
)

func wantNotFirst(t *testing.T, n *Node, when string) {
	t.Helper()
	if s := n.Status(); !s.Isolated || !s.Settling {
		t.Errorf("%s it takes itself for the first: isolated %t, settling %t", when, s.Isolated, s.Settling)
	}
}

func TestANodeWhoseInboundPeersHaveGoneIsNotTheFirst(t *testing.T) {
	fs := vfs.NewCrashableMem()
	n := run(t, config(fs))
	cfg := config(vfs.NewMem())
	cfg.Pinned, cfg.Hidden = n.Addresses()[:1], true // so it leaves no address
	peer := run(t, cfg)
	await(t, "the peer", func() bool { return n.PeerCounts().Inbound == 1 })
	peer.Close()
	await(t, "its leaving", func() bool { return n.PeerCounts().Inbound == 0 })
	wantNotFirst(t, n, "once its peer has gone")
	if t.Failed() {
		return
	}
	await(t, "a disk that remembers the peer after a power cut", func() bool {
		again := run(t, config(fs.CrashClone(vfs.CrashCloneCfg{})))
		defer again.Close()
		return again.Status().Settling
	})
}

func TestANodeWithAnAddedPinThatItNeverReachedIsNotTheFirst(t *testing.T) {
	gone := run(t, config(vfs.NewMem()))
	address, err := p2p.ParseAddress(t.Context(), gone.Addresses()[0])
	if err != nil {
		t.Fatal(err)
	}
	gone.Close()
	fs := vfs.NewCrashableMem()
	n := run(t, config(fs))
	if err := n.orderPeers(func(peers rpc.Peers) error { return peers.Add(address) }); err != nil {
		t.Fatal(err)
	}
	wantNotFirst(t, n, "with the pin")
	wantNotFirst(t, run(t, config(fs.CrashClone(vfs.CrashCloneCfg{}))), "after a power cut")
}

func TestANodeStaysTheFirstAcrossARestartUnlessItsBookIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	cfg := config(fs)
	run(t, cfg).Close()
	n := run(t, cfg)
	if n.Status().Settling {
		t.Error("it waits for others, and has never known one")
	}
	n.Close()
	if err := (file{fs, cfg.DataDir, peersFile}).Save([]byte("damaged")); err != nil {
		t.Fatal(err)
	}
	wantNotFirst(t, run(t, cfg), "with a damaged book")
}
