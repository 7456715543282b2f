package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

func TestOnlyWhatASegmentLacksIsPulled(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(10, 20*ms)
	n.settle(all...)
	b, pushes := n.w.sign(large), 0
	for _, p := range all {
		p.passes = func(*segment.Chunk) bool { pushes++; return pushes <= segment.Needed-5 }
		p.relay(b)
	}
	n.w.run(20 * ms)
	for _, p := range all {
		p.passes = nil
	}
	n.w.await("the block has come", time.Second/2, func() bool { return n.has(b) })
	asked := 0
	for _, pull := range heardOf[*wire.Pull](all...) {
		asked += int(pull.Count)
	}
	if asked < 5 || asked > 10 {
		t.Errorf("it lacked 5 chunks, and asked for %d", asked)
	}
}

func TestTheFirstRoundOfPullsAsksForLittleHoweverMuchIsLacking(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(10, 20*ms)
	n.settle(all...)
	b := n.w.sign(large)
	all[0].announce(b)
	n.w.await("it pulls", time.Second, func() bool { return len(heardOf[*wire.Pull](all...)) > 0 })
	asked := 0
	for _, pull := range heardOf[*wire.Pull](all...) {
		asked += int(pull.Count)
	}
	if asked > segment.Needed/4 {
		t.Errorf("it asked for %d chunks, which its parents may be about to push", asked)
	}
}

func TestInALongBacklogOnlyTheOldestSegmentsArePulled(t *testing.T) {
	for segments, want := range map[int]int{4: 4, 40: 4} {
		n := newWorld(t).newNode()
		all := n.suppliers(10, 20*ms)
		n.settle(all...)
		b := n.w.sign(slices.Repeat([]int{tiny}, segments)...)
		all[0].announce(b)
		n.w.run(time.Second)
		pulled := map[segment.ID]bool{}
		for _, pull := range heardOf[*wire.Pull](all...) {
			pulled[pull.Segment] = true
		}
		if len(pulled) != want || !pulled[b.segments[0].ID] {
			t.Errorf("of %d segments that are overdue it pulled %v", segments, pulled)
		}
	}
}

func TestRepairFindsTheOneHonestNeighbourAmongMany(t *testing.T) {
	n := newWorld(t).newNode()
	liars := n.suppliers(60, 0)
	for _, p := range liars {
		p.passes = nothing
	}
	all := append(liars, n.suppliers(1, 200*ms)...)
	n.w.run(interval)
	if took := n.serve(large, all...); took >= interval {
		t.Error("the block did not come")
	}
}

func TestNothingIsPulledWhileTheDownlinkIsFullOfUsefulChunks(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(8, 20*ms)
	n.settle(all...)
	n.link.DownBusy = true
	b := n.w.sign(large)
	all[0].announce(b)
	for stripe := range segment.Needed {
		all[stripe%len(all)].supply(b.segments[0], stripe, stripe+1)
		n.w.run(100 * ms)
	}
	if pulls := heardOf[*wire.Pull](all...); len(pulls) > 0 || !n.has(b) {
		t.Errorf("it sent %d pulls; it has the block: %v", len(pulls), n.has(b))
	}
	if slices.ContainsFunc(all, func(p *puppet) bool { return p.record.Streak() > 0 }) {
		t.Error("a parent was blamed for the node's own queue")
	}
}

func TestABlockThatNobodySuppliesIsSoonLeftToBeFetched(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(8, 20*ms)
	n.settle(all...)
	b := n.w.sign(large)
	all[0].announce(b)
	n.w.run(flight)
	if !n.Deliver(b.Header) {
		t.Fatal("the relay does not wait at all for the chunks of a new block")
	}
	n.w.await("the block is left to be fetched", 4*time.Second, func() bool { return !n.Deliver(b.Header) })
}

func TestABlockWithoutSegmentsIsLeftToBeFetchedAtOnce(t *testing.T) {
	n := newWorld(t).newNode()
	b := n.w.sign()
	n.stranger().hand(b)
	if n.best != b.Header || n.Deliver(b.Header) {
		t.Errorf("the best header is %s, and the relay claims the block: %v", n.best.Ref(), n.Deliver(b.Header))
	}
}

func TestDrippingChunksKeepsABlockFromBeingFetchedForSecondsAtMost(t *testing.T) {
	n := newWorld(t).newNode()
	p, b := n.stranger(), n.w.sign(large)
	p.announce(b)
	for stripe := range 11 {
		p.supply(b.segments[0], stripe, stripe+1)
		n.w.run(time.Second)
	}
	if n.Deliver(b.Header) {
		t.Error("after 11 s and 11 chunks it is still left to the relay")
	}
}

