package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// A node on 1 Mbit/s returns to a quiet chain, and lacks twelve full blocks. Each takes its link nine seconds.
func TestAThinNodeFetchesABacklogOfFullBlocksOnce(t *testing.T) {
	testmark.Slow(t)
	const holders, full, smallBytes, linkBytesPerSec = 16, 12, 12_000, 125_000
	for name, c := range map[string]struct {
		claimed, copies float64
		mates           int
	}{
		"among wide uplinks":                 {},
		"among thin uplinks":                 {claimed: 30_000, copies: 1.1},
		"among thin uplinks, in dear chunks": {claimed: 30_000, copies: 3},
		"with near peers that are behind":    {mates: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, holders+1+c.mates)
			head := tip(w.grow(nil, full, 1_040_000))
			var peers []*node
			for range holders {
				peers = append(peers, w.holder(head))
				peers[len(peers)-1].host.SetLink(scenario.Link{Down: 100e6, Up: 1e6})
			}
			n := w.add(model.Start{History: 1e6})
			n.host.SetLink(scenario.Link{Down: 8 * linkBytesPerSec, Up: 1e6})
			n.peerUplink, n.copies = c.claimed, c.copies
			n.dial(peers...)
			if c.mates > 0 {
				// The transport's estimate of a full link often doubles for a moment.
				n.estimate = &machine.Link{Up: 1e6 / 8, Down: 2 * linkBytesPerSec, DownBusy: true}
			}
			for range c.mates {
				mate := w.add(model.Start{History: 1e6})
				mate.tamper = func(m wire.Message, send func(wire.Message)) {
					if m.Kind() == wire.KindStatus {
						send(m)
					}
				}
				mate.dial(n)
			}
			w.run(time.Second)
			for _, p := range n.peers {
				for _, mate := range w.nodes[holders+1:] {
					if p.ID == mate.host.Address().ID {
						p.RTT /= 10
					}
				}
			}
			began, needed := w.net.Now(), full*chain.MaxPayloadBytes
			for n.stages.Head().Height+3 < head.Height && w.net.Now()-began < 5*time.Minute {
				next := w.grow(head, 1, smallBytes)
				head, needed = tip(next), needed+smallBytes
				for _, p := range peers[1:] {
					p.host.Call(func() { p.stages.OfferBlock(next[0]) })
				}
				peers[0].publish(next, n)
				w.run(900 * time.Millisecond)
			}
			took, least := w.net.Now()-began, time.Duration(needed/linkBytesPerSec)*time.Second
			if timeouts := n.fetcher.Status().Counters.Timeouts; timeouts > 0 && n.estimate == nil {
				t.Errorf("%d answers that were on their way were taken for overdue", timeouts)
			}
			if took > least*4/3 {
				t.Errorf("it took %v to the tip, and its link needs %v", took, least)
			}
		})
	}
}

// sendJunk has a peer send twice the bytes that it is asked for, over some seconds, and then say that it is busy.
func sendJunk(p *node) {
	const pieces, took = 40, 8 * time.Second
	p.tamper = func(m wire.Message, send sender) {
		answer, ok := m.(*wire.Payloads)
		if !ok {
			send(m)
			return
		}
		junk := &wire.Snapshot{Chunk: make([]byte, 2*wire.Size(answer)/pieces)}
		for i := range time.Duration(pieces) {
			p.After(i*took/pieces, func() { send(junk) })
		}
		p.After(took, func() { send(&wire.Refusal{ID: answer.ID, Why: wire.Busy}) })
	}
}

// The node's intake looks like that of a backlog, but none is kept.
func TestJunkDoesNotPassForABacklogForLong(t *testing.T) {
	const backlog = 24
	w := newThinNetwork(t, 30)
	w.interval, w.bytes, w.relays = 4*time.Second, 32*kb, true
	w.n.peerUplink = 20_000
	w.pass(time.Minute)
	w.relays, w.withheld = false, backlog
	w.pass(backlog * w.interval)
	for _, p := range w.peers {
		sendJunk(p)
		p.host.Call(func() {
			for _, b := range w.blocks {
				p.stages.OfferBlock(b)
			}
		})
	}
	w.withheld = 0
	w.n.hears(w.blocks[len(w.blocks)-backlog:])
	if !w.until(time.Minute, w.n.fetcher.SeemsToGain) {
		t.Fatal("the junk did not look like a backlog")
	}
	if !w.until(3*time.Minute, func() bool { return !w.n.fetcher.SeemsToGain() }) {
		t.Errorf("it still believes that it gains, and has taken in %d bytes of junk", w.n.received(wire.KindSnapshot))
	}
	stuck := w.n.stages.Head().Height
	w.peers[0].tamper = nil
	if !w.until(3*time.Minute, func() bool { return w.n.stages.Head().Height > stuck }) {
		t.Error("its head stands still, though one peer would send the blocks")
	}
}
