package core_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// changeFinalityKey certifies the block that is due with another key.
func (n *player) changeFinalityKey(keys refchain.Network) {
	a := n.arena
	a.keys.FinalityKey = keys.FinalityKey
	r := n.core.Latest().NextRecord()
	r.FinalityKey = refchain.Public(keys.FinalityKey)
	n.submitRules(r.Certified(a.certificate(a.tip().Height)))
}

// Its peers ask it for a status while its stages still have the wrong certificate.
func TestASlowSourcePassesOnCertificatesAfterLeavingAWrongOne(t *testing.T) {
	testmark.Slow(t)
	var toSource *machine.Peer
	a, source := ruledArena(t, 1, 1, func(nodes []*player) {
		nodes[1].hear = func(from *machine.Peer, _ wire.Message) bool { toSource = from; return true }
	})
	other := a.nodes[1]
	wrong := chain.SignCertificate(a.keys.Genesis.Network(), chain.Ref{Height: 1 << 40, Hash: chain.Hash{1}}, a.keys.FinalityKey)
	source.host.Call(func() { _ = source.core.SubmitCertificate(wrong) })
	a.run(10 * time.Second)
	source.host.Node.Group.Fsync = 500 * time.Millisecond
	source.changeFinalityKey(heirKeys)
	for range 20 {
		other.host.Call(func() { other.Env.Send(toSource, &wire.Status{Poll: true}) })
		a.run(500 * time.Millisecond)
	}
	source.host.Node.Group.Fsync = 0
	a.produce(20*time.Second, source)
	if s := other.core.Stages.Status(); s.Mode != stages.Live || s.Finalized.Height+100 < a.tip().Height || len(other.banned) > 0 {
		t.Errorf("its peer is %s, has finalized %d of %d, and has banned for %q", s.Mode, s.Finalized.Height, a.tip().Height, other.banned)
	}
}

func TestANodeShowsNoCertificateThatItsRecordHasRetired(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 1, nil)
	source.host.Node.Group.Fsync = 50 * time.Millisecond
	source.changeFinalityKey(heirKeys)
	for range 2000 {
		a.run(time.Millisecond)
		if s := source.core.Stages.View().Status(); s.Genesis.VerifyCertificate(s.Certificate) != nil {
			t.Fatalf("it has record %s, and a certificate of the former key", s.Genesis.Record().ID())
		}
	}
}

// The first record was signed, and then outnumbered by one that keeps the founding finality key.
func TestAnOutnumberedChangeOfTheFinalityKeyDoesNotKeepTheBetterRecordOut(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 4, nil)
	better, founding := source.rotation(a.tip().Height+51, heirKeys.SequencerKey), a.keys
	better.Number = 2
	a.nodes[3].changeFinalityKey(heirKeys)
	a.keys = founding
	source.submitRules(better)
	a.produce(5*time.Second, source)
	a.keys.SequencerKey = heirKeys.SequencerKey
	a.produce(15*time.Second, source)
	for i, n := range a.nodes {
		if s := n.core.Stages.Status(); s.Genesis.Record().ID() != better.ID() || s.Finalized.Height+100 < a.tip().Height || len(n.banned) > 0 {
			t.Errorf("node %d has record %s, has finalized %d of %d, and has banned for %q", i, s.Genesis.Record().ID(), s.Finalized.Height, a.tip().Height, n.banned)
		}
	}
}

// Ten nodes answer no record, and each comes back under a new name every second.
func TestAStreamOfSilentPeersDelaysAChangeOfKeysOnlyOnce(t *testing.T) {
	testmark.Slow(t)
	a, source := ruledArena(t, 1, 12, func(nodes []*player) {
		for _, n := range nodes[3:] {
			n.hear = func(_ *machine.Peer, m wire.Message) bool { return m.Kind() != wire.KindRules }
		}
	})
	r := source.rotation(a.tip().Height+1000, heirKeys.SequencerKey)
	source.submitRules(r)
	for i := range 25 {
		n := a.nodes[3+i%10]
		n.host.Kill()
		n.host.Rename(wire.PeerID{byte(i + 1)})
		n.start(a.tip().Height, pinning(a.nodes[:3]...))
		a.holdAtTip(a.interval, source, a.nodes[:3])
	}
	for i, n := range a.nodes[:3] {
		if !n.core.Stages.HasTaken(r.ID()) {
			t.Errorf("after 2.5 s node %d has not taken the record", i)
		}
	}
}

