package peerset

import (
	"testing"
	"time"
)

// The node's peers play it the chain 4 s late, and its bootstrap is on time at every visit.
func TestBugANodeThatIsKeptTwoBlocksBehindNeverStaysWithItsBootstrap(t *testing.T) {
	r := newRig(t)
	crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
	r.height, bootstrap.silent = 1000, true
	r.boot(Config{}, crowd[0], bootstrap)
	r.run(time.Minute)
	bootstrap.silent = false
	stayed := false
	r.each(6*patrolEvery, func() {
		bootstrap.weight, crowd[0].weight = r.height+2, r.height
		stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.patrols)
	})
	if !stayed {
		t.Error("it left a bootstrap that was two blocks ahead after every visit")
	}
}
