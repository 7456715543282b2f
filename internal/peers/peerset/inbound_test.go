package peerset

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/peers/addrbook"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func (r *rig) besiege(attackers []*remote) {
	for _, x := range attackers {
		if x.peer == nil {
			r.call(x, wire.ForRandom)
		}
	}
}

func byAffinity(list []*remote) []*remote {
	return slices.SortedFunc(slices.Values(list), func(a, b *remote) int {
		return cmp.Compare(addrbook.Affinity(home.Addr(), a.At.Addr()), addrbook.Affinity(home.Addr(), b.At.Addr()))
	})
}

func TestAFullNodeAdmitsANewcomer(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(2*InboundSlots, 2*InboundSlots, near))
	r.besiege(inboundPeers[1:])
	r.run(time.Second)
	if !r.call(inboundPeers[0], wire.ForRandom) || r.Counters().Inbound != InboundSlots {
		t.Errorf("admitted: %v, among %d", r.has(inboundPeers[0]), r.Counters().Inbound)
	}
}

func TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(1200, 1200, time.Millisecond))
	old, useful, lucky, attackers := inboundPeers[0], inboundPeers[1], inboundPeers[1170], slices.Concat(inboundPeers[2:1170], inboundPeers[1171:])
	r.rand.Shuffle(len(attackers), func(i, j int) { attackers[i], attackers[j] = attackers[j], attackers[i] })
	r.call(old, wire.ForRandom)
	r.besiege(attackers[:InboundSlots])
	r.call(useful, wire.ForRandom)
	r.Served(useful.peer, 1<<20)
	r.call(lucky, wire.ForRandom)
	r.besiege(attackers)
	before := r.Counters().Evictions
	r.besiege(attackers)
	if r.Counters().Evictions-before > 20 {
		t.Errorf("a second wave of the same attackers evicted %d", r.Counters().Evictions-before)
	}
	if !r.has(old) || !r.has(useful) || !r.has(lucky) {
		t.Errorf("still connected: old %v, useful %v, lucky %v", r.has(old), r.has(useful), r.has(lucky))
	}
}

func TestAfterABetrayalEveryPeerThatDeliversIsKept(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(600, 600, time.Millisecond))
	honest, attackers := inboundPeers[:2*protectUseful], inboundPeers[2*protectUseful:]
	r.besiege(attackers[:InboundSlots-len(honest)])
	r.besiege(honest)
	for _, x := range honest {
		r.Served(x.peer, 1<<14)
	}
	for _, x := range attackers[:reputation.Betrayers] {
		r.Failed(x.peer, "withheld")
	}
	r.run(time.Second)
	r.besiege(attackers)
	if lost := slices.DeleteFunc(honest, r.has); len(lost) > 0 {
		t.Errorf("%d peers that delivered were evicted", len(lost))
	}
}

func TestACrowdedSubnetEvictsOnlyItself(t *testing.T) {
	r, _ := settled(t)
	honest := r.crowd(InboundSlots-10, InboundSlots-10, near)
	attackers := r.crowd(500, 2, time.Millisecond)
	r.besiege(attackers)
	r.besiege(honest)
	r.besiege(attackers)
	if lost := slices.DeleteFunc(honest, r.has); len(lost) > 0 {
		t.Errorf("%d honest peers were evicted", len(lost))
	}
}

func TestAPinIsNeverEvicted(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(400, 400, time.Millisecond))
	r.besiege(inboundPeers[300:])
	if err := r.Add(inboundPeers[0].Address); err != nil {
		t.Fatal(err)
	}
	r.call(inboundPeers[0], wire.ForRandom)
	pinned := inboundPeers[0].peer
	r.besiege(inboundPeers[1:])
	if inboundPeers[0].peer != pinned {
		t.Error("the pin was evicted")
	}
}

func TestMessagesThatOvertakeTheHelloAreKeptInOrder(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	p := r.connect(x, false)
	r.Received(p, &wire.Hello{Network: testNetwork})
	first, second := &wire.Cancel{ID: 1}, &wire.Cancel{ID: 2}
	r.Received(p, first)
	r.Received(p, second)
	r.run(near)
	if !slices.Equal(r.admitted[p], []wire.Message{first, second}) {
		t.Errorf("the part got %v", r.admitted[p])
	}
}

