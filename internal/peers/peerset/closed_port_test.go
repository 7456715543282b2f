package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestANodeThatCanNoLongerBeDialledPunchesHoles(t *testing.T) {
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
	if got := r.Status().Reachability; got != ReachUnknown || r.reach.port() == 0 {
		t.Errorf("it is %v, and tells peers of port %d", got, r.reach.port())
	}
}
