package rpc

import (
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/stages"
)

// countingChain notes the most reads that were under way at once.
type countingChain struct {
	Chain
	mu            sync.Mutex
	reading, most int
}

func (c *countingChain) count(reads int) (most int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading += reads
	c.most = max(c.most, c.reading)
	return c.most
}

func (c *countingChain) State(_ stages.Selector, keys [][]byte, _ bool) (stages.Answer, error) {
	c.count(1)
	defer c.count(-1)
	time.Sleep(20 * time.Millisecond) // the work of a read, which takes no core of the test's
	return stages.Answer{Header: new(chain.Header), Values: keys}, nil
}

// The garbage of a worker for each core took the heap past its limit (B932).
func TestManyCoresGiveCallersNoMoreWorkersThanTheMemoryAllows(t *testing.T) {
	for _, c := range []struct{ mib, workers int }{{32, 3}, {256, 3}, {1024, 7}, {16 << 10, 7}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		reads := new(countingChain)
		s := New(Config{Cores: 32, MemoryBytes: c.mib << 20, Descriptors: 1000, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		s.Begin(Node{Chain: reads})
		port := s.ServePublic(listener)
		var callers sync.WaitGroup
		for range 32 {
			callers.Go(func() {
				caller := client.New("http://" + listener.Addr().String())
				defer caller.Close()
				query := api.Query{Keys: []chain.Bytes{{1}}, Block: api.BlockID{Finalized: true}}
				_ = caller.Call(t.Context(), "tessel_getState", query, new(api.Answer)) // on a busy machine some may be refused
			})
		}
		callers.Wait()
		port.Close()
		if most := reads.count(0); most == 0 || most > c.workers {
			t.Errorf("with %d MiB, %d reads were under way at once, and not 1 to %d", c.mib, most, c.workers)
		}
	}
}

func TestCallersHaveAllCoresButOneAsFarAsTheMemoryAllows(t *testing.T) {
	for _, c := range []struct{ cores, mib, workers int }{
		{1, 1024, 1}, {2, 32, 1}, {4, 32, 3}, {8, 512, 3}, {8, 768, 5}, {8, 1024, 7}, {8, 0, 7}, {64, 64 << 10, 7},
	} {
		if workers := publicWorkers(c.cores, c.mib<<20); workers != c.workers {
			t.Errorf("%+v has %d workers", c, workers)
		}
	}
}