// waitFor drips a block's chunks, and returns how long the node leaves it to the relay. It then has it as if by a fetch.
func (n *node) waitFor(b *block, dripper *puppet) (waited time.Duration) {
	dripper.announce(b)
	n.w.run(2 * flight)
	for stripe := 0; n.Deliver(b.Header); stripe++ {
		dripper.supply(b.segments[0], stripe, stripe+1)
		n.w.run(time.Second / 2)
		waited += time.Second / 2
	}
	n.save(b.Header)
	n.Saved(b.Header)
	return waited
}

func TestANodeThatHasJustStartedDoesNotWaitForACheapBlockThatHasStalled(t *testing.T) {
	n := newWorld(t).newNode()
	if waited := n.waitFor(n.w.sign(tiny), n.stranger()); waited > 500*ms {
		t.Errorf("it waited for %v", waited)
	}
}

func TestABlockIsFetchedOnceTheOnlyPeerHasDeclinedTheRestOfIt(t *testing.T) {
	for peers, fetched := range map[int]bool{1: true, 2: false} {
		n := newWorld(t).newNode()
		n.link.Up = 1e6 / 8
		p, b := n.suppliers(peers, 20*ms)[0], n.w.sign(large)
		p.ignoresPulls = true
		n.w.run(time.Second)
		p.announce(b)
		p.supply(b.segments[0], 0, 8)
		n.w.await("a pull", time.Second, func() bool { return len(heardOf[*wire.Pull](p)) > 0 })
		if !n.Deliver(b.Header) {
			t.Fatal("it is fetched before the answer")
		}
		p.say(&wire.Decline{Segment: heardOf[*wire.Pull](p)[0].Segment})
		if n.w.run(300 * ms); n.Deliver(b.Header) == fetched {
			t.Errorf("with %d peers, fetched: %v", peers, !fetched)
		}
	}
}

func TestARelayThatHasFailedIsWaitedForLessUntilItDeliversAgain(t *testing.T) {
	n := newWorld(t).newNode()
	p := n.stranger()
	n.w.run(10 * time.Second) // it has not just started
	first, second := n.waitFor(n.w.sign(tiny), p), n.waitFor(n.w.sign(tiny), p)
	n.settle(n.suppliers(10, 20*ms)...)
	if third := n.waitFor(n.w.sign(tiny), p); first < 4*time.Second || second > 500*ms || third < 4*time.Second {
		t.Errorf("it waited for %v, %v and %v", first, second, third)
	}
}

func TestANodeThatIsShortOfProcessorTimeDoesNotFetchABlockThatIsStillComing(t *testing.T) {
	for _, c := range []struct {
		name        string
		stall       time.Duration
		lasts       bool
		least, most time.Duration
	}{
		{"with time to spare", 2 * ms, true, 4 * time.Second, 5 * time.Second},
		{"after one long pause", 5 * time.Second, false, 4 * time.Second, 5 * time.Second},
		{"starved", 30 * ms, true, 8 * time.Second, 10 * time.Second},
	} {
		n := newWorld(t).newNode()
		p := n.stranger()
		n.w.run(10 * time.Second) // it has not just started
		n.stall = c.stall
		if n.w.run(250 * ms); !c.lasts {
			n.stall = 0
		}
		n.w.run(2 * time.Second)
		if waited := n.waitFor(n.w.sign(large), p); waited < c.least || waited > c.most {
			t.Errorf("%s, it waited for %v", c.name, waited)
		}
	}
}

func TestOnAThinLinkARelayThatHasFailedIsWaitedForAsLongAsEver(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Up = 1e6 / 8
	p := n.stranger()
	if first, second := n.waitFor(n.w.sign(large), p), n.waitFor(n.w.sign(large), p); second < first {
		t.Errorf("it waited for %v, and then for %v", first, second)
	}
}

// Its children would blame it, and they may be its only honest peers.
func TestANodeThatHasHadToFetchABlockDoesNotOfferToRebuildTheNext(t *testing.T) {
	n := newWorld(t).newNode()
	all, p := n.suppliers(10, 20*ms), n.stranger()
	offersWhole := func() bool {
		n.w.run(2 * interval)
		offers := heardOf[*wire.Offer](p)
		return offers[len(offers)-1].Whole != wire.Never
	}
	n.settle(all...)
	if n.waitFor(n.w.sign(large), p); offersWhole() {
		t.Error("it does")
	}
	if n.settle(all...); !offersWhole() {
		t.Error("it offers nothing though the relay works again")
	}
}

