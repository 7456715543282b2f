package fetch_test

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// Arrived adds the chunks that a test has the relay bring.
func (n *node) Arrived(p *machine.Peer, stream wire.Stream) int64 {
	if stream == wire.Live {
		return n.chunkBytes
	}
	return n.Env.Arrived(p, stream)
}

func TestAPeerThatSendsOnlyChunksDoesNotTakeANodeOutOfTheRelay(t *testing.T) {
	w, n, supplier := missBlocks(t, 100e6/8)
	supplier.tamper = func(m wire.Message, send sender) {
		if m.Kind() != wire.KindPayloads {
			send(m)
		}
	}
	for second := range 1200 {
		if w.run(time.Second); n.pruned {
			t.Fatalf("it left after %d s", second)
		}
		n.chunkBytes += 3000
	}
}
