package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// In a whole mesh one rule covers for another, and any change moves every figure
// a little. These tests hold one rule each, with neighbours that do as told.

// stage is one relay among neighbours that say nothing by themselves.
type stage struct {
	*mesh
	*Relay
	self    *node
	puppets []*link
	sent    []sending
}

type sending struct {
	to    *machine.Peer
	chunk *coding.Chunk
}

func newStage(t *testing.T, puppets int) *stage {
	m := newMesh(t, fmt.Sprintf("{count: %d, region: us-east}", puppets))
	s := &stage{mesh: m, self: m.nodes[1], Relay: m.nodes[1].relay}
	s.puppets = slices.Collect(s.neighbours)
	s.self.tamper = func(to *machine.Peer, message wire.Message) wire.Message {
		if c, ok := message.(*wire.Chunk); ok {
			s.sent = append(s.sent, sending{to, c.Chunk})
		}
		return nil
	}
	return s
}

func (s *stage) do(f func()) {
	s.self.host.Call(f)
	s.run(time.Millisecond)
}

func (s *stage) hear(from *link, m wire.Message) { s.do(func() { s.Received(from.peer, m) }) }

// announce has the last puppet tell of a block, and returns the block's state.
func (s *stage) announce(b *chain.Block) *block {
	s.hear(s.puppets[len(s.puppets)-1], &wire.Announce{Header: b.Header})
	return s.find(b.Header.Hash())
}

func (s *stage) announceFull() *block { return s.announce(s.sign(chain.MaxPayloadBytes, nil)) }

// supply has the last puppet deliver some chunks, all at once.
func (s *stage) supply(b *block, first, end int) {
	s.do(func() {
		for _, c := range s.encoded[b.header.Hash()][first:end] {
			s.Received(s.puppets[len(s.puppets)-1].peer, &wire.Chunk{Block: b.header.Hash(), Chunk: c})
		}
	})
}

func (s *stage) claim(b *block, claimants ...*link) {
	for _, l := range claimants {
		s.hear(l, &wire.Have{Block: b.header.Hash(), Chunks: coding.Everything(), Need: wire.Done})
	}
}

func grantFirst(l *link, n int) {
	for stripe := range n {
		l.child.grant(stripe)
	}
}

func TestChunksThatWereEncodedAgainAreSentOnlyIfTheyAreTheSignedOnes(t *testing.T) {
	s := newStage(t, 2)
	grantFirst(s.puppets[0], coding.Total)
	b := s.announce(s.sign(100_000, func(_ *chain.Fields, shards *[coding.Total][]byte) { shards[100] = make([]byte, len(shards[100])) }))
	s.supply(b, 0, coding.Needed)
	s.run(time.Second)
	unproved := slices.ContainsFunc(s.sent, func(x sending) bool { return x.chunk.Root() != b.header.ChunkRoot })
	if len(s.self.got) != 1 || len(s.sent) == 0 || unproved {
		t.Errorf("%d blocks arrived, and %d chunks were sent; some would get it banned: %v", len(s.self.got), len(s.sent), unproved)
	}
}

func TestDrippingChunksDoesNotKeepABlockFromBeingFetched(t *testing.T) {
	s := newStage(t, 1)
	b := s.announceFull()
	for i := range 4 {
		s.run(800 * time.Millisecond)
		s.supply(b, i, i+1)
	}
	if s.Relaying(b.header.Hash()) {
		t.Error("after 3 s and four chunks it is still left to the relay")
	}
}

func TestBlocksInFlightAreBounded(t *testing.T) {
	s := newStage(t, 1)
	for range 40 {
		s.announce(s.sign(100, nil))
	}
	if n := len(s.Relay.blocks); n == 0 || n > 16 {
		t.Errorf("it holds %d", n)
	}
}

func TestConnectingAgainClearsNoStrike(t *testing.T) {
	s := newStage(t, 1)
	peer := s.puppets[0].peer
	s.self.score = -0.25
	s.do(func() { s.Left(peer); s.Joined(peer) })
	if l := slices.Collect(s.neighbours)[0]; s.standing(l) != struck {
		t.Error("it starts afresh")
	}
}

func TestOneDeliveredChunkWinsOneMoreStripe(t *testing.T) {
	s := newStage(t, 1)
	p := &s.puppets[0].parent
	p.proven, p.spare, p.offer = 1, coding.Total, &wire.Offer{UnitMs: 1, Ready: make([]byte, coding.Total), UploadKbps: 1e6}
	if s.do(s.plan); p.asked.Len() != 2 {
		t.Errorf("it is asked for %d stripes", p.asked.Len())
	}
}

