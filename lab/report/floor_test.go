package report

import (
	"math"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
)

func TestTheReferenceNetworksFloorIsTheKnownOne(t *testing.T) {
	s, err := scenario.Parse([]byte("nodes: [{count: 4000}]"))
	if err != nil {
		t.Fatal(err)
	}
	run := tenBlocks()
	for i := range run.Blocks {
		run.Blocks[i].Bytes = 1 << 20
	}
	for _, placed := range s.Plan(1).Nodes {
		n := follower(run, 300*ms, 10)
		n.Region, n.Sequencer = s.Network.Regions[placed.Region].Name, placed.Group.Role == scenario.Sequencer
		n.UpMbit, n.DownMbit = placed.Link.Up.Mbit(), placed.Link.Down.Mbit()
	}
	floor := New(run, s).FloorMs
	if math.Round(float64(floor.P50)) != 129 || math.Round(float64(floor.P99)) != 275 {
		t.Errorf("the floor is %+v, want 129 and 275 ms", floor)
	}
}

// In each case blocks of 8 Mbit come every 2 s, and the node is 100 ms from the
// sequencer, or 30 ms through a third node.
func TestTheFloorIsTheFlightAndTheLongestQueue(t *testing.T) {
	type nodes struct{ publisher, via, far *record.Node }
	for name, c := range map[string]struct {
		change     func(nodes)
		bottleneck string
		floor, par float64 // of the far node's worst block
	}{
		"its downlink":           {func(n nodes) { n.far.DownMbit = 8 }, "0", 1100, 1280},
		"the sequencer's uplink": {func(n nodes) { n.publisher.UpMbit = 16 }, "0", 600, 655},
		"the mean uplink":        {func(n nodes) { n.publisher.UpMbit, n.via.UpMbit, n.far.UpMbit = 40, 4, 4 }, "0", 600, 655},
		"a bottleneck":           {func(nodes) {}, "20Mbit", 500, 530},
		"behind earlier blocks":  {func(n nodes) { n.far.DownMbit = 3.2 }, "0", 100 + 25_000 - 18_000, 30 + 31_250 - 18_000},
		"cross traffic, for 1 s": {func(n nodes) { n.far.NoteLink(4*time.Second, 800, 2); n.far.NoteLink(5*time.Second, 800, 800) }, "0", 1007.75, 1010.075},
		"no other dialable node": {func(n nodes) { n.via.NAT = true }, "0", 110, 112.5},
	} {
		run := tenBlocks()
		n := nodes{follower(run, 0, 10), follower(run, 0, 10), follower(run, 0, 10)}
		for i, node := range run.Nodes {
			node.Region, node.UpMbit, node.DownMbit = "abc"[i:i+1], 800, 800
		}
		n.publisher.Sequencer = true
		c.change(n)
		r := judge(t, run, `
network:
  regions:
    - {name: a, share: 1, rtt_ms: [2, 20, 200]}
    - {name: b, share: 1, rtt_ms: [90, 2, 40]}
    - {name: c, share: 1, rtt_ms: [90, 90, 2], bottleneck: `+c.bottleneck+"}")
		far := r.timeline.whole().only(func(l *life) bool { return l.Node == n.far }).figures()
		if !near(far.FloorMs.P99, c.floor) || !near(far.ParMs.P99, c.par) {
			t.Errorf("%s: floor %v and par %v, want %v and %v", name, far.FloorMs.P99, far.ParMs.P99, c.floor, c.par)
		}
	}
}
