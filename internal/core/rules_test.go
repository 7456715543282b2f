package core_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

var heirKeys = refchain.NewNetwork(2)

// ruledArena is a source and some others at the tip of a chain with rules keys, which has a block every 100 ms.
func ruledArena(t *testing.T, seed uint64, others int, prepare func([]*player)) (a *arena, source *player) {
	a = newArena(t, seed, 4<<10, fmt.Sprintf("nodes:\n  - {name: source, role: sequencer, subnets: own}\n  - {name: honest, count: %d, subnets: own}\n", others))
	refchain.AddRules(a.keys.Genesis, 1)
	a.finalityLag, a.interval = 50, 100*time.Millisecond
	a.history(100)
	if prepare != nil {
		prepare(a.nodes)
	}
	for _, n := range a.nodes {
		n.start(100, func(cfg *core.Config) { cfg.Peers.Bootstraps = []wire.Address{a.nodes[1].host.Address()} })
	}
	source = a.one("source")
	a.produce(15*time.Second, source)
	return a, source
}

func (n *player) submitRules(r *chain.Record) {
	next, err := n.core.Latest().With(refchain.SignRecord(r, 1))
	if err != nil {
		n.arena.t.Fatal(err)
	}
	n.host.Call(func() { n.core.TakeRules(next) })
}

func (n *player) rotation(from uint64, key ed25519.PrivateKey) *chain.Record {
	r := n.core.Latest().NextRecord()
	r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: refchain.Public(key)})
	return r
}

// holdAtTip produces blocks, and fails if a node is not live, or is over a second behind.
func (a *arena) holdAtTip(d time.Duration, source *player, nodes []*player) {
	a.t.Helper()
	for range d / a.interval {
		a.produce(a.interval, source)
		for i, n := range nodes {
			if s := n.core.Stages.Status(); s.Mode != stages.Live || n.behind() > 10 || len(n.banned) > 0 {
				a.t.Fatalf("at block %d node %d is %s (%s), %d blocks behind, and has banned for %q", a.tip().Height, i, s.Mode, s.Reason, n.behind(), n.banned)
			}
		}
	}
}

func TestChangingBothKeysCostsNoGapBanOrRefusal(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 24, nil)
	source.submitRules(source.rotation(a.tip().Height+31, heirKeys.SequencerKey))
	a.holdAtTip(3*time.Second, source, a.nodes)
	a.keys.SequencerKey, a.keys.FinalityKey = heirKeys.SequencerKey, heirKeys.FinalityKey
	r := source.core.Latest().NextRecord()
	r.FinalityKey = refchain.Public(heirKeys.FinalityKey)
	source.submitRules(r.Certified(a.certificate(a.tip().Height)))
	a.holdAtTip(15*time.Second, source, a.nodes)
	for i, n := range a.nodes {
		if s := n.core.Stages.Status(); s.Genesis.Record().ID() != r.ID() || s.Finalized.Height+100 < s.Head.Height || n.core.Peers.Counters().OtherKeys > 0 {
			t.Errorf("node %d has record %s, has finalized %d of %d, or has muted a peer", i, s.Genesis.Record().ID(), s.Finalized.Height, s.Head.Height)
		}
	}
}

func TestNodesLeaveAThiefsHeavierBranchWithinSecondsOfTheRevocation(t *testing.T) {
	testmark.Slow(t)
	for seed := range uint64(3) {
		a, source := ruledArena(t, seed+1, 24, nil)
		truth, outlet := a.blocks[:len(a.blocks):len(a.blocks)], a.nodes[7]
		a.finalityLag = 1 << 30
		a.produce(6*time.Second, outlet)
		stolen, stolenKey := a.blocks, a.keys.SequencerKey
		if source.behind() > 10 {
			t.Fatal("the thief's branch has not spread")
		}
		source.submitRules(source.rotation(uint64(len(truth)), heirKeys.SequencerKey))
		for i := range 100 { // the thief goes on, and the signer waits for its own node
			a.blocks, a.keys.SequencerKey = stolen, stolenKey
			a.sign(outlet)
			stolen, a.blocks, a.keys.SequencerKey = a.blocks, truth, heirKeys.SequencerKey
			if a.run(a.interval / 2); i >= 25 {
				a.sign(source)
				truth = a.blocks
			}
			a.run(a.interval / 2)
		}
		for i, n := range a.nodes {
			if head := n.core.Stages.Head(); head.Height >= uint64(len(truth)) || head.Hash() != truth[head.Height].Header.Hash() {
				t.Errorf("seed %d: node %d is at %s", seed, i, head.Ref())
			}
		}
		a.holdAtTip(12*time.Second, source, a.nodes)
	}
}

