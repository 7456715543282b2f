package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// beyondAFullLink is a node whose relay puts a toll on all its peers. The first few lose datagrams.
func beyondAFullLink(t *testing.T, losing int) (w *thinNetwork, requests *int) {
	w, requests = newThinNetwork(t, 6), new(int)
	w.interval, w.n.toll = time.Second, 3*time.Second
	for _, p := range w.peers[:losing] {
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindGetPayloads {
				*requests++
			}
		}
	}
	var lose func()
	lose = func() {
		for _, p := range w.n.peers {
			for _, other := range w.peers[:losing] {
				if p.ID == other.host.Address().ID {
					p.Loss = 0.5
				}
			}
		}
		w.n.After(time.Millisecond, lose)
	}
	w.n.host.Call(lose)
	return w, requests
}

func TestFewRequestsCrossAFullSharedLink(t *testing.T) {
	w, requests := beyondAFullLink(t, 6)
	if w.pass(50 * time.Second); *requests == 0 || *requests > 8 {
		t.Errorf("%d requests crossed it for 50 blocks", *requests)
	}
}

func TestATollKeepsNoPeerFromItsTurnForLong(t *testing.T) {
	w, _ := beyondAFullLink(t, 6)
	if lag := w.pass(4 * time.Minute); lag > 80*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

func TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWithAClearPath(t *testing.T) {
	w, _ := beyondAFullLink(t, 5)
	for _, p := range w.peers[:5] {
		withhold(p)
	}
	w.pass(30 * time.Second)
	if lag := w.pass(3 * time.Minute); lag > 10*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

func TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWhosePathQueues(t *testing.T) {
	amongFeigners(t, func(honest *machine.Peer) { honest.Queue = 30 * time.Millisecond })
}

func TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWithoutUDP(t *testing.T) {
	amongFeigners(t, func(honest *machine.Peer) { honest.TCP, honest.Queue = true, 0 })
}

// amongFeigners has five liars feign a full link, and keeps the one honest peer's path as a test says.
func amongFeigners(t *testing.T, path func(honest *machine.Peer)) {
	w, _ := beyondAFullLink(t, 5)
	for _, p := range w.peers[:5] {
		withhold(p)
	}
	var queue func()
	queue = func() {
		for _, p := range w.n.peers {
			if p.ID == w.peers[5].host.Address().ID {
				path(p)
			}
		}
		w.n.After(time.Millisecond, queue)
	}
	w.n.host.Call(queue)
	w.pass(30 * time.Second)
	if lag := w.pass(3 * time.Minute); lag > 7*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

// crawlingAcross has a node ask for large blocks, and only then see that their answers share a link which overflows.
func crawlingAcross(t *testing.T, toll time.Duration) (w *thinNetwork, cancels uint64) {
	w, _ = beyondAFullLink(t, 6)
	w.n.toll, w.bytes = 0, 400*kb
	for _, p := range w.peers {
		p.host.SetLink(scenario.Link{Down: 100e6, Up: 50e3})
	}
	w.pass(2 * time.Second)
	w.n.toll = toll
	w.run(3 * time.Second)
	return w, w.n.fetcher.Status().Counters.Cancels
}

func TestOnlyANodeThatShouldLeaveTheLinkToOthersWithdrawsAnswersThatCrawl(t *testing.T) {
	if _, cancels := crawlingAcross(t, 20*time.Second); cancels < 2 {
		t.Errorf("behind wider neighbours it withdrew %d", cancels)
	}
	if _, cancels := crawlingAcross(t, 30*time.Millisecond); cancels > 0 {
		t.Errorf("with the widest uplink it withdrew %d", cancels)
	}
}

func TestAnAnswerThatCrawlsInItsTurnIsNotWithdrawn(t *testing.T) {
	w, _ := crawlingAcross(t, 20*time.Second)
	if w.run(8 * time.Minute); !w.isAtTheTip() {
		t.Errorf("its head is at %d", w.n.stages.Head().Height)
	}
}

func TestALateNodeAsksOnePeerAtATimeAcrossAFullLink(t *testing.T) {
	w, _ := beyondAFullLink(t, 6)
	w.interval, w.n.toll = 100*time.Millisecond, time.Hour
	w.pass(7 * time.Second)
	asked := make(map[int]bool)
	for i, p := range w.peers {
		withhold(p)
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m.Kind() == wire.KindGetPayloads {
				asked[i] = true
			}
		}
	}
	w.n.toll = time.Millisecond // as for the widest uplink of its site
	if w.pass(800 * time.Millisecond); len(asked) != 1 {
		t.Errorf("it asked %d peers", len(asked))
	}
}
