package p2p

import (
	"syscall"

	"github.com/tessel-network/tessel/internal/net/udp"
)

// ReceiveBufferBytes is the room that the system has granted for UDP packets
// that wait to be read, or zero if there is no such socket. QUIC asks for
// several megabytes, but stock Linux gives that only to root.
func (n *Network) ReceiveBufferBytes() (bytes int) {
	if n.quic == nil {
		return 0
	}
	socket, ok := n.quic.listening.socket.(udp.Socket)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, the size is not known
			bytes, _ = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF)
		})
	}
	return max(bytes, 0)
}
