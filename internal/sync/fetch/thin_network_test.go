package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// thinNetwork is one node among peers that claim thin uplinks, and that all have each new block at once.
type thinNetwork struct {
	*world
	n        *node
	peers    []*node
	interval time.Duration
	bytes    int
	blocks   []*chain.Block
	withheld int  // of the newest blocks, so many are shown to nobody yet
	relays   bool // the relay delivers to the node while it subscribes
}

func newThinNetwork(t *testing.T, peers int) *thinNetwork {
	w := &thinNetwork{world: newWorld(t, 1+peers), interval: 500 * time.Millisecond, bytes: 32 * kb}
	w.n = w.holder(nil)
	w.n.copies, w.n.peerUplink = 2, 1e6/8
	for range peers {
		p := w.holder(nil)
		w.peers = append(w.peers, p)
		w.n.dial(p)
	}
	w.run(time.Second)
	return w
}

// pass lets the chain grow for a while, and returns the most that the node was behind.
func (w *thinNetwork) pass(d time.Duration) (worst time.Duration) {
	for end := w.net.Now() + d; w.net.Now() < end; {
		var parent *chain.Header
		if len(w.blocks) > 0 {
			parent = tip(w.blocks)
		}
		w.blocks = append(w.blocks, w.grow(parent, 1, w.bytes)...)
		if i := len(w.blocks) - 1 - w.withheld; i >= 0 {
			b := w.blocks[i]
			for _, p := range w.peers {
				p.host.Call(func() {
					p.stages.OfferBlock(b)
					p.fetcher.Announced(p.peers[0], b.Header)
				})
			}
			w.n.hears(w.blocks[i : i+1])
			if w.relays && !w.n.pruned {
				w.n.host.Call(func() { w.n.stages.OfferBlock(b) })
			}
		}
		w.run(w.interval)
		worst = max(worst, time.Duration(tip(w.blocks).Height-w.n.stages.Head().Height)*w.interval)
	}
	return worst
}

func (w *thinNetwork) until(limit time.Duration, done func() bool) bool {
	for end := w.net.Now() + limit; !done() && w.net.Now() < end; {
		w.pass(w.interval)
	}
	return done()
}

func (w *thinNetwork) isAtTheTip() bool { return w.n.stages.Head().Hash() == tip(w.blocks).Hash() }

// withhold has a peer never send a block.
func withhold(p *node) {
	p.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
}

// supplyLate has the peers answer only for blocks that are 10 s old.
func (w *thinNetwork) supplyLate() {
	for _, p := range w.peers {
		asked := map[uint64]uint64{}
		p.heard = func(_ *machine.Peer, m wire.Message) {
			if m, ok := m.(*wire.GetPayloads); ok {
				asked[m.ID] = m.Wants[len(m.Wants)-1].Block.Height
			}
		}
		p.tamper = func(m wire.Message, send sender) {
			if answer, ok := m.(*wire.Payloads); ok && asked[answer.ID]+uint64(10*time.Second/w.interval) > tip(w.blocks).Height {
				m = &wire.Refusal{ID: answer.ID}
			}
			send(m)
		}
	}
}

// moveAway makes some peers seem far from the node.
func (w *thinNetwork) moveAway(peers []*node) {
	for _, far := range peers {
		for _, p := range w.n.peers {
			if p.ID == far.host.Address().ID {
				p.RTT = 200 * time.Millisecond
			}
		}
	}
}

// show gives blocks to all peers, and their last header to the node.
func (w *thinNetwork) show(blocks []*chain.Block) {
	for _, p := range w.peers {
		p.host.Call(func() {
			for _, b := range blocks {
				p.stages.OfferHeaders(b.Header)
				p.stages.OfferBlock(b)
			}
			p.fetcher.Announced(p.peers[0], tip(blocks))
		})
	}
	w.n.hears(blocks[len(blocks)-1:])
}

func refuseAll(p *node) {
	p.tamper = func(m wire.Message, send sender) {
		if answer, ok := m.(*wire.Payloads); ok {
			m = &wire.Refusal{ID: answer.ID, Why: wire.Busy}
		}
		send(m)
	}
}

// withoutUDP is a node with only TCP among wide peers. It is sure of an uplink of so many copies of the chain.
func withoutUDP(t *testing.T, interval time.Duration, bytes int, copies float64) *thinNetwork {
	w := newThinNetwork(t, 3)
	w.interval, w.bytes, w.relays = interval, bytes, true
	w.n.peerUplink = 1e9 / 8
	w.n.estimate = &machine.Link{Up: copies * float64(bytes) / interval.Seconds(), Down: 100e6 / 8}
	for _, p := range w.n.peers {
		p.TCP = true
	}
	return w
}

// fallBehind has all peers be busy for a while.
func (w *thinNetwork) fallBehind() {
	for _, p := range w.peers {
		refuseAsBusy(p, 1<<30)
	}
	w.pass(9 * time.Second)
	for _, p := range w.peers {
		p.tamper = nil
	}
}
