package fetch_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

const kb = 1 << 10

// leastShareOfACatchUp has a node fetch 30 MB once from four peers, and returns the least that one of them sent.
func leastShareOfACatchUp(t *testing.T, seed uint64, uplink scenario.Rate) int64 {
	w := newSeededWorld(t, 5, seed)
	blocks := w.grow(nil, 600, 50*kb)
	n := w.holder(nil)
	n.holders(4, tip(blocks), uplink)
	w.reach(tip(blocks), 10*time.Second, n)
	least := n.received(wire.KindPayloads)
	if least > 600*52*kb {
		t.Errorf("seed %d: received %d bytes of a chain of %d; %+v", seed, least, 600*50*kb, n.fetcher.Status())
	}
	for _, holder := range w.nodes[1:] {
		least = min(least, holder.sent(wire.KindPayloads))
	}
	return least
}

func TestCatchUpUsesEveryPeerAndFetchesEachByteOnce(t *testing.T) {
	if least := leastShareOfACatchUp(t, 1, 20*scenario.Mbit); least < 5000*kb {
		t.Errorf("the downlink has room for all peers, and one sent only %d bytes", least)
	}
	// Where any one peer fills the downlink, chance decides whose packets are lost there.
	for seed := uint64(1); seed <= 3; seed++ {
		if least := leastShareOfACatchUp(t, seed, 100*scenario.Mbit); least < 1000*kb {
			t.Errorf("seed %d: one peer sent only %d bytes", seed, least)
		}
	}
}

func TestNothingSavedIsRequestedAfterPowerCuts(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 600, 50*kb)
	n := w.holder(nil)
	holders := []*node{w.holder(tip(blocks)), w.holder(tip(blocks))}
	for range 4 {
		n.dial(holders...)
		w.run(600 * time.Millisecond)
		n.boot()
	}
	if len(n.saved) == 0 || len(n.saved) == len(blocks) {
		t.Fatalf("the cuts did not fall within the download: %d blocks saved", len(n.saved))
	}
	n.dial(holders...)
	w.reach(tip(blocks), time.Minute, n)
}

func TestAReorgAndItsFlipBackFetchOnlyNewBlocks(t *testing.T) {
	w := newWorld(t, 2)
	first := w.grow(nil, 200, 10*kb)
	n, supplier := w.holder(tip(first)), w.holder(tip(first))
	n.dial(supplier)
	w.run(time.Second)

	rival := w.grow(first[149].Header, 51, 10*kb)
	supplier.publish(rival, n)
	w.reach(tip(rival), 2*time.Second, n)
	back := w.grow(tip(first), 2, 10*kb)
	supplier.publish(back, n)
	w.reach(tip(back), 2*time.Second, n)
	if got := n.received(wire.KindPayloads); got > 54*10*kb {
		t.Errorf("received %d bytes for 53 new blocks of 10 KB", got)
	}
}

func TestABlockIsLeftToTheRelayUntilItGivesUp(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5, kb)
	n, supplier := w.holder(tip(blocks)), w.holder(tip(blocks))
	n.dial(supplier)
	w.run(time.Second)

	n.relaying = true
	next := w.grow(tip(blocks), 1, kb)
	supplier.publish(next, n)
	w.run(3 * time.Second)
	if n.sent(wire.KindGetPayloads) > 0 {
		t.Fatal("asked for a block that the relay was still receiving")
	}
	n.relaying = false
	w.reach(tip(next), 500*time.Millisecond, n)
}

func TestABlockThatNobodyAnnouncedIsFoundByPolling(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5, kb)
	n, supplier := w.holder(tip(blocks)), w.holder(tip(blocks))
	n.dial(supplier)
	w.run(time.Second)
	next := w.grow(tip(blocks), 1, kb)
	supplier.publish(next)
	w.reach(tip(next), 15*time.Second, n)
}

func TestNodesAtTheTipExchangeNoStatus(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5, kb)
	n, supplier := w.holder(tip(blocks)), w.holder(tip(blocks))
	n.dial(supplier)
	w.run(time.Second)
	before := n.sent(wire.KindStatus) + n.received(wire.KindStatus)
	for range 20 {
		blocks = w.grow(tip(blocks), 1, kb)
		supplier.publish(blocks, n)
		w.run(2 * time.Second)
	}
	w.reach(tip(blocks), 0, n)
	if after := n.sent(wire.KindStatus) + n.received(wire.KindStatus); after != before {
		t.Errorf("20 blocks cost %d bytes of status", after-before)
	}
}

func TestACertificateReachesEveryNodeAndThenGoesQuiet(t *testing.T) {
	w := newWorld(t, 16)
	blocks := w.grow(nil, 20, kb)
	hub := w.holder(tip(blocks))
	for range 15 {
		hub.dial(w.holder(tip(blocks)))
	}
	w.run(time.Second)
	hub.host.Call(func() { hub.stages.OfferCertificate(w.certify(blocks[9])) })
	w.run(30 * time.Second)
	for i, n := range w.nodes[1:] {
		if got := n.stages.Finalized().Height; got != 10 {
			t.Errorf("node %d has finalized %d", i, got)
		}
		if n.sent(wire.KindFinality) > 0 || n.received(wire.KindFinality) > 2*int64(chain.CertificateBytes) {
			t.Errorf("node %d was sent the certificate twice, or sent it back", i)
		}
	}
}

