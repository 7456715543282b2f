package relay_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// inTime is how long a block takes that needs no repair, from parents that are ready then.
func inTime(ready time.Duration) time.Duration { return ready + 2*flight }

func TestANodeTakesEachStripeFromOneParentAndPrefersTheEarly(t *testing.T) {
	n := newWorld(t).newNode()
	early, late := n.suppliers(8, 20*ms), n.suppliers(8, 300*ms)
	all := slices.Concat(early, late)
	n.settle(all...)
	var stripes segment.Set
	var shares float64
	for _, p := range all {
		stripes |= p.granted
		shares += p.share
	}
	if stripes.Len() != stripesOf(all...) || stripes.Len() <= segment.Needed || stripesOf(late...) > 2 {
		t.Errorf("it takes %d stripes, %d of them different and %d from late parents", stripesOf(all...), stripes.Len(), stripesOf(late...))
	}
	if shares < 0.9 || shares > 1.2 {
		t.Errorf("its parents are allotted %.2f of the downlink", shares)
	}
}

func TestANodeTakesMoreStripesOfSmallBlocksWhileChunksAreLost(t *testing.T) {
	const smallBlock, largeBlock = 20_000, 200_000
	n := newWorld(t).newNode()
	parents := n.suppliers(16, 20*ms)
	stripesAfter := func(size int, loss float64) int {
		for _, p := range parents {
			p.passes = func(*segment.Chunk) bool { return n.Rand().Float64() >= loss }
		}
		for range 100 {
			n.serve(size, parents...)
		}
		return stripesOf(parents...)
	}
	usual := stripesAfter(smallBlock, 0)
	if got := stripesAfter(smallBlock, 0.05); got < usual+5 {
		t.Errorf("it takes %d stripes with losses, and %d without", got, usual)
	}
	if got := stripesAfter(largeBlock, 0.05); got > usual+1 {
		t.Errorf("it takes %d stripes of large blocks, and usually %d", got, usual)
	}
}

func TestAChildThatSeemsStalledIsStillPushedItsStripes(t *testing.T) {
	n := newWorld(t).newNode()
	parents, child := n.suppliers(8, 20*ms), n.chosen()
	n.settle(parents...)
	child.subscribe(segment.Only(3))
	child.peer.Stalled = true
	n.serve(large, parents...)
	if len(heardOf[*wire.Chunk](child)) == 0 {
		t.Error("it was sent nothing")
	}
}

func TestARootOffersAStripeThatItIsDealtThoughItHasNotSubscribed(t *testing.T) {
	n := newWorld(t).newNode()
	others, publisher := n.suppliers(8, 300*ms), n.stranger()
	dealing := wire.Offer{UploadKbps: 100_000}
	for stripe := range dealing.Ready {
		dealing.Ready[stripe] = wire.Never
	}
	const stripe = 7
	dealing.Ready[stripe] = 0
	publisher.offer = &dealing // with nothing spare, so the node cannot subscribe
	publisher.sendOffer()
	publisher.heartbeat()
	publisher.ignoresPulls = true
	n.w.run(interval)
	for range 10 {
		publisher.granted = segment.Only(stripe)
		n.serve(large, append(others, publisher)...)
	}
	offers := heardOf[*wire.Offer](others[0])
	last := offers[len(offers)-1]
	if lead := last.Whole.Duration() - last.Ready[stripe].Duration(); lead < 250*ms {
		t.Errorf("it offers the stripe only %v before the whole segment", lead)
	}
	if publisher.share < 0.2 {
		t.Errorf("the publisher is allotted %.2f of the downlink", publisher.share)
	}
	n.Follow(false)
	if publisher.share > 0 {
		t.Errorf("it keeps %.2f of the downlink of a node that fetches", publisher.share)
	}
}