// The liars name a record that they never send, forge every header that they are asked for, and dial again before their excuse ends.
func TestLiarsThatNameAnotherRecordDoNotHoldUpACatchUp(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 1<<10, "nodes:\n  - {name: source, role: sequencer, subnets: own}\n  - {name: late, subnets: own}\n  - {name: liar, count: 16, subnets: own}\n")
	refchain.AddRules(a.keys.Genesis, 1)
	a.interval = 100 * time.Millisecond
	a.history(20000)
	source, late, liars := a.one("source"), a.one("late"), a.group("liar")
	source.start(20000, func(cfg *core.Config) { cfg.UploadBytesPerSecond = 1 << 20 })
	late.start(1, pinning(source))
	for _, liar := range liars {
		liar.lie = func(_ *machine.Peer, m wire.Message, send func(wire.Message)) {
			switch m := m.(type) {
			case *wire.Hello:
				m.Keys, m.Rules = chain.Hash{1}, chain.RecordID{Number: 1}
			case *wire.Headers:
				forged := *m
				forged.Headers = nil
				for _, h := range m.Headers {
					forged.Headers = append(forged.Headers, h.Fields.Unsigned())
				}
				send(&forged)
				return
			case *wire.Payloads:
				return
			}
			send(m)
		}
	}
	for i := 0; late.behind() > 10; i++ {
		if i == 40 {
			t.Fatalf("it is %d blocks behind, and the source's upload allows it to finish in 25 s", late.behind())
		}
		for j, liar := range liars {
			if i == 0 || (i+j)%8 == 0 {
				if i > 0 {
					liar.host.Kill()
				}
				liar.start(a.tip().Height, onlyWith(late))
			}
		}
		a.produce(time.Second, source)
	}
}

// Signed records that void true blocks, final ones too, or name other finality keys, surface at any node in any order.
func TestMistakenAndRivalRecordsAreUndoneByTheNextNumber(t *testing.T) {
	testmark.Long(t)
	for seed := range uint64(12) {
		a, source := ruledArena(t, seed+1, 8, nil)
		random, tip, truth := rand.New(rand.NewPCG(seed, 0)), a.tip().Height, a.keys.Genesis.NextRecord()
		source.host.Node.Group.Fsync, a.nodes[1].host.Node.Group.Fsync = time.Duration(random.IntN(100))*time.Millisecond, time.Duration(random.IntN(100))*time.Millisecond
		for i := range uint64(6) {
			other, r := refchain.NewNetwork(10+i), a.keys.Genesis.NextRecord()
			r.Number = 1 + i/2
			r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: tip + 10 - random.Uint64N(90), PublicKey: refchain.Public(other.SequencerKey)})
			if random.IntN(2) == 0 {
				block := a.blocks[tip-50-random.Uint64N(10)].Header.Ref()
				if random.IntN(2) == 0 {
					block = chain.Ref{Height: tip + 1 + random.Uint64N(1000), Hash: chain.Hash{1}}
				}
				r.FinalityKey = refchain.Public(other.FinalityKey)
				r = r.Certified(chain.SignCertificate(r.Network(), block, other.FinalityKey))
			}
			if n := a.nodes[random.IntN(len(a.nodes))]; r.ID().Beats(n.core.Latest().Record().ID()) {
				n.submitRules(r)
			}
			a.run(time.Duration(1+random.IntN(1<<random.IntN(13))) * time.Millisecond)
		}
		truth.Number = 4
		a.nodes[random.IntN(len(a.nodes))].submitRules(truth)
		a.run(4 * time.Second)
		source.host.Node.Group.Fsync, a.nodes[1].host.Node.Group.Fsync = 0, 0
		for _, b := range a.blocks[tip-50:] { // as a signer does for a node that lacks them
			source.host.Call(func() { _, _ = source.core.SubmitBlock(b) })
			a.run(10 * time.Millisecond)
		}
		a.produce(10*time.Second, source)
		for i, n := range a.nodes {
			if s := n.core.Stages.Status(); s.Mode != stages.Live || n.behind() > 10 || s.Finalized.Height+100 < a.tip().Height || len(s.Gaps) > 0 || len(n.banned) > 0 {
				t.Errorf("seed %d: node %d is %s (%s), %d blocks behind, has finalized %d and the gaps %v, and has banned for %q", seed, i, s.Mode, s.Reason, n.behind(), s.Finalized.Height, s.Gaps, n.banned)
			}
		}
	}
}

// The record voids only the tip, of which the node has just the header.
func TestSavedHeightsDoNotFallWhileANodeThatIsBehindTakesARecord(t *testing.T) {
	testmark.Slow(t)
	a := newArena(t, 1, 1<<10, "nodes:\n  - {name: source, role: sequencer, subnets: own}\n  - {name: late, subnets: own}\n")
	refchain.AddRules(a.keys.Genesis, 1)
	a.history(20000)
	source, late := a.one("source"), a.one("late")
	source.start(20000, nil)
	late.start(1, pinning(source))
	saved := func() uint64 { return late.core.Stages.View().Status().Saved.Bodies }
	for a.run(time.Millisecond); saved() < late.height()+500; a.run(100 * time.Microsecond) {
		if late.behind() == 0 {
			t.Fatal("it never had many blocks to apply")
		}
	}
	r := late.rotation(20000, heirKeys.SequencerKey)
	late.submitRules(r)
	for highest, end := saved(), a.net.Now()+time.Second; a.net.Now() < end; a.run(10 * time.Microsecond) {
		if highest = max(highest, saved()); saved() < highest {
			t.Fatalf("it had saved up to block %d, and reports %d", highest, saved())
		}
	}
	if !late.core.Stages.HasTaken(r.ID()) {
		t.Error("it has not taken the record")
	}
}
