package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/wire"
)

// cappedArchive has 1,500 blocks of 10 KB, and sends two a second.
func cappedArchive(w *world) (*node, []*chain.Block) {
	blocks := w.grow(nil, 1500, 10_000)
	archive := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[1489])})
	archive.upload = 20_000
	archive.host.Kill()
	archive.boot()
	return archive, blocks
}

// A node with a checkpoint gives up its state if its next block takes 30 s.
func TestTheNextBlockKeepsComingFromACappedArchive(t *testing.T) {
	for seed := range testmark.Seeds(4) {
		w := newSeededWorld(t, 3, seed)
		archive, blocks := cappedArchive(w)
		pruned := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[1489]), History: 20})
		n := w.add(model.Start{History: 1e6})
		n.dial(archive, pruned)
		saved, since := uint64(0), w.net.Now()
		for range 180 {
			w.run(time.Second)
			if diffs := n.stages.Status().Saved.Diffs; diffs > saved {
				saved, since = diffs, w.net.Now()
			} else if w.net.Now()-since > 20*time.Second {
				t.Fatalf("seed %d: block %d has not come for 20 s", seed, saved+1)
			}
		}
		if saved < 280 {
			t.Fatalf("seed %d: only %d blocks came, of the 360 that the cap allows", seed, saved)
		}
	}
}

func TestPeersThatHavePrunedABlockDoNotHaveItAskedForOutOfOrder(t *testing.T) {
	w := newWorld(t, 5)
	archive, blocks := cappedArchive(w)
	var first uint64
	archive.heard = func(_ *machine.Peer, m wire.Message) {
		if m, ok := m.(*wire.GetPayloads); ok && first == 0 {
			first = m.Wants[0].Block.Height
		}
	}
	n := w.add(model.Start{History: 1e6})
	for range 3 {
		n.dial(w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[1489]), History: 20}))
	}
	w.run(time.Second)
	n.dial(archive)
	w.run(10 * time.Second)
	if first != 1 {
		t.Fatalf("it first asked for block %d", first)
	}
}

// Lost headers can be saved again only from the highest down, so some answers must be whole.
func TestAPeerThatCutsHeadersShortIsAskedForFewer(t *testing.T) {
	w := newWorld(t, 2)
	blocks := w.grow(nil, 5000, 10)
	archive := w.add(model.Start{Head: tip(blocks), Certificate: w.certify(blocks[4989])})
	cut, asked := 0, 0
	archive.tamper = func(m wire.Message, send func(wire.Message)) {
		if m, ok := m.(*wire.Headers); ok && len(m.Headers) > 220 {
			m.Headers = m.Headers[:220]
			cut++
		}
		send(m)
	}
	archive.heard = func(_ *machine.Peer, m wire.Message) {
		if m, ok := m.(*wire.GetHeaders); ok && m.Count == 220 {
			asked++
		}
	}
	n := w.add(model.Start{History: 1e6})
	n.dial(archive)
	w.reach(tip(blocks), 5*time.Minute, n)
	if cut == 0 || asked < cut/3 {
		t.Fatalf("%d answers were cut, and %d requests were of that size", cut, asked)
	}
}
