package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// behind has a node on 10 Mbit/s join one that is some blocks of 512 KB ahead. Each
// takes its link 0.4 s.
func behind(t *testing.T, count int) (w *world, n, supplier *node) {
	w = newWorld(t, 2)
	blocks := w.grow(nil, 1+count, 512*kb)
	n, supplier = w.holder(blocks[0].Header), w.holder(tip(blocks))
	n.host.SetLink(scenario.Link{Down: 10e6, Up: 10e6})
	n.dial(supplier)
	return w, n, supplier
}

// watchFollowing runs until the node has its supplier's head, or for a limit. It returns
// how often the node stopped following the tip, and for how long in all.
func watchFollowing(w *world, n, supplier *node, limit time.Duration) (stops int, stopped time.Duration) {
	const step = 50 * time.Millisecond
	for was := false; limit > 0 && n.stages.Head().Hash() != supplier.stages.Head().Hash(); limit -= step {
		w.run(step)
		if n.pruned {
			stopped += step
		}
		if n.pruned && !was {
			stops++
		}
		was = n.pruned
	}
	return stops, stopped
}

func TestALongBacklogHasTheDownlinkToItselfUntilItIsNearlyFetched(t *testing.T) {
	w, n, supplier := behind(t, 75)
	stops, stopped := watchFollowing(w, n, supplier, time.Minute)
	if stops != 1 || stopped < 15*time.Second || n.pruned {
		t.Errorf("in a backlog of 30 s it left the tip %d times, for %v in all, and is back: %v", stops, stopped, !n.pruned)
	}
}

func TestABacklogThatIsSlowBecauseOfThePeersDoesNotKeepANodeFromTheTip(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 76, 512*kb)
	n, supplier := w.holder(blocks[0].Header), w.holder(tip(blocks))
	n.estimate, n.stream = &machine.Link{Up: 40e6 / 8, Down: 40e6 / 8}, 4e6/8
	supplier.host.SetLink(scenario.Link{Down: 100e6, Up: 12e6})
	n.dial(supplier)
	if _, stopped := watchFollowing(w, n, supplier, time.Minute); stopped > 0 {
		t.Errorf("with two thirds of its link idle it left the tip for %v", stopped)
	}
}

func TestAShortBacklogIsFetchedWhileFollowingTheTip(t *testing.T) {
	w, n, supplier := behind(t, 6)
	if stops, _ := watchFollowing(w, n, supplier, time.Minute); stops > 0 {
		t.Error("it left the tip for a backlog of under 3 s")
	}
}

func TestABacklogThatNobodySuppliesDoesNotKeepANodeFromTheTip(t *testing.T) {
	w, n, supplier := behind(t, 75)
	w.run(5 * time.Second)
	if !n.pruned {
		t.Fatal("it follows the tip while it fetches a long backlog")
	}
	supplier.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
	w.run(20 * time.Second)
	if _, stopped := watchFollowing(w, n, supplier, 30*time.Second); stopped > 0 {
		t.Errorf("with an idle link it stayed away from the tip for another %v", stopped)
	}
}

func TestANodeOnAFullLinkStaysWithARelayThatIsSecondsLateButNotForEver(t *testing.T) {
	for count, leaves := range map[int]bool{6: false, 12: true} {
		w := newWorld(t, 2)
		blocks := w.grow(nil, 1, 512*kb)
		for range count {
			w.run(2 * time.Second)
			blocks = append(blocks, w.grow(tip(blocks), 1, 512*kb)...)
		}
		n, supplier := w.holder(blocks[0].Header), w.holder(tip(blocks))
		n.relaying, n.stream = true, 9e6/8
		n.estimate = &machine.Link{Up: 10e6 / 8, Down: 10e6 / 8}
		n.dial(supplier)
		if stops, _ := watchFollowing(w, n, supplier, 10*time.Second); (stops > 0) != leaves {
			t.Errorf("with %d blocks on their way it left the tip %d times", count, stops)
		}
	}
}

