package node

import (
	"math"
	"strings"
	"testing"
)

func TestAMemoryBudgetFarBeyondTheMachineIsRefused(t *testing.T) {
	for _, bytes := range []int{1 << 50, 9e18, math.MaxInt} {
		c := Config{DataDir: "data", MemoryBytes: bytes}
		if err := c.Check(); err == nil || !strings.Contains(err.Error(), "memory budget") {
			t.Errorf("%d bytes: got %v", bytes, err)
		}
	}
	if err := (&Config{DataDir: "data", MemoryBytes: 2 * int(new(Config).systemBytes())}).Check(); err != nil {
		t.Errorf("twice the machine's memory: %v", err)
	}
}
