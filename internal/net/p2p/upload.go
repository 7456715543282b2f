package p2p

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

const (
	// What peers' control messages provoke may take replyShare of a cap, and as much again in equal shares.
	replyShare = 0.1
	// replyBurst holds a handshake, and the first requests of a download.
	replyBurst = 16 << 10
	// A reply's own packet adds replyPacketBytes, and a message's part in an acknowledgement is about ackBytes.
	replyPacketBytes = 90
	ackBytes         = 40
)

// tcpHeaderBytes is TCP's header with timestamps, beyond the 8 bytes of UDP's.
const tcpHeaderBytes = 32 - 8

// uploaded counts what all connections have sent at the IP layer, for Config.UploadBytesPerSecond. It belongs to the turn.
func (n *Network) uploaded() uint64 {
	for _, c := range n.conns {
		n.countUpload(c)
	}
	return n.traffic.uploaded
}

// countUpload adds what a connection has sent since it was last counted.
// Only the kernel knows of TCP's acknowledgements and repeats, and only until the socket is closed.
func (n *Network) countUpload(c *conn) {
	_, out := c.wireBytes()
	if c.yamux != nil {
		counts := c.yamux.crossed()
		out = max(out, counts.sentBytes+uint64(counts.sentSegments)*(headerBytes(c.remote)+tcpHeaderBytes))
	}
	if out > c.uploaded {
		n.traffic.uploaded += out - c.uploaded
		c.uploaded = out
	}
}

// chargeReplies takes in the bytes that a peer's message has provoked, and returns how long to leave its next one unread.
// Replies do not wait for the cap, so a peer could otherwise take all of it from new blocks, and more. It belongs to the turn.
func (c *conn) chargeReplies(m wire.Message, bytes int) time.Duration {
	n, now := c.network, transportTime()
	if n.cfg.UploadBytesPerSecond == 0 || m.Kind().Stream() != wire.Control {
		return 0
	}
	cost, rate := float64(bytes+ackBytes), replyShare*float64(n.cfg.UploadBytesPerSecond)
	own := tokenbucket.Limit{Rate: rate / float64(max(len(n.conns), 1)), Burst: replyBurst}
	switch {
	case c.replies.Available(now, own) >= cost:
	case n.replies.Available(now, tokenbucket.Limit{Rate: rate, Burst: replyBurst}) >= cost:
		n.replies.Spend(cost)
		return 0
	default:
		c.peer.Slowed = tooManyMessages
	}
	c.replies.Spend(cost)
	return c.replies.Wait(now, own, 0)
}