func TestBehindAQueueANodeTakesItsStripesFromItsOwnSiteThoughThatIsALittleLater(t *testing.T) {
	n := newWorld(t).newNode()
	n.link.Down = 5e6 / 8
	far, near := n.suppliers(8, 20*ms), n.suppliers(8, 120*ms)
	for _, p := range far {
		p.peer.RTT = 40 * ms
	}
	for _, p := range near {
		p.peer.RTT = 4 * ms
		p.offer.Whole = wire.DelayOf(100 * ms) // so that its stripes are not merely rebuilt
	}
	n.settle(slices.Concat(far, near)...)
	if stripesOf(far...) > 2 {
		t.Errorf("it takes %d stripes from afar and %d from nearby", stripesOf(far...), stripesOf(near...))
	}
}

// importsBehindASlowLink counts the stripes that a node with a wide downlink takes from far
// parents, which all miss their offers. Its near peers have each stripe later still.
func importsBehindASlowLink(t *testing.T, quickNeighbour bool) int {
	n := newWorld(t).newNode()
	far, near := n.suppliers(12, 20*ms), n.suppliers(8, 500*ms)
	for _, p := range far {
		p.peer.RTT, p.ready = 40*ms, 220*ms
	}
	for _, p := range near {
		p.peer.RTT = 4 * ms
		p.offer.Whole = wire.DelayOf(100 * ms)
	}
	if quickNeighbour {
		p := n.suppliers(1, 20*ms)[0]
		p.peer.RTT, p.offer.Spare = 4*ms, 0
	}
	n.settle(slices.Concat(far, near)...)
	n.settle(slices.Concat(far, near)...)
	return stripesOf(far...)
}

func TestANodeLeavesImportingToItsNeighboursOnlyIfTheWholeSiteIsLate(t *testing.T) {
	if got := importsBehindASlowLink(t, false); got > 2 {
		t.Errorf("behind a shared link it imports %d stripes", got)
	}
	if got := importsBehindASlowLink(t, true); got < segment.Needed {
		t.Errorf("beside a neighbour that is on time it imports only %d stripes", got)
	}
}

func TestOneNeighbourIsEnoughToSubscribeTo(t *testing.T) {
	n := newWorld(t).newNode()
	only := n.suppliers(1, 20*ms)
	n.settle(only...)
	if took := n.serve(large, only...); took > inTime(20*ms) {
		t.Errorf("a block took %v", took)
	}
}

func TestTheStripesOfAParentThatLeavesAreReplacedBeforeTheNextBlock(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(8, 20*ms)
	n.settle(all...)
	for _, p := range all[:4] {
		n.drop(p.end)
	}
	n.w.run(interval / 2)
	if took := n.serve(large, all[4:]...); took > inTime(20*ms) {
		t.Errorf("the next block took %v", took)
	}
}

func TestFalseOffersWinTooFewStripesToDelayABlock(t *testing.T) {
	n := newWorld(t).newNode()
	honest := n.suppliers(8, 100*ms)
	n.settle(honest...)
	liars := n.suppliers(30, 0)
	for _, p := range liars {
		p.passes = nothing
	}
	for i := range 15 {
		if took := n.serve(large, slices.Concat(liars, honest)...); took > inTime(100*ms) {
			t.Fatalf("block %d took %v, and the liars hold %d stripes", i, took, stripesOf(liars...))
		}
	}
	if !slices.ContainsFunc(liars, func(p *puppet) bool { return p.record.Streak() > 0 }) {
		t.Error("no liar has lost any score")
	}
}

func TestLostStripesGoToProvenParentsBeforeAnyBoldStranger(t *testing.T) {
	n := newWorld(t).newNode()
	honest := n.suppliers(12, 100*ms)
	n.settle(honest...)
	liars := n.suppliers(30, 0)
	n.w.run(interval)
	for _, p := range honest[:2] {
		p.grant(0)
		p.offer.Spare = 0
	}
	n.w.run(time.Second)
	if held := stripesOf(liars...); held > 3 {
		t.Errorf("strangers have %d stripes, and proven parents %d", held, stripesOf(honest...))
	}
}

