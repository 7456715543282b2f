package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// smallEnv has little room for answers. Its one quick peer takes each at once, and the others after takeTime.
type smallEnv struct {
	*bench
	quick      *machine.Peer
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
	e := &smallEnv{bench: newBench(Config{}), queued: map[*machine.Peer]int{}}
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
	e := newSmallEnv()
	herd := e.herd(1)
	e.run(5 * takeTime)
	if e.most > smallRoomBytes || e.answers(herd...) != len(herd) {
		t.Errorf("%d bytes were held at once, and %d of %d peers were answered", e.most, e.answers(herd...), len(herd))
	}
}

func TestASlowHerdLeavesRoomForAQuickPeer(t *testing.T) {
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

// The Env ends such peers only if they take the room for quick ones too.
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
