package p2p

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useBBR does nothing unless the kernel has the module tcp_bbr loaded.
func useBBR(socket int) {
	unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// crossedSocket asks the kernel what has crossed a TCP socket.
func crossedSocket(socket syscall.Conn) (c crossing, ok bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				c = crossing{info.Bytes_received + info.Bytes_acked, info.Data_segs_in, info.Rcv_ooopack, info.Bytes_sent, info.Segs_out}
			}
		})
	}
	return c, c.bytes > 0
}
