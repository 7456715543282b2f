package p2p

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// The host's services subscribe to its connections after the port has been taken.
func TestAPeerThatComesBeforeTheStartDoesNotHoldUpTheHost(t *testing.T) {
	for name, cfg := range map[string]Config{"QUIC": {}, "TCP": {NoUDP: true}} {
		t.Run(name, func(t *testing.T) {
			early := start(t, cfg)
			_, cfg.Key, _ = ed25519.GenerateKey(nil)
			cfg.Listen, cfg.Log = netip.MustParseAddrPort("127.0.0.1:0"), slog.New(slog.DiscardHandler)
			n := must(Listen(cfg))
			t.Cleanup(n.Shutdown)
			early.Call(func() { early.Dial(n.Self(), func(*machine.Peer, error) {}) })
			time.Sleep(500 * time.Millisecond) // for the handshake

			subscribed := make(chan struct{})
			go func() {
				n.host.Network().Notify(new(network.NotifyBundle))
				close(subscribed)
			}()
			select {
			case <-subscribed:
			case <-time.After(5 * time.Second):
				t.Fatal("a service cannot subscribe")
			}

			h := &host{Network: n, t: t, peers: map[wire.PeerID]*machine.Peer{}}
			n.Start(func(machine.Env) machine.Machine { return h })
			h.await("the early peer", func() bool { return h.peers[early.Self().ID] != nil })
		})
	}
}
