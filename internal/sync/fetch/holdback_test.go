package fetch

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/follow"
	"github.com/tessel-network/tessel/wire"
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

// silentWorld surrounds a Fetcher to which nothing comes.
type silentWorld struct {
	machine.Env
	now  time.Time
	link machine.Link
}

func (w *silentWorld) Now() time.Time                           { return w.now }
func (w *silentWorld) Link() machine.Link                       { return w.link }
func (w *silentWorld) Rand() *rand.Rand                         { return rand.New(rand.NewPCG(1, 1)) }
func (w *silentWorld) Arrived(*machine.Peer, wire.Stream) int64 { return 0 }

type (
	emptyChain struct{ Chain }
	equalPeers struct{ Peers }
	idleRelay  struct{ Relay }
)

func (emptyChain) HeldUp(time.Time, time.Duration) {}

func (emptyChain) Needs(*chain.Header) (body, diff bool) { return true, true }
func (equalPeers) Score(*machine.Peer) float64           { return 0 }
func (idleRelay) UplinkOf(*machine.Peer) float64         { return 1e6 }
func (idleRelay) Rate() float64                          { return 0 }

// onAThinLink has 1 Mbit/s down.
func onAThinLink(suppliers ...*supplier) (*Fetcher, *silentWorld) {
	w := &silentWorld{now: time.UnixMilli(0), link: machine.Link{Down: 125e3}}
	f := &Fetcher{host: host{env: w, chain: emptyChain{}, peers: equalPeers{}, config: Config{Relay: idleRelay{}, MemoryBytes: maxBudgetBytes}, suppliers: suppliers}}
	f.follow = follow.New(w, f.chain, f.config.Relay)
	f.inflow.observe(w.now, w.link)
	return f, w
}

// occupy leaves one request open, for a full block.
func occupy(f *Fetcher, s *supplier) *request {
	q := &request{supplier: s, bytes: chain.MaxPayloadBytes, needs: []stages.Need{{Body: true}}, sentAt: f.env.Now()}
	f.requests, s.requests, s.busySince = []*request{q}, []*request{q}, q.sentAt
	return q
}

func TestSilenceBehindChunksThatFillTheLinkIsNoHoldingBack(t *testing.T) {
	s := &supplier{peer: new(machine.Peer)}
	f, w := onAThinLink(s)
	for _, crowded := range []bool{true, false} {
		w.now = w.now.Add(time.Second)
		occupy(f, s).overdue = true
		// The link is full only for the first of three silent seconds.
		for _, w.link.DownBusy = range []bool{crowded, false, false} {
			w.now = w.now.Add(time.Second)
			f.review(w.now)
		}
		if blamed := s.heldBack(w.now); blamed == crowded {
			t.Errorf("the link was full: %v, and the peer is blamed: %v", crowded, blamed)
		}
	}
}

func TestOnATightLinkAPeerThatHasHeldABlockBackComesAfterAnUntriedOne(t *testing.T) {
	for _, c := range []struct{ tight, heldBack bool }{{true, true}, {true, false}, {false, true}} {
		known, untried := &supplier{peer: new(machine.Peer), bytes: 500e3, seconds: 10}, &supplier{peer: new(machine.Peer)}
		f, w := onAThinLink(known, untried)
		if f.tight = c.tight; c.heldBack {
			known.heldBackAt = w.now
		}
		r := &round{Fetcher: f, now: w.now, budget: f.newBudget(w.now), ready: f.suppliers}
		if passedOver := r.choose(160e3, func(*supplier) fit { return suited }) == untried; passedOver != (c.tight && c.heldBack) {
			t.Errorf("%+v: the known peer is passed over: %v", c, passedOver)
		}
	}
}

func TestATightLinkThatItsPeerLeavesIdleGetsOneMore(t *testing.T) {
	for bytesPerSecond, idle := range map[int]bool{20e3: true, 125e3: false} {
		busy, other := &supplier{peer: new(machine.Peer)}, &supplier{peer: new(machine.Peer)}
		f, w := onAThinLink(busy, other)
		f.tight = true
		occupy(f, busy)
		for range 50 {
			w.now = w.now.Add(time.Second / 10)
			f.inflow.add(w.now, bytesPerSecond/10)
		}
		if b := f.newBudget(w.now); b.affords(other) != idle {
			t.Errorf("with %d bytes a second, another peer may be asked: %v", bytesPerSecond, !idle)
		}
	}
}
