package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testproc"
)

// The state fills its share, and its chunks are cut far below the head (B1760).
func TestASmallNodeOnFullBlocksStaysWithinItsMemoryAmongHostilePeersAndCallers(t *testing.T) {
	testmark.Long(t)
	const memory, blocks, lasting = 32 << 20, 700, 25 * time.Second
	n := startDevnet(t, "--nodes", "1", "--history", fmt.Sprint(blocks), "--finality-lag", "600", "--interval", "2s", "--block-bytes", fmt.Sprint(chain.MaxPayloadBytes))
	awaitStatus(t, n.nodes[0], "the devnet", liveAt(blocks))
	monitoring := newPlace(t, n.Genesis).rpc // the besieged port may refuse a scrape, or cut it short
	v := n.newVictim(t, func(args ...string) *testproc.Process { return launch(t, args...) }, "--memory", fmt.Sprint(memory), "--metrics", monitoring)
	attackers := orders{v.address, v.network, v.rpc, everyThirdBlock(t, n.sequencer, blocks), "both"}.launch(t, lasting)
	resident := 0.0
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		resident = max(resident, metric(t, "http://"+monitoring, "process_resident_memory_bytes"))
	}
	if <-attackers.Exited; !attackers.ProcessState.Success() {
		t.Fatal("the attackers failed")
	}
	t.Logf("it took %.0f MiB", resident/(1<<20))
	const excessBytes = 40 << 20 // less than a node takes whose budgets leave out segments and chunks
	t.Run("near the bound", func(t *testing.T) {
		if resident > memory+marginBytes+excessBytes {
			t.Error("the node passed its bound by more than 40 MiB")
		}
	})
	t.Run("within the bound", func(t *testing.T) {
		testmark.KnownRace(t, "B1760")
		if resident > memory+marginBytes {
			t.Error("the node passed its budget by more than 256 MiB")
		}
	})
}
