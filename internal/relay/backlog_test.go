package relay

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

func (m *mesh) backlog(count int) (blocks []*chain.Block) {
	for range count {
		blocks = append(blocks, m.sign(chain.MaxPayloadBytes, nil))
	}
	return blocks
}

func TestABacklogWaitsForLinksThatCannotKeepItsUsualPace(t *testing.T) {
	m := newMesh(t, "{name: wide, count: 15, links: [{down: 100Mbit}]}, {name: thin, count: 15, links: [{down: 25Mbit}]}")
	all := m.nodes[1:]
	m.follow(all, 10)
	backlog := m.backlog(30)
	m.publish(nil, backlog...)
	m.run(6 * time.Second)
	for i, n := range all {
		for _, b := range backlog {
			if _, ok := n.got[b.Header.Hash()]; !ok {
				t.Fatalf("node %d missed block %d", i+1, b.Header.Height)
			}
		}
	}
}

func TestChunksThatAreLateInABacklogAreNotPulledAgain(t *testing.T) {
	m := newMesh(t, plain)
	all := m.nodes[1:]
	m.follow(all, 10)
	for _, n := range all { // as if each were short of cores
		n.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
			if message.Kind() != wire.KindChunk {
				return message
			}
			n.After(50*time.Millisecond, func() { n.Env.Send(to, message) })
			return nil
		}
	}
	pulled := func(n *node) int { return int(n.relay.counters.Pulled) }
	before, backlog := total(all, pulled), m.backlog(12)
	if m.publish(all, backlog...) == time.Hour {
		t.Error("part of the backlog did not arrive")
	}
	each := (total(all, pulled) - before) / len(all) / len(backlog)
	if each > 4 {
		t.Errorf("%d chunks pulled for each node and block", each)
	}
}

func TestABlockIsCrowdedByAnyEarlierOneThatIsStillComing(t *testing.T) {
	s := newStage(t, 1)
	first := s.announceFull()
	s.announceFull()
	s.run(2 * time.Second)
	s.supply(first, 0, 1)
	if !s.announceFull().crowded {
		t.Error("its parents will be blamed for the node's own queue")
	}
}

func TestABranchDoesNotWaitBehindTheBacklogThatItReplaces(t *testing.T) {
	s := newStage(t, 20)
	old := s.backlog(20)
	s.run(time.Millisecond)
	s.height = old[9].Header.Height
	rival := s.sign(chain.MaxPayloadBytes, nil)
	s.do(func() {
		for _, b := range append(old, old[5], rival) { // a block that is handed in again replaces nothing
			s.Publish(b)
		}
	})
	if !s.Unpublished(old[9].Header) || s.Unpublished(old[10].Header) || !s.Unpublished(rival.Header) {
		t.Errorf("%d blocks wait", len(s.source.waiting))
	}
}

func TestOnlyAShortBacklogIsKeptFromPeers(t *testing.T) {
	s := newStage(t, 1)
	for _, count := range []int{21, 40, 21} {
		backlog := s.backlog(count)
		s.do(func() {
			for _, b := range backlog {
				s.Publish(b)
			}
		})
		if secret := s.Unpublished(backlog[count-1].Header); secret != (count == 21) {
			t.Errorf("the end of %d blocks is secret: %v", count, secret)
		}
		s.run(30 * time.Second)
	}
}
