package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// thinNetwork is one node among peers that claim thin uplinks, and that all have each new block at once.
type thinNetwork struct {
	*world
	n        *node
	peers    []*node
	interval time.Duration
	bytes    int
	blocks   []*chain.Block
	withheld int  // of the newest blocks, so many are shown to nobody yet
	relays   bool // the relay delivers to the node while it subscribes
	lean     bool // as the node last said
}

func newThinNetwork(t *testing.T, peers int) *thinNetwork {
	w := &thinNetwork{world: newWorld(t, 1+peers), interval: 500 * time.Millisecond, bytes: 32 * kb}
	w.n = w.holder(nil)
	w.n.copies, w.n.peerUplink = 2, 1e6/8
	w.n.tamper = func(m wire.Message, send sender) {
		if status, ok := m.(*wire.Status); ok {
			w.lean = status.Lean
		}
		send(m)
	}
	for range peers {
		p := w.holder(nil)
		w.peers = append(w.peers, p)
		w.n.dial(p)
	}
	w.run(time.Second)
	return w
}

// pass lets the chain grow for a while, and returns the most that the node was behind.
func (w *thinNetwork) pass(d time.Duration) (worst time.Duration) {
	for end := w.net.Now() + d; w.net.Now() < end; {
		var parent *chain.Header
		if len(w.blocks) > 0 {
			parent = tip(w.blocks)
		}
		w.blocks = append(w.blocks, w.grow(parent, 1, w.bytes)...)
		if i := len(w.blocks) - 1 - w.withheld; i >= 0 {
			b := w.blocks[i]
			for _, p := range w.peers {
				p.host.Call(func() {
					p.stages.OfferBlock(b)
					p.fetcher.Announced(p.peers[0], b.Header)
				})
			}
			w.n.hears(w.blocks[i : i+1])
			if w.relays && !w.n.pruned {
				w.n.host.Call(func() { w.n.stages.OfferBlock(b) })
			}
		}
		w.run(w.interval)
		worst = max(worst, time.Duration(tip(w.blocks).Height-w.n.stages.Head().Height)*w.interval)
	}
	return worst
}

// turnLean has all peers be busy until the node is lean.
func (w *thinNetwork) turnLean() {
	w.t.Helper()
	for _, p := range w.peers {
		refuseAsBusy(p, 1<<30)
	}
	if !w.until(30*time.Second, func() bool { return w.lean }) {
		w.t.Fatal("the node has not turned lean")
	}
	for _, p := range w.peers {
		p.tamper = nil
	}
}

func (w *thinNetwork) until(limit time.Duration, done func() bool) bool {
	for end := w.net.Now() + limit; !done() && w.net.Now() < end; {
		w.pass(w.interval)
	}
	return done()
}

// withhold has a peer invite, and never answer.
func withhold(p *node) {
	p.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
}

func TestALateNodeAmongThinUplinksLeavesTheRelayAndFetchesEachBlockOnce(t *testing.T) {
	w := newThinNetwork(t, 12)
	w.turnLean()
	w.pass(20 * time.Second)
	before := w.n.received(wire.KindPayloads)
	lag := w.pass(time.Minute)
	copies := float64(w.n.received(wire.KindPayloads)-before) / float64(120*w.bytes)
	if lag > time.Second || copies > 1.05 || !w.n.pruned || !w.n.fetcher.Frugal() {
		t.Errorf("it was %v behind on %.2f copies; it has left the relay: %v, and is frugal: %v", lag, copies, w.n.pruned, w.n.fetcher.Frugal())
	}
}

func TestANodeThatIsOnTimeDoesNotTurnLeanWhateverItsPeersClaim(t *testing.T) {
	w := newThinNetwork(t, 6)
	for _, p := range w.peers {
		claimToLead(p, false)
	}
	w.relays = true
	if w.until(2*time.Minute, func() bool { return w.lean }) {
		t.Error("it turned lean")
	}
}

