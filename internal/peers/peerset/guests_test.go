package peerset

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// The attackers call ten times a second, each from its own subnet, and leave after two
// seconds. The honest node has the worst claim of all, and calls after them.
func TestTheLoserOfTheLotteryGetsAWholeStayUnderSiege(t *testing.T) {
	r, _ := settled(t)
	crowd := byAffinity(r.crowd(400, 400, time.Millisecond))
	honest, idlers, churners := crowd[0], crowd[1:200], crowd[200:]
	r.besiege(idlers)
	var stay, longest time.Duration
	const step = 100 * time.Millisecond
	for i := range int(guestMemory / step) {
		r.besiege(idlers[i%len(idlers):][:1])
		r.besiege(churners[i%len(churners):][:1])
		if x := churners[(i+len(churners)-20)%len(churners)]; r.has(x) {
			r.Close(x.peer)
		}
		if i%50 == 49 && honest.peer == nil {
			stay = 0
			r.call(honest, wire.ForRandom)
		}
		before := r.now
		r.run(step)
		if r.has(honest) {
			stay += r.now.Sub(before)
			longest = max(longest, stay)
		}
	}
	if longest < guestStay*9/10 {
		t.Errorf("its longest stay was %v", longest)
	}
}

func TestAGuestIsAdmittedWhenAttackersHaveUsedEveryTurn(t *testing.T) {
	r, _ := settled(t)
	crowd := byAffinity(r.crowd(200, 200, time.Millisecond))
	honest, attackers := crowd[0], crowd[1:]
	for range 12 {
		r.run(guestStay)
		r.besiege(attackers)
	}
	for range 3 {
		r.besiege(attackers[:InboundSlots])
	}
	if !r.call(honest, wire.ForRandom) {
		t.Error("it was refused")
	}
}
