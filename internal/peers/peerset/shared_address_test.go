package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// returnsAfterLies has a supplier leave, so many other identities lie from its IP address, and the supplier call again.
func returnsAfterLies(t *testing.T, lies int) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	honest := x.ID
	r.call(x, wire.ForRandom)
	r.Served(x.peer, 1<<20)
	r.Close(x.peer)
	r.run(0)
	for range lies {
		x.ID[9]++
		if r.call(x, wire.ForRandom) {
			r.Lied(x.peer, "lied")
		}
		r.run(0)
	}
	x.ID = honest
	if !r.call(x, wire.ForRandom) {
		t.Errorf("a peer that has only supplied is refused, after %d lies by others at its address", lies)
	}
}

func TestAnHonestPeerIsAdmittedThoughANeighbourHasLied(t *testing.T) {
	returnsAfterLies(t, 2)
}

func TestAnHonestPeerIsAdmittedThoughANeighbourKeepsLying(t *testing.T) {
	returnsAfterLies(t, 3)
}

// callsAfterLies has three identities lie from one address, and then a newcomer call from it, after something has happened.
func callsAfterLies(t *testing.T, meanwhile func(*rig)) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	for range 3 {
		r.call(x, wire.ForRandom)
		r.Lied(x.peer, "lied")
		r.run(0)
		x.ID[9]++
	}
	meanwhile(r)
	if !r.call(x, wire.ForRandom) {
		t.Error("a newcomer is refused for the lies of others at its address")
	}
}

func TestANodeWithoutBlocksAdmitsANewcomerFromAnAddressOfLiars(t *testing.T) {
	callsAfterLies(t, func(r *rig) {
		r.halted = true
		r.run(time.Minute)
	})
}

func TestANodeAtTheTipAdmitsANewcomerFromAnAddressOfLiarsInTheEnd(t *testing.T) {
	testmark.KnownBug(t, "B1261")
	callsAfterLies(t, func(r *rig) { r.run(10 * time.Minute) })
}
