package blockstore

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/faultfs"
)

// BenchmarkCommitsBesidePruning commits a full block every 25 ms to a store that keeps the last 64,
// with 5 ms added to each fsync. Run it for 500 blocks or more.
func BenchmarkCommitsBesidePruning(b *testing.B) {
	const interval, history = 25 * time.Millisecond, 64
	disk, err := faultfs.New(faultfs.Options{SyncDelay: 5 * time.Millisecond})
	must(b, err)
	s, err := Open(Options{FS: disk, Dir: b.TempDir() + "/blocks", ParallelSyncs: true})
	must(b, err)
	due := make(chan uint64, 1)
	var upkeep sync.WaitGroup
	upkeep.Go(func() {
		for height := range due {
			time.Sleep(interval / 5)
			if err := s.Compact(Retention{From: max(height, history) - history}); err != nil {
				b.Error(err)
			}
		}
	})
	var took []time.Duration
	body, tick := chain.BodyOf(make([]byte, chain.MaxPayloadBytes)), time.Tick(interval)
	for height := uint64(1); b.Loop(); height++ {
		batch := tipBatch(height)
		batch.Puts[0].Body = body
		<-tick
		start := time.Now()
		must(b, s.Commit(batch))
		took = append(took, time.Since(start))
		select {
		case due <- height:
		default:
		}
	}
	close(due)
	upkeep.Wait()
	must(b, s.Close())
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
}
