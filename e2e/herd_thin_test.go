package e2e

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/sync/serve"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// Each of the herd gets 64 kbit/s, as when all share an uplink of 4 Mbit/s. Their answers fill
// the half of the server's room in which they are held whole.
func TestAHerdThatSharesAThinUplinkIsNotDropped(t *testing.T) {
	testmark.Long(t)
	const herd, period = 60, 25 * time.Second
	usual := *herdRate
	*herdRate = 8000
	t.Cleanup(func() { *herdRate = usual })
	listen := func(subnet int) *p2p.Network {
		_, key, _ := ed25519.GenerateKey(nil)
		n, err := p2p.Listen(p2p.Config{
			Key: key, Listen: netip.AddrPortFrom(hostIn(100+subnet, 1), 0), Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
			NoUDP: true, Log: slog.New(slog.DiscardHandler),
		})
		check(t, err)
		t.Cleanup(n.Shutdown)
		return n
	}
	holder := &herdHolder{Network: listen(0)}
	holder.Start(func(env machine.Env) machine.Machine {
		holder.server = serve.New(env, holder, holder, serve.Config{})
		return holder
	})
	for i := range herd {
		member := &herdMember{holder: holder.Self(), blocks: new(atomic.Int32), Network: listen(1 + i)}
		member.holder.At = herdPath(t, hostIn(1+i, 0), holder.Self().At)
		member.Start(func(machine.Env) machine.Machine { return member })
		member.Call(member.dial)
	}
	time.Sleep(period)
	holder.Call(func() {
		if link := holder.Link(); link.BulkHeld < link.BulkLimit/2 {
			t.Errorf("answers hold only %d bytes of %d", link.BulkHeld, link.BulkLimit)
		}
		if served := holder.server.Counters().Answers; served < herd {
			t.Errorf("only %d answers were begun", served)
		}
		if len(holder.drops) > 0 {
			t.Errorf("honest peers were dropped %d times: %s", len(holder.drops), holder.drops[0])
		}
	})
}
