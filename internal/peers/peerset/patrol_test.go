package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// The node's slots are full and its heads come on time, so no other rule would have it dial.
func TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart(t *testing.T) {
	for name, c := range map[string]struct {
		lead  int // of the bootstrap, in blocks
		stays bool
	}{"far ahead": {100, true}, "a block ahead": {1, false}, "a block behind": {-1, false}, "far behind": {-100, true}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			crowd, bootstrap := r.crowd(300, 300, far), r.crowd(1, 1, far)[0]
			r.height, bootstrap.silent = 1000, true
			r.boot(Config{}, crowd[0], bootstrap)
			r.run(time.Minute)
			bootstrap.silent = false
			stayed := false
			r.each(3*patrolEvery, func() {
				bootstrap.weight = uint64(int(r.height) + c.lead)
				crowd[0].weight = r.height
				stayed = stayed || (r.has(bootstrap) && connOf(bootstrap.peer).dial.patrols)
			})
			if visits := len(sent[*wire.Hello](bootstrap)); visits == 0 || stayed != c.stays {
				t.Errorf("after %d visits, stayed is %v", visits, stayed)
			}
			if held := len(r.inSlot(wire.ForRandom)); held > RandomSlots {
				t.Errorf("it has %d random peers", held)
			}
		})
	}
}
