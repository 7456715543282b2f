package sequencer_test

import (
	"net/netip"
	"testing"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// benchRig is a lone signer with a real node, both on disk.
type benchRig struct {
	*testing.B
	*sequencer.Sequencer
	cfg      sequencer.Config
	workload refchain.Workload
}

func (r *benchRig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func newBenchRig(b *testing.B) *benchRig {
	r := &benchRig{B: b, workload: refchain.New(1, refchain.Reference)}
	r.cfg = sequencer.Config{Genesis: network.Genesis, Key: network.SequencerKey, Dir: b.TempDir(), Journal: b.TempDir()}
	r.openOnAnEmptyNode()
	b.Cleanup(func() { r.Close() })
	return r
}

func (r *benchRig) openOnAnEmptyNode() {
	n, err := node.Start(node.Config{Genesis: network.Genesis, DataDir: r.TempDir(), Submit: "127.0.0.1:0",
		Listen: "/ip4/127.0.0.1/udp/0/quic-v1", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	r.check(err)
	r.Cleanup(func() { n.Close() })
	submit := client.New(n.SubmitURL())
	r.Cleanup(submit.Close)
	r.cfg.Node = submit
	r.Sequencer, err = sequencer.Open(r.Context(), r.cfg)
	r.check(err)
}

func (r *benchRig) fullDrafts() []seal.Draft {
	drafts := make([]seal.Draft, r.N)
	for i := range drafts {
		drafts[i].Body, drafts[i].Diff = r.workload.Next(refchain.Sized(chain.MaxPayloadBytes))
	}
	r.ResetTimer()
	return drafts
}

func (r *benchRig) extend(drafts ...seal.Draft) {
	_, err := r.Extend(r.Context(), drafts...)
	r.check(err)
}

// Each operation is a full block, so -benchtime 200x makes a branch of 200.
func BenchmarkFullBlocks(b *testing.B) {
	b.Run("one by one", func(b *testing.B) {
		r := newBenchRig(b)
		for _, draft := range r.fullDrafts() {
			r.extend(draft)
		}
	})
	b.Run("as a branch", func(b *testing.B) {
		r := newBenchRig(b)
		r.extend(r.fullDrafts()...)
	})
	b.Run("from the journal", func(b *testing.B) {
		r := newBenchRig(b)
		r.extend(r.fullDrafts()...)
		r.check(r.Close())
		b.ResetTimer()
		r.openOnAnEmptyNode()
	})
}