// subscribeToTwo takes the spare stripes from the first puppet, and the rest from the second.
func (s *stage) subscribeToTwo() {
	for stripe := range wantedStripes {
		l := s.puppets[1-stripe/coding.Needed]
		l.parent.offer = &wire.Offer{UnitMs: 1, Ready: make([]byte, coding.Total), UploadKbps: 1e6}
		l.parent.stripes.Add(stripe)
		s.parents[stripe], l.parent.proven = l, 8
	}
}

func TestAParentThatClaimsABlockAndWithholdsItIsStruckAtOnce(t *testing.T) {
	for _, claims := range []bool{false, true} {
		s := newStage(t, 2)
		s.subscribeToTwo()
		b, parent := s.announceFull(), s.puppets[0]
		if claims { // only its own stripes, and it declines what is pulled
			s.hear(parent, &wire.Have{Block: b.header.Hash(), Chunks: parent.parent.stripes, Need: wire.Done})
		}
		s.run(250 * time.Millisecond)
		s.hear(parent, &wire.Decline{Block: b.header.Hash(), Chunks: coding.Everything()})
		s.supply(b, 0, coding.Needed)
		if s.run(time.Second); parent.struck() != claims {
			t.Errorf("claiming: %v; it has %.2f strikes", claims, parent.parent.strikes)
		}
	}
}

func TestASilentParentIsStruckOnlyIfTheOthersWereInTime(t *testing.T) {
	for wait, blamed := range map[time.Duration]bool{250 * time.Millisecond: true, 900 * time.Millisecond: false} {
		s := newStage(t, 2)
		s.subscribeToTwo()
		b := s.announceFull()
		s.run(wait)
		s.supply(b, 0, coding.Needed)
		if s.run(time.Second); s.puppets[0].parent.strikes > 0 != blamed {
			t.Errorf("with the rest coming after %v, it has %.2f strikes", wait, s.puppets[0].parent.strikes)
		}
	}
}

func TestASourceSeedsEveryStripeToPeersThatItDialled(t *testing.T) {
	s := newStage(t, 20)
	for _, l := range s.puppets {
		if !l.peer.Outbound { // and these would swallow them
			grantFirst(l, 16)
		}
	}
	b := s.sign(chain.MaxPayloadBytes, nil)
	s.do(func() { s.Publish(b) })
	s.run(time.Second)
	var seeded coding.Set
	for _, x := range s.sent {
		if x.to.Outbound {
			seeded.Add(x.chunk.Index())
		}
	}
	if seeded.Len() != coding.Total {
		t.Errorf("%d stripes reached them", seeded.Len())
	}
}

func TestOnceNeighboursHaveBrokenTheirWordTheNextGetsLittleGrace(t *testing.T) {
	s := newStage(t, 3)
	s.timing.grace = maxGrace
	b := s.announceFull()
	s.claim(b, s.puppets[:2]...)
	s.run(330 * time.Millisecond)
	s.claim(b, s.puppets[2])
	if s.run(200 * time.Millisecond); !b.with(s.puppets[2]).overdue {
		t.Errorf("after %d others, it is still waited for", b.jilts)
	}
}

func TestAfterManyBrokenWordsAClaimWinsOnePull(t *testing.T) {
	s := newStage(t, 5)
	for _, l := range s.puppets {
		l.parent.proven = 8
	}
	b := s.announceFull()
	s.claim(b, s.puppets[:4]...)
	s.run(300 * time.Millisecond)
	s.claim(b, s.puppets[4])
	if first, last := b.with(s.puppets[0]).pulled.Len(), b.with(s.puppets[4]).pulled.Len(); first < 2 || last != 1 {
		t.Errorf("the first claim won %d pulls, and the last %d", first, last)
	}
}

func TestStrangersShareAThirdOfTheGrantsAndEachAddsFewInARound(t *testing.T) {
	s := newStage(t, 30)
	for _, l := range s.puppets {
		l.child.credit = grantsPerRound
		for range 2 {
			if s.hear(l, &wire.Subscribe{Stripes: coding.Everything()}); l.child.stripes.Len() > grantsPerRound {
				t.Fatalf("one was granted %d", l.child.stripes.Len())
			}
		}
	}
	if granted := s.Status().Granted; granted == 0 || granted > s.budget()/3 {
		t.Errorf("they have %d of %d", granted, s.budget())
	}
}

