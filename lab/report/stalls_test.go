package report

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

const second = time.Second

// stallsOf judges a run of a publisher and one node, whose par is 10 ms and a second for each 800 KB.
func stallsOf(t *testing.T, run *record.Run, observe func(*record.Node)) string {
	publisher, n := follower(run, 0, 10), follower(run, 0, 0)
	publisher.Sequencer, publisher.UpMbit, n.UpMbit, n.Steps = true, 1000, 1000, nil
	observe(n)
	s := judge(t, run, "").Stalls
	return fmt.Sprint(len(s.Late), len(s.SlowStarts), len(s.Refusing))
}

func TestABlockIsLateByTheNodesWorstParOfTheLastFiveSeconds(t *testing.T) {
	for _, c := range []struct {
		large int // the height of the one block that takes time
		lag   time.Duration
		want  string
	}{
		{10, 4510 * ms, "0 0 0"}, {10, 4520 * ms, "1 0 0"},
		{8, 4510 * ms, "0 0 0"},
		{7, 3010 * ms, "0 0 0"}, {7, 3020 * ms, "1 0 0"},
		{10, forever, "1 0 0"},
	} {
		run := tenBlocks()
		run.From = signing(10) // the blocks of the warm-up have a par too
		for i := range run.Blocks {
			run.Blocks[i].Bytes = 0
		}
		run.Blocks[c.large-1].Bytes = 800_000
		got := stallsOf(t, run, func(n *record.Node) {
			n.Observe(signing(9), record.Live, ref(0, 9))
			if c.lag != forever {
				n.Observe(signing(10)+c.lag, record.Live, ref(0, 10))
			}
		})
		if got != c.want {
			t.Errorf("with block %d large and a lag of %v: %s, want %s", c.large, c.lag, got, c.want)
		}
	}
}

func TestEachStartMustBeLiveInThirtySeconds(t *testing.T) {
	type step struct {
		at    time.Duration
		state record.State
	}
	for name, c := range map[string]struct {
		steps []step
		want  string
	}{
		"in time":          {[]step{{20, record.Syncing}, {50, record.Live}}, "0 0 0"},
		"too late":         {[]step{{20, record.Syncing}, {40, record.Unwinding}, {51, record.Live}}, "0 1 0"},
		"never":            {[]step{{20, record.Syncing}}, "0 1 0"},
		"near the end":     {[]step{{71, record.Syncing}}, "0 0 0"},
		"stopped first":    {[]step{{20, record.Syncing}, {40, record.Down}, {60, record.Syncing}, {80, record.Live}}, "0 0 0"},
		"its second start": {[]step{{20, record.Live}, {21, record.Down}, {22, record.Syncing}, {53, record.Down}}, "0 1 0"},
	} {
		run := tenBlocks()
		run.End = 100 * second
		got := stallsOf(t, run, func(n *record.Node) {
			for _, s := range c.steps {
				n.Observe(s.at*second, s.state, ref(0, 10))
			}
		})
		if got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestANodeMayRefuseOnlyWhileItLacksABlockThatIsOverSixSecondsOld(t *testing.T) {
	for _, c := range []struct {
		head int
		at   time.Duration
		want string
	}{{9, signing(10) + 6001*ms, "1 0 0"}, {9, signing(10) + 6000*ms, "1 0 1"}, {10, signing(10) + 7*second, "0 0 1"}} {
		got := stallsOf(t, tenBlocks(), func(n *record.Node) {
			n.Observe(signing(c.head), record.Live, ref(0, c.head))
			n.Observe(c.at, record.Syncing, ref(0, c.head))
			n.Observe(c.at+second, record.Live, ref(0, 10))
		})
		if got != c.want {
			t.Errorf("refusing at block %d from %v: %s, want %s", c.head, c.at, got, c.want)
		}
	}
}

func TestANodeMayRefuseInAReorgThatUndoesABlockOverSixSecondsOld(t *testing.T) {
	const reorgAt = 19 * second
	for _, c := range []struct {
		fork     int
		state    record.State
		at       time.Duration
		needless int
	}{
		{6, record.Syncing, reorgAt, 0},
		{6, record.Syncing, reorgAt - ms, 1},
		{7, record.Syncing, reorgAt, 1},
		{7, record.Unwinding, reorgAt, 1},
	} {
		run := tenBlocks()
		for h, parent := c.fork+1, ref(0, c.fork); h <= 11; h, parent = h+1, ref(1, h) {
			run.Blocks = append(run.Blocks, record.Block{Ref: ref(1, h), Parent: parent.Hash, Weight: uint64(h), SignedAt: reorgAt, Bulk: true})
		}
		n := follower(run, 100*ms, 10)
		n.Observe(c.at, c.state, ref(0, 10))
		n.Observe(reorgAt+second/2, record.Live, ref(1, 11))
		if got := judge(t, run, "").Stalls.Refusing; len(got) != c.needless {
			t.Errorf("%+v: %d nodes refuse without need", c, len(got))
		}
	}
}
