package stock

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

// Only propagation completes a block, so one that was fetched does not count.
func TestFullBlocksCrossTheMesh(t *testing.T) {
	keys, completed := refchain.NewNetwork(1), make(chan struct{}, 1)
	start := func(passed func(core.Step, *chain.Header), bootstrap ...string) *node.Node {
		n, err := node.Start(seams.With(node.Config{
			Genesis: keys.Genesis, DataDir: t.TempDir(), Listen: "/ip4/127.0.0.1/udp/0/quic-v1", Bootstrap: bootstrap,
			AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		}, seams.Seams{Policies: func(cfg *core.Config, network *p2p.Network) {
			cfg.Propagation, cfg.Passed = Over(network, 8), passed
		}}))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { n.Close() })
		return n
	}
	publisher := start(nil)
	start(func(step core.Step, _ *chain.Header) {
		if step == core.Complete && len(completed) == 0 {
			completed <- struct{}{}
		}
	}, publisher.Addresses()[0])

	diff, parent := chain.NewDiff(nil), keys.Genesis.Block().Header
	body := chain.NewBody([][]byte{make([]byte, chain.MaxPayloadBytes-chain.BodyOverheadBytes-chain.TransactionOverheadBytes)}, diff)
	for range 100 { // until the mesh has formed
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: parent, Body: body, Diff: diff, Uncoded: true})
		if err == nil {
			parent, err = b.Header, publisher.SubmitBlock(t.Context(), b.Block)
		}
		if err != nil {
			t.Fatal(err)
		}
		select {
		case <-completed:
			return
		case <-time.After(500 * time.Millisecond):
		}
	}
	t.Fatal("no block came by gossip")
}