// loseGround signs a block a second for a node whose estimates say that its link has room, and
// whose relay delivers nothing. Its supplier has 2 Mbit/s left while it follows, and else relieved.
// It returns the most that the node was behind in the last half, and for how long it followed then.
func loseGround(t *testing.T, relieved scenario.Rate) (worst uint64, followed time.Duration) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 1, 512*kb)
	n, supplier := w.holder(tip(blocks)), w.holder(tip(blocks))
	n.estimate, n.stream = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}, 5e6/8
	n.dial(supplier)
	for second := range 160 {
		link := scenario.Link{Down: 100e6, Up: 2e6}
		if n.pruned {
			link.Up = relieved
		}
		supplier.host.SetLink(link)
		blocks = w.grow(tip(blocks), 1, 512*kb)
		supplier.publish(blocks, n)
		w.run(900 * time.Millisecond)
		if second < 80 {
			continue
		}
		worst = max(worst, tip(blocks).Height-n.stages.Head().Height)
		if !n.pruned {
			followed += time.Second
		}
	}
	return worst, followed
}

func TestANodeThatLosesGroundWhileItFollowsLeavesTheRelay(t *testing.T) {
	testmark.Slow(t)
	if worst, _ := loseGround(t, 12e6); worst > 16 {
		t.Errorf("it fell %d blocks behind", worst)
	}
}

func TestANodeThatGainsNothingByLeavingTheRelayFollowsAgain(t *testing.T) {
	if _, followed := loseGround(t, 2e6); followed < 15*time.Second {
		t.Errorf("it followed for only %v of 80 s", followed)
	}
}

// missBlocks has a node on a wide link follow a chain of 4 Mbit/s, and then miss 12 s of it.
func missBlocks(t *testing.T, peerUplink float64) (w *world, n, supplier *node) {
	w = newWorld(t, 2)
	blocks := w.grow(nil, 1, 512*kb)
	n, supplier = w.holder(tip(blocks)), w.holder(tip(blocks))
	n.estimate, n.stream, n.copies = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}, 5e6/8, 1.2
	n.peerUplink = peerUplink
	supplier.host.SetLink(scenario.Link{Down: 100e6, Up: 10e6})
	n.dial(supplier)
	for range 10 {
		blocks = w.grow(tip(blocks), 1, 512*kb)
		supplier.publish(blocks, n)
		w.run(900 * time.Millisecond)
	}
	for range 12 {
		w.run(time.Second)
		blocks = append(blocks, w.grow(tip(blocks), 1, 512*kb)...)
	}
	supplier.publish(blocks, n)
	return w, n, supplier
}

func TestPeersThatClaimThinUplinksAndSupplyNothingDoNotKeepANodeFromTheTip(t *testing.T) {
	w, n, supplier := missBlocks(t, 10e6/8)
	supplier.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
	w.run(20 * time.Second)
	if _, stopped := watchFollowing(w, n, supplier, 30*time.Second); stopped > 0 {
		t.Errorf("it stayed away from the tip for another %v", stopped)
	}
}

// refuseAsBusy makes a supplier answer one request in so many, and returns how many it has refused.
func refuseAsBusy(supplier *node, oneIn int) (refused *int) {
	refused = new(int)
	asked := 0
	supplier.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Payloads); ok {
			if asked++; asked%oneIn != 1 {
				*refused++
				m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
			}
		}
		send(m)
	}
	return refused
}

func TestASupplierOnAThinUplinkIsSoonAskedAgainAfterItWasBusy(t *testing.T) {
	w, n, supplier := missBlocks(t, 10e6/8)
	refuseAsBusy(supplier, 8)
	w.run(20 * time.Second)
	if lag := supplier.stages.Head().Height - n.stages.Head().Height; lag > 6 {
		t.Errorf("it still lacks %d of 12 blocks", lag)
	}
}

func TestAPeerThatIsAlwaysBusyIsAskedEverLessHoweverThinItsUplink(t *testing.T) {
	w, _, supplier := missBlocks(t, 10e6/8)
	refused := refuseAsBusy(supplier, 1<<30)
	w.run(time.Minute)
	*refused = 0
	w.run(time.Minute)
	if *refused > 12 {
		t.Errorf("it was asked %d times in the second minute", *refused)
	}
}
