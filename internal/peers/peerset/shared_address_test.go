package peerset

import (
	"testing"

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
	testmark.KnownBug(t, "B1261")
	returnsAfterLies(t, 3)
}
