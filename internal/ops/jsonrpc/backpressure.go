package jsonrpc

import (
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// lateRefusals slows down clients that connect again as soon as they are refused, which would take
// a third of the node's time from those that it serves. Beyond promptRefusals a second, a refusal waits
// for refusalDelay. Only its descriptor is kept meanwhile, so those behind it in the backlog do not wait.
type lateRefusals struct {
	prompt *tokenbucket.Limiter
	room   atomic.Int64 // in descriptors
}

// putOff takes over the refusal of a connection, unless it should be made now. The connection must then be aborted.
func (l *lateRefusals) putOff(c *conn) bool {
	if c.server.callers.proxies.trusts(addressOf(c.RemoteAddr())) || l.prompt.Allow(1) {
		return false
	}
	kept, err := -1, error(unix.EMFILE)
	if l.room.Add(-1) >= 0 {
		_ = c.raw.Control(func(fd uintptr) { kept, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // a failure leaves err set
	}
	if err != nil {
		l.room.Add(1)
		return false
	}
	time.AfterFunc(refusalDelay, func() {
		refuseAndClose(kept)
		l.room.Add(1)
	})
	return true
}

func refuseAndClose(fd int) {
	_, _ = unix.Read(fd, make([]byte, maxHeadBytes))                       // or the close would be a reset
	_, _ = unix.Write(fd, refusal(http.StatusServiceUnavailable, errFull)) // the caller may have gone
	_ = unix.Close(fd)
}
