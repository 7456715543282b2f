package relay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Times here are virtual, so they are the same on every machine.

const (
	plain = "{count: 30}"
	// The last ten are the best parents that anyone could find.
	tempting = "{name: honest, count: 20}, {name: fast, count: 10, links: [{down: 1Gbit}]}"
)

func dropChunks(_ *machine.Peer, m wire.Message) wire.Message {
	if m.Kind() == wire.KindChunk || m.Kind() == wire.KindDecline {
		return nil
	}
	return m
}

func TestSettledSubscriptionsCarryABlockWithFewCopiesAndNoAsking(t *testing.T) {
	m := newMesh(t, plain)
	all := m.nodes[1:]
	first := m.follow(all, 1)
	m.follow(all, 11)
	received := func(n *node) int { return int(n.host.Traffic.Received) }
	pulled := func(n *node) int { return int(n.relay.counters.Pulled) }
	bytesBefore, pulledBefore := total(all, received), total(all, pulled)
	if settled := m.follow(all, 5); settled > first*3/4 {
		t.Errorf("a block took %v once settled, and %v at first", settled, first)
	}
	if copies := float64(total(all, received)-bytesBefore) / float64(5*len(all)*chain.MaxPayloadBytes); copies > 1.3 {
		t.Errorf("%.2f copies", copies)
	}
	if each := (total(all, pulled) - pulledBefore) / (5 * len(all)); each > 4 {
		t.Errorf("%d chunks pulled for each node and block", each)
	}
}

func TestBlocksOfEverySizeArrive(t *testing.T) {
	m := newMesh(t, "{count: 5}")
	for _, size := range []int{1, coding.Needed + 1, 2000, chain.MaxPayloadBytes, 76_000, 2} {
		if m.publish(m.nodes[1:], m.sign(size, nil)) > 2*time.Second {
			t.Errorf("a block of %d bytes did not arrive", size)
		}
	}
}

func TestALoneNeighbourCanPullFromTheSource(t *testing.T) {
	m := newMesh(t, "{count: 1}")
	m.nodes[0].tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if message.Kind() == wire.KindAnnounce { // so that the Have overtakes it
			m.nodes[0].After(50*time.Millisecond, func() { m.nodes[0].Env.Send(to, message) })
			return nil
		}
		return message // the seeds now precede the header too, and are wasted
	}
	if m.publish(m.nodes[1:], m.sign(2000, nil)); m.nodes[1].relay.counters.Pulled == 0 {
		t.Error("it never learnt that the source has the chunks")
	}
}

func TestABacklogArrivesWhole(t *testing.T) {
	m := newMesh(t, plain)
	m.follow(m.nodes[1:], 6)
	if m.publish(m.nodes[1:], m.backlog(maxBlocks+4)...) == time.Hour {
		t.Error("part of the backlog did not arrive")
	}
}

func TestTheBestParentsBetrayingAtOnceCostOneSlowBlock(t *testing.T) {
	m := newMesh(t, tempting)
	honest, traitors := m.nodes[1:21], m.nodes[21:]
	m.follow(honest, 10)
	trusted := stripesFrom(traitors, honest)
	if trusted < len(honest)*coding.Needed/4 {
		t.Fatalf("the traitors hold only %d subscriptions", trusted)
	}
	for _, n := range traitors {
		n.tamper = dropChunks
	}
	m.follow(honest, 4)
	if left := stripesFrom(traitors, honest); left > trusted/8 {
		t.Errorf("the traitors keep %d of %d subscriptions", left, trusted)
	}
	if total(honest, func(n *node) int { return n.failures[traitors[0].host.Address().ID] }) == 0 {
		t.Error("withholding cost no score")
	}
	if len(m.bans(honest)) > 0 {
		t.Error("silence proves nothing, and yet it led to a ban")
	}
}

func TestAParentCannotStallANodeByOfferingToBeVeryLate(t *testing.T) {
	m := newMesh(t, tempting)
	honest, traitors := m.nodes[1:21], m.nodes[21:]
	m.follow(honest, 10)
	for _, n := range traitors {
		n.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
			offer, ok := message.(*wire.Offer)
			if ok { // held back until its victim has planned
				late := *offer
				late.UnitMs, late.Load = 255, 65535
				n.After(1100*time.Millisecond, func() { n.Env.Send(to, &late) })
				return nil
			}
			return message
		}
	}
	m.follow(honest, 1)
	for _, n := range traitors {
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if message.Kind() == wire.KindAnnounce {
				return message
			}
			return nil
		}
	}
	m.follow(honest, 1)
}

func TestFalseOffersWinFewStripes(t *testing.T) {
	m := newMesh(t, tempting)
	honest, liars := m.nodes[1:21], m.nodes[21:]
	for _, n := range liars {
		n.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
			if offer, ok := message.(*wire.Offer); ok {
				return &wire.Offer{Block: offer.Block, ElapsedMs: 60_000, Ready: make([]byte, coding.Total), UploadKbps: 1e7, Spare: 1000}
			}
			return dropChunks(to, message)
		}
	}
	m.follow(honest, 12)
	if each := stripesFrom(liars, honest) / len(honest); each > wantedStripes-coding.Needed {
		t.Errorf("the liars hold %d stripes of each node", each)
	}
}