func TestAParentThatOwesOnlyTheNewestBlockIsNotBlamedForAnOlderOne(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(8, 20*ms)
	n.settle(all...)
	old := n.w.sign(large)
	for _, p := range all[:4] {
		p.ignoresPulls, p.offer.Spare = true, 0 // or it would be given stripes that the older block lacks
		p.sendOffer()
		p.relay(old)
	}
	n.link.DownBusy = true
	n.w.run(time.Second)
	n.link.DownBusy = false
	next := n.w.sign(large)
	n.w.run(100 * ms)
	n.stranger().supply(next.segments[0], 0, 1)
	n.w.run(270 * ms)
	if slices.ContainsFunc(all[:4], func(p *puppet) bool { return p.record.Streak() > 0 }) {
		t.Error("a parent that had pushed all of the older block has lost score")
	}
}

func TestParentsThatWereLateWhenAllWereAreSoonUsedAgain(t *testing.T) {
	n := newWorld(t).newNode()
	best, others := n.suppliers(8, 20*ms), n.suppliers(8, 120*ms)
	all := slices.Concat(best, others)
	n.settle(all...)
	for _, p := range all {
		p.ready += 1000 * ms
	}
	for _, p := range best {
		p.ready += 250 * ms
	}
	for range 6 {
		n.serve(large, all...)
	}
	during := stripesOf(best...)
	for _, p := range all {
		p.ready = time.Duration(p.offer.BaseMs) * ms
	}
	for range 10 {
		n.serve(large, all...)
	}
	if after := stripesOf(best...); during > segment.Needed/2 || after < segment.Needed {
		t.Errorf("the best parents had %d stripes while they were late, and have %d now", during, after)
	}
}

func TestAParentThatSkimpsIsSeldomGivenMore(t *testing.T) {
	n := newWorld(t).newNode()
	all := slices.Concat(n.suppliers(10, 10*ms), n.suppliers(40, 600*ms))
	n.w.run(interval)
	withheld := 0
	for range 30 {
		for _, p := range all[:10] {
			withheld += max(p.granted.Len()-1, 0)
			sent := 0
			p.passes = func(*segment.Chunk) bool { sent++; return sent == 1 }
		}
		n.serve(large, all...)
	}
	if withheld > 30 {
		t.Errorf("parents that push one chunk of each segment were trusted with %d more", withheld)
	}
}

// betrayal has a node rely on eight early parents, which then do their worst before
// each of 30 blocks. It returns how long the slowest block took, and for how many of the
// last 15 the node still depended on chunks that the traitors withheld.
func betrayal(t *testing.T, worst func(traitor *puppet)) (slowest time.Duration, exposed int) {
	const spareStripes = 4
	n := newWorld(t).newNode()
	traitors := n.suppliers(8, 10*ms)
	all := slices.Concat(traitors, n.suppliers(8, 60*ms))
	n.settle(all...)
	if stripesOf(traitors...) < segment.Needed {
		t.Fatalf("the early parents have only %d stripes", stripesOf(traitors...))
	}
	for i := range 30 {
		held, passed := stripesOf(traitors...), 0
		for _, p := range traitors {
			worst(p)
			passes := p.passes
			p.passes = func(c *segment.Chunk) bool {
				if passes != nil && !passes(c) {
					return false
				}
				passed++
				return true
			}
		}
		slowest = max(slowest, n.serve(large, all...))
		if i >= 15 && held-passed > spareStripes {
			exposed++
		}
	}
	return slowest, exposed
}

