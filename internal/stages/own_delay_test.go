package stages_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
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

// The node follows a lighter chain meanwhile, and takes its blocks whenever the disk has room. Peers have the first half second of every other commit, or more.
func TestAWithheldChainLapsesOnADiskThatIsSlowAndNeverIdle(t *testing.T) {
	const tick = 100 * time.Millisecond
	for _, commit := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second, 3 * time.Second} {
		w, n, head := following(t, 5)
		n.OfferHeaders(headersOf(w.grow(head, 100, heavier(1000)).after(5))...)
		n.wantMode(stages.Syncing)
		n.stuck[machine.Save] = true
		var refused time.Duration
		for ; n.Status().Mode != stages.Live; refused += tick {
			if refused > 10*time.Second+40*commit {
				t.Fatalf("with commits of %v it still refuses after %v", commit, refused)
			}
			if !n.Busy() {
				head = w.grow(head, 1)
				n.push(head)
			}
			if n.pass(tick); (refused+tick)%commit == 0 {
				n.finishOne(machine.Save)
			}
		}
		t.Logf("with commits of %v it refused for %v", commit, refused)
	}
}

// The relay pushes new blocks whether or not the disk has room, so every commit has waited for the one before.
func TestAWithheldChainLapsesOnASlowDiskWhileBlocksArePushed(t *testing.T) {
	testmark.KnownBug(t, "B5602")
	w, n, head := following(t, 5)
	n.OfferHeaders(headersOf(w.grow(head, 100, heavier(1000)).after(5))...)
	n.stuck[machine.Save] = true
	for second := 1; n.Status().Mode != stages.Live; second++ {
		if second > 180 {
			t.Fatal("it still refuses after three minutes:", n.Status().Reason)
		}
		head = w.grow(head, 1)
		n.push(head)
		if n.pass(time.Second); second%3 == 0 {
			n.finishOne(machine.Save)
		}
	}
}

// finishOne lets the oldest job of a stuck queue end.
func (n *node) finishOne(queue machine.Queue) {
	if jobs := n.queues[queue]; len(jobs) > 0 {
		n.queues[queue] = jobs[1:]
		jobs[0].run()
		jobs[0].done()
	}
	n.pass(0)
}
