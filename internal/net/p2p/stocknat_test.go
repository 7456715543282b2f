package p2p

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// BenchmarkIntroduction reports what a hole punch costs the introducer, beyond its two
// messages. Run it with and without -tags stocknat.
func BenchmarkIntroduction(b *testing.B) {
	var total uint64
	for b.Loop() {
		introducer := start(b, Config{})
		from, to := introduce(start(b, Config{}), introducer, true), introduce(start(b, Config{}), introducer, true)
		sent := func() (bytes uint64) {
			time.Sleep(500 * time.Millisecond) // for the last acknowledgements
			introducer.Call(func() {
				for _, c := range introducer.conns {
					_, out := c.wireBytes()
					bytes += out
				}
			})
			return bytes
		}
		if useStockNAT {
			from.Call(func() { from.conns[from.introducer].nat.observed = from.seen.At })
			to.Call(func() {
				to.conns[to.introducer].nat.observed = to.seen.At
				to.dcutr.sending(to.conns[to.introducer], &wire.GetIntroduction{Listen: true})
			})
			introducer.Call(func() {
				introducer.dcutr.sending(introducer.byID[from.seen.ID], &wire.Introduction{Peer: to.seen})
			})
		}
		before := sent()
		to.expect(from.seen)
		if _, err := from.punch(to.seen); err != nil {
			b.Fatal(err)
		}
		total += sent() - before
	}
	b.ReportMetric(float64(total)/float64(b.N), "sent-B/op")
}
