package rpc_test

import (
	"math/rand/v2"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

// BenchmarkQuery counts the client's work too, since both are in this process.
func BenchmarkQuery(b *testing.B) {
	r := start(b)
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(10)
	workload := refchain.New(0, refchain.Reference)
	for range 10 {
		workload.Skip(refchain.Full)
	}
	b.SetParallelism(8)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for rng := rand.New(rand.NewPCG(rand.Uint64(), 0)); pb.Next(); {
			q := workload.Query(rng)
			if _, err := r.State(b.Context(), api.Query{Keys: []chain.Bytes{q.Key}, Proof: q.Proof}); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "queries/s")
}

// BenchmarkSubmitFullBlock times a signer's call, from its encoding to the
// reply. The node has the block already, so that leaves out coding and saving.
func BenchmarkSubmitFullBlock(b *testing.B) {
	r := start(b)
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(1)
	block, err := r.Block(b.Context(), api.Latest)
	r.check(err)
	r.Client = r.signer
	b.Run("bytes", func(b *testing.B) {
		for b.Loop() {
			r.check(r.SubmitBlock(b.Context(), block))
		}
	})
	b.Run("hex", func(b *testing.B) {
		for b.Loop() {
			r.check(r.Call(b.Context(), "tessel_submitBlock", params{"block": chain.Bytes(api.PackBlock(block))}, nil))
		}
	})
	b.Run("spelt", func(b *testing.B) {
		for b.Loop() {
			r.check(r.Call(b.Context(), "tessel_submitBlock", params{"block": api.BlockOf(block)}, nil))
		}
	})
}
