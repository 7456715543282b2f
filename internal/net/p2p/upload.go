package p2p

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