func TestParentsThatSkipAThirdOfTheirChunksLoseTheirStripes(t *testing.T) {
	m := newMesh(t, tempting)
	honest, skimpers := m.nodes[1:21], m.nodes[21:]
	for _, n := range skimpers {
		sent := 0
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if offer, ok := message.(*wire.Offer); ok {
				boast := *offer
				boast.Ready = make([]byte, coding.Total)
				return &boast
			}
			if _, ok := message.(*wire.Chunk); ok {
				if sent++; sent%3 == 0 {
					return nil
				}
			}
			return message
		}
	}
	m.follow(honest, 15)
	if each := stripesFrom(skimpers, honest) / len(honest); each > 2 {
		t.Errorf("they hold %d stripes of each node", each)
	}
}

func TestABadChunkBansItsSenderAndSpoilsNothing(t *testing.T) {
	m := newMesh(t, plain)
	m.follow(m.nodes[1:], 3)
	forger := m.nodes[30]
	forger.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok {
			forged, _ := coding.NewChunk(c.Chunk.Index(), bytes.Repeat([]byte{7}, len(c.Chunk.Data())), c.Chunk.Proof())
			return &wire.Chunk{Block: c.Block, Chunk: forged}
		}
		return message
	}
	m.follow(m.nodes[1:30], 2)
	if banned := m.bans(m.nodes); len(banned) != 1 || !banned[forger.host.Address().ID] {
		t.Errorf("%d nodes were banned, and should be the forger alone", len(banned))
	}
}

func TestAnInconsistentEncodingBansNobodyAndIsLeftToBeFetched(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"wrong bytes":  func(data []byte) []byte { return make([]byte, len(data)) },
		"wrong length": func(data []byte) []byte { return data[1:] },
	} {
		m := newMesh(t, "{count: 10}")
		m.follow(m.nodes[1:], 3)
		b := m.sign(100_000, func(_ *chain.Fields, shards *[coding.Total][]byte) {
			for i := coding.Needed; i < coding.Total; i++ {
				shards[i] = spoil(shards[i])
			}
		})
		m.publish(nil, b)
		for _, n := range m.nodes[1:] {
			if n.relay.counters.Inconsistent != 1 || n.relay.Relaying(b.Header.Hash()) {
				t.Errorf("%s: a node still counts on the relay", name)
			}
		}
		if m.follow(m.nodes[1:], 1); len(m.bans(m.nodes)) > 0 {
			t.Errorf("%s: a relay was banned", name)
		}
	}
}

func TestTwoBlocksAtOneHeightBothArrive(t *testing.T) {
	m := newMesh(t, "{count: 10}")
	m.follow(m.nodes[1:], 3)
	one := m.sign(300_000, nil)
	m.height--
	if m.publish(m.nodes[1:], one, m.sign(300_000, nil)) == time.Hour || len(m.bans(m.nodes)) > 0 {
		t.Error("a rival block was lost, or a relay was banned")
	}
}

func TestOldHeadersAreNotFloodedAndForgedOnesBan(t *testing.T) {
	m := newMesh(t, "{count: 5}")
	old := m.sign(100, nil).Header
	m.run(2 * newsWithinMs * time.Millisecond)
	m.follow(m.nodes[1:], 1)
	sender, victim := m.nodes[1], m.nodes[2]
	say := func(h *chain.Header) {
		sender.host.Call(func() {
			for l := range sender.relay.neighbours {
				sender.Send(l.peer, &wire.Announce{Header: h})
			}
		})
		m.run(time.Second)
	}
	if say(old); victim.relay.find(old.Hash()) != nil || len(victim.banned) > 0 {
		t.Error("an old header was relayed, or blamed")
	}
	if say(old.Fields.Sign(m.keys.FinalityKey)); len(victim.banned) != 1 {
		t.Error("a forged header went unpunished")
	}
}

func TestANodeLearnsItsUplinkAndAThinOneIsGivenLittle(t *testing.T) {
	m := newMesh(t, "{name: thin, count: 15, links: [{down: 100Mbit, up: 10Mbit}]}, {name: wide, count: 15, links: [{down: 200Mbit}]}")
	thin, wide := m.nodes[1:16], m.nodes[16:]
	m.follow(m.nodes[1:], 20)
	mbits := func(n *node) int { return int(n.relay.uplink.rate / mbit) }
	if a, b := total(thin, mbits)/len(thin), total(wide, mbits)/len(wide); a < 5 || a > 25 || b < 100 || b > 400 {
		t.Errorf("10 Mbit/s was measured as %d, and 200 as %d", a, b)
	}
	if a, b := stripesFrom(thin, m.nodes), stripesFrom(wide, m.nodes); a*4 > b {
		t.Errorf("thin nodes push %d stripes, and wide ones %d", a, b)
	}
}