// The source goes on showing the thief's branch for a moment after its only peer has the record.
func TestAnExcusedPeerIsStillAskedForBlocks(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 1, nil)
	other, stolen := a.nodes[1], a.blocks[len(a.blocks)-1].Header.Child()
	stolen.Weight = 1 << 30
	void := stolen.Sign(a.keys.SequencerKey)
	source.submitRules(source.rotation(void.Height, heirKeys.SequencerKey))
	a.keys.SequencerKey = heirKeys.SequencerKey
	a.run(2 * time.Second)
	source.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
		if m.Kind() == wire.KindAnnounce {
			send(&wire.Status{Best: void, Following: true})
		}
		if m.Kind() != wire.KindChunk && m.Kind() != wire.KindStatus {
			send(m)
		}
	}
	if a.produce(6*time.Second, source); other.behind() > 20 {
		t.Errorf("it is %d blocks behind", other.behind())
	}
}

func TestOneRecordLeavesACertificateForNoBlock(t *testing.T) {
	testmark.Slow(t)
	for _, above := range []int64{-20, 5, 1 << 40} {
		a, source := ruledArena(t, 1, 12, nil)
		wrong := chain.SignCertificate(a.keys.Genesis.Network(), chain.Ref{Height: uint64(int64(a.tip().Height) + above), Hash: chain.Hash{1}}, a.keys.FinalityKey)
		a.nodes[5].host.Call(func() { _ = a.nodes[5].core.SubmitCertificate(wrong) })
		a.run(10 * time.Second)
		if source.core.Stages.Certificate().Block != wrong.Block {
			t.Fatal("the wrong certificate has not spread")
		}
		a.keys.FinalityKey = heirKeys.FinalityKey
		r := source.core.Latest().NextRecord()
		r.FinalityKey = refchain.Public(heirKeys.FinalityKey)
		source.submitRules(r.Certified(a.certificate(a.tip().Height)))
		a.run(3 * time.Second)
		a.produce(7*time.Second, source)
		a.nodes[5].lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
			if m.Kind() == wire.KindFinality {
				m = &wire.Finality{Certificate: wrong}
			}
			send(m)
		}
		a.produce(5*time.Second, source)
		for i, n := range a.nodes {
			others := slices.ContainsFunc(n.core.Peers.Status().Bans, func(b peerset.Ban) bool { return b.ID != a.nodes[5].id() })
			if s := n.core.Stages.Status(); i != 5 && (s.Mode != stages.Live || n.behind() > 10 || others) {
				t.Errorf("node %d is %s (%s), %d blocks behind, or has banned an honest peer", i, s.Mode, s.Reason, n.behind())
			}
		}
		if final := a.nodes[9].core.Stages.Finalized(); final.Height+100 < a.tip().Height {
			t.Errorf("finality stands at %d of %d", final.Height, a.tip().Height)
		}
	}
}

func TestAPeerThatSkipsRecordsNeitherBansNorIsBanned(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 12, func(nodes []*player) {
		for _, old := range nodes[9:] {
			old.hear = func(_ *machine.Peer, m wire.Message) bool { return m.Kind() != wire.KindRules }
		}
	})
	source.submitRules(source.rotation(a.tip().Height+81, heirKeys.SequencerKey))
	a.holdAtTip(8*time.Second, source, a.nodes[:9])
	a.keys.SequencerKey = heirKeys.SequencerKey
	a.holdAtTip(20*time.Second, source, a.nodes[:9])
	for _, old := range a.nodes[9:] {
		if len(old.banned) > 0 || old.behind() != 200 {
			t.Errorf("an old node is %d blocks behind, and has banned for %q", old.behind(), old.banned)
		}
	}
}

func TestForgedRecordsBanNobodyAndAreSeldomChecked(t *testing.T) {
	testmark.Slow(t)
	var victim *machine.Peer
	a, source := ruledArena(t, 1, 1, func(nodes []*player) {
		nodes[1].hear = func(from *machine.Peer, _ wire.Message) bool { victim = from; return true }
	})
	liar, env := a.nodes[1], &jobCounter{Env: source.Env}
	source.Env = env
	for i := range 20 {
		forged := refchain.SignRecord(source.rotation(uint64(1000+i), heirKeys.SequencerKey), 2)
		forged.Signatures = append(forged.Signatures, forged.Signatures[0])
		liar.host.Call(func() {
			liar.Env.Send(victim, &wire.Rules{Record: forged.Encode(), Keys: a.keys.Genesis.KeysHash()})
			liar.Env.Send(victim, &wire.Rules{Record: []byte("no record"), Keys: a.keys.Genesis.KeysHash()})
		})
		a.holdAtTip(time.Second, source, a.nodes)
	}
	if source.core.Latest().Record() != nil || env.records < 1 || env.records > 5 {
		t.Errorf("in 20 s it has checked %d records, and has %s", env.records, source.core.Latest().Record().ID())
	}
}

// jobCounter counts the jobs that check three signatures.
type jobCounter struct {
	machine.Env
	records int
}

func (e *jobCounter) Do(job machine.Job, done func()) {
	if job.Cost.Signatures == 3 {
		e.records++
	}
	e.Env.Do(job, done)
}
