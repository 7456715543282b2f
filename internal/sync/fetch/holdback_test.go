package fetch

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestAPeerThatHoldsABlockBackIsShunnedOnlyOnATightLinkThatAnotherSupplies(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(r *round, prompt, slow *supplier)
		shunned bool
	}{
		"a tight link":          {func(*round, *supplier, *supplier) {}, true},
		"a wide link":           {func(r *round, _, _ *supplier) { r.tight = false }, false},
		"its turn":              {func(r *round, _, _ *supplier) { r.inTurn = true }, false},
		"the other has stopped": {func(r *round, _, _ *supplier) { r.now = r.now.Add(backlogTime) }, false},
		"the other is as bad":   {func(r *round, prompt, _ *supplier) { prompt.heldBackAt = r.now }, false},
		"it is only slow":       {func(r *round, _, slow *supplier) { slow.heardAt = r.now }, false},
	} {
		now := time.UnixMilli(0)
		prompt, slow := &supplier{peer: new(machine.Peer), suppliedAt: now}, &supplier{peer: new(machine.Peer)}
		r := &round{Fetcher: &Fetcher{host: host{suppliers: []*supplier{prompt, slow}}, tight: true}, now: now}
		c.change(r, prompt, slow)
		q := &request{supplier: slow, needs: make([]stages.Need, 1), sentAt: r.now.Add(-holdBackTime - time.Second)}
		if q.noteHoldBack(r.now); r.shuns(slow) != c.shunned {
			t.Errorf("%s: shunned is not %v", name, c.shunned)
		}
	}
}
