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

// dripped is a node that has fetched some blocks of a size from an honest peer over a wide link. Other peers then
// announce a far heavier chain of full blocks, and each sends its answers at a rate. Until one ends, it could be junk.
type dripped struct {
	firstBytes, drippers int
	drip, down           scenario.Rate // the second is the node's link from then on
	chainGoesOn          bool
}

// refusal is for how long the node refuses queries before it first answers again, up to a minute.
func (c dripped) refusal(t *testing.T, seed uint64) (refused time.Duration) {
	const bystanders = 12
	w := newSeededWorld(t, 2+c.drippers+bystanders, seed)
	first := w.grow(nil, 3, c.firstBytes)
	honest, n := w.holder(tip(first)), w.add(model.Start{History: 1e6})
	n.dial(honest)
	w.reach(tip(first), time.Minute, n)
	for range bystanders {
		n.dial(w.holder(tip(first)))
	}
	w.run(time.Minute)
	n.host.SetLink(scenario.Link{Down: c.down, Up: 100e6})
	far, head := w.grow(tip(first), 100, 900_000), tip(first)
	for range c.drippers {
		dripper := w.holder(tip(far))
		dripper.host.SetLink(scenario.Link{Down: 100e6, Up: c.drip})
		n.dial(dripper)
	}
	const step = 100 * time.Millisecond
	for passed := time.Duration(0); passed < time.Minute; passed += step {
		if c.chainGoesOn && passed%(2*time.Second) == 0 {
			next := w.grow(head, 1, 1000)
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
		t.Fatalf("it refused for %v, and has %+v", refused, n.stages.Status().Saved)
	}
	return refused
}

func TestAnswersThatNeverEndDoNotProlongARefusalOnALinkThatHasRoom(t *testing.T) {
	for _, c := range []dripped{
		{900_000, 1, 64 * scenario.Kbit, 100e6, true},
		{900_000, 8, 64 * scenario.Kbit, 100e6, true},
		{900_000, 1, 64 * scenario.Kbit, 100e6, false},
	} {
		for seed := range uint64(8) {
			if refused := c.refusal(t, seed); refused > liveness.DataTimeout+time.Second {
				t.Errorf("with %+v it refused for %v", c, refused)
			}
		}
	}
}

func TestARefusalLastsOnALinkThatWasWideAndIsNowThin(t *testing.T) {
	for _, c := range []dripped{
		{900_000, 1, 100e6, 300 * scenario.Kbit, false},
		{900_000, 3, 100e6, 300 * scenario.Kbit, true},
		{900_000, 1, 100e6, 100 * scenario.Kbit, true},
		{900_000, 3, 100e6, 100 * scenario.Kbit, true},
		{900_000, 3, 100e6, 100 * scenario.Kbit, false},
	} {
		for seed := range uint64(8) {
			if refused := c.refusal(t, seed); refused < time.Minute-5*time.Second {
				t.Errorf("with %+v it refused for only %v", c, refused)
			}
		}
	}
}

func TestAnswersThatNeverEndDoNotProlongARefusalOnAWideLinkThatHasNeverBeenUsed(t *testing.T) {
	testmark.KnownBug(t, "B5608")
	if refused := (dripped{1000, 1, 64 * scenario.Kbit, 100e6, true}).refusal(t, 1); refused > liveness.DataTimeout+time.Second {
		t.Errorf("it refused for %v", refused)
	}
}
