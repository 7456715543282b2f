package p2p

import (
	"time"

	"golang.org/x/sys/unix"
)

// useBBR fails unless the kernel has the module tcp_bbr loaded.
func useBBR(socket int) bool {
	return unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
}

func measurePath(socket int) (path, bool) {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return path{}, false
	}
	return path{rtt: time.Duration(info.Rtt) * time.Microsecond, sent: info.Bytes_sent, resent: info.Bytes_retrans}, true
}
