package p2p

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// stall begins a handshake from an address, and returns once the victim has
// answered or refused it. It goes no further until the test ends.
func stall(t *testing.T, victim *host, from net.IP) {
	at := victim.Self().At
	if victim.quic == nil {
		c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", at.String())
		if err != nil {
			t.Error(err)
			return
		}
		t.Cleanup(func() { c.Close() })
		c.Read(make([]byte, 1))
		return
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: from})
	if err != nil {
		t.Error(err)
		return
	}
	ctx, answered := context.WithCancel(t.Context())
	var dial sync.WaitGroup
	t.Cleanup(dial.Wait)
	dial.Go(func() {
		defer socket.Close()
		defer answered()
		quic.Dial(t.Context(), socket, net.UDPAddrFromAddrPort(at), &tls.Config{
			InsecureSkipVerify: true, NextProtos: []string{"libp2p"}, CurvePreferences: []tls.CurveID{tls.X25519},
			VerifyConnection: func(tls.ConnectionState) error {
				answered()
				<-t.Context().Done()
				return context.Canceled
			},
		}, nil)
	})
	<-ctx.Done()
}

func TestHundredsOfAddressesThatStallHandshakesDoNotShutOutANewcomer(t *testing.T) {
	testmark.Slow(t)
	overBoth(t, func(t *testing.T, cfg Config) {
		victim := start(t, cfg)
		var attack sync.WaitGroup
		for i := range 300 {
			attack.Go(func() { stall(t, victim, net.IPv4(127, 0, byte(1+i/250), byte(1+i%250))) })
			if i%16 == 0 {
				attack.Wait()
			}
		}
		attack.Wait()
		connect(start(t, cfg), victim)
	})
}

// besiege has each address take every place that it can, and hold it for a time.
// After half an hour it returns the share of the last ten minutes in which a newcomer got in.
func besiege(t *testing.T, addresses int, address func(int) netip.Addr, hold time.Duration, newcomer netip.Addr) (share float64) {
	synctest.Test(t, func(t *testing.T) {
		g, taken, tries := newGate(), places{}, 0.0
		for began := time.Now(); time.Since(began) < 30*time.Minute; {
			var leaves []func()
			for i := range 2 * addresses {
				if leave, ok := g.enter(address(i/2), true, &taken); ok {
					leaves = append(leaves, leave)
				}
			}
			if taken.open+taken.reserved > maxHandshakes {
				t.Fatalf("%+v are under way", taken)
			}
			if time.Since(began) > 20*time.Minute {
				newcomer, tries = newcomer.Next(), tries+1
				if leave, ok := g.enter(newcomer, true, &taken); ok {
					leave()
					share++
				}
				delete(g.sources, sourceOf(newcomer))
			}
			time.Sleep(hold)
			for _, leave := range leaves {
				leave()
			}
		}
		share /= tries
	})
	return share
}

func nthIPv4(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}) }

func TestASiegeOfTheGateLeavesNewcomersNearlyAllTheTime(t *testing.T) {
	testmark.Slow(t)
	// Finishing just before it would count as stalling must gain nothing.
	for _, hold := range []time.Duration{handshakeTimeout, 1900 * time.Millisecond} {
		if share := besiege(t, 1200, nthIPv4, hold, netip.MustParseAddr("10.9.0.0")); share < 0.95 {
			t.Errorf("1,200 addresses that hold for %v let newcomers in %.0f%% of the time", hold, 100*share)
		}
	}
}

func TestOneIPv6ProviderCannotTakeTheReserve(t *testing.T) {
	g, taken := newGate(), places{}
	for i := range 2 * maxHandshakes {
		g.enter(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, byte(i >> 8), byte(i)}), true, &taken)
	}
	if _, ok := g.enter(netip.MustParseAddr("3fff::1"), true, &taken); !ok {
		t.Errorf("it holds %+v", taken)
	}
}

func TestForgedAddressesCannotTakeTheReserve(t *testing.T) {
	g, taken := newGate(), places{}
	for i := range maxHandshakes {
		g.enter(nthIPv4(i), false, &taken)
	}
	if !g.mustVerify(&taken) {
		t.Error("a newcomer is not asked for the proof that would get it in")
	}
	if _, ok := g.enter(netip.MustParseAddr("10.9.0.1"), true, &taken); !ok {
		t.Errorf("they hold %+v", taken)
	}
}

// rush has some addresses shake hands as fast as they can for a minute, and counts how often they may.
func rush(t *testing.T, addresses int) (perSecond int) {
	synctest.Test(t, func(*testing.T) {
		g, taken := newGate(), places{}
		for range 6000 {
			for i := range addresses {
				if leave, ok := g.enter(nthIPv4(i), true, &taken); ok {
					perSecond++
					leave()
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	return perSecond / 60
}

func TestHandshakesAreRateLimitedForEachSource(t *testing.T) {
	if got := rush(t, 1); got < 20 || got > 21 {
		t.Errorf("%d a second", got)
	}
}

func TestSourcesThatKeepCallingShareOneRateLimit(t *testing.T) {
	if got := rush(t, 100); got > 300 {
		t.Errorf("%d a second", got)
	}
}

func TestTheGateRemembersBoundedlyAndForgets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, taken := newGate(), places{}
		call := func(i int) {
			if leave, ok := g.enter(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), true, &taken); ok {
				leave()
			}
		}
		for i := range maxSources + 100 {
			call(i)
		}
		most := len(g.sources)
		time.Sleep(time.Minute)
		call(0)
		if most > maxSources || len(g.sources) != 1 {
			t.Errorf("it knew %d sources, and a minute later %d", most, len(g.sources))
		}
	})
}

func TestACrowdedUplinkAnswersFewHandshakesAndNoneFromAnUnprovedAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, taken, next := newGate(), places{}, 0
		answered := func() (count int) {
			for range 100 {
				next++
				if leave, ok := g.enter(nthIPv4(next), true, &taken); ok {
					leave()
					count++
				}
				time.Sleep(100 * time.Millisecond)
			}
			return count
		}
		g.setRoom(tokenbucket.Limit{Rate: 1, Burst: 2})
		if count := answered(); count < 10 || count > 12 || !g.mustVerify(&taken) {
			t.Errorf("it answered %d in ten seconds; addresses must be proved: %v", count, g.mustVerify(&taken))
		}
		g.setRoom(tokenbucket.Limit{})
		if count := answered(); count != 100 {
			t.Errorf("with room again it answered %d", count)
		}
	})
}
