package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestANodeHasNotJoinedEveryoneWhileOneThatItKnowsOfIsAway(t *testing.T) {
	for name, away := range map[string]int{"a bootstrap": 1, "one that a peer has named": 2, "nobody": -1} {
		r := newRig(t)
		crowd := r.crowd(3, 3, 20*time.Millisecond)
		if away >= 0 {
			crowd[away].silent = true
		}
		r.boot(Config{}, crowd[0], crowd[1])
		r.run(4 * time.Second)
		if got := r.JoinedEveryone(); got != (away < 0) {
			t.Errorf("with %s away, it says %t", name, got)
		}
	}
}

func TestANodeThatHasTakenANewIDIsNotAwayUnderItsOldOne(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(3, 3, 20*time.Millisecond)
	crowd[2].silent, crowd[2].At = true, crowd[1].At
	r.boot(Config{}, crowd[0], crowd[2])
	r.run(4 * time.Second)
	if !r.JoinedEveryone() {
		t.Error("it still waits for the old id")
	}
}

func TestANodeThatSeeksWitnessesJoinsItsBootstrapsThoughItHasAnotherPeer(t *testing.T) {
	r := newRig(t)
	crowd := r.crowd(2, 2, 20*time.Millisecond)
	for _, x := range crowd {
		x.knows = crowd[1:] // nobody names the bootstrap
	}
	crowd[0].rtt = 300 * time.Millisecond
	r.boot(Config{Pins: []wire.Address{crowd[1].Address}, SeeksWitnesses: func() bool { return true }}, crowd[0])
	r.run(4 * time.Second)
	if !r.JoinedEveryone() {
		t.Error("the bootstrap is not its peer")
	}
}
