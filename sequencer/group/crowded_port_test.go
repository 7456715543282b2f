package group

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// holdSilently keeps so many connections to an address until the test ends, and sends nothing on them.
func holdSilently(t *testing.T, address string, connections int) {
	var dialled, ended sync.WaitGroup
	t.Cleanup(ended.Wait)
	dialled.Add(connections)
	for range connections {
		ended.Go(func() {
			dialer, tried := net.Dialer{Timeout: 10 * time.Second}, sync.OnceFunc(dialled.Done)
			for {
				conn, err := dialer.DialContext(t.Context(), "tcp", address)
				if tried(); err != nil {
					return
				}
				stop := context.AfterFunc(t.Context(), func() { conn.Close() })
				_, _ = io.Copy(io.Discard, conn) // until either end closes it
				stop()
				conn.Close()
			}
		})
	}
	dialled.Wait()
}

func TestSilentStrangersDoNotKeepMembersFromCallingEachOther(t *testing.T) {
	testmark.Long(t) // the strangers share the process, and dial thousands of times a second
	c := runningCluster(t, 3)
	from, to := c.machines[0], c.machines[1]
	c.eventually("a call succeeds in calm", func() bool {
		_, err := from.group().surveyor.call(t.Context(), to.Member, request{Op: opReport})
		return err == nil
	})
	holdSilently(t, to.Address, 5*maxInbound)
	ctx, began := testmark.Within(t, dialTimeout), time.Now()
	err := from.askForReport(ctx, to)
	// The other end gives a handshake as long, but by the wall clock, which only on a starved machine runs out first.
	for err != nil && ctx.Err() == nil && time.Since(began) >= dialTimeout {
		began = time.Now()
		err = from.askForReport(ctx, to)
	}
	if err != nil {
		t.Errorf("beside the strangers: %v", err)
	}
}

// askForReport is Group.call with no limit but the context's.
func (m *machine) askForReport(ctx context.Context, to *machine) error {
	l := m.group().links.calls
	raw, err := l.dialer.DialContext(ctx, "tcp", to.Address)
	if err != nil {
		return err
	}
	conn := tls.Client(raw, l.secure(func(id string, _ []*x509.Certificate) bool { return id == to.ID() }, l.protocols[0]))
	_, err = exchange(ctx, conn, request{Op: opReport, From: &m.Member})
	return err
}

func TestAFarMembersHandshakeOutlastsAFloodOfStrangers(t *testing.T) {
	host := func(n int) netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, 1, byte(n >> 8), byte(n)}), 32)
	}
	for name, c := range map[string]struct {
		first, hosts  int // of the strangers; the member is at 0
		greet, proven bool
	}{
		"silent at its own address":     {0, 1, false, true},
		"silent at many addresses":      {1, 5000, false, false},
		"greeting from a few addresses": {1, 20, true, false},
		"greeting from many addresses":  {1, 5000, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := &handshakes{proven: map[string]netip.Prefix{}}
			connect := func(from int, greet bool) *inbound {
				conn, _ := net.Pipe()
				in := &inbound{Conn: conn, from: host(from), greeted: greet}
				for h.admit(in) > 0 {
					time.Sleep(helloTime)
				}
				return in
			}
			if c.proven {
				h.end(connect(0, true), "member")
			}
			member, began := connect(0, true), time.Now()
			for i := range 4096 {
				connect(c.first+i%c.hosts, c.greet)
			}
			if kept := slices.Contains(h.pending, member); !kept || len(h.pending) > maxInbound || time.Since(began) > dialTimeout/2 {
				t.Errorf("%s: after %s, %d are open, and the member's: %t", name, time.Since(began), len(h.pending), kept)
			}
		})
	}
}
