package group

import (
	"errors"

	"golang.org/x/sys/unix"
)

// unacknowledgedMs ends a connection across a cut, whose retransmissions would back off for far longer than a new dial takes.
const unacknowledgedMs = 3000

// tune chooses BBR. At 0.1% loss, Cubic carries a fifth of the peak. See journal/replicated-journal.md.
func tune(socket uintptr) error {
	return errors.Join(
		unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"),
		unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, unacknowledgedMs))
}