func TestTheBestParentsBetrayingAtOnceCostAFewSlowBlocks(t *testing.T) {
	for name, worst := range map[string]func(*puppet){
		"by silence": func(p *puppet) { p.passes = nothing },
		"by sending one chunk of many": func(p *puppet) {
			sent := 0
			p.passes = func(*segment.Chunk) bool { sent++; return sent == 1 }
		},
		"by silence, but for repeating an old chunk so as to seem busy": func(p *puppet) {
			p.passes = nothing
			old := p.holds[segment.ID{Attempt: p.n.w.tip.Attempt}]
			for at := time.Duration(0); at < interval/4; at += 20 * ms {
				p.n.w.after(at, func() { p.supply(old, 0, 1) })
			}
		},
		"by withholding the same stripes": func(p *puppet) {
			p.passes = func(c *segment.Chunk) bool { return c.Stripe() >= 48 }
		},
		"by revoking as each block begins": func(p *puppet) { p.grant(0) },
		"by offering to be late as each block begins": func(p *puppet) {
			p.offerAll(4 * time.Second)
			p.n.w.after(interval*3/4, func() { p.offerAll(10 * ms) })
			p.passes = nothing
		},
	} {
		t.Run(name, func(t *testing.T) {
			if slowest, exposed := betrayal(t, worst); slowest > time.Second || exposed > 3 {
				t.Errorf("the slowest block took %v, and %d of the last 15 still depended on the traitors", slowest, exposed)
			}
		})
	}
}

func TestInABacklogStripesDoNotPileUpOnAParentWhoseOfferIsOutOfDate(t *testing.T) {
	n := newWorld(t).newNode()
	parents := n.suppliers(12, 20*ms)
	n.settle(parents...)
	b := n.w.sign(slices.Repeat([]int{tiny}, 80)...)
	parents[0].announce(b)
	for _, p := range parents[1:] {
		p.offerAll(1000 * ms)
	}
	most := 0
	for _, s := range b.segments[:40] {
		for _, p := range parents {
			for stripe := range p.granted.Stripes() {
				p.pass(s.Chunk(stripe))
			}
		}
		n.w.run(75 * ms)
		most = max(most, stripesOf(parents[0]))
	}
	if most > segment.Needed/2 {
		t.Errorf("one parent of twelve had %d stripes", most)
	}
}

func TestSilentParentsLoseTheirStripesBeforeABacklogIsComplete(t *testing.T) {
	n := newWorld(t).newNode()
	traitors, honest := n.suppliers(8, 10*ms), n.suppliers(8, 60*ms)
	n.settle(slices.Concat(traitors, honest)...)
	// Chunks trickle in, but no segment has enough of them.
	b := n.w.sign(slices.Repeat([]int{tiny}, 12)...)
	honest[0].announce(b)
	for stripe := range 15 {
		for i, p := range honest {
			p.supply(b.segments[i], stripe, stripe+1)
		}
		n.w.run(100 * ms)
	}
	if held := stripesOf(traitors...); held > segment.Needed/2 {
		t.Errorf("after 1.5 s of silence they have %d stripes", held)
	}
}

func TestParentsAreJudgedOnABlockThatHadToBeFetched(t *testing.T) {
	n := newWorld(t).newNode()
	traitors := n.suppliers(8, 10*ms)
	// The others push what they have granted, but have no room for pulls.
	all := slices.Concat(traitors, n.suppliers(8, 60*ms))
	n.settle(all...)
	for range 10 {
		b := n.w.sign(large)
		traitors[0].announce(b)
		for _, p := range all[len(traitors):] {
			p.ignoresPulls = true
			p.relay(b)
		}
		n.w.run(2 * interval)
		n.save(b.Header)
	}
	if held := stripesOf(traitors...); held > 4 {
		t.Errorf("parents that sent nothing of ten blocks still have %d stripes", held)
	}
}

func TestAParentThatOffersTheWorstOfEverythingBreaksNothing(t *testing.T) {
	n := newWorld(t).newNode()
	p := n.suppliers(1, 20*ms)[0]
	n.settle(p)
	p.offerAll(math.MaxInt64)
	p.offer.Load, p.offer.UploadKbps = math.MaxUint16, 0
	n.w.run(2 * interval)
	if took := n.serve(large, p); took >= interval {
		t.Error("the next block did not come")
	}
}

