package p2p

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// TestBugALinkFallsBackWhenOnlyTheWayBackLosesDatagrams of package datagram, on real sockets.
// It depends on timing, so it tries many links at once.
func TestBugHistoryArrivesWhenOnlyTheWayBackLosesDatagrams(t *testing.T) {
	testmark.Long(t)
	const links, answers, patience = 20, 4, 30 * time.Second
	var wedged atomic.Int32
	var running sync.WaitGroup
	for range links {
		s := new(sieve)
		a := start(t, Config{NoTCP: true})
		b := start(t, Config{NoTCP: true, ListenUDP: func(at netip.AddrPort) (_ net.PacketConn, err error) {
			s.PacketConn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
			return s, err
		}})
		toB, toA := upgrade(a, b)
		goDirect(a, b, toB)
		running.Go(func() {
			s.oneIn.Store(1)
			for range answers {
				a.Call(func() { a.Send(toB, &note{stream: wire.Bulk, Data: make([]byte, 500_000)}) })
			}
			got := 0
			for began := time.Now(); got < answers && time.Since(began) < patience; time.Sleep(rand.N(20 * time.Millisecond)) {
				a.Call(func() { a.Send(toB, new(notice)) })
				b.Call(func() {
					for _, m := range b.notes {
						if m.stream == wire.Bulk {
							got++
						}
					}
					b.notes = nil
				})
			}
			b.Call(func() {
				if got < answers && b.open(toA) != nil {
					wedged.Add(1)
				}
			})
		})
	}
	running.Wait()
	if wedged.Load() > 0 {
		t.Errorf("%d of %d connections are open, and have not delivered their history in %v", wedged.Load(), links, patience)
	}
}