func TestAnotherGenesisIsRefusedAndNotBanned(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.Received(r.connect(x, false), &wire.Hello{})
	r.run(time.Second)
	if r.has(x) || r.Counters().OtherNetwork != 1 || !r.call(x, wire.ForRandom) {
		t.Errorf("%+v", r.Counters())
	}
}

func TestARoundTripCannotBeShortenedByAnsweringEarly(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, far)[0]
	p := r.connect(x, false)
	r.Received(p, &wire.Hello{Network: testNetwork})
	r.Received(p, &wire.Pong{Echo: 1})
	r.run(far)
	if p.RTT != far {
		t.Errorf("the round trip is %v", p.RTT)
	}
}

func TestALiarIsBannedForABoundedTimeEvenIfItHasLeft(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.call(x, wire.ForRandom)
	p := x.peer
	r.Close(p)
	r.run(0)
	r.Lied(p, "sent a bad chunk")
	if r.call(x, wire.ForRandom) || r.Status().Bans[0].Reason != "sent a bad chunk" {
		t.Errorf("bans: %v", r.Status().Bans)
	}
	r.now = r.now.Add(61 * time.Minute)
	if !r.call(x, wire.ForRandom) {
		t.Error("the ban has no end")
	}
}

func TestANewIdentityDoesNotWashARecordClean(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.call(x, wire.ForRandom)
	r.each(4*time.Second, func() { r.Failed(x.peer, "withheld") })
	r.Close(x.peer)
	r.run(0)
	for range 3 {
		x.ID[9]++
		if !r.call(x, wire.ForRandom) || r.Score(x.peer) > reputation.PoorScore {
			t.Fatalf("admitted: %v, with a score of %.2f", r.has(x), r.Score(x.peer))
		}
		r.Lied(x.peer, "lied")
		r.run(0)
	}
	x.ID[9]++
	if r.call(x, wire.ForRandom) {
		t.Error("a host that lied three times got a fourth chance")
	}
}

func TestFloodsStayBounded(t *testing.T) {
	floods := map[string]wire.Message{
		"pings":     &wire.Ping{Nonce: 1},
		"requests":  &wire.GetAddresses{},
		"addresses": &wire.Addresses{List: []wire.Address{{ID: wire.PeerID{9}, At: home}}},
		"others":    &wire.Cancel{},
	}
	for name, m := range floods {
		r, _ := settled(t)
		x := r.crowd(1, 1, near)[0]
		r.call(x, wire.ForRandom)
		known, _ := r.book.Len()
		for p, i := x.peer, 0; i < 2*messageBurst; i++ {
			r.Received(p, m)
		}
		now, _ := r.book.Len()
		if x.peer != nil || len(x.heard) > ownMessageBurst+2 || len(sent[*wire.Addresses](x)) > answerBurst || now != known {
			t.Errorf("%s: connected %v, %d replies, %d addresses learned", name, x.peer != nil, len(x.heard), now-known)
		}
	}
}

func TestAFloodOfWholeSegmentsIsCutOffSoonerThanOneOfChunks(t *testing.T) {
	keys := refchain.NewNetwork(1)
	s, err := segment.Sign(keys.Genesis.Network(), keys.SequencerKey, segment.Fields{}, segment.Content{Transactions: []byte{1}})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []*segment.Chunk{s.Chunk(0), s.Whole()} {
		r, _ := settled(t)
		x := r.crowd(1, 1, near)[0]
		r.call(x, wire.ForRandom)
		for p, i := x.peer, 0; i < messageBurst/2; i++ {
			r.Received(p, &wire.Chunk{Chunk: c})
		}
		if dropped := x.peer == nil; dropped != c.IsWhole() {
			t.Errorf("whole segments: %v, dropped: %v", c.IsWhole(), dropped)
		}
	}
}