func TestANodeDoesNotRepeatAnOfferThatIsTooGoodToBeTrue(t *testing.T) {
	n := newWorld(t).newNode()
	all, child := n.suppliers(8, 20*ms), n.stranger()
	n.settle(all...)
	all[0].offerAll(-time.Hour)
	for range 10 {
		n.serve(large, all...)
	}
	for _, offer := range heardOf[*wire.Offer](child) {
		if offer.BaseMs < -1000 {
			t.Fatalf("it offers chunks %d ms before they are published", -offer.BaseMs)
		}
	}
}

func TestANodeDoesNotRepeatAWildOfferForARouteThatItHasYetToMeasure(t *testing.T) {
	n := newWorld(t).newNode()
	all, child := n.suppliers(8, 20*ms), n.stranger()
	n.settle(all...)
	liars := n.suppliers(4, 20*ms)
	for _, p := range liars {
		p.offerAll(-5 * time.Second)
	}
	for _, p := range all {
		n.drop(p.end)
	}
	n.w.run(interval)
	n.serve(large, liars...)
	for _, offer := range heardOf[*wire.Offer](child) {
		if offer.BaseMs < 0 {
			t.Fatalf("it offers chunks %d ms before they are published", -offer.BaseMs)
		}
	}
}

func TestAParentWhoseOffersAreWildLosesItsStripesThoughItDelivers(t *testing.T) {
	n := newWorld(t).newNode()
	liars, honest := n.suppliers(4, 20*ms), n.suppliers(12, 60*ms)
	all := slices.Concat(liars, honest)
	n.settle(all...)
	for _, p := range liars {
		p.offerAll(-5 * time.Second)
	}
	for range 10 {
		n.serve(large, all...)
	}
	if held := stripesOf(liars...); held > 3 {
		t.Errorf("parents that offer chunks 5 s before they have them keep %d stripes", held)
	}
}

func TestWhatIsMeasuredOnANewRouteSoonOutweighsItsOffer(t *testing.T) {
	n := newWorld(t).newNode()
	parents := slices.Concat(n.suppliers(1, 0), n.suppliers(8, 500*ms))
	pass := func(blocks int) {
		for range blocks {
			b := n.w.sign(tiny)
			for _, p := range parents {
				p.relay(b)
			}
			n.w.run(100 * ms)
		}
	}
	pass(10)
	parents[0].offer.Spare = 0
	pass(200)
	boaster := n.suppliers(1, 0)[0]
	boaster.ready = 400 * ms
	parents = append(parents, boaster)
	pass(6)
	first := boaster.granted
	pass(18)
	child := n.stranger()
	pass(3)
	var latest time.Duration
	for stripe := range (first & boaster.granted).Stripes() {
		latest = max(latest, heardOf[*wire.Offer](child)[0].Ready[stripe].Duration())
	}
	if latest < boaster.ready/2 {
		t.Errorf("after 2 s it offers at %v stripes that come at %v", latest, boaster.ready)
	}
}

func TestAParentThatTakesItsStripesBackIsNotGivenThemAgainAtOnce(t *testing.T) {
	n := newWorld(t).newNode()
	fickle, steady := n.suppliers(8, 20*ms), n.suppliers(8, 60*ms)
	n.settle(slices.Concat(fickle, steady)...)
	for _, p := range fickle {
		p.grant(0)
	}
	n.w.run(2 * interval)
	if held := stripesOf(fickle...); held > segment.Needed/2 {
		t.Errorf("they have %d stripes again", held)
	}
}

func TestAParentWhoseClockIsWrongIsJudgedLikeAnyOther(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		n := newWorld(t).newNode()
		early, late := n.suppliers(8, 20*ms), n.suppliers(8, 300*ms)
		for _, p := range slices.Concat(early[:4], late[:4]) {
			p.skew = skew
		}
		n.settle(slices.Concat(early, late)...)
		if stripesOf(early[:4]...) < 8 || stripesOf(late...) > 2 {
			t.Errorf("with clocks off by %v, early parents have %d stripes and late ones %d", skew, stripesOf(early[:4]...), stripesOf(late...))
		}
	}
}

