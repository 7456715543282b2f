package jsonrpc

import (
	"io"
	"testing"
)

// A WebSocket that closes in good order also leaves bytes behind its call.
func TestAWaitEndsWhenItsCallerHangsUpAfterSendingMore(t *testing.T) {
	f := serve(t)
	waiting, waiter := f.waitForEver(), f.connectFrom(1)
	_, _ = io.WriteString(waiter, rawPost("", call("wait", `{"n":1000000}`)))
	f.await("it to wait", func() bool { return waiting() == 1 })
	_, _ = io.WriteString(waiter, "P")
	waiter.Close()
	f.await("its memory to be given back", func() bool { return f.server.Usage().Bytes == 0 })
}
