package p2p

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// A starved machine only sends more slowly, which the bound allows.
func TestAnUploadCapHoldsForChunksAndAnswersTogether(t *testing.T) {
	testmark.Slow(t)
	const rate, count, size = 400_000, 40, 10_000
	overBoth(t, func(t *testing.T, cfg Config) {
		b := start(t, cfg)
		cfg.UploadBytesPerSecond = rate
		began := time.Now()
		a := start(t, cfg)
		toB, _ := upgrade(a, b)
		for i := range uint64(count) {
			a.Call(func() {
				a.Push(toB, &note{wire.Live, i, make([]byte, size)}, i)
				a.Send(toB, &note{wire.Bulk, i, make([]byte, size)})
			})
			b.await("both messages", func() bool { return len(b.notes) == 2*int(i+1) })
		}
		var sent uint64
		a.Call(func() { sent = a.uploaded() })
		if allowed := rate * (time.Since(began).Seconds() + 0.2); sent < 2*count*size || float64(sent) > allowed {
			t.Errorf("it counted %d bytes for messages of %d, and was allowed %.0f", sent, 2*count*size, allowed)
		}
	})
}
