package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// askFullUplink has some peers ask for the same block while the uplink is full.
func askFullUplink(count int) (*bench, []*machine.Peer) {
	b := newBench(Config{})
	b.backlog = time.Second
	b.expected = topHeight // which holds the first requests back, until all have come
	var peers []*machine.Peer
	for i := range count {
		peers = append(peers, &machine.Peer{Group: uint64(i)})
		b.ask(peers[i], topHeight, false)
	}
	b.expected = 0
	return b, peers
}

func TestACrowdThatWaitsForAFullUplinkIsToldSo(t *testing.T) {
	b, peers := askFullUplink(10)
	b.run(time.Second)
	if busy := b.Counters().Busy; busy != 10 || b.answers(peers...) != 0 {
		t.Errorf("%d of 10 were told that it is busy, and %d answered", busy, b.answers(peers...))
	}
}

func TestAFewPeersShareAFullUplink(t *testing.T) {
	b, peers := askFullUplink(leastCrowd - 1)
	b.run(time.Second)
	if b.answers(peers...) != len(peers) {
		t.Errorf("%d of %d were answered", b.answers(peers...), len(peers))
	}
}

func TestACrowdIsSentEachBlockOnceButNobodyIsKeptFromItForLong(t *testing.T) {
	b, peers := askFullUplink(10)
	b.backlog = 0
	b.run(time.Second)
	if b.answers(peers...) != 1 {
		t.Fatalf("%d copies were sent", b.answers(peers...))
	}
	for range rationTime / time.Second {
		b.seeds.fullAt = b.now
		b.ask(peers[0], topHeight, false)
		b.run(time.Second)
	}
	b.seeds.fullAt = b.now
	b.ask(peers[0], topHeight, false)
	late := &machine.Peer{Group: 10}
	b.ask(late, topHeight, false)
	b.run(time.Second)
	if b.answers(late) != 1 {
		t.Error("one peer that kept asking kept the block from another")
	}
}

func TestARequestForNoPartsKeepsABlockFromNobody(t *testing.T) {
	var s seeds
	now := time.Now()
	s.fullAt = now
	s.admit(now, &wire.GetPayloads{Wants: []wire.Want{{}}})
	whole := &wire.GetPayloads{Wants: []wire.Want{{Body: true, Diff: true}}}
	if first, second := s.admit(now, whole), s.admit(now, whole); !first || second {
		t.Errorf("the first true request was admitted: %v, and the second: %v", first, second)
	}
}

func TestASeniorPeerIsNotRationedUntilItHasHadItsShare(t *testing.T) {
	b, _ := askFullUplink(10)
	senior := &machine.Peer{Group: 10, Senior: true}
	b.ask(senior, topHeight, false)
	b.run(100 * time.Millisecond)
	b.seniority.charge(1e10)
	b.ask(senior, topHeight, false)
	b.run(100 * time.Millisecond)
	if got := b.answers(senior); got != 1 {
		t.Errorf("it got %d answers", got)
	}
}

// Half of the peers ask only for final blocks, which do not wait for a full uplink.
func TestPeersThatKeepAnUplinkFullWithOldBlocksLeaveOthersAShare(t *testing.T) {
	const half, seconds = 10, 100
	b, peers := askFullUplink(2 * half)
	for range seconds {
		for i, p := range peers[:half] {
			b.ask(p, uint64(1+i), true)
			b.ask(peers[half+i], topHeight, false)
		}
		b.run(time.Second)
	}
	for _, p := range peers[half:] {
		if got, other := b.answers(p), b.answers(peers[0]); got < other/3 || got > other || other < seconds/2 {
			t.Errorf("it got %d answers, and one of the others %d", got, other)
		}
	}
}

// One of their reads is always under way, and what it yields leaves no backlog, as if the blocks were empty.
func TestPeersThatKeepOldBlocksBeingReadDoNotKeepARecentOneFromAnother(t *testing.T) {
	b := newBench(Config{})
	b.up = 20e6 / 8
	var crowd []*machine.Peer
	for i := range 10 {
		crowd = append(crowd, &machine.Peer{Group: uint64(1 + i)})
	}
	honest := new(machine.Peer)
	for i := range 100 {
		for _, p := range crowd {
			for range 8 {
				b.ask(p, 1, true)
			}
		}
		if i == 1 {
			b.ask(honest, topHeight, false)
		}
		b.run(10 * time.Millisecond)
	}
	if b.answers(honest) != 1 {
		t.Errorf("it got %v, while the others had %d answers", b.replies[honest], b.answers(crowd...))
	}
}