func TestUnfinishedHellosStayBoundedAndExpire(t *testing.T) {
	r, _ := settled(t)
	for _, x := range r.crowd(3*maxOpening, 100, near) {
		r.connect(x, false)
	}
	oneHost := r.crowd(100, 1, near)
	for _, x := range oneHost {
		x.At = oneHost[0].At
		r.connect(x, false)
	}
	big := r.crowd(1, 1, near)[0]
	r.Received(r.connect(big, false), &wire.Snapshot{Chunk: make([]byte, maxEarlyBytes)})
	r.run(0)
	open := slices.DeleteFunc(oneHost, func(x *remote) bool { return x.peer == nil })
	if slices.ContainsFunc(r.table.opening, func(c *conn) bool { return !c.Stranger }) {
		t.Error("the transport was not told to keep little for them")
	}
	if len(r.table.opening) > maxOpening || len(open) > maxOpeningPerHost || big.peer != nil {
		t.Errorf("%d are waiting, %d from one host", len(r.table.opening), len(open))
	}
	r.run(helloTimeout + time.Second)
	if len(r.table.opening) > 1 {
		t.Errorf("%d connections remain", len(r.table.opening))
	}
}

// A decoded message pins its whole frame, and unknown fields do not show in its size.
func TestAnswersBeforeAnyRequestAreNotHeld(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	frame := wire.Append(nil, &wire.Snapshot{Chunk: []byte{1}})
	padded, err := wire.Decode(append(append(frame, 15<<3|2, 0x80, 0x80, 0x40), make([]byte, 1<<20)...))
	if err != nil {
		t.Fatal(err)
	}
	r.Received(r.connect(x, false), padded)
	r.run(0)
	if x.peer != nil {
		t.Errorf("a megabyte is held for a stranger, and counted as %d bytes", wire.Size(padded))
	}
}

func TestRequestsThatOvertakeAHelloAreBounded(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	p := r.connect(x, false)
	for range maxEarly / 2 {
		r.Received(p, &wire.GetPayloads{Wants: slices.Repeat([]wire.Want{{Body: true, Diff: true}}, wire.MaxWants)})
	}
	r.run(0)
	if x.peer != nil {
		t.Error("they are all held")
	}
}

func TestLiarsCannotFillTheLog(t *testing.T) {
	r, _ := settled(t)
	for _, x := range r.crowd(1000, 1000, near) {
		r.Garbled(r.connect(x, false), nil)
	}
	if lines := strings.Count(r.logged.String(), "\n"); lines == 0 || lines > lineBurst {
		t.Errorf("%d lines", lines)
	}
}

func TestAHostThatHasJustFailedDisplacesNobody(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := byAffinity(r.crowd(InboundSlots+1, InboundSlots+1, time.Millisecond))
	failed := inboundPeers[InboundSlots]
	r.call(failed, wire.ForRandom)
	r.Failed(failed.peer, "withheld")
	r.Close(failed.peer)
	r.besiege(inboundPeers[:InboundSlots])
	if r.call(failed, wire.ForRandom) {
		t.Error("it was admitted to a full node")
	}
}

func TestIdlersCannotKeepOutThoseWhoComeForNearness(t *testing.T) {
	r, _ := settled(t)
	inboundPeers := r.crowd(nearInbound+1, nearInbound+1, time.Millisecond)
	for _, x := range inboundPeers[1:] {
		r.call(x, wire.ForNear)
	}
	early := r.call(inboundPeers[0], wire.ForNear)
	r.run(probation + time.Second)
	if late := r.call(inboundPeers[0], wire.ForNear); early || !late {
		t.Errorf("admitted among fresh inbound peers: %v; among idle ones: %v", early, late)
	}
}

func TestNeitherAVisitNorAnEarlyHelloGetsRoundAdmission(t *testing.T) {
	for _, purpose := range []wire.Purpose{wire.ForVisit, wire.ForRandom} {
		r, _ := settled(t)
		crowd := r.crowd(200, 1, time.Second)
		for _, x := range crowd {
			r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: purpose})
		}
		r.besiege(r.crowd(InboundSlots, InboundSlots, time.Millisecond))
		r.run(time.Second)
		if evicted := r.Counters().Evictions; evicted > displacementBurst+crowdedGroup+2 {
			t.Errorf("with purpose %d, one subnet evicted %d peers at once", purpose, evicted)
		}
	}
}

