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

// The real server on the real transport, with a budget of 96 MiB. Each of the crowd takes 128 kbit/s,
// and so keeps its first answer for over a minute. Their answers are twice what the server has room for.
func TestASlowCrowdDoesNotKeepAServerFromAQuickPeer(t *testing.T) {
	testmark.Long(t)
	const crowd, blocks, blockTime = 100, 15, 2 * time.Second
	usual := *herdRate
	*herdRate = 16_000
	t.Cleanup(func() { *herdRate = usual })
	listen := func(subnet int, noUDP bool) *p2p.Network {
		_, key, _ := ed25519.GenerateKey(nil)
		n, err := p2p.Listen(p2p.Config{
			Key: key, Listen: netip.AddrPortFrom(hostIn(100+subnet, 1), 0), Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
			NoUDP: noUDP, Log: slog.New(slog.DiscardHandler),
		})
		check(t, err)
		t.Cleanup(n.Shutdown)
		return n
	}
	holder := &herdHolder{Network: listen(0, false)}
	holder.Start(func(env machine.Env) machine.Machine {
		holder.server = serve.New(env, holder, holder, serve.Config{})
		return holder
	})
	join := func(n *p2p.Network, at netip.AddrPort) *herdMember {
		member := &herdMember{holder: holder.Self(), blocks: new(atomic.Int32), Network: n}
		member.holder.At = at
		member.Start(func(machine.Env) machine.Machine { return member })
		member.Call(member.dial)
		return member
	}
	watch := func(most time.Duration, done func() bool) {
		over := false
		for began := time.Now(); !over && time.Since(began) < most; time.Sleep(20 * time.Millisecond) {
			holder.Call(func() {
				link := holder.Link()
				if link.BulkHeld > link.BulkLimit {
					t.Errorf("answers hold %d bytes of %d", link.BulkHeld, link.BulkLimit)
				}
				over = done() || t.Failed()
			})
		}
	}
	for i := range crowd {
		join(listen(1+i, true), herdPath(t, hostIn(1+i, 0), holder.Self().At))
	}
	watch(10*time.Second, func() bool { return holder.server.Counters().Answers >= crowd })

	overUDP, overTCP := join(listen(crowd+1, false), holder.Self().At), join(listen(crowd+2, true), holder.Self().At)
	least := func() int32 { return min(overUDP.blocks.Load(), overTCP.blocks.Load()) }
	began := time.Now()
	watch(blocks*blockTime*2/3, func() bool { return least() >= blocks })
	t.Logf("in %v the quick peers got %d and %d blocks", time.Since(began), overUDP.blocks.Load(), overTCP.blocks.Load())
	if least() < blocks {
		t.Errorf("one got %d blocks of %d at 1.5 times the chain's rate", least(), blocks)
	}
	holder.Call(func() {
		if len(holder.drops) > 0 {
			t.Errorf("peers were dropped %d times: %s", len(holder.drops), holder.drops[0])
		}
	})
}
