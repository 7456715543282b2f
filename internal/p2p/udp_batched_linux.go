//go:build batched

package p2p

import (
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// batchedUDP is an ordinary socket of Go's, read and written in batches through x/net.
type batchedUDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
	gso     atomic.Bool // the kernel cuts a write into datagrams

	// The rest belongs to the one reader.
	emptied bool
	moderator
}

func adoptUDP(c *net.UDPConn) (udpSocket, error) {
	s := &batchedUDP{UDPConn: c, batches: ipv4.NewPacketConn(c)}
	raw, _ := c.SyscallConn() // fails only for a nil socket
	return s, raw.Control(func(fd uintptr) {
		_, err := unix.GetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT)
		s.gso.Store(err == nil)
	})
}

func (s *batchedUDP) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	now := time.Since(clockZero)
	if tick := s.pauseUntil(now); s.emptied && tick != 0 {
		time.Sleep(tick - now)
	}
	n, err := s.batches.ReadBatch(messages, flags)
	s.emptied = n < len(messages)
	s.received(time.Since(clockZero), max(n, 0))
	return n, err
}

// offer implements eagerSocket.
func (s *batchedUDP) offer(datagrams []byte, each int, to *net.UDPAddr) bool {
	if len(datagrams) > each && s.gso.Load() {
		oob := binary.NativeEndian.AppendUint64(nil, uint64(unix.CmsgLen(2)))
		oob = binary.NativeEndian.AppendUint32(oob, unix.SOL_UDP)
		oob = binary.NativeEndian.AppendUint32(oob, unix.UDP_SEGMENT)
		oob = binary.NativeEndian.AppendUint64(oob, uint64(each)) // for 64 bits, low byte first
		_, err := s.batches.WriteBatch([]ipv4.Message{{Buffers: [][]byte{datagrams}, OOB: oob, Addr: to}}, unix.MSG_DONTWAIT)
		if !errors.Is(err, unix.EIO) {
			return !errors.Is(err, unix.EAGAIN)
		}
		s.gso.Store(false) // the device cannot
	}
	var messages []ipv4.Message
	for one := range slices.Chunk(datagrams, each) {
		messages = append(messages, ipv4.Message{Buffers: [][]byte{one}, Addr: to})
	}
	_, err := s.batches.WriteBatch(messages, unix.MSG_DONTWAIT)
	return !errors.Is(err, unix.EAGAIN)
}
