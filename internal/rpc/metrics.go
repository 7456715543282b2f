package rpc

import (
	"context"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessel-network/tessel/internal/jsonrpc"
)

// measured counts and times calls. Only our own names become labels.
func measured(methods jsonrpc.Methods, registry prometheus.Registerer) jsonrpc.Methods {
	calls := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "tessel_rpc_calls_total", Help: "Calls by method and JSON-RPC error code; 0 is success.",
	}, []string{"method", "code"})
	seconds := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "tessel_rpc_seconds", Help: "Time spent in a method.", Buckets: prometheus.ExponentialBuckets(50e-6, 4, 8),
	}, []string{"method"})

	out := jsonrpc.Methods{}
	for name, method := range methods {
		succeeded, took := calls.WithLabelValues(name, "0"), seconds.WithLabelValues(name)
		out[name] = func(ctx context.Context, params jsontext.Value) (any, error) {
			start := time.Now()
			result, err := method(ctx, params)
			took.Observe(time.Since(start).Seconds())
			if err == nil {
				succeeded.Inc()
			} else {
				calls.WithLabelValues(name, strconv.Itoa(jsonrpc.ErrorOf(err).Code)).Inc()
			}
			return result, err
		}
	}
	return out
}
