package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

func TestANodeWaitsForNearPeersThatAreBehindWithItButNotForEver(t *testing.T) {
	w := newWorld(t, 6)
	blocks := w.grow(nil, 1, 64*kb)
	for range 10 {
		w.run(2 * time.Second)
		blocks = append(blocks, w.grow(tip(blocks), 1, 64*kb)...)
	}
	n := w.holder(nil) // its id is taken as zero, so every mate leads
	jammed := true
	for range 3 {
		far := w.holder(tip(blocks))
		far.tamper = func(m wire.Message, send sender) {
			if payloads, ok := m.(*wire.Payloads); ok && jammed {
				m = &wire.Refusal{ID: payloads.ID, Why: wire.Busy}
			}
			send(m)
		}
		n.dial(far)
	}
	w.run(500 * time.Millisecond)
	for _, p := range n.peers {
		p.RTT = 300 * time.Millisecond
	}
	for range 2 {
		near := w.holder(nil)
		near.tamper = func(m wire.Message, send sender) {
			switch said := m.(type) {
			case *wire.Status:
				said.Following = false
			case *wire.Payloads:
				m = &wire.Refusal{ID: said.ID}
			}
			send(m)
		}
		n.dial(near)
	}
	w.run(10 * time.Second)
	jammed = false
	w.run(15 * time.Second)
	if height := n.stages.Head().Height; height > 0 || !n.pruned {
		t.Fatalf("it fetched %d blocks from afar, and has left the relay: %v", height, n.pruned)
	}
	w.reach(tip(blocks), 20*time.Second, n)
}
