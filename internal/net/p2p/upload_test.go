package p2p

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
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

// capped connects a host with a cap to a peer that never upgrades.
func capped(t *testing.T, cfg Config, rate int) (a, b *host, toB, toA *machine.Peer) {
	b = start(t, cfg)
	cfg.UploadBytesPerSecond = rate
	a = start(t, cfg)
	toB, toA = connect(a, b)
	return a, b, toB, toA
}

func TestAnswersOnPlainStreamsWaitForTheCap(t *testing.T) {
	testmark.Slow(t)
	const rate, size = 400_000, 600_000
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b, toB, _ := capped(t, cfg, rate)
		began := time.Now()
		a.Call(func() { a.Send(toB, &note{wire.Bulk, 1, make([]byte, size)}) })
		b.await("the answer", func() bool { return len(b.notes) == 1 })
		if took := time.Since(began); took < time.Second {
			t.Errorf("%d bytes left in %v, under a cap of %d a second", size, took, rate)
		}
	})
}

func TestRepliesThatAPeerProvokesTakeASmallShareOfTheCap(t *testing.T) {
	testmark.Slow(t)
	const rate, count, size = 200_000, 100, 1000
	overBoth(t, func(t *testing.T, cfg Config) {
		a, b, _, toA := capped(t, cfg, rate)
		a.Call(func() {
			a.received = func(p *machine.Peer, m *note) { a.Send(p, &note{wire.Control, m.Number, make([]byte, size)}) }
		})
		began := time.Now()
		b.Call(func() {
			for i := range uint64(count) {
				b.Send(toA, &note{wire.Control, i, nil})
			}
		})
		b.await("the replies", func() bool { return len(b.notes) == count })
		if took := time.Since(began); count*size > 2*(replyBurst+replyShare*rate*took.Seconds()) {
			t.Errorf("%d bytes of replies left in %v, under a cap of %d a second", count*size, took, rate)
		}
	})
}