func TestALeanNodeReturnsToARelayThatWorksThoughItsPeersStillClaimThinUplinks(t *testing.T) {
	w := newThinNetwork(t, 2)
	w.turnLean()
	w.relays, w.interval, w.bytes = true, 2*time.Second, 4*kb
	w.n.peerUplink = 1
	if !w.until(35*time.Minute, func() bool { return !w.lean }) || w.n.pruned {
		t.Error("it is still lean")
	}
}

func TestALeanNodeThatTriesARelayThatDoesNotWorkStaysAtTheTip(t *testing.T) {
	w := newThinNetwork(t, 4)
	w.turnLean()
	w.n.peerUplink = 100e6 / 8
	if !w.until(2*time.Minute, func() bool { return !w.n.pruned }) {
		t.Fatal("it has not tried the relay")
	}
	if lag := w.pass(30 * time.Second); lag > time.Second || !w.lean || !w.n.pruned {
		t.Errorf("it was %v behind; it is lean: %v, and has left the relay again: %v", lag, w.lean, w.n.pruned)
	}
}

// supplyLate has the peers answer only for blocks that are 10 s old.
func (w *thinNetwork) supplyLate() {
	for _, p := range w.peers {
		asked := map[uint64]uint64{}
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m, ok := m.(*wire.GetPayloads); ok {
				asked[m.ID] = m.Wants[len(m.Wants)-1].Block.Height
			}
		}
		p.tamper = func(m wire.Message, send sender) {
			if answer, ok := m.(*wire.Payloads); ok && asked[answer.ID]+uint64(10*time.Second/w.interval) > tip(w.blocks).Height {
				m = &wire.Refusal{ID: answer.ID}
			}
			send(m)
		}
	}
}

func TestFeedersThatKeepALeanNodeBehindFirstMakeItSearchAndThenEndItsLeanness(t *testing.T) {
	testmark.Slow(t)
	w := newThinNetwork(t, 8)
	w.turnLean()
	w.pass(20 * time.Second)
	w.supplyLate()
	if !w.until(90*time.Second, func() bool { return !w.n.fetcher.Frugal() }) || !w.lean {
		t.Fatalf("it did not look for other peers while it was lean")
	}
	if !w.until(time.Minute, func() bool { return !w.lean }) {
		t.Fatal("it is still lean")
	}
	var lean time.Duration
	w.pass(20 * time.Minute)
	for range 600 {
		if w.pass(time.Second); w.lean {
			lean += time.Second
		}
	}
	if lean > 3*time.Minute {
		t.Errorf("it was lean for %v of the third ten minutes", lean)
	}
}

func TestALeanNodeWhosePeersPlayTheChainLateLooksForOthers(t *testing.T) {
	w := newThinNetwork(t, 4)
	w.withheld = 12
	w.turnLean()
	w.pass(30 * time.Second)
	if !w.lean || w.n.fetcher.Frugal() {
		t.Errorf("it is lean: %v, and frugal: %v", w.lean, w.n.fetcher.Frugal())
	}
}

