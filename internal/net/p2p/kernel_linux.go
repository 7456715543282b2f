package p2p

import "golang.org/x/sys/unix"

// useBBR does nothing unless the kernel has the module tcp_bbr loaded.
func useBBR(socket int) {
	unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}
