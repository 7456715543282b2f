package node

import (
	"testing"
)

func TestTheBudgetAndTheHeapFitInAContainer(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ asked, allowed, budget, heap int }{
		{0, 0, 1024, 1232}, {300, 0, 300, 508}, {0, 16000, 1024, 1232}, {0, 1500, 1000, 1200}, {0, 900, 600, 720}, {250, 400, 144, 320},
		{0, 512, 256, 409}, {0, 200, 32, 160}, {0, 40, 26, 32}, {16000, 16000, 14720, 14928},
	} {
		cfg := Config{MemoryBytes: c.asked * mib}
		if heap := cfg.fitMemory(int64(c.allowed * mib)); cfg.MemoryBytes/mib != c.budget || int(heap/mib) != c.heap {
			t.Errorf("%+v gives a budget of %d MiB and a heap of %d", c, cfg.MemoryBytes/mib, heap/mib)
		}
	}
}

func TestThePageCacheIsWhatTheBudgetLeavesOfTheSystem(t *testing.T) {
	const mib = 1 << 20
	cfg := Config{MemoryBytes: 1024 * mib}
	for system, want := range map[int64]int64{0: 0, 800: 100, 1536: 512, 16384: 15360} {
		if got := cfg.pageCacheBytes(system * mib); got != want*mib {
			t.Errorf("a system of %d MiB leaves %d", system, got/mib)
		}
	}
}

func TestTheStatesOwnHeapEarnsNoRoomForGarbage(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		live                 bool
		heap, state, percent int
	}{
		{true, 0, 0, 200}, {true, 100, 0, 100}, {false, 400, 0, 50}, {false, 32, 0, 200}, {false, 4, 0, 400}, {true, 600, 500, 17}, {false, 600, 500, 11}, {true, 10000, 10020, 1},
	} {
		if got := gcPercentFor(c.live, int64(c.heap)*mib, int64(c.state)*mib); got != c.percent {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