func TestWhatAFeederWithholdsIsSoonAskedOfAnother(t *testing.T) {
	w := newThinNetwork(t, 8)
	w.turnLean()
	w.pass(20 * time.Second)
	for _, p := range w.peers[1:] {
		withhold(p)
	}
	if lag := w.pass(time.Minute); lag > 4*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

// Whether enough drippers are asked at once is a matter of chance, so this takes the mean over many paces.
func TestFeedersThatDripDoNotFillALeanNodesLink(t *testing.T) {
	testmark.Slow(t)
	const paces = 24
	var mean time.Duration
	for i := range paces {
		w := newThinNetwork(t, 8)
		w.n.estimate = &machine.Link{Up: 1e6 / 8, Down: 0.5e6 / 8}
		w.turnLean()
		honest := w.peers[0]
		honest.tamper = func(m wire.Message, send sender) { honest.After(300*time.Millisecond, func() { send(m) }) }
		w.pass(20 * time.Second)
		for _, p := range w.peers[1:] {
			p.host.SetLink(scenario.Link{Down: 100e6, Up: scenario.Rate(8000 + 200*i)})
			p.estimate = &machine.Link{Up: 100e6 / 8, Down: 100e6 / 8}
		}
		mean += w.pass(30*time.Second) / paces
	}
	t.Log(mean)
	if mean > 5*time.Second {
		t.Errorf("at its worst it was %v behind, on average", mean)
	}
}

// claimToLead has a peer say that it is lean and behind, and that it leads its site. It supplies nothing.
func claimToLead(p *node, late bool) {
	p.tamper = func(m wire.Message, send sender) {
		switch m := m.(type) {
		case *wire.Status:
			m.Following, m.Lean = false, true
		case *wire.Payloads:
			send(&wire.Refusal{ID: m.ID})
			return
		}
		send(m)
	}
	var serial uint64
	var lead func()
	lead = func() {
		serial++
		p.Env.Send(p.peers[0], &wire.Lead{Leader: 1, Fitness: 255, Serial: serial, Late: late})
		p.After(time.Second, lead)
	}
	p.host.Call(lead)
	p.host.Call(func() { p.Env.Send(p.peers[0], &wire.Status{Lean: true}) })
}

// moveAway makes some peers seem far from the node.
func (w *thinNetwork) moveAway(peers []*node) {
	for _, far := range peers {
		for _, p := range w.n.peers {
			if p.ID == far.host.Address().ID {
				p.RTT = 200 * time.Millisecond
			}
		}
	}
}

func TestAFalseLeaderKeepsANodeFromFarPeersOnlyBriefly(t *testing.T) {
	testmark.Slow(t)
	w := newThinNetwork(t, 6)
	w.moveAway(w.peers[1:])
	w.turnLean()
	claimToLead(w.peers[0], false)
	for range 60 {
		if w.pass(time.Second); !w.lean {
			t.Fatal("it got no block until it had stopped being lean")
		}
	}
	if lag := w.pass(5 * time.Minute); lag > 7*time.Second {
		t.Errorf("it was %v behind", lag)
	}
}

// leadsPassedOn has a near peer send a lean node 100 Leads in 2 s, and counts those that reach another.
func leadsPassedOn(t *testing.T, farUplink float64) (passed int) {
	w := newThinNetwork(t, 7)
	w.moveAway(w.peers[3:])
	w.turnLean()
	w.n.peerUplink = farUplink
	for _, p := range w.peers[:3] {
		claimToLead(p, true)
	}
	w.pass(5 * time.Second)
	w.peers[1].heard = func(_ *machine.Peer, m wire.Message) {
		if m.Kind() == wire.KindLead {
			passed++
		}
	}
	for i := range uint64(100) {
		p := w.peers[0]
		p.host.Call(func() { p.Env.Send(p.peers[0], &wire.Lead{Leader: 1, Fitness: 255, Serial: 1000 + i}) })
		w.run(20 * time.Millisecond)
	}
	return passed
}

func TestLeadsArePassedOnAtABoundedRate(t *testing.T) {
	if passed := leadsPassedOn(t, 100e6/8); passed == 0 || passed > 12 {
		t.Errorf("%d were passed on", passed)
	}
}

func TestARegionIsNotTakenForASiteWhereAllUplinksAreThin(t *testing.T) {
	if passed := leadsPassedOn(t, 1e6/8); passed > 0 {
		t.Errorf("%d Leads were passed on", passed)
	}
}

func TestOneHonestPeerKeepsALeanNodeAtTheTipAmongLiars(t *testing.T) {
	testmark.Slow(t)
	for name, lie := range map[string]func(p *node){
		"that invite and withhold": withhold,
		"that invite and refuse":   func(p *node) { refuseAsBusy(p, 1<<30) },
		"that never invite": func(p *node) {
			withhold(p)
			p.estimate = &machine.Link{Up: 1e6, Down: 1e6, BulkBacklog: time.Minute}
		},
		"that claim to lead":             func(p *node) { claimToLead(p, false) },
		"that claim to lead a full link": func(p *node) { claimToLead(p, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newThinNetwork(t, 25)
			honest := w.peers[24]
			w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
			w.moveAway([]*node{honest})
			w.turnLean()
			for _, p := range w.peers[:24] {
				lie(p)
			}
			first := w.pass(3 * time.Minute)
			if lag := w.pass(3 * time.Minute); lag > 6*time.Second {
				t.Errorf("it was %v behind at first, and %v after three minutes", first, lag)
			}
		})
	}
}

func TestAPeerThatSuppliesALeanNodeInItsTurnBecomesAFeeder(t *testing.T) {
	w := newThinNetwork(t, 12)
	honest, watched := w.peers[11], false
	w.n.uplinks = map[wire.PeerID]float64{honest.host.Address().ID: 1}
	w.moveAway([]*node{honest})
	w.turnLean()
	w.supplyLate()
	honest.tamper = nil
	honest.heard = func(_ *machine.Peer, m wire.Message) { watched = watched || m.Kind() == wire.KindWatch }
	if !w.until(5*time.Minute, func() bool { return watched }) {
		t.Error("it was never watched")
	}
}

func TestANodeStaysInARelayOfLargeBlocksAmongThinUplinksButNotForEver(t *testing.T) {
	w := newThinNetwork(t, 6)
	w.n.copies, w.relays = 1.15, true
	w.pass(20 * time.Second)
	w.relays = false
	w.supplyLate()
	if w.until(45*time.Second, func() bool { return w.n.pruned }) {
		t.Fatal("it left the relay at once")
	}
	if !w.until(time.Minute, func() bool { return w.n.pruned }) {
		t.Error("it is still in the relay")
	}
}

func TestClaimsOfThinUplinksDoNotPutANodeBackInARelayThatDoesNotFitItsLink(t *testing.T) {
	w := newThinNetwork(t, 6)
	w.n.copies = 1.2
	w.n.estimate = &machine.Link{Up: 1.5 * 64 * kb, Down: 1.5 * 64 * kb, DownBusy: true}
	w.supplyLate()
	if !w.until(2*time.Minute, func() bool { return w.n.pruned && tip(w.blocks).Height > 60 }) {
		t.Fatal("it has not left the relay")
	}
	for _, p := range w.peers {
		p.tamper = nil
	}
	w.pass(time.Minute)
	if !w.n.pruned {
		t.Error("it has subscribed again")
	}
}

func TestALateNodeDoesNotWaitForARelayThatMostOfItsPeersHaveLeft(t *testing.T) {
	w := newThinNetwork(t, 6)
	w.relays = true
	w.pass(10 * time.Second)
	w.relays = false
	for _, p := range w.peers {
		p.tamper = func(m wire.Message, send sender) {
			if status, ok := m.(*wire.Status); ok {
				status.Lean = true
			}
			if m.Kind() != wire.KindPayloads {
				send(m)
			}
		}
		p.host.Call(func() { p.Env.Send(p.peers[0], &wire.Status{Lean: true}) })
	}
	if w.pass(5 * time.Second); !w.lean {
		t.Error("it is not lean")
	}
}

// They have never sent the node a byte of an answer, and its only honest peer is far away.
func TestNearPeersThatWithholdAreNotTakenForASite(t *testing.T) {
	const liars = 24
	w := newThinNetwork(t, liars+1)
	w.n.peerUplink, w.bytes = 100e6/8, kb // a backlog of larger blocks would overflow its link
	w.moveAway(w.peers[liars:])
	for _, p := range w.peers[:liars] {
		claimToLead(p, true)
		claim := p.tamper
		p.tamper = func(m wire.Message, send sender) {
			if m.Kind().Stream() != wire.Bulk {
				claim(m, send)
			}
		}
	}
	refuseAsBusy(w.peers[liars], 1<<30)
	w.pass(20 * time.Second)
	w.peers[liars].tamper = nil
	w.pass(9 * time.Second) // its longest rest
	if lag := w.pass(time.Minute); lag > 6*time.Second || w.lean {
		t.Errorf("it was %v behind; lean: %v", lag, w.lean)
	}
}
