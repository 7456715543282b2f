package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/wire"
)

// These are a lean node's surroundings at one moment. Its head is block 0, and nobody has lately supplied it.
type (
	stillEnv struct {
		machine.Env
		rand *rand.Rand
	}
	stillPeers struct{ Peers }
	stillChain struct{ Chain }
)

func (e stillEnv) Rand() *rand.Rand               { return e.rand }
func (stillEnv) Send(*machine.Peer, wire.Message) {}
func (stillPeers) Supplied(*machine.Peer) float64 { return 0 }
func (stillPeers) Failed(*machine.Peer, string)   {}

func (stillChain) Status() stages.Status {
	first := missingFor(0, 0).Header
	return stages.Status{Head: first, Finalized: first}
}

func stillRound() *round {
	f := &Fetcher{env: stillEnv{rand: rand.New(rand.NewPCG(1, 1))}, peers: stillPeers{}, chain: stillChain{}}
	f.asked, f.missedSince = map[chain.Hash]asking{}, map[chain.Hash]time.Time{}
	return &round{Fetcher: f, status: f.chain.Status(), now: time.Unix(1e9, 0)}
}

// feed adds feeders that claim some heights. Those that have supplied did so a minute ago.
func (r *round) feed(count int, supplied bool, first, last uint64) (s *supplier) {
	for range count {
		s = &supplier{peer: &machine.Peer{Group: uint64(len(r.suppliers))}, blocks: []wire.Span{{First: first, Last: last}}}
		if supplied {
			s.suppliedAt = r.now.Add(-time.Minute)
		}
		s.feeder = feeder{on: true, invitedAt: r.now}
		r.suppliers, r.feeders.list = append(r.suppliers, s), append(r.feeders.list, s)
	}
	return s
}

func missingFor(height uint64, age time.Duration) wanted {
	fields := chain.Fields{Height: height}
	return wanted{Need: stages.Need{Header: fields.Sign(refchain.NewNetwork(1).SequencerKey)}, age: age}
}

func (r *round) await(s *supplier, w wanted, took time.Duration) *request {
	q := &request{supplier: s, needs: []stages.Need{w.Need}, lean: &leanRequest{expected: 400 * time.Millisecond}, sentAt: r.now.Add(-took)}
	r.requests, s.requests = append(r.requests, q), append(s.requests, q)
	r.missedSince[w.Header.Hash()] = r.now.Add(-w.age)
	return q
}

func TestAScarceBlockGoesBeforeAnOldOneThatNoRequestHasFailedFor(t *testing.T) {
	r := stillRound()
	holder := r.feed(4, true, 1, 1)
	r.feed(2, true, 1, 2)
	r.feed(2, true, 1, 3)
	r.feed(8, false, 1, 3) // liars that claim everything
	order := func() (heights []uint64) {
		for _, w := range r.rarestFirst([]wanted{missingFor(1, 3*time.Second), missingFor(2, time.Second), missingFor(3, 0)}) {
			heights = append(heights, w.Header.Height)
		}
		return heights
	}
	if got := order(); !slices.Equal(got, []uint64{3, 1, 2}) {
		t.Errorf("the order is %v", got)
	}
	r.await(holder, missingFor(1, 3*time.Second), time.Second)
	if got := order(); !slices.Equal(got, []uint64{1, 3, 2}) {
		t.Errorf("after a failure the order is %v", got)
	}
}

func TestAnOldBlockThatHoldsUpTheHeadIsAskedOfASecondFeederSooner(t *testing.T) {
	for _, c := range []struct {
		height  uint64
		age     time.Duration
		overdue bool
	}{{1, 3 * time.Second, true}, {1, time.Second, false}, {2, 3 * time.Second, false}} {
		r := stillRound()
		q := r.await(r.feed(1, true, 1, 2), missingFor(c.height, c.age), 620*time.Millisecond)
		if r.reviewLeanRequest(q, r.now); q.overdue != c.overdue {
			t.Errorf("a request for block %d, missing for %v, is overdue: %v", c.height, c.age, q.overdue)
		}
	}
}

func TestAfterAFailureABlockIsLeftToSuppliersOnlyBriefly(t *testing.T) {
	for ago, left := range map[time.Duration]bool{100 * time.Millisecond: true, 600 * time.Millisecond: false} {
		r, w := stillRound(), missingFor(1, 3*time.Second)
		r.await(r.feed(1, false, 1, 1), w, time.Second).lean.failedAt = r.now.Add(-ago)
		r.feed(1, true, 1, 1).suppliedAt = r.now
		stranger := r.feed(1, false, 1, 1)
		if got := r.leftToOthers(stranger, w, r.feeders.list); got != left {
			t.Errorf("%v after the failure it is left to them: %v", ago, got)
		}
	}
}

func TestAFeederThatHasNeverSuppliedHasOneRequestAtATime(t *testing.T) {
	for _, supplied := range []bool{false, true} {
		r := stillRound()
		s := r.feed(1, supplied, 1, 2)
		r.await(s, missingFor(1, 0), 0)
		// An invitation that has lapsed is renewed only if the node would take it up.
		s.feeder.invited, s.feeder.invitedAt = true, r.now.Add(-time.Second)
		if r.takeInvitations([]wanted{missingFor(2, 0)}); s.feeder.invited == supplied {
			t.Errorf("it has supplied: %v, and would be asked again: %v", supplied, !s.feeder.invited)
		}
	}
}

func TestTheTurnsOfAWatcherThatHasFailedAsAFeederCostFarMore(t *testing.T) {
	r := stillRound()
	r.scheduler.forecast.largest = 1000
	newcomer, failed := r.feed(1, false, 1, 1), r.feed(1, false, 1, 1)
	failed.feeder.failures = 1
	r.charge(newcomer, 1000)
	r.charge(failed, 1000)
	if a, b := r.inviting.turns.next(newcomer.peer.Group), r.inviting.turns.next(failed.peer.Group); b < 8*a {
		t.Errorf("a turn costs a newcomer %d, and one that has failed %d", a, b)
	}
}