func TestASourceWhoseQueueOverflowsSoonLowersItsGuess(t *testing.T) {
	m := newMesh(t, "{role: sequencer, links: [{down: 60Mbit}]}, {count: 30, links: [{down: 200Mbit}]}")
	source := m.nodes[0]
	if m.follow(m.nodes[1:], 3); source.relay.uplink.rate > 120*mbit {
		t.Errorf("it takes 60 Mbit/s for %.0f", source.relay.uplink.rate/mbit)
	}
}

func TestFalseOverflowsDoNotTalkAnUplinkFarDown(t *testing.T) {
	m := newMesh(t, "{count: 30}")
	m.nodes[0].tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if message.Kind() == wire.KindChunk {
			to.Overflowed += int64(wire.Size(message) / 5) // all that the spray lets a peer make up
		}
		return message
	}
	if m.follow(m.nodes[1:], 30); m.nodes[0].relay.uplink.rate < 150*mbit {
		t.Errorf("the source takes its gigabit for %.0f Mbit/s", m.nodes[0].relay.uplink.rate/mbit)
	}
}

func TestLossesThatAreClaimedAllAtOnceDoNotTalkAnUplinkDown(t *testing.T) {
	m := newMesh(t, "{count: 30}")
	source, lying := m.nodes[0], false
	source.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if lying && message.Kind() == wire.KindChunk {
			to.Overflowed += int64(wire.Size(message)) // five blocks' worth of what a peer may make up
		}
		return message
	}
	m.follow(m.nodes[1:], 5)
	before := source.relay.uplink.rate
	lying = true
	m.follow(m.nodes[1:], 1)
	lying = false
	if m.follow(m.nodes[1:], 1); source.relay.uplink.rate < 0.9*before {
		t.Errorf("its estimate fell from %.0f to %.0f Mbit/s", before/mbit, source.relay.uplink.rate/mbit)
	}
}

func TestLateReceiptsDoNotTalkAnUplinkDown(t *testing.T) {
	m := newMesh(t, "{name: honest, count: 8}, {name: liars, count: 22}")
	for _, n := range m.nodes[9:] {
		n.tamper = func(_ *machine.Peer, message wire.Message) wire.Message {
			if offer, ok := message.(*wire.Offer); ok {
				lie := *offer
				lie.Receipts = slices.Clone(offer.Receipts)
				for receipt := range slices.Chunk(lie.Receipts, wire.ReceiptBytes) {
					receipt[1] += 8
				}
				return &lie
			}
			return message
		}
	}
	if m.follow(m.nodes[1:9], 20); m.nodes[0].relay.uplink.rate < 200*mbit {
		t.Errorf("the source takes its gigabit for %.0f Mbit/s", m.nodes[0].relay.uplink.rate/mbit)
	}
}

func TestGreedySubscribersGetOneShareEach(t *testing.T) {
	m := newMesh(t, tempting)
	honest, greedy := m.nodes[1:21], m.nodes[21:]
	source := m.nodes[0]
	for block := range 25 {
		for _, n := range greedy {
			n.shout(&wire.Subscribe{Stripes: coding.Everything()})
		}
		sent := source.host.Traffic.Sent
		m.follow(honest, 1)
		if copies := float64(source.host.Traffic.Sent-sent) / chain.MaxPayloadBytes; block >= 8 && copies > 8 {
			t.Errorf("the source sent %.1f copies of block %d", copies, m.height)
		}
		if block == 8 || block == 24 {
			checkShares(t, m, honest)
		}
	}
}

func checkShares(t *testing.T, m *mesh, honest []*node) {
	t.Helper()
	if stripesFrom(m.nodes[:1], honest) < coding.Needed {
		t.Error("the greedy crowded the honest away from the source")
	}
	if slices.ContainsFunc(m.nodes, func(n *node) bool { return n.relay.Status().Granted > n.relay.budget()*3/2 }) {
		t.Error("a node granted far more than its uplink carries")
	}
}

func TestANodeThatWantsNoBlocksNeitherTakesNorOffersThem(t *testing.T) {
	m := newMesh(t, "{count: 10}")
	m.follow(m.nodes[1:], 5)
	sated := m.nodes[10:]
	sated[0].sated = true
	var seeded, seededBefore coding.Set // by the source, unasked
	for range 6 {
		m.follow(m.nodes[1:10], 1)
		seededBefore, seeded = seeded, sated[0].relay.find(m.last.Header.Hash()).have
	}
	if takes := stripesFrom(m.nodes, sated); takes > 0 {
		t.Errorf("it takes %d stripes", takes)
	}
	empty, stale := 0, 0
	for l := range sated[0].relay.neighbours {
		empty += l.child.stripes.Without(seeded).Len()
		stale += l.child.stripes.Without(seeded).Without(seededBefore).Len()
	}
	if empty > wantedStripes-coding.Needed || stale > 0 { // seeds shift a little from block to block
		t.Errorf("it is counted on for %d stripes that it lacks, and has lacked %d for two blocks", empty, stale)
	}
	sated[0].sated = false
	if m.follow(m.nodes[1:], 3); stripesFrom(m.nodes, sated) < coding.Needed {
		t.Error("it did not subscribe again")
	}
}
