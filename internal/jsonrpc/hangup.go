package jsonrpc

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// caller is a connection that net/http does not have, and so does not watch.
// Without watching, a busy node would queue up work for callers that have given
// up, and each would keep a live one from connecting.
type caller struct {
	net.Conn
	ahead []byte // what a watch has read
}

type callerKey struct{}

func (c *caller) Read(b []byte) (int, error) {
	if len(c.ahead) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.ahead)
	c.ahead = c.ahead[n:]
	return n, nil
}

// untilHangUp returns a context that ends if the caller hangs up before sending
// more. Stop leaves the read deadline in the past.
func untilHangUp(ctx context.Context) (_ context.Context, stop func()) {
	c, ok := ctx.Value(callerKey{}).(*caller)
	if !ok || len(c.ahead) > 0 {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	_ = c.SetReadDeadline(time.Time{}) // the read will fail too
	watching.Go(func() {
		b := make([]byte, 1)
		n, err := c.Conn.Read(b)
		if c.ahead = b[:n]; err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			cancel()
		}
	})
	return ctx, func() {
		_ = c.SetReadDeadline(time.Now())
		watching.Wait()
		cancel()
	}
}
