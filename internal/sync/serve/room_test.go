package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// smallEnv has little room for answers. Its one quick peer takes each at once, and the others after takeTime.
type smallEnv struct {
	*bench
	quick      *machine.Peer
	freeAt     map[*machine.Peer]time.Time // when it will have taken all its excerpts
	queued     map[*machine.Peer]int
	held, most int
	brisk      *machine.Peer       // takes each in a moment
	taken      func(*machine.Peer) // if set, hears of each answer that has been taken
}

const (
	smallRoomBytes = 24 << 20
	takeTime       = 20 * time.Second
)

func newSmallEnv() *smallEnv {
	e := &smallEnv{bench: newBench(Config{}), queued: map[*machine.Peer]int{}, freeAt: map[*machine.Peer]time.Time{}}
	e.Server = New(e, e.bench, e.bench, Config{})
	return e
}

func (e *smallEnv) Link() machine.Link {
	return machine.Link{Up: 1e9, BulkHeld: e.held, BulkLimit: smallRoomBytes}
}

func (e *smallEnv) Queued(p *machine.Peer, _ wire.Stream) int { return e.queued[p] }

func (e *smallEnv) Send(p *machine.Peer, m wire.Message) {
	e.bench.Send(p, m)
	if m.Kind() != wire.KindPayloads || p == e.quick {
		return
	}
	size := wire.Size(m)
	e.queued[p] += size
	e.held += size
	e.most = max(e.most, e.held)
	took := takeTime
	if p == e.brisk {
		took = quickTime / 20
	}
	e.After(took, func() {
		e.queued[p] -= size
		e.held -= size
		if e.taken != nil {
			e.taken(p)
		}
	})
}

func (e *smallEnv) BulkHeld(p *machine.Peer) int { return e.queued[p] }

// SendExcerpt has a peer take an answer's excerpts in the time in which it would take it whole.
func (e *smallEnv) SendExcerpt(p *machine.Peer, x wire.Excerpt) {
	if x.Last() {
		e.bench.Send(p, x.Answer)
	}
	if p == e.quick {
		return
	}
	size, took := len(x.Bytes), takeTime
	e.queued[p] += size
	e.held += size
	e.most = max(e.most, e.held)
	if p == e.brisk {
		took = quickTime / 20
	}
	wait := max(e.freeAt[p].Sub(e.now), 0) + took*time.Duration(size)/time.Duration(x.Size)
	e.freeAt[p] = e.now.Add(wait)
	e.After(wait, func() {
		e.queued[p] -= size
		e.held -= size
		if e.taken != nil && x.Last() {
			e.taken(p)
		}
	})
}

func (e *smallEnv) herd(requests int) (herd []*machine.Peer) {
	for host := range 3 * smallRoomBytes / blockBytes {
		herd = append(herd, peerAt(host))
		for height := range requests {
			e.ask(herd[host], uint64(1+height), true)
		}
	}
	return herd
}

func TestAnswersStayWithinTheRoomThatTheEnvHas(t *testing.T) {
	testmark.Slow(t)
	e := newSmallEnv()
	herd := e.herd(1)
	e.run(5 * takeTime)
	if e.most > smallRoomBytes || e.answers(herd...) != len(herd) {
		t.Errorf("%d bytes were held at once, and %d of %d peers were answered", e.most, e.answers(herd...), len(herd))
	}
}

func TestASlowHerdLeavesRoomForAQuickPeer(t *testing.T) {
	testmark.Slow(t)
	const requests = 20
	e := newSmallEnv()
	e.herd(10)
	e.run(6 * takeTime)
	e.quick = peerAt(255)
	for height := range requests {
		e.ask(e.quick, uint64(1+height), true)
	}
	e.run(time.Second)
	if got := e.answers(e.quick); got != requests {
		t.Errorf("it got %d answers of %d", got, requests)
	}
}

func TestPeersThatNeverReadDoNotKeepAllRoomFromASlowOne(t *testing.T) {
	const requests = 3
	e := newSmallEnv()
	e.held = smallRoomBytes - quickBytes
	slow := peerAt(1)
	for height := range requests {
		e.ask(slow, uint64(1+height), true)
		e.run(takeTime + time.Second)
	}
	if got := e.answers(slow); got != requests {
		t.Errorf("it got %d answers of %d", got, requests)
	}
}

// Through its reserve it would need several round trips for each.
func TestASlowHerdLeavesAQuickPeerRoomForWholeAnswers(t *testing.T) {
	testmark.Slow(t)
	e := newSmallEnv()
	e.taken = func(p *machine.Peer) {
		if p != e.brisk {
			e.ask(p, 1, true)
		}
	}
	for host := range smallRoomBytes / 2 / blockBytes * 5 / 4 {
		e.ask(peerAt(host), 1, true)
	}
	e.run(3*takeTime + takeTime/4)
	e.brisk = peerAt(255)
	const blocks = 30
	if got := e.follow(e.brisk, blocks, time.Second); got != blocks || !e.freeAt[e.brisk].IsZero() {
		t.Errorf("it got %d blocks of %d, and its last excerpt at %v", got, blocks, e.freeAt[e.brisk])
	}
}

// leastEnv has the room of a node with the least memory.
type leastEnv struct{ machine.Env }

func (leastEnv) Link() machine.Link { return machine.Link{BulkLimit: 18 << 20} }

func TestTheSmallestNodesReserveCarriesFullBlocksToADistantPeer(t *testing.T) {
	const roundTrip, interval = 300 * time.Millisecond, 2 * time.Second
	s := &Server{env: leastEnv{}}
	if reserve := s.room().reserve; reserve*int(interval/roundTrip) < 1<<20 {
		t.Errorf("a peer gets %d bytes a round trip", reserve)
	}
}