func TestAnnouncingManyMissedBlocksKeepsThemFromBeingFetchedNoLongerThanOne(t *testing.T) {
	w := newWorld(t)
	n := w.newNode()
	all := n.suppliers(8, 20*ms)
	var missed []*block
	for range 25 {
		missed = append(missed, w.sign(tiny, tiny, tiny, tiny))
		w.run(interval)
	}
	for _, b := range missed {
		all[0].announce(b)
	}
	w.run(flight)
	w.await("all are left to be fetched", 5*time.Second, func() bool {
		return !slices.ContainsFunc(missed, func(b *block) bool { return n.Deliver(b.Header) })
	})
}

func TestNoChunkOfASavedBlockIsPulled(t *testing.T) {
	for name, story := range map[string]func(n *node, p *puppet, b *block){
		"it is fetched while its chunks come": func(n *node, p *puppet, b *block) {
			p.announce(b)
			p.supply(b.segments[0], 0, 1)
			n.w.run(flight)
			n.save(b.Header)
		},
		"its header comes afterwards": func(n *node, p *puppet, b *block) {
			n.save(b.Header)
			n.w.run(flight)
			p.announce(b)
		},
		"a chunk comes afterwards": func(n *node, p *puppet, b *block) {
			n.save(b.Header)
			n.w.run(flight)
			p.supply(b.segments[1], 0, 1)
		},
		"a chunk comes after a shorter branch has won": func(n *node, p *puppet, b *block) {
			child := n.w.sign(large, large)
			n.save(b.Header)
			n.save(child.Header)
			rival := b.Header.Fields
			rival.Weight, rival.Segments = child.Header.Weight+1, 0
			n.save(rival.Sign(keys.SequencerKey))
			n.w.run(flight)
			p.supply(child.segments[1], 0, 1)
		},
		"a chunk comes after its child": func(n *node, p *puppet, b *block) {
			n.save(b.Header)
			n.save(n.w.sign().Header)
			n.w.run(flight)
			p.supply(b.segments[1], 0, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWorld(t).newNode()
			all := n.suppliers(4, 20*ms)
			n.w.run(time.Second)
			story(n, all[0], n.w.sign(large, large))
			n.w.run(2 * interval)
			if pulls := heardOf[*wire.Pull](all...); len(pulls) > 0 {
				t.Errorf("it sent %d pulls", len(pulls))
			}
		})
	}
}

func TestSegmentsMayComeInAnyOrderAndTheHeaderByFetching(t *testing.T) {
	n := newWorld(t).newNode()
	p, b := n.stranger(), n.w.sign(large, tiny, large)
	for _, s := range slices.Backward(b.segments) {
		p.supply(s, segment.Chunks-segment.Needed, segment.Chunks)
		n.w.run(2 * flight)
	}
	n.OfferHeaders(b.Header)
	if !n.Deliver(b.Header) {
		t.Error("a block is to be fetched whose segments are all here")
	}
	n.w.await("the block has come", 5*flight, func() bool { return n.has(b) })
}

func TestATornBlockIsFetchedOnceALaterOneHasOvertakenIt(t *testing.T) {
	for name, c := range map[string]struct{ overtaken, resumes, full, fetched bool }{
		"a later block has come":      {overtaken: true, fetched: true},
		"no later block has come":     {},
		"its chunks are still coming": {overtaken: true, resumes: true},
		"the downlink is full":        {overtaken: true, full: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			n := w.newNode()
			p := n.chosen()
			w.run(time.Minute) // a node that has just started fetches sooner
			torn, next := w.sign(tiny), w.sign(tiny)
			p.announce(torn)
			p.supply(torn.segments[0], 0, segment.Needed/2)
			w.run(time.Second)
			if c.overtaken {
				p.hand(next)
			}
			if c.resumes {
				p.supply(torn.segments[0], segment.Needed/2, segment.Needed/2+1)
			}
			w.run(10 * flight)
			n.link.DownBusy = c.full
			if fetched := !n.Deliver(torn.Header); fetched != c.fetched {
				t.Errorf("it is left to be fetched: %v", fetched)
			}
		})
	}
}