func TestTheHolderOfOldHistoryIsFoundThroughANeighbour(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 300, kb)
	start := model.Start{Head: tip(blocks), Certificate: w.certify(blocks[279]), History: 50}
	n, pruned := w.holder(nil), w.add(start)
	n.dial(pruned)
	w.run(15 * time.Second)
	if why := n.fetcher.Status().Stuck; !strings.Contains(why, "blocks at height 1;") {
		t.Errorf("with no holder of block 1, the reason given is %q", why)
	}

	start.History = 0
	pruned.dial(w.add(start))
	w.reach(tip(blocks), 15*time.Second, n)
	if why := n.fetcher.Status().Stuck; why != "" {
		t.Errorf("at the tip, but stuck: %s", why)
	}
}

func TestANodeThatWaitsForHeadersAboveEveryPeersSaysSo(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 50, kb)
	n := w.holder(nil)
	n.dial(w.holder(tip(blocks[:10])))
	w.run(time.Second)
	n.host.Call(func() { n.stages.OfferHeaders(tip(blocks)) })
	w.run(15 * time.Second)
	if why := n.fetcher.Status().Stuck; why != "no peer's chain reaches height 49" {
		t.Errorf("the reason given is %q", why)
	}
}

func TestAHerdFeedsItselfFromOneCopy(t *testing.T) {
	testmark.Slow(t)
	w := newWorld(t, 9)
	blocks := w.grow(nil, 1500, 40*kb)
	archive := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[1498])})
	for range 8 {
		others := w.nodes
		w.holder(nil).dial(others...)
	}
	w.reach(tip(blocks), 30*time.Second, w.nodes[1:]...)
	if copies := float64(archive.sent(wire.KindPayloads)) / (1500 * 40 * kb); copies > 1.5 {
		t.Errorf("the archive sent %.1f copies to 8 nodes", copies)
	}
}

func TestAnArchiveThatHasSharedStillServesANodeWithNoOtherSupplier(t *testing.T) {
	w := newWorld(t, 3)
	blocks := w.grow(nil, 300, 40*kb)
	archive := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[298])})
	first := w.holder(nil)
	first.dial(archive)
	w.reach(tip(blocks), 15*time.Second, first)
	first.host.Kill()

	second := w.holder(nil)
	second.dial(archive)
	w.reach(tip(blocks), 20*time.Second, second)
	if archive.server.Counters().Shared == 0 {
		t.Error("the archive never referred the second node")
	}
}

func TestAnArchiveDoesNotReferANodeToItself(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 200, 40*kb)
	archive, n := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[198])}), w.holder(nil)
	n.dial(archive)
	w.run(time.Second)
	n.boot()
	n.dial(archive)
	w.reach(tip(blocks), 20*time.Second, n)
	if shared := archive.server.Counters().Shared; shared > 0 {
		t.Errorf("its only peer was referred %d times", shared)
	}
}

func TestABacklogThatTheRelayIsBringingIsNotCalledStuck(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5, kb)
	n, supplier := w.holder(tip(blocks)), w.holder(tip(blocks))
	n.dial(supplier)
	w.run(time.Second)
	n.relaying = true
	backlog := w.grow(tip(blocks), 20, kb)
	supplier.publish(backlog, n)
	for i := range backlog {
		n.publish(backlog[i : i+1])
		w.run(time.Second)
		if n.fetcher.Status().Stuck != "" {
			t.Fatalf("after %d blocks: %s", i+1, n.fetcher.Status().Stuck)
		}
	}
}

// On a thin link the relay's traffic can hold up a whole pipeline of answers.
func TestAnswersThatAreMinutesLateAreStillUsed(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 600, 50*kb)
	n, peer := w.holder(nil), w.holder(tip(blocks))
	late := map[chain.Hash]bool{} // bodies
	answers := 0
	peer.tamper = func(m wire.Message, send func(wire.Message)) {
		answer, ok := m.(*wire.Payloads)
		if ok {
			answers++
		}
		switch {
		case !ok || answers <= 10:
			send(m)
		case peer.Now().Sub(simnet.Epoch) < 30*time.Second:
			for _, body := range answer.Bodies {
				late[body.Hash()] = true
			}
			peer.After(150*time.Second, func() { send(m) })
		}
	}
	n.dial(peer)
	w.run(200 * time.Second)
	if len(late) == 0 {
		t.Fatal("no answer was late")
	}
	for _, b := range blocks {
		if late[b.Body.Hash()] && !n.saved[b.Header.Hash()] {
			t.Fatalf("block %d arrived and was thrown away", b.Header.Height)
		}
	}
}

func TestStatusesTakeLittleOfAThinUplink(t *testing.T) {
	testmark.Slow(t)
	const peers, seconds, uplink = 20, 30, 1e6 / 8
	w := newWorld(t, 2+peers)
	blocks := w.grow(nil, 400, 50*kb)
	n, source := w.holder(nil), w.holder(tip(blocks))
	n.estimate = &machine.Link{Up: uplink, Down: 100e6 / 8}
	source.host.SetLink(scenario.Link{Down: 100e6, Up: 4e6})
	told := 0
	n.tamper = func(m wire.Message, send func(wire.Message)) {
		if m.Kind() == wire.KindStatus {
			told++
		}
		send(m)
	}
	n.dial(source)
	for range peers {
		n.dial(w.holder(nil))
	}
	w.run(seconds * time.Second)
	if told < 5*peers || told*500 > 0.07*seconds*uplink {
		t.Errorf("%d statuses", told)
	}
}
