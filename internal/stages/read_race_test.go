package stages_test

// In these tests a peer's read finds no payload, and a commit comes before the stages hear of that.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// askForPayload queues a peer's read, and holds it up. It returns the read's own work.
func (n *node) askForPayload(b *block) (read func()) {
	n.stuck[machine.Read] = true
	n.ReadPayloads([]wire.Want{{Block: b.ref(), Body: true, Diff: true}}, wire.MaxAnswerBytes, func([]*chain.Body, []*chain.Diff) {})
	j := n.queues[machine.Read][len(n.queues[machine.Read])-1]
	read, j.run = j.run, nil
	return read
}

func (n *node) wantReportsOfDamage(count uint64) {
	n.t.Helper()
	n.stuck[machine.Read] = false
	n.pass(time.Second)
	if s := n.Status(); s.Counters.Damaged != count || len(s.Gaps) > 0 || len(n.needs()) > 0 {
		n.t.Errorf("it has made %d reports, has the gaps %v, and wants %v:\n%s", s.Counters.Damaged, s.Gaps, n.needs(), &n.log)
	}
}

func TestABlockThatArrivesDuringAPeersReadIsNotTakenForLost(t *testing.T) {
	for name, final := range map[string]bool{"it is the head": false, "it has become final": true} {
		t.Run(name, func(t *testing.T) {
			w, n, tip := following(t, 5)
			next := w.grow(tip, 1)
			read := n.askForPayload(next)
			n.OfferHeaders(next.Header)
			n.pass(time.Second)
			read()
			n.push(next)
			if final {
				n.certify(next)
			}
			n.wantReportsOfDamage(0)
		})
	}
}

func TestABlockThatIsRepairedDuringAPeersReadIsNotTakenForLostAgain(t *testing.T) {
	_, n, tip := following(t, 10)
	n.certify(tip.at(8))
	lost := tip.at(3)
	n.spoil("blocks", lost.Diff.Bytes())
	n.askForPayload(lost)()
	n.stuck[machine.Read] = false
	n.pass(time.Second)
	n.askForPayload(lost)()
	n.serve()
	n.wantReportsOfDamage(1)
}

func TestARivalThatFinalityDeletesDuringAPeersReadIsNotTakenForLost(t *testing.T) {
	w, n, tip := following(t, 10)
	rival := w.grow(tip.at(2), 1)
	n.push(rival)
	n.stop()
	var amidRead func()
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f := amidRead; f != nil && op.Kind == errorfs.OpFileReadAt {
			amidRead = nil
			f()
		}
		return nil
	}))
	n.mustBoot()
	read := n.askForPayload(rival)
	amidRead = func() { n.certify(tip.at(8)) }
	read()
	n.wantReportsOfDamage(0)
}
