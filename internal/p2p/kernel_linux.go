package p2p

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessel-network/tessel/internal/governor"
)

// useBBR fails unless the kernel has the module tcp_bbr loaded.
func useBBR(socket int) bool {
	return unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
}

func measurePath(socket int) governor.Path {
	info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return governor.Path{}
	}
	return governor.Path{RTT: time.Duration(info.Rtt) * time.Microsecond, LeastRTT: time.Duration(info.Min_rtt) * time.Microsecond, Lost: info.Bytes_retrans}
}