// callWithKeys has x join, saying that its genesis lists these sequencer keys.
func (r *rig) callWithKeys(x *remote, keys chain.Hash) bool {
	r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForRandom, Keys: keys})
	r.run(x.rtt)
	return r.has(x)
}

func TestAPeerThatHasTakenTheNewGenesisIsAdmittedAtOnceAndJudgedLikeAnyOther(t *testing.T) {
	r, _ := settled(t)
	earlier, current := chain.Hash{8}, chain.Hash{9}
	r.boot(Config{Keys: current, EarlierKeys: []chain.Hash{earlier}})
	x := r.crowd(1, 1, near)[0]
	r.callWithKeys(x, earlier)
	r.BadSignature(x.peer, "sent a bad signature")
	r.run(time.Second)
	if s := r.Status(); s.Suspects > 0 || s.LateSuspects != 1 {
		t.Error("a peer with an earlier genesis casts doubt on this node's")
	}
	if !r.callWithKeys(x, current) {
		t.Fatal("it was refused with the new keys")
	}
	r.BadSignature(x.peer, "sent a bad signature")
	if len(r.Status().Bans) != 1 {
		t.Error("it was not banned for a bad signature under this node's keys")
	}
}

func TestOtherKeysExcuseNoOtherLie(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.callWithKeys(x, chain.Hash{9})
	r.Lied(x.peer, "sent bytes that miss the hash asked for")
	if len(r.Status().Bans) != 1 {
		t.Error("it was not banned")
	}
}

func TestOnlyTheOperatorsBansOutliveAChangeOfKeys(t *testing.T) {
	r, _ := settled(t)
	peers := r.inSlot(wire.ForRandom)
	r.Lied(peers[0].peer, "sent a bad signature")
	r.Ban(peers[1].ID, time.Hour)
	r.run(time.Second)
	r.boot(Config{Keys: chain.Hash{9}})
	if bans := r.Status().Bans; len(bans) != 1 || bans[0].ID != peers[1].ID {
		t.Errorf("bans: %v", bans)
	}
}

func TestASoleSupplierOfAFastChainIsNoFlood(t *testing.T) {
	r, _ := settled(t)
	x := r.crowd(1, 1, near)[0]
	r.call(x, wire.ForRandom)
	for p, i := x.peer, 0; i < 4*messageBurst; i++ {
		r.Received(p, &wire.Cancel{})
		if i%10 != 0 { // one chunk in ten is a spare
			r.Served(p, 1000)
		}
	}
	if x.peer == nil {
		t.Error("it was dropped for sending what the node needed")
	}
}

func TestAPeerThatARecordLeavesBehindCastsNoDoubtOnThisNodesGenesis(t *testing.T) {
	r, _ := settled(t)
	earlier, current := chain.Hash{8}, chain.Hash{9}
	r.boot(Config{Keys: earlier})
	x := r.crowd(1, 1, near)[0]
	r.callWithKeys(x, earlier)
	r.AnnounceRules(&chain.Record{Number: 1}, current, nil, func() { r.RulesTaken(false) })
	r.Received(x.peer, &wire.RulesSeen{Keys: current})
	r.run(settleTime + time.Second)
	r.BadSignature(x.peer, "sent a bad signature")
	r.run(time.Second)
	if s := r.Status(); s.Suspects > 0 || s.LateSuspects != 1 {
		t.Errorf("it counts %d peers whose keys may be later, and %d whose keys are earlier", s.Suspects, s.LateSuspects)
	}
}

func TestAPeerThatNamesARecordAndNeverSendsItIsMuted(t *testing.T) {
	testmark.KnownBug(t, "B5312")
	r, _ := settled(t)
	r.boot(Config{Keys: chain.Hash{8}})
	x := r.crowd(1, 1, near)[0]
	for range 10 {
		r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Nonce: 1, Purpose: wire.ForRandom, Keys: chain.Hash{9}, Rules: chain.RecordID{Number: 1}})
		r.run(x.rtt)
		r.BadSignature(x.peer, "sent a bad signature")
		r.run(8 * time.Second)
	}
	if r.Counters().OtherKeys == 0 {
		t.Error("its bad signatures have been excused for 80 s")
	}
}
