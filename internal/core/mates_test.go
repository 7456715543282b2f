package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// A node comes back five minutes behind. Three near liars say that they are behind too, and some far
// liars that it has dialled lose a quarter of their packets. After 2 s without a block it concludes that
// its site is jammed, and asks only the three. They hand out the chain at its own pace, and one block
// more every 28 s, which passes for a gain. The honest peers are at the tip, on idle links of 100 Mbit/s.
func TestNearLiarsDoNotKeepANodeFromAskingItsHonestPeers(t *testing.T) {
	for _, c := range []struct{ honest, lossy int }{{1, 2}, {6, 8}} {
		for seed := uint64(1); seed <= 2; seed++ {
			amongFalseMates(t, seed, c.honest, c.lossy)
		}
	}
}

func amongFalseMates(t *testing.T, seed uint64, honestCount, lossyCount int) {
	a := newArena(t, seed, 20<<10, fmt.Sprintf(`
network:
  regions: [{name: here, share: 0.5, rtt_ms: [10, 80]}, {name: far, share: 0.5, rtt_ms: [10]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: victim, role: sequencer, region: here, subnets: own}
  - {name: honest, count: %d, region: far, subnets: own}
  - {name: near, count: 3, region: here, subnets: own, links: [{down: 1Gbit}]}
  - {name: lossy, count: %d, region: far, subnets: own, links: [{down: 100Mbit, loss: 0.25}]}
`, honestCount, lossyCount))
	a.history(300)
	victim, honest, near, lossy := a.one("victim"), a.group("honest"), a.group("near"), a.group("lossy")
	for _, liar := range lossy {
		liar.hear = func(p *machine.Peer, m wire.Message) bool {
			return m.Kind() != wire.KindGetPayloads && (p.ID == victim.id() || m.Kind() < wire.KindAnnounce)
		}
		liar.start(300, nil)
	}
	released := uint64(150)
	for i, liar := range near {
		liar.host.Rename(wire.PeerID{0xff, 0xff, byte(i)}) // higher ids lead, and keys are free
		liar.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
			switch said := m.(type) {
			case *wire.Status:
				all := wire.Span{First: 1, Last: 1 << 40}
				send(&wire.Status{Best: said.Best, Headers: all, Blocks: []wire.Span{all}})
			case *wire.Offer:
				offer := *said
				offer.UploadKbps = 1_000_000
				send(&offer)
			default:
				send(m)
			}
		}
		liar.hear = func(p *machine.Peer, m wire.Message) bool {
			request, ok := m.(*wire.GetPayloads)
			if !ok {
				return true
			}
			kept := *request
			if i := slices.IndexFunc(kept.Wants, func(w wire.Want) bool { return w.Block.Height > released }); i >= 0 {
				kept.Wants = kept.Wants[:i]
			}
			if len(kept.Wants) == 0 {
				liar.After(900*time.Millisecond, func() { liar.Env.Send(p, &wire.Refusal{ID: request.ID, Why: wire.Busy}) })
			} else {
				liar.core.Received(p, &kept)
			}
			return false
		}
		liar.start(300, onlyWith(victim))
	}
	victim.start(150, pinning(slices.Concat(lossy, honest)...))
	a.produce(4*time.Second, nil, slices.Concat(near, lossy)...)

	// The node finds its honest peers a few seconds after its start.
	var asked []*int
	for _, n := range honest {
		n.start(a.tip().Height, nil)
		asked = append(asked, n.asks(victim, wire.KindGetPayloads))
	}
	for i := 1; i <= 900 && victim.behind() > 3; i++ {
		released++
		if i%14 == 0 {
			released++
		}
		a.produce(arenaInterval, honest[0], slices.Concat(near, lossy, honest[1:])...)
	}
	if victim.behind() > 3 {
		connected, requests := 0, 0
		for i, n := range honest {
			requests += *asked[i]
			if victim.isPeerOf(n) {
				connected++
			}
		}
		t.Errorf("seed %d: after half an hour the node is %d blocks behind, of 152; %d honest peers are connected, and got %d requests for blocks",
			seed, victim.behind(), connected, requests)
	}
}
