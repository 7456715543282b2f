package node

import (
	"math"
	"slices"
	"testing"

	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/sysres"
)

const gib = 1 << 30

// demandOf is that of a state of some size, which holds nothing yet.
func demandOf(bytes int64) statedb.Demand {
	return statedb.Demand{Needed: bytes / 50, Wanted: bytes / 22, State: bytes}
}

func growingMemory(read func() sysres.Reading) *stateMemory {
	cfg := seams.With(Config{MemoryBytes: DefaultMemoryBytes, mostBytes: math.MaxInt64}, seams.Seams{Memory: read})
	return &stateMemory{cfg: &cfg}
}

func TestTheDefaultBudgetFollowsTheStateWithinTheMachineAndItsCgroups(t *testing.T) {
	machine := func(limit int64) sysres.Pool { return sysres.Pool{Limit: limit * gib} }
	for name, c := range map[string]struct {
		reading      sysres.Reading
		state, share int64 // in GiB, and in MiB
		short        bool
	}{
		"a small state on a large machine":  {sysres.Reading{Machine: machine(512)}, 3, 500, false},
		"a large state on one":              {sysres.Reading{Machine: machine(512)}, 220, 10240, false},
		"a machine that is enough":          {sysres.Reading{Machine: machine(16)}, 400, 14580, false},
		"a container in a smaller one":      {sysres.Reading{Machine: machine(512), Groups: []sysres.Pool{machine(32), machine(4)}}, 400, 2292, true},
		"a machine that others have filled": {sysres.Reading{Machine: sysres.Pool{Limit: 16 * gib, Used: 15 * gib}}, 400, 500, true},
		"an unknown system":                 {sysres.Reading{}, 400, 500, true},
	} {
		m := growingMemory(func() sysres.Reading { return c.reading })
		if share := m.grant(demandOf(c.state * gib)); share>>20 != c.share || (m.shortage().Needed > 0) != c.short {
			t.Errorf("%s: the state gets %d MiB, and lacks %+v", name, share>>20, m.shortage())
		}
	}
}

func TestADefaultBudgetNeverGrowsIntoAContainersMargin(t *testing.T) {
	for limit := int64(288 << 20); limit < 4*gib; limit += 1 << 20 {
		m := growingMemory(func() sysres.Reading {
			return sysres.Reading{Machine: sysres.Pool{Limit: 64 * gib}, Groups: []sysres.Pool{{Limit: limit}}}
		})
		m.cfg.fitMemory(limit)
		if budget := m.besideTheState() + m.grant(demandOf(400*gib)); budget+marginBytes > limit {
			t.Fatalf("in %d MiB the budget grows to %d", limit>>20, budget>>20)
		}
	}
}

func TestAStateThatHasYetToLoadIsNotShortWhileThereIsRoomForIt(t *testing.T) {
	m := growingMemory(func() sysres.Reading { return sysres.Reading{Machine: sysres.Pool{Limit: 64 * gib, Used: 20 * gib}} })
	if demand := demandOf(400 * gib); m.grant(demand) >= demand.Needed || m.shortage().Needed > 0 {
		t.Errorf("it has %d bytes, and lacks %+v", m.granted, m.shortage())
	}
}

func TestTheBudgetsOfNodesThatShareAMachineFitInItAtEveryMomentAndEvenOut(t *testing.T) {
	const limit, otherBytes, besideTheState = 64 * gib, 10 * gib, 300 << 20
	held := []int64{0, gib, 2 * gib, 20 * gib}
	for range 1000 {
		pool := sysres.Pool{Limit: limit, Used: otherBytes}
		for _, state := range held {
			pool.Used += state + besideTheState
		}
		sum := int64(otherBytes)
		for i, state := range held {
			m := growingMemory(func() sysres.Reading { return sysres.Reading{Own: state + besideTheState, Machine: pool} })
			demand := demandOf(1000 * gib)
			demand.Held = state
			share := m.grant(demand)
			sum, held[i] = sum+m.besideTheState()+share, share/8*7
		}
		if sum+int64(len(held))*marginBytes > limit || sum < limit/2 {
			t.Fatalf("the budgets and the other programs come to %d MiB", sum>>20)
		}
	}
	if slices.Max(held) > slices.Min(held)*11/10 {
		t.Errorf("they end with %d", held)
	}
}

func TestTheMemoryThatAShortNodeNamesIsEnough(t *testing.T) {
	demand := demandOf(300 * gib)
	fixed := &stateMemory{cfg: &Config{MemoryBytes: 2 * gib}}
	if share := fixed.grant(demand); share != int64(fixed.cfg.stateBytes()) || !fixed.shortage().Fixed {
		t.Fatalf("a budget that was set gives the state %d bytes", share)
	}
	raised := &stateMemory{cfg: &Config{MemoryBytes: int(fixed.shortage().Needed)}}
	raised.cfg.fitMemory(fixed.shortage().Machine)

	reading := sysres.Reading{Machine: sysres.Pool{Limit: 2 * gib}}
	read := func() sysres.Reading { return reading }
	small, moved := growingMemory(read), growingMemory(read)
	small.grant(demand)
	reading.Machine.Limit = small.shortage().Machine

	for _, m := range []*stateMemory{raised, moved} {
		if share := m.grant(demand); share < demand.Needed || share > demand.Needed+2<<20 {
			t.Errorf("the state needs %d bytes, and gets %d", demand.Needed, share)
		}
	}
}

func TestANodeThatOnlyGOMEMLIMITKeepsShortNamesALimitThatIsEnough(t *testing.T) {
	demand := demandOf(300 * gib)
	m := growingMemory(func() sysres.Reading { return sysres.Reading{Machine: sysres.Pool{Limit: 512 * gib}} })
	m.cfg.mostBytes = 2 * gib
	m.grant(demand)
	limit := m.shortage().HeapLimit
	if m.cfg.mostBytes = limit - heapMarginBytes; m.grant(demand) != demand.Needed {
		t.Errorf("a limit of %d bytes leaves it %+v", limit, m.shortage())
	}
}
