package core_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A new node has yet to meet an honest peer. Liars replay true certificates in rising order, each with
// the header that it names, for every second block. Each then begins a run of final headers that is
// not empty, so maxRuns does not apply. Every run is saved with every later commit, and walked in every plan.
func TestReplayedCertificatesDoNotMakeRunsWithoutBound(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 10, `
network:
  regions: [{name: here, share: 1, rtt_ms: [30]}]
  links: [{down: 100Mbit}]
nodes:
  - {name: victim, role: sequencer, subnets: own}
  - {name: liars, count: 20, subnets: own}
`)
	a.history(8000)
	victim, next := a.one("victim"), 10
	var disk *core.Config
	victim.start(0, func(cfg *core.Config) { disk = cfg })
	for _, liar := range a.group("liars") {
		var to *machine.Peer
		liar.hear = func(from *machine.Peer, m wire.Message) bool {
			to = from
			return m.Kind() < wire.KindAnnounce
		}
		liar.start(0, onlyWith(victim))
		var replay func()
		replay = func() {
			liar.After(110*time.Millisecond, replay)
			if to != nil && next < len(a.blocks) {
				h := a.blocks[next].Header
				next += 2
				liar.Env.Send(to, &wire.Status{Best: h, Certificate: chain.SignCertificate(h.Child().Network, h.Ref(), a.keys.FinalityKey)})
			}
		}
		liar.host.Call(replay)
	}
	a.run(20 * time.Second)
	progress := disk.Store.Progress()
	saved, _ := progress.MarshalJSON()
	if runs := len(progress.Final); runs > 64 {
		t.Errorf("after 20 s the node keeps %d runs, and writes %d KB of progress with a commit", runs, len(saved)/1000)
	}
}
