package jsonrpc

import "golang.org/x/sys/unix"

// sendWithNext lets the kernel keep what is written until the next write, or for 200 ms.
const sendWithNext = unix.MSG_MORE

// hasEnded reports whether the other end of a socket will send no more, even if not all has been read.
func hasEnded(fd int) bool {
	// A reset is reported without being asked for.
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
	return err == nil && n > 0
}
