//go:build !linux

package jsonrpc

import "golang.org/x/sys/unix"

// sendWithNext has no flag here.
const sendWithNext = 0

// hasEnded reports whether the other end of a socket will send no more. It cannot tell until all has been read.
func hasEnded(fd int) bool {
	var one [1]byte
	n, _, err := unix.Recvfrom(fd, one[:], unix.MSG_PEEK)
	return n <= 0 && !wouldBlock(err)
}
