package forward

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
)

func address(i int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 32)
}

// passes is 1 if a transaction is admitted, which then has its verdict at once.
func (q *quota) passes(now time.Time, caller, bytes int) int {
	done, err := q.admit(now, address(caller), bytes)
	if err != nil {
		return 0
	}
	done()
	return 1
}

// forTenSeconds adds up what a step returns in each millisecond.
func forTenSeconds(step func(now time.Time, ms int) int) (sum int) {
	start := time.Now()
	for ms := range 10_000 {
		sum += step(start.Add(time.Duration(ms)*time.Millisecond), ms)
	}
	return sum
}

func TestOneCallerIsHeldToItsRateBySize(t *testing.T) {
	for bytes, want := range map[int]int{100: 1200, api.MaxTransactionBytes: 1200/32 + 1} {
		var q quota
		got := forTenSeconds(func(now time.Time, _ int) int { return q.passes(now, 1, bytes) })
		if got < want-1 || got > want {
			t.Errorf("%d transactions of %d bytes passed, want %d", got, bytes, want)
		}
	}
}

func TestAnOperatorsRateSetsEachCallersShare(t *testing.T) {
	for rate, want := range map[int]int{100: 300, 5000: 6000} {
		q := quota{rate: rate}
		if got := forTenSeconds(func(now time.Time, _ int) int { return q.passes(now, 1, 100) }); got < want-1 || got > want {
			t.Errorf("at a rate of %d, %d transactions passed, want %d", rate, got, want)
		}
	}
}

func TestACrowdIsHeldToTheNodesRateAndLeavesRoomForALightCaller(t *testing.T) {
	var q quota
	got := forTenSeconds(func(now time.Time, ms int) (passed int) {
		for caller := range 30 {
			passed += q.passes(now, caller, 100)
		}
		if ms%500 == 0 && q.passes(now, 99, 100) == 0 {
			t.Errorf("the light caller was refused after %d ms", ms)
		}
		return passed
	})
	if got < 10_000 || got > 12_000 {
		t.Errorf("%d passed, want the node's rate and at most its burst", got)
	}
}

func TestCallersThatNeverReturnAreForgotten(t *testing.T) {
	var q quota
	forTenSeconds(func(now time.Time, ms int) int { return q.passes(now, 2*ms, 1) + q.passes(now, 2*ms+1, 1) })
	if len(q.callers) > 4000 {
		t.Errorf("%d callers are remembered", len(q.callers))
	}
}

func TestSlowVerdictsBoundWhatIsUnderWay(t *testing.T) {
	var q quota
	underWay := map[int]int{}
	total := forTenSeconds(func(now time.Time, ms int) int {
		if _, err := q.admit(now, address(ms/500), 1); err != nil {
			return 0
		}
		underWay[ms/500]++
		return 1
	})
	if total != maxUnderWay || underWay[0] != maxUnderWay/2 || underWay[1] != maxUnderWay/4 {
		t.Errorf("under way, by caller: %v", underWay)
	}
}

func TestThousandsOfAddressesLeaveLightCallersTheirShares(t *testing.T) {
	const lightCallers = 100 // each sends once in 10 s, which is below its share
	for _, crowd := range []int{1100, 5000} {
		var q quota
		start, passed, sent := time.Unix(1e9, 0), 0, 0
		for ms := range 40_000 {
			now := start.Add(time.Duration(ms) * time.Millisecond)
			for i := range 3 {
				q.passes(now, (3*ms+i)%crowd, 100)
			}
			if ms >= 10_000 && ms%100 == 0 {
				passed += q.passes(now, crowd+sent%lightCallers, 100)
				sent++
			}
		}
		// About one in fifty shares both of its slots in lastTurns with the larger crowd.
		if t.Logf("beside %d addresses, %d of %d passed", crowd, passed, sent); passed < sent*85/100 {
			t.Fail()
		}
	}
}
