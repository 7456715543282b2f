package group

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// A full block takes so long at the least rate.
const slowestCopy = 39 * time.Millisecond

// stallingSocket holds up every tenth call.
type stallingSocket struct {
	udp.Socket
	stall time.Duration
	calls int
}

func (s *stallingSocket) Offer([]byte, int, *net.UDPAddr) bool {
	if s.calls++; s.calls%10 == 0 {
		time.Sleep(s.stall)
	}
	return true
}

// longestSends paces 50 full blocks of the peak to members at some rates, the nearest first. It returns the longest wait of each one's copies.
func longestSends(t *testing.T, stall time.Duration, rates ...int) []time.Duration {
	longest := make([]time.Duration, len(rates))
	testmark.OnFakeClock(t, func(t *testing.T) {
		b, entry := &bursts{pacer: newPacer(&stallingSocket{stall: stall}), receivers: map[string]*receiver{}}, make([]byte, chain.MaxPayloadBytes)
		for i, mbit := range rates {
			b.receivers[string(rune(i))] = &receiver{rate: rate{mbit: mbit}, distance: time.Duration(i) * time.Millisecond, at: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(i))}
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go b.run(ctx)
		var mu sync.Mutex
		var leaving sync.WaitGroup
		defer leaving.Wait()
		for range 50 {
			for i, mbit := range rates {
				next := b.newBurst(b.receivers[string(rune(i))], entry, mbit, forCommit)
				if !b.send(next) {
					t.Fatal("too many copies wait")
				}
				leaving.Go(func() {
					<-next.sent
					mu.Lock()
					defer mu.Unlock()
					longest[i] = max(longest[i], time.Since(next.madeAt))
				})
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	return longest
}

func TestCopiesDoNotQueueAtALeaderThatWaitsForItsProcessor(t *testing.T) {
	const stall = 5 * time.Millisecond // of every 11
	if took := longestSends(t, stall, leastMbit, leastMbit); took[0] > slowestCopy+2*stall || took[1] > 2*(slowestCopy+stall) {
		t.Error("copies have taken up to", took)
	}
}

func TestCopiesToFourMembersDoNotQueueAtTheLeastRate(t *testing.T) {
	if took := longestSends(t, 0, leastMbit, leastMbit, leastMbit, leastMbit); took[1] > slowestCopy+paceSlack || slices.Max(took) > 2*slowestCopy+paceSlack {
		t.Error("copies have taken up to", took)
	}
}

func TestASlowPathHoldsUpNoOtherAndIsNotOverrun(t *testing.T) {
	if took := longestSends(t, 0, leastMbit, 4*leastMbit); took[0] < slowestCopy-3*paceSlack || took[1] > slowestCopy/3+paceSlack {
		t.Error("copies have taken up to", took)
	}
}

func TestTheNearestMembersCopyOvertakesThoseOfEarlierBlocks(t *testing.T) {
	const stall = 10 * time.Millisecond // which leaves time for fewer than two copies of each block
	if took := longestSends(t, stall, leastMbit, leastMbit); took[0] > 2*slowestCopy || took[1] < 4*slowestCopy {
		t.Error("copies have taken up to", took)
	}
}
