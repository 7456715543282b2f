package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// churn has each of some callers come back every ten seconds.
func (r *rig) churn(d time.Duration, callers []*remote) {
	next := 0
	r.each(d, func() {
		for range len(callers) / 10 {
			x := callers[next%len(callers)]
			next++
			r.Close(x.peer)
			r.run(0)
			r.call(x, wire.ForRandom)
		}
	})
}

func TestOnlyAPeerThatOutstaysAChurningCrowdIsSenior(t *testing.T) {
	r, _ := settled(t)
	callers := r.crowd(61, 61, time.Millisecond)
	honest, sybils := callers[0], callers[1:]
	r.call(honest, wire.ForRandom)
	r.churn(30*time.Second, sybils)
	for _, x := range callers {
		if x.peer.Senior != (x == honest) {
			t.Errorf("senior is %v after %v", x.peer.Senior, r.now.Sub(connOf(x.peer).since))
		}
	}
	r.run(churnTime)
	if honest.peer.Senior {
		t.Error("it is still senior among peers that stay")
	}
}

func TestAFewHostsThatChurnAmongManyPeersMakeThoseSenior(t *testing.T) {
	r, _ := settled(t)
	honest := r.crowd(40, 40, time.Millisecond)
	r.besiege(honest)
	r.run(2 * churnTime)
	r.churn(churnTime, r.crowd(10, 10, time.Millisecond))
	if !honest[0].peer.Senior {
		t.Error("it is not")
	}
}

func TestThePeerThatHasSuppliedMostIsNotDroppedAmongAChurningCrowd(t *testing.T) {
	r, _ := settled(t)
	friend, sybils := r.inSlot(wire.ForRandom)[RandomSlots-1], r.crowd(60, 60, time.Millisecond)
	r.churn(10*time.Second, sybils)
	r.Served(friend.peer, 1<<20)
	for range 4 {
		r.Served(sybils[0].peer, 100<<10)
		r.Failed(friend.peer, "late")
		r.run(time.Second)
	}
	if !r.has(friend) {
		t.Error("it was dropped")
	}
}
