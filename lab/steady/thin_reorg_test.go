package steady_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

// answersAmidAReorg is for how long the thin node was live at its old head after it had begun to refuse.
func answersAmidAReorg(t *testing.T, down scenario.Rate, blockedUDP float64, take uint64) (live time.Duration) {
	t.Helper()
	s := scenarioAt(t, "../../scenarios/stalls/reorg-on-a-thin-downlink.yaml")
	thin := &s.Nodes[len(s.Nodes)-1]
	thin.Links[0].Down, thin.BlockedUDP = down, blockedUDP
	run := simulateTake(t, s.Plan(1), take)
	onlyStalls(t, run)
	var began, last record.Step
	for _, step := range append(run.Nodes[len(run.Nodes)-1].Steps, record.Step{At: run.End}) {
		switch {
		case began.At == 0 && step.At > s.Events[0].At && step.State == record.Syncing:
			began = step
		case began.At > 0 && last.State == record.Live && last.Head == began.Head:
			live += step.At - last.At
		}
		last = step
	}
	if began.At == 0 {
		t.Fatal("it never began to refuse")
	}
	return live
}

func TestARefusalLastsWhileHonestPeersFillAThinDownlink(t *testing.T) {
	testmark.Slow(t)
	for _, down := range []scenario.Rate{100 * scenario.Kbit, 150 * scenario.Kbit, 250 * scenario.Kbit, 600 * scenario.Kbit, 1200 * scenario.Kbit} {
		for _, blockedUDP := range []float64{0, 1} {
			if live := answersAmidAReorg(t, down, blockedUDP, 0); live > 0 {
				t.Errorf("at %v, with blocked_udp %v, it answered from the old branch for %v", down, blockedUDP, live)
			}
		}
	}
}

func TestARefusalLastsOnAVeryThinDownlinkToo(t *testing.T) {
	testmark.KnownRace(t, "B5600")
	for take := range uint64(16) {
		if live := answersAmidAReorg(t, 64*scenario.Kbit, 1, take); live > 0 {
			t.Errorf("in take %d it answered from the old branch for %v", take, live)
		}
	}
}
