package node

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/ops/feed"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/internal/ops/rpc"
)

// budgetedBytes is what a node holds when its state, headers, blocks, peers and callers each have all that they may.
func budgetedBytes(cfg *Config) int {
	const (
		idleBytes = 32 << 20 // an allowance for a node that has none of these in use
		// These were measured on full blocks (B1760).
		segmentBytes, chunkBytes = 32 << 20, 16 << 20
		mostChunks               = 3 // that package serve cuts at once
	)
	serving := segmentBytes + min(cfg.servingCores()/2, mostChunks)*chunkBytes
	connections, calls := jsonrpc.Allowance(cfg.MemoryBytes)
	callers := (connections+rpc.MetricsConnections)*jsonrpc.ConnectionBytes + calls + rpc.MetricsBytes + rpc.BlockCacheBytes(cfg.MemoryBytes) + feed.UndoCacheBytes
	return idleBytes + cfg.stateBytes() + cfg.headerBytes() + cfg.payloadBytes() + cfg.connectionBytes() + callers + serving
}

// The limit on the heap is soft, so it holds only while all that is in use fits under it (B930).
func TestTheBudgetsTogetherFitUnderTheLimitOnTheHeap(t *testing.T) {
	for mib := 32; mib <= 64<<10; mib += 32 {
		cfg := Config{MemoryBytes: mib << 20, Cores: 64}
		if heap, sum := int(cfg.fitMemory(0)), budgetedBytes(&cfg); sum > heap {
			t.Fatalf("with %d MiB the budgets come to %d, and the heap may have %d", mib, sum>>20, heap>>20)
		}
	}
}

func wantBudgetsToFitInContainer(t *testing.T, mib int) {
	t.Helper()
	cfg := Config{Cores: 64}
	cfg.fitMemory(int64(mib) << 20)
	if sum := budgetedBytes(&cfg) + marginBytes - heapMarginBytes; sum > mib<<20 {
		t.Fatalf("in a container of %d MiB the budgets and the code come to %d", mib, sum>>20)
	}
}

// Half of a small container left too little for the least budgets of peers and callers (B967).
func TestTheBudgetsFitInEveryContainerThatANodeStartsIn(t *testing.T) {
	for mib := 288; mib <= 4<<10; mib++ {
		wantBudgetsToFitInContainer(t, mib)
	}
}

func TestAContainerTooSmallForTheLeastBudgetsIsRefused(t *testing.T) {
	for mib, refused := range map[int64]bool{0: false, 40: true, 256: true, 287: true, 288: false} {
		cfg := Config{DataDir: "data"}
		cfg.fitMemory(mib << 20)
		if err := cfg.Check(); (err != nil) != refused || refused && !strings.Contains(err.Error(), "use 288: raise its limit") {
			t.Errorf("with a limit of %d MiB: %v", mib, err)
		}
	}
}
