package rpc

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// The sum of the budgets counts on this, however many descriptors there are (B930).
func TestTheMetricsPortKeepsNoMoreConnectionsThanItsBudget(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := New(Config{Descriptors: 1 << 20, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)}).ServeMetrics(listener)
	defer port.Close()
	for range MetricsConnections + 10 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "GET /livez HTTP/1.1\r\nHost: x\r\n\r\n")
		if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatal(err)
		}
	}
	if kept := port.Usage().Connections; kept > MetricsConnections {
		t.Errorf("%d connections are kept", kept)
	}
}
