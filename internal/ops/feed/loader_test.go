package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// slowDiffs are as large as full blocks, and each takes as long to read.
type slowDiffs struct {
	*loader
	reads atomic.Int32
}

const readTime = 2 * time.Millisecond

func (s *slowDiffs) take(ctx context.Context, height int) error {
	_, err := s.await(ctx, diffID{block: chain.Hash{byte(height), byte(height >> 8)}}, 1, func() (*indexedDiff, error) {
		s.reads.Add(1)
		time.Sleep(readTime)
		return &indexedDiff{diffBytes: chain.MaxPayloadBytes}, nil
	})
	return err
}

func TestSubscribersWhoAreSpreadOverManyBlocksGatherAndShareTheirReads(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const subscribers, blocks = 300, 150
		s := slowDiffs{loader: newLoader()}
		var all sync.WaitGroup
		for i := range subscribers {
			all.Go(func() {
				for height := i % blocks; height < blocks; height++ {
					if err := s.take(t.Context(), height); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Duration(i) * time.Microsecond)
				}
			})
		}
		all.Wait()
		if reads := s.reads.Load(); reads > 10*blocks {
			t.Errorf("%d blocks took %d reads", blocks, reads)
		}
		synctest.Wait()
		if len(s.groups)+len(s.waiting)+s.unclaimedBytes > 0 {
			t.Errorf("it is left with %d groups and %d bytes", len(s.groups), s.unclaimedBytes)
		}
	})
}

func TestALoneSubscriberIsServedWhileCrowdsAreFarBehindIt(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		s := slowDiffs{loader: newLoader()}
		ctx, cancel := context.WithCancel(t.Context())
		var all sync.WaitGroup
		for i := range 100 {
			all.Go(func() {
				for height := i % 4 * 10_000; height < 60_000 && s.take(ctx, height) == nil; height++ {
				}
			})
		}
		began := time.Now()
		if err := s.take(ctx, 65_000); err != nil || time.Since(began) > time.Second {
			t.Errorf("it waited for %s: %v", time.Since(began), err)
		}
		cancel()
		all.Wait()
		if synctest.Wait(); s.loading > 0 {
			t.Error("a read has outlasted all who waited for it")
		}
	})
}

func TestADiffThatNobodyWaitsForAnyMoreIsNotRead(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		s := slowDiffs{loader: newLoader()}
		ctx, cancel := context.WithCancel(t.Context())
		for height := range 10 {
			go func() {
				if err := s.take(ctx, height); !errors.Is(err, context.Canceled) {
					t.Error(err)
				}
			}()
		}
		synctest.Wait()
		cancel()
		time.Sleep(time.Second)
		synctest.Wait()
		if reads := s.reads.Load(); reads != maxLoading || len(s.groups) > 0 {
			t.Errorf("it has read %d, and has %d groups", reads, len(s.groups))
		}
	})
}

func TestAnAddressAmidItsEventsGetsAFairShareOfTheReads(t *testing.T) {
	testmark.KnownBug(t, "B5512")
	testmark.OnFakeClock(t, func(t *testing.T) {
		l, began := newLoader(), time.Now()
		var blocks atomic.Int64
		var all sync.WaitGroup
		follow := func(caller string, need float64, reads *atomic.Int64) {
			for address := netip.MustParsePrefix(caller); time.Since(began) < 5*time.Second; reads.Add(1) {
				id := diffID{block: chain.Hash(binary.AppendVarint(make([]byte, 0, 32), blocks.Add(1))[:32])}
				g, weight := l.join(t.Context(), id, address, need, func() (*indexedDiff, error) {
					time.Sleep(readTime)
					return &indexedDiff{diffBytes: chain.MaxPayloadBytes}, nil
				})
				<-g.loaded
				l.leave(g, address, weight)
			}
		}
		var indexer, greedy atomic.Int64
		all.Go(func() { follow("192.0.2.1/32", pieceWeight, &indexer) })
		for range 200 {
			all.Go(func() { follow("192.0.2.2/32", 1, &greedy) })
		}
		if all.Wait(); indexer.Load() < greedy.Load()/8 {
			t.Errorf("it had %d reads, and the other address %d", indexer.Load(), greedy.Load())
		}
	})
}