func TestAGrantThatWasOvertakenIsIgnored(t *testing.T) {
	n := newWorld(t).newNode()
	p := n.suppliers(1, 20*ms)[0]
	n.settle(p)
	before := n.Status().Subscribed
	p.say(&wire.Grant{Serial: 1, Subscribe: 1})
	n.w.run(flight)
	if now := n.Status().Subscribed; now != before {
		t.Errorf("of %d stripes, %d are left", before, now)
	}
}

func TestAnOfferThatWasOvertakenIsIgnored(t *testing.T) {
	n := newWorld(t).newNode()
	p := n.chosen()
	p.serial = 5
	p.offerAll(20 * ms)
	p.say(&wire.Offer{Serial: 1})
	n.w.run(time.Second / 2)
	if p.granted == 0 {
		t.Error("the node goes by an older offer, which had nothing to spare")
	}
}

func TestANodeThatStopsFollowingPrunesItsParentsAndOffersNothingUntilItResumes(t *testing.T) {
	n := newWorld(t).newNode()
	all := n.suppliers(8, 20*ms)
	n.settle(all...)

	n.Follow(false)
	n.w.run(time.Second)
	forget(all[1:]...)
	offers := heardOf[*wire.Offer](all[0])
	if last := offers[len(offers)-1]; stripesOf(all...) > 0 || last.Following || slices.Min(last.Ready[:]) != wire.Never {
		t.Errorf("it has %d stripes, and offers %+v", stripesOf(all...), last)
	}
	b := n.w.sign(large)
	all[0].relay(b)
	n.w.run(5 * flight)
	if n.Deliver(b.Header) || n.best != b.Header {
		t.Errorf("it claims a new block (%v), or has not taken its header", n.Deliver(b.Header))
	}
	n.w.run(interval)
	if pulls := heardOf[*wire.Pull](all...); len(pulls) > 0 {
		t.Errorf("it has sent %d pulls", len(pulls))
	}

	n.Follow(true)
	n.w.run(time.Second)
	if took := n.serve(large, all...); took > inTime(20*ms) {
		t.Errorf("the first block after resuming took %v", took)
	}
}

func TestSpareStripesTakeLittleOfAThinUplink(t *testing.T) {
	stripes := func(uplink float64) int {
		n := newWorld(t).newNode()
		n.link.Up = uplink
		peers := n.suppliers(24, 0)
		for _, p := range peers {
			p.passes = func(*segment.Chunk) bool { return n.w.rand.IntN(16) > 0 }
		}
		for range 200 {
			b := n.w.sign(20_000)
			for _, p := range peers {
				p.relay(b)
			}
			n.w.run(150 * time.Millisecond)
		}
		return n.Status().Subscribed
	}
	if wide, thin := stripes(100e6/8), stripes(1e6/8); wide < 41 || thin > 37 {
		t.Errorf("%d stripes on a wide uplink, and %d on a thin one", wide, thin)
	}
}

func TestAStripeThatIsOnlyRebuiltIsOfferedLaterThanTheWholeSegment(t *testing.T) {
	n := newWorld(t).newNode()
	parents := n.suppliers(8, 20*ms)
	n.settle(parents...)
	n.w.run(7 * time.Second)
	offers := heardOf[*wire.Offer](parents[0])
	last, late := offers[len(offers)-1], 0
	for _, ready := range last.Ready {
		if ready.Duration() > last.Whole.Duration()+20*ms {
			late++
		}
	}
	if want := segment.Chunks - n.Status().Subscribed; late != want {
		t.Errorf("%d stripes are offered late, and %d are only rebuilt", late, want)
	}
}
