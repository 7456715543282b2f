package rpc

import (
	"context"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
)

// callMetrics count and time calls. Only our own names become labels.
type callMetrics struct {
	calls   *prometheus.CounterVec
	seconds *prometheus.HistogramVec
}

func newCallMetrics(registry prometheus.Registerer) callMetrics {
	calls := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "tessel_rpc_calls_total", Help: "Calls by method and JSON-RPC error code; 0 is success.",
	}, []string{"method", "code"})
	seconds := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
		Name: "tessel_rpc_seconds", Help: "Time spent in a method.", Buckets: prometheus.ExponentialBuckets(50e-6, 4, 8),
	}, []string{"method"})
	return callMetrics{calls, seconds}
}

func (m callMetrics) measure(methods jsonrpc.Methods) jsonrpc.Methods {
	out := jsonrpc.Methods{}
	for name, method := range methods {
		succeeded, took := m.calls.WithLabelValues(name, "0"), m.seconds.WithLabelValues(name)
		out[name] = func(ctx context.Context, params jsontext.Value) (any, error) {
			start := time.Now()
			result, err := method(ctx, params)
			took.Observe(time.Since(start).Seconds())
			if err == nil {
				succeeded.Inc()
			} else {
				m.calls.WithLabelValues(name, strconv.Itoa(jsonrpc.ErrorOf(err).Code)).Inc()
			}
			return result, err
		}
	}
	return out
}

// measureUsage shows an operator what the public port's callers hold.
func measureUsage(server *jsonrpc.Server, registry prometheus.Registerer) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_rpc_connections", Help: "Connections to the public RPC port.",
	}, func() float64 { return float64(server.Usage().Connections) })
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tessel_rpc_held_bytes", Help: "Memory charged to callers of the public RPC port.",
	}, func() float64 { return float64(server.Usage().Bytes) })
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "tessel_rpc_evicted_total", Help: "Idle or stalled connections that were closed to make room for others.",
	}, func() float64 { return float64(server.Usage().Evicted) })
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "tessel_rpc_refused_total", Help: "New connections for which there was no room.",
	}, func() float64 { return float64(server.Usage().Refused) })
}
