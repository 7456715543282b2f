package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// Arrived adds the chunks that a test has the relay bring.
func (n *node) Arrived(p *machine.Peer, stream wire.Stream) int64 {
	if stream == wire.Live {
		return n.chunkBytes
	}
	return n.Env.Arrived(p, stream)
}

func TestAPeerThatSendsOnlyChunksKeepsANodeOutOfTheRelayEverMoreSeldom(t *testing.T) {
	w, n, supplier := missBlocks(t, 100e6/8)
	supplier.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
	var away [2]time.Duration // in each half
	for half := range away {
		for range 600 {
			if w.run(time.Second); n.pruned {
				away[half] += time.Second
			} else {
				n.chunkBytes += 3000
			}
		}
	}
	if away[0] == 0 || away[1] > time.Minute {
		t.Errorf("it was away for %v of the first ten minutes, and for %v of the next", away[0], away[1])
	}
}

func TestANodeThatLeftTheRelayForOneAnswerReturnsIfItsLinkProvesWide(t *testing.T) {
	w, n, supplier := missBlocks(t, 100e6/8)
	var withheld []func()
	supplier.tamper = func(m wire.Message, send sender) {
		if m.Kind() == wire.KindPayloads {
			withheld = append(withheld, func() { send(m) })
		} else {
			send(m)
		}
	}
	for range 40 {
		w.run(time.Second)
		n.chunkBytes += 3000
	}
	if !n.pruned {
		t.Fatal("it has not left")
	}
	supplier.tamper = nil
	supplier.host.SetLink(scenario.Link{Down: 100e6, Up: 100e6})
	for _, send := range withheld {
		supplier.host.Call(send)
	}
	w.reach(supplier.stages.Head(), time.Minute, n)
	if w.run(20 * time.Second); n.pruned {
		t.Error("it has not returned")
	}
}
