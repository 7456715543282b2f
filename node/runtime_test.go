package node

import "testing"

func TestTheBudgetAndTheHeapFitInAContainer(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ asked, allowed, budget, heap int }{
		{0, 0, 1024, 1232}, {300, 0, 300, 508}, {0, 16000, 1024, 1232}, {0, 1500, 1000, 1200}, {0, 900, 500, 708}, {250, 400, 200, 320},
	} {
		cfg := Config{MemoryBytes: c.asked * mib}
		if heap := cfg.fitMemory(uint64(c.allowed * mib)); cfg.MemoryBytes/mib != c.budget || int(heap/mib) != c.heap {
			t.Errorf("%+v gives a budget of %d MiB and a heap of %d", c, cfg.MemoryBytes/mib, heap/mib)
		}
	}
}
