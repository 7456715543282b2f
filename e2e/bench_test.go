package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
)

// metric reads one value, without labels, from a node's /metrics.
func metric(t testing.TB, url, name string) (value float64) {
	response, err := http.Get(url + "/metrics")
	check(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if _, err := fmt.Sscanf(lines.Text(), name+" %g", &value); err == nil {
			return value
		}
	}
	check(t, lines.Err())
	t.Fatalf("%s answered %s, with no metric %s", url, response.Status, name)
	return 0
}

// BenchmarkTipLag times full blocks on a devnet of eight nodes, from signing
// until a node has answered a query at them. Each iteration is one block, so
// run it with -benchtime 30x.
func BenchmarkTipLag(b *testing.B) {
	n := startDevnet(b, "--block-bytes", fmt.Sprint(chain.MaxPayloadBytes))
	warm := n.tip(b) + 8
	for _, node := range n.nodes {
		awaitStatus(b, node, "the warm-up", liveAt(warm))
	}
	total := func(name string) (sum float64) {
		for _, node := range n.Nodes {
			sum += metric(b, node.RPC, name)
		}
		return sum / float64(len(n.Nodes))
	}
	lags := make(chan time.Duration, 1024)
	var probes sync.WaitGroup
	b.Cleanup(probes.Wait)
	for _, node := range n.nodes {
		heads, err := node.Heads(b.Context())
		check(b, err)
		probes.Go(func() {
			defer heads.Close()
			for head, err := heads.Next(b.Context()); err == nil; head, err = heads.Next(b.Context()) {
				if _, err := node.State(b.Context(), api.Query{Keys: []chain.Bytes{{1}}, Block: api.AtHash(head.Hash)}); err == nil {
					lags <- time.Since(time.UnixMilli(int64(head.TimeMs)))
				} else if b.Context().Err() == nil {
					b.Error(err)
				}
			}
		})
	}
	var ms []float64
	cpu := total("process_cpu_seconds_total")
	for b.Loop() {
		for range n.nodes {
			ms = append(ms, (<-lags).Seconds()*1000)
		}
	}
	slices.Sort(ms)
	b.ReportMetric(ms[len(ms)/2], "p50-ms")
	b.ReportMetric(ms[len(ms)*99/100], "p99-ms")
	b.ReportMetric((total("process_cpu_seconds_total")-cpu)*1000/float64(b.N), "cpu-ms/block")
	b.ReportMetric(total("process_resident_memory_bytes")/1e6, "MB")
}

// BenchmarkCatchUp times a new node from its launch until it is live, with the
// history that -history gives. It has two sources on the same machine.
func BenchmarkCatchUp(b *testing.B) {
	n := startDevnet(b, "--nodes", "1", "--history", fmt.Sprint(*history))
	awaitStatus(b, n.nodes[0], "the source", liveAt(*history))
	var cpu time.Duration
	for b.Loop() {
		newcomer := newPlace(b, n.Genesis)
		p := launch(b, newcomer.args("--bootstrap", n.Bootstrap[0])...)
		awaitStatus(b, newcomer.Client, "the newcomer", liveAt(*history))
		b.StopTimer()
		p.Stop(syscall.SIGTERM)
		cpu += p.ProcessState.UserTime() + p.ProcessState.SystemTime()
		b.StartTimer()
	}
	b.ReportMetric(float64(*history)*float64(b.N)/b.Elapsed().Seconds(), "blocks/s")
	b.ReportMetric(cpu.Seconds()/float64(b.N), "cpu-s")
}
