package census

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-network/tessel/internal/peers/crawl"
	"github.com/tessel-network/tessel/wire"
)

// rememberedNodes of one crawl start the next, so that it outlasts the bootstraps.
const rememberedNodes = 16

// Serve crawls until ctx ends, with a pause after each crawl, and serves the last result as metrics.
func (cfg Config) Serve(ctx context.Context, address string, pause time.Duration, log *slog.Logger) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--metrics: %w", err)
	}
	var last atomic.Pointer[crawl.Census]
	registry, routes := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { collectCensus(last.Load(), metrics) }))
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer server.Close()
	go server.Serve(listener)
	log.Info("serving metrics", "address", listener.Addr().String())
	for {
		census, err := cfg.Take(ctx)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			log.Warn("a crawl has failed", "err", err)
			census = &crawl.Census{TimeMs: time.Now().UnixMilli()}
		} else {
			log.Info("crawled", "nodes", len(census.Nodes), "unanswered", census.Unanswered, "complete", census.Complete)
			cfg.Bootstraps = nil
		}
		for _, n := range census.Nodes[:min(len(census.Nodes), rememberedNodes)] {
			cfg.Bootstraps = append(cfg.Bootstraps, wire.Address{ID: n.ID, At: n.At})
		}
		last.Store(census)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pause):
		}
	}
}

// collectCensus gives nothing until the first crawl has ended.
func collectCensus(c *crawl.Census, metrics chan<- prometheus.Metric) {
	if c == nil {
		return
	}
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tessel_crawl_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	complete := 0.0
	if c.Complete {
		complete = 1
	}
	gauge("nodes", "Nodes that answered the last crawl. Hidden nodes and those behind NAT are not counted.", float64(len(c.Nodes)), nil)
	gauge("unanswered_addresses", "Addresses that were named, and at which no node answered.", float64(c.Unanswered), nil)
	gauge("complete", "1 if every address that was named was tried.", complete, nil)
	gauge("ended_timestamp_seconds", "When the last crawl ended.", float64(c.TimeMs+c.DurationMs)/1000, nil)
	if len(c.Nodes) > 0 {
		gauge("claimed_height", "The median of the heights that nodes claim.", float64(medianHeight(c.Nodes)), nil)
	}
	for _, facet := range facets {
		for _, s := range shares(c.Nodes, facet.of) {
			gauge("claimed_"+facet.name+"_nodes", "Nodes by their own claim, which is not verified.", float64(s.nodes), prometheus.Labels{facet.name: s.value})
		}
	}
}