func TestTheNewestStripesAreRevokedFirst(t *testing.T) {
	s := newStage(t, 1)
	l := s.puppets[0]
	l.parent.proven, l.child.credit = 1, coding.Total
	for n := range 60 {
		s.hear(l, &wire.Subscribe{Stripes: coding.First(n + 1)})
	}
	s.uplink.rate = minUplink
	if s.do(s.shed); l.child.stripes.Len() >= 60 || l.child.stripes != coding.First(s.budget()) {
		t.Errorf("it keeps %v", slices.Collect(l.child.stripes.All()))
	}
}

func TestANeighbourThatDeliversIsServedBeforeStrangers(t *testing.T) {
	s := newStage(t, 12)
	friend := s.puppets[10]
	for _, l := range s.puppets[:11] {
		grantFirst(l, 10)
	}
	friend.parent.proven = 1
	s.supply(s.announceFull(), 0, 10)
	s.run(time.Second)
	if n := len(slices.DeleteFunc(s.sent[:20], func(x sending) bool { return x.to != friend.peer })); n != 10 {
		t.Errorf("it got %d of the first 20 chunks", n)
	}
}

func TestOnePullCannotBookTheUplink(t *testing.T) {
	s := newStage(t, 2)
	s.puppets[0].parent.proven = 1
	b := s.announceFull()
	s.supply(b, 0, coding.Needed-1)
	s.hear(s.puppets[0], &wire.Pull{Block: b.header.Hash(), Chunks: coding.Everything()})
	if s.run(time.Second); len(s.sent) == 0 || len(s.sent) > maxPullWindow {
		t.Errorf("%d chunks were sent", len(s.sent))
	}
}

func TestAnUplinkIsTalkedDownOnlyIfEveryReceiptIsLate(t *testing.T) {
	const rate = 100 * mbit
	for truthful, falls := range map[int]bool{0: true, 2: false} {
		s := newStage(t, 8)
		b := s.announceFull()
		for i := range 64 {
			l, left := s.puppets[i%8], millis((i+1)*b.chunkBytes)/rate
			if l.parent.proven = 1; i%8 >= truthful {
				left += 2000
			}
			b.sends = append(b.sends, send{to: b.with(l), at: millis(i) / 4, left: left})
		}
		s.uplink.rate = rate
		if s.measureUplink(b); s.uplink.rate < 0.9*rate != falls {
			t.Errorf("with %d of 8 telling the truth, 100 Mbit/s is taken for %.0f", truthful, s.uplink.rate/mbit)
		}
	}
}

func TestASourceHoldsBackABacklogWhileItsPeersLag(t *testing.T) {
	published := func(keepingUp bool) int {
		s := newStage(t, 20)
		backlog := s.backlog(12)
		s.do(func() {
			for _, b := range backlog {
				s.Publish(b)
			}
		})
		for range 80 {
			s.do(func() {
				for i, b := range s.Relay.blocks {
					for _, l := range s.puppets {
						if i == 0 || keepingUp {
							s.Received(l.peer, &wire.Have{Block: b.header.Hash(), Need: wire.Done})
						}
					}
				}
			})
			s.run(30 * time.Millisecond)
		}
		return len(s.Relay.blocks)
	}
	if lagging, keepingUp := published(false), published(true); lagging >= keepingUp {
		t.Errorf("%d blocks left for peers that lag, and %d for peers that keep up", lagging, keepingUp)
	}
}

func TestAFewChunksThatOvertakeTheirHeaderAreKept(t *testing.T) {
	s := newStage(t, 2)
	whole := s.sign(chain.MaxPayloadBytes, nil)
	for _, c := range s.encoded[whole.Header.Hash()][:20] {
		s.hear(s.puppets[0], &wire.Chunk{Block: whole.Header.Hash(), Chunk: c})
	}
	if b := s.announce(whole); b.have.Len() != 12 {
		t.Errorf("it holds %d of 20", b.have.Len())
	}
}

func TestAHaveThatWasOvertakenTakesNothingBack(t *testing.T) {
	s := newStage(t, 2)
	b := s.announceFull()
	s.claim(b, s.puppets[0])
	s.hear(s.puppets[0], &wire.Have{Block: b.header.Hash(), Chunks: coding.First(1), Need: wire.Short})
	if has := b.with(s.puppets[0]).has.Len(); has != coding.Total {
		t.Errorf("it is taken to hold %d chunks", has)
	}
}
