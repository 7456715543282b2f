package peerset

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// restartOnAHaltedChain restarts a node that has had x as its bootstrap and peer.
func restartOnAHaltedChain(r *rig, x *remote) {
	r.halted = true
	r.boot(Config{}, x)
	r.run(10 * time.Second)
	if !r.has(x) {
		r.t.Fatal("it has not joined")
	}
	r.Stop(nil)
	r.run(0)
	r.boot(Config{}, x)
	x.heard = nil
}

func seededRig(t *testing.T, seed uint64) *rig {
	r := newRig(t)
	r.rand = rand.New(rand.NewPCG(seed, 2))
	return r
}

func TestARestartedNodeRejoinsItsOnlyPeerAtOnce(t *testing.T) {
	for seed := range uint64(20) {
		r := seededRig(t, seed)
		x := r.crowd(1, 1, near)[0]
		restartOnAHaltedChain(r, x)
		if r.run(2 * time.Second); !r.has(x) {
			t.Errorf("seed %d: it has no peer 2 s after its restart", seed)
		}
	}
}

func TestFeelersDoNotKeepANodeThatIsBackFromAnEmptySlot(t *testing.T) {
	for name, c := range map[string]struct{ up, dead int }{
		"it is the only one":   {0, 0},
		"the others are peers": {2, 0},
		"the others are dead":  {0, 30},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				r := seededRig(t, seed)
				all := r.crowd(1+c.up+c.dead, 40, near)
				r.halted = true
				r.boot(Config{}, all[0])
				r.run(3 * time.Second)
				x := all[c.up]
				for _, gone := range all[c.up:] {
					gone.silent = true
					r.Close(gone.peer)
				}
				r.run(3 * time.Second)
				x.silent = false
				// A dial that is under way takes 5 s to fail.
				if r.run(9 * time.Second); !r.has(x) {
					t.Errorf("seed %d: it is no peer 9 s after its return", seed)
				}
			}
		})
	}
}

// A random slot is won only by a draw, and answering a visit or a feeler is none.
func TestANodeWithNoPeerDoesNotKeepWhoeverAnswersALook(t *testing.T) {
	r := newRig(t)
	r.halted = true
	r.boot(Config{})
	for _, purpose := range []wire.Purpose{wire.ForVisit, wire.ForFeeler} {
		x := r.crowd(1, 1, near)[0]
		x.knows = nil
		r.dialer.start(r.now, &dial{to: x.Address, purpose: purpose})
		if r.run(10 * time.Second); len(x.heard) == 0 || r.has(x) {
			t.Errorf("purpose %v: it was sent %d messages, and kept: %v", purpose, len(x.heard), r.has(x))
		}
	}
}

func TestVisitsDoNotMakeANodeAskAFullBootstrapForASlotMoreOften(t *testing.T) {
	r := newRig(t)
	x := r.crowd(1, 1, near)[0]
	restartOnAHaltedChain(r, x)
	x.full = true
	const watched = time.Minute
	r.run(watched)
	asked := slices.DeleteFunc(sent[*wire.Hello](x), func(m *wire.Hello) bool { return m.Purpose == wire.ForVisit })
	if most := int(watched/starvedMaxRetryWait) + 1; len(asked) > most {
		t.Errorf("it asked %d times, not at most %d", len(asked), most)
	}
}
