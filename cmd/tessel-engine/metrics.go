package main

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tessel-network/tessel/engineapi"
)

// instrument returns the handlers of the two ports. Both serve /metrics and /readyz.
func instrument(follower *engineapi.Follower, proxy http.Handler, ready func(context.Context) error) (wallets, monitors *http.ServeMux) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	ours := promauto.With(prometheus.WrapRegistererWithPrefix("tessel_engine_", registry))
	head := ours.NewGauge(prometheus.GaugeOpts{Name: "head_number", Help: "The last block that became the client's head, since it first caught up."})
	lag := ours.NewHistogram(prometheus.HistogramOpts{Name: "head_lag_seconds", Help: "From a block's date, by the signer's clock, until it was the client's head.", Buckets: prometheus.ExponentialBuckets(0.005, 2, 14)})
	var newest time.Time
	follower.OnHead = func(number uint64, signed time.Time) {
		if head.Set(float64(number)); signed.After(newest) { // or else a client that has crashed is given it again
			newest = signed
			lag.Observe(max(0, time.Since(signed).Seconds()))
		}
	}
	ours.NewGaugeFunc(prometheus.GaugeOpts{Name: "ready", Help: "1 if /readyz would succeed."}, func() float64 {
		if ready(context.Background()) != nil {
			return 0
		}
		return 1
	})
	requests := ours.NewHistogramVec(prometheus.HistogramOpts{Name: "request_seconds", Help: "Wallets' HTTP requests, by status.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9)}, []string{"code"})

	wallets, monitors = http.NewServeMux(), http.NewServeMux()
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	wallets.Handle("/", proxy)
	wallets.Handle("POST /", promhttp.InstrumentHandlerDuration(requests, proxy))
	wallets.Handle("GET /metrics", metrics)
	monitors.Handle("GET /metrics", metrics)
	monitors.Handle("GET /readyz", engineapi.Readiness(ready))
	return wallets, monitors
}
