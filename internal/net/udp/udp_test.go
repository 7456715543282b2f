package udp

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/alarm"
)

func TestOnlyAThickFlowWaitsForATick(t *testing.T) {
	const start = time.Hour + readTick/10
	for name, c := range map[string]struct {
		packets int
		apart   time.Duration
		pauses  bool
	}{
		"a header":          {1, 0, false},
		"a trickle":         {100, 3 * readTick, false},
		"a block":           {100, readTick / 16, true},
		"a gigabit of them": {1000, readTick / 160, false},
	} {
		var m moderator
		now := start
		for range c.packets {
			now += c.apart
			m.received(now, 1)
		}
		if until := m.pauseUntil(now); (until != alarm.Never) != c.pauses || (c.pauses && until > now+readTick) {
			t.Errorf("%s: pauses until %v at %v", name, until, now)
		}
		if m.pauseUntil(now+2*readTick) != alarm.Never {
			t.Errorf("%s: still ticking after the flow has ended", name)
		}
	}
}

func testUDP(t *testing.T, ip string) Socket {
	s, err := Listen(&net.UDPAddr{IP: net.ParseIP(ip)})
	if err != nil {
		t.Skip(err) // no IPv6 here
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// A packet that came between a look at the socket and the wait for it would be
// left there, and this would hang.
func TestEveryPacketIsReadWithItsSenderHoweverTheyAreSpaced(t *testing.T) {
	for _, ip := range []string{"127.0.0.1", "::1"} {
		t.Run(ip, func(t *testing.T) {
			from, to := testUDP(t, ip), testUDP(t, ip)
			read := make(chan uint32, 16)
			go func() {
				defer close(read)
				for b := make([]byte, 16); ; {
					n, sender, err := to.ReadFrom(b)
					if err != nil || n != 4 || sender.String() != from.LocalAddr().String() {
						return
					}
					read <- binary.BigEndian.Uint32(b)
				}
			}()
			for round, sent := 0, uint32(0); round < 200; round++ {
				first := sent
				for ; sent <= first+uint32(round%13); sent++ {
					if _, err := from.WriteTo(binary.BigEndian.AppendUint32(nil, sent), to.LocalAddr()); err != nil {
						t.Fatal(err)
					}
				}
				for want := first; want < sent; want++ {
					if got, ok := <-read; !ok || got != want {
						t.Fatalf("read %d (%v) for packet %d", got, ok, want)
					}
				}
				time.Sleep(time.Duration(round%4) * readTick)
			}
			to.Close()
			<-read
		})
	}
}

func TestAReadEndsAtItsDeadline(t *testing.T) {
	s := testUDP(t, "127.0.0.1")
	_ = s.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, _, err := s.ReadFrom(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}

func TestARunOfPacketsIsReadOneByOneIntoAnyBatch(t *testing.T) {
	from, to := testUDP(t, "127.0.0.1"), testUDP(t, "127.0.0.1")
	const each = 100
	for round := range 20 {
		sent := make([]byte, 1+round*(each+7))
		for i := range sent {
			sent[i] = byte(round + i/each)
		}
		for range 1 + round%10 {
			from.Offer(sent, each, to.LocalAddr().(*net.UDPAddr))
		}
		want := slices.Repeat(slices.Collect(slices.Chunk(sent, each)), 1+round%10)
		for batch := newBatch()[:1+round%BatchPackets]; len(want) > 0; {
			n, err := to.ReadBatch(batch, 0)
			if err != nil {
				t.Fatal(err)
			}
			for i, m := range batch[:n] {
				if got := m.Buffers[0][:m.N]; !slices.Equal(got, want[i]) || m.Addr.String() != from.LocalAddr().String() {
					t.Fatalf("round %d: read %v from %v, and not %v", round, got, m.Addr, want[i])
				}
			}
			want = want[n:]
		}
	}
}
