//go:build !linux

package p2p

import (
	"net"

	"golang.org/x/net/ipv4"
)

type plainUDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

func adoptUDP(c *net.UDPConn) (udpSocket, error) { return plainUDP{c, ipv4.NewPacketConn(c)}, nil }

func (s plainUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return s.batches.ReadBatch(messages, flags)
}
