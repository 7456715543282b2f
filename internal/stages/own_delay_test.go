package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

// farBehind is a live node that has just learned of 100 more blocks, while the jobs of some queues hang. It has been sent the first few.
func farBehind(t *testing.T, sent uint64, stuck ...machine.Queue) (*node, *block) {
	w, n, head := following(t, 5)
	tip := w.grow(head, 100)
	for _, queue := range stuck {
		n.stuck[queue] = true
	}
	n.push(tip.at(5 + sent).after(5)...)
	n.OfferHeaders(headersOf(tip.after(5))...)
	n.wantMode(stages.Syncing)
	return n, tip
}

func TestARefusalDoesNotLapseWhileTheNodesOwnWorkHangs(t *testing.T) {
	for _, queue := range []machine.Queue{machine.Save, machine.Apply} {
		for _, sent := range []uint64{1, 100} {
			n, tip := farBehind(t, sent, queue)
			for range 100 {
				n.pass(time.Second)
				n.wantMode(stages.Syncing)
			}
			if got := n.Status().Underway.For(queue, n.now); got < 99*time.Second {
				t.Errorf("queue %d is said to have waited for %v", queue, got)
			}
			n.stuck[queue] = false
			n.pass(time.Second)
			n.serve()
			n.wantHead(tip)
			n.wantMode(stages.Live)
		}
	}
}

func TestPeersHaveTheirTenSecondsOnceTheDiskAnswersAgain(t *testing.T) {
	n, _ := farBehind(t, 1, machine.Save)
	n.pass(time.Minute)
	n.stuck[machine.Save] = false
	n.pass(9 * time.Second)
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)
}

func TestAPauseOfTheProcessIsNotHeldAgainstPeers(t *testing.T) {
	n, _ := farBehind(t, 0)
	n.pass(2 * time.Second)
	n.now = n.now.Add(time.Minute) // with no timer run
	for _, timer := range n.timers {
		timer.at = timer.at.Add(max(n.now.Sub(timer.at), 0))
	}
	n.pass(7 * time.Second)
	n.wantMode(stages.Syncing)
	n.pass(time.Second)
	n.wantMode(stages.Live)
}

func TestADiskThatHangsAfterALapseBringsTheRefusalBack(t *testing.T) {
	n, tip := farBehind(t, 0)
	n.pass(10 * time.Second)
	n.wantMode(stages.Live)
	n.stuck[machine.Save] = true
	for range 8 {
		tip = n.world.grow(tip, 1)
		n.OfferHeaders(tip.Header)
		n.pass(time.Second)
	}
	n.wantMode(stages.Syncing)
	n.stuck[machine.Save] = false
	n.pass(0)
	n.wantMode(stages.Live)
}
