package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/liveness"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
)

// dripped is a node on a wide link that follows a chain, with a block of some size every 2 s, if that is not zero. Other peers
// then announce a far heavier chain of full blocks, and each sends its answers at a rate. Until one ends, it could be junk.
type dripped struct {
	blockBytes, drippers int
	drip, down           scenario.Rate // the second is the node's link from then on
}

// refusal is for how long the node refuses queries before it first answers again, up to a limit.
func (c dripped) refusal(t *testing.T, limit time.Duration) (refused time.Duration) {
	w := newWorld(t, 2+c.drippers)
	first := w.grow(nil, 3, 900_000)
	honest, n := w.holder(tip(first)), w.add(model.Start{History: 1e6})
	n.dial(honest)
	w.reach(tip(first), time.Minute, n)
	n.host.SetLink(scenario.Link{Down: c.down, Up: 100e6})
	far, head := w.grow(w.grow(tip(first), 4, 900_000)[3].Header, 100, 100), tip(first)
	for range c.drippers {
		dripper := w.holder(tip(far))
		dripper.host.SetLink(scenario.Link{Down: 100e6, Up: c.drip})
		n.dial(dripper)
	}
	const step = 100 * time.Millisecond
	for passed := time.Duration(0); refused < limit && passed < 2*limit; passed += step {
		if c.blockBytes > 0 && passed%(2*time.Second) == 0 {
			next := w.grow(head, 1, c.blockBytes)
			head = tip(next)
			honest.publish(next, n) // which takes a step
		} else {
			w.run(step)
		}
		if n.stages.Status().Mode != stages.Live {
			refused += step
		} else if refused > 0 {
			break
		}
	}
	if refused == 0 {
		t.Fatal("it never refused")
	}
	return refused
}

func TestAnswersThatNeverEndDoNotProlongARefusalOnALinkThatShowsRoom(t *testing.T) {
	for _, c := range []dripped{
		{100_000, 1, 64 * scenario.Kbit, 100e6},
		{100_000, 8, 64 * scenario.Kbit, 100e6},
		{900_000, 3, 64 * scenario.Kbit, 10e6},
	} {
		if refused := c.refusal(t, time.Minute); refused > liveness.DataTimeout+time.Second {
			t.Errorf("with %+v it refused for %v", c, refused)
		}
	}
}

func TestAnswersThatNeverEndDoNotProlongARefusalOnAWideLinkThatIsIdle(t *testing.T) {
	testmark.KnownBug(t, "B5608")
	if refused := (dripped{0, 1, 64 * scenario.Kbit, 100e6}).refusal(t, time.Minute); refused > liveness.DataTimeout+time.Second {
		t.Errorf("it refused for %v", refused)
	}
}

func TestARefusalLastsOnALinkThatWasWideAndIsNowThin(t *testing.T) {
	for _, c := range []dripped{
		{0, 1, 100e6, 300 * scenario.Kbit},
		{1000, 3, 100e6, 300 * scenario.Kbit},
		{0, 3, 100e6, 100 * scenario.Kbit},
		{100_000, 1, 100e6, 100 * scenario.Kbit},
	} {
		if refused := c.refusal(t, time.Minute); refused < time.Minute {
			t.Errorf("with %+v it refused for only %v", c, refused)
		}
	}
}
