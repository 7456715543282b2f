package group

import (
	"net"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestTheRateFollowsAPathAndProbesItSeldom(t *testing.T) {
	r, now := rate{}, time.Now()
	for _, path := range []struct{ carries, want int }{{0, 0}, {1200, 1000}, {300, 250}, {100, 0}, {10_000, mostMbit}} {
		var probes, losses int
		for end := now.Add(10 * longestBackoff); now.Before(end); now = now.Add(surveyPeriod) {
			for ; r.mbit > path.carries; losses++ {
				if r.mbit > leastMbit {
					r.lost(now)
				} else {
					r.failed(now)
				}
			}
			if mbit := r.toProbe(now); mbit > 0 {
				probes++
				r.probed(now, mbit, mbit <= path.carries)
			}
		}
		if r.mbit != path.want || probes > 16 || losses > 2 {
			t.Errorf("on a path of %d Mbit/s the rate is %d, after %d probes and %d lost blocks", path.carries, r.mbit, probes, losses)
		}
	}
}

func TestAnIsolatedRepairKeepsTheRateAndASecondHalvesIt(t *testing.T) {
	r := rate{mbit: 700, clean: 20}
	for _, want := range []int{700, 350, leastMbit} {
		if r.lost(time.Now()); r.mbit != want {
			t.Errorf("the rate is %d, and not %d", r.mbit, want)
		}
	}
}

func TestAProbeThatALossHasOvertakenRaisesNoRate(t *testing.T) {
	r, now := rate{mbit: 1000}, time.Now()
	mbit := r.toProbe(now)
	r.lost(now)
	if r.probed(now.Add(time.Minute), mbit, true); r.mbit != 500 {
		t.Errorf("the rate is %d", r.mbit)
	}
}

func TestOnlyAParcelBeyondRepairEndsTheBurstsAndNotForLong(t *testing.T) {
	now := time.Now()
	r := rate{mbit: leastMbit, failedAt: now, backoff: longestBackoff}
	if r.lost(now); r.mbit != leastMbit {
		t.Errorf("after a repair the rate is %d", r.mbit)
	}
	if r.failed(now); r.mbit != 0 || r.toProbe(now.Add(surveyPeriod)) != leastMbit {
		t.Errorf("after a failure it is %+v", r)
	}
}

// lateAnswers is a path with a long queue.
type lateAnswers struct{ net.Conn }

func (l lateAnswers) Read(p []byte) (int, error) {
	defer time.Sleep(2 * maxQueueing) // afterwards, or it would overlap the member's own wait, which does not count
	return l.Conn.Read(p)
}

func TestAProbeFailsIfItIsLostOrLeavesAQueue(t *testing.T) {
	testmark.Slow(t)
	c, lossEvery := newBurstingCluster(t, 3, someLosses)
	from, to := c.machines[0], c.machines[1]
	from.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return lateAnswers{conn} }
	c.start(from, to)
	passes := func(roundTrip time.Duration) bool {
		r := receiver{at: to.group().bursts.socket.LocalAddr().(*net.UDPAddr).AddrPort(), key: to.group().inbox.key.Load().secret}
		return from.group().bursts.passes(to.Member, new(bursts).newBurst(&r, make([]byte, chain.MaxPayloadBytes/16), leastMbit, forProbe), roundTrip)
	}
	c.eventually("a probe passes on a long path", func() bool { return passes(time.Minute) })
	if passes(maxQueueing) {
		t.Error("it has passed behind a queue")
	}
	if lossEvery.Store(1); passes(time.Minute) {
		t.Error("it has passed though it was lost")
	}
}
