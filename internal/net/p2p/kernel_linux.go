package p2p

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useBBR does nothing unless the kernel has the module tcp_bbr loaded.
func useBBR(socket int) {
	unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// crossedSocket counts the bytes that a TCP socket has received or had acknowledged.
func crossedSocket(socket syscall.Conn) (bytes uint64, ok bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bytes = info.Bytes_received + info.Bytes_acked
			}
		})
	}
	return bytes, bytes > 0
}
