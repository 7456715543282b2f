package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

// A sequencer waits 10 s for its node to find a peer.
func TestARestartedNodeRejoinsItsOnlyPeerInTimeToSign(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	n := r.start(away, node.Config{Bootstrap: r.addressesOfNew(home)})
	cfg := r.peerConfig
	cfg.Listen = strings.Split(n.Addresses()[0], "/p2p/")[0]
	hasPeer := func() bool { return n.Status().Peers != api.PeerCounts{} }
	if !r.within(time.Minute, hasPeer) {
		t.Fatal("it has not joined")
	}
	time.Sleep(4 * time.Second)

	r.must(n.Close())
	n, err := node.Start(cfg)
	r.must(err)
	defer n.Close()
	if !r.within(10*time.Second, hasPeer) {
		t.Error("it has no peer 10 s after its restart, though its bootstrap is up")
	}
}
