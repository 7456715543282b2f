package serve

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// keepRoomFull has more peers than there is room for each ask for one answer, take it slowly, and dial again.
func (e *smallEnv) keepRoomFull() {
	const groups = smallRoomBytes / blockBytes * 3 / 2
	e.taken = func(p *machine.Peer) {
		if p.Group == 0 { // it is not of the crowd
			return
		}
		e.pump() // so that the server sees that nothing is left behind
		e.Left(p)
		e.ask(&machine.Peer{Remote: p.Remote, Group: p.Group}, 1, true)
	}
	for host := range groups {
		p := peerAt(host)
		p.Group = uint64(1 + host)
		e.ask(p, 1, true)
		e.run(takeTime / groups)
	}
}

// follow has p ask for a block every so often, if it has had the last, and returns how many it got.
func (e *smallEnv) follow(p *machine.Peer, blocks int, every time.Duration) int {
	asked := 0
	for range blocks {
		if e.answers(p) == asked {
			asked++
			e.ask(p, uint64(asked), true)
		}
		e.run(every)
	}
	return e.answers(p)
}

// A group that has just come has had nothing yet, and so would always be next.
func TestACrowdThatKeepsDiallingAgainDoesNotTakeEveryTurn(t *testing.T) {
	testmark.Slow(t)
	const periods = 6
	for _, pace := range []string{"quick", "slow"} {
		e, honest := newSmallEnv(), peerAt(255)
		e.keepRoomFull()
		if pace == "quick" {
			e.quick = honest
		}
		if got := e.follow(honest, periods, takeTime); got < periods/2 {
			t.Errorf("a %s peer got %d answers while the room turned over %d times", pace, got, periods)
		}
	}
}

// The server looks at a stream only while somebody waits, so it may find one empty long after it was.
func TestAQuickPeerThatAsksSeldomIsNotTakenForSlow(t *testing.T) {
	const blocks = 20
	e := newSmallEnv()
	e.held = smallRoomBytes - quickBytes
	e.brisk = peerAt(1)
	if got := e.follow(e.brisk, blocks, quickTime+time.Second/10); got != blocks {
		t.Errorf("it got %d blocks of %d", got, blocks)
	}
}

// Each of the crowd counts as quick until it has been given its answer, which it then keeps for long.
func TestACrowdThatTakesAnswersSlowlyDoesNotKeepAQuickPeerFromTheTip(t *testing.T) {
	testmark.Slow(t)
	const blocks = 60
	e := newSmallEnv()
	e.keepRoomFull()
	e.quick = peerAt(255)
	if got := e.follow(e.quick, blocks, 2*time.Second); got < blocks*9/10 {
		t.Errorf("it got %d blocks of %d", got, blocks)
	}
}

func TestAPeerThatHasBeenSlowCanBeQuickAgain(t *testing.T) {
	const blocks = 20
	e, p := newSmallEnv(), peerAt(1)
	e.ask(p, 1, true)
	e.run(2 * quickTime)
	e.pump() // which sees that the answer is still there
	e.run(takeTime)
	e.held, e.brisk = smallRoomBytes-quickBytes, p
	for id := range uint64(blocks) {
		e.ask(p, 2+id, true)
		e.run(time.Second)
	}
	if got := e.answers(p) - 1; got != blocks {
		t.Errorf("it got %d blocks of %d", got, blocks)
	}
}
