package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func TestANodeThatCanNoLongerBeDialledPunchesHoles(t *testing.T) {
	testmark.KnownBug(t, "B1262")
	r, introducers, _ := behindNAT(t, 8)
	visitor := r.crowd(1, 1, time.Millisecond)[0]
	r.call(visitor, wire.ForRandom)
	r.Close(visitor.peer)
	r.each(30*time.Minute, func() {
		for _, x := range introducers {
			if r.has(x) {
				r.Served(x.peer, 1<<16)
			}
		}
	})
	if len(r.punched) <= requestsPerTick {
		t.Errorf("nobody has dialled it for half an hour, but it is %v and has punched %d holes", r.Status().Reachability, len(r.punched))
	}
}
