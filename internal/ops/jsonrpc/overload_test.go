package jsonrpc

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// One worker could finish ten of the calls within their budget.
func TestUnderACrowdOfCostlyCallsSomeAreAnswered(t *testing.T) {
	testmark.KnownBug(t, "B5515")
	const callers, steps = 100, 200
	f := serveWith(t, Config{})
	f.server.timeout = defaultTimeout
	f.server.methods["costly"] = Typed(func(ctx context.Context, _ None) (bool, error) {
		for range steps {
			time.Sleep(time.Millisecond)
			if err := Yield(ctx); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	var replies []func() string
	for i := range callers {
		conn := f.connectFrom(byte(1 + i))
		_ = conn.SetDeadline(time.Time{})
		_, _ = io.WriteString(conn, rawPost("", call("costly", "null")))
		replies = append(replies, func() string {
			_, body := f.exchange(conn, "")
			return body
		})
	}
	answered := 0
	for _, reply := range replies {
		if strings.Contains(reply(), "result") {
			answered++
		}
	}
	if answered < 5 {
		t.Errorf("%d of %d calls were answered", answered, callers)
	}
}
