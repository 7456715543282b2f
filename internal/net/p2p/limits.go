package p2p

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

// What strangers can make the node hold before the machine has a say.
const (
	// maxConnections is above the peer set's slots and maxStrangers together, so
	// peers cannot reach it.
	maxConnections   = 1024
	handshakeTimeout = 5 * time.Second
)

// Dialling.
const (
	// quicTimeout covers the longest path on Earth with two packets lost.
	quicTimeout = 2500 * time.Millisecond
	// quicShortTimeout is used once UDP seems blocked. It still covers that path,
	// so peers that refuse QUIC cannot push the node's other dials onto TCP.
	quicShortTimeout = 700 * time.Millisecond
	udpMissLimit     = 2
	// crossingWindow is how close two opposite connections must be to count as
	// one simultaneous dial. A later one means that the peer has lost the first.
	crossingWindow = 3 * time.Second
)

// What one connection can make the node hold or do.
const (
	// maxStreams is the protocol's three streams, with room for identify and ping.
	// Defence: streams are bounded.
	maxStreams       = 8
	streamsPerSecond = 4
	// maxNegotiationBytes is the most that is read of a handshake on TCP, or of a stream that is
	// not ours. It holds a few protocol proposals, or a ping a second for as long as libp2p answers.
	maxNegotiationBytes = 2 << 10
	// streamMessagesPerSecond is above a gigabit of chunks. A flood of tiny
	// messages is read no faster, so it cannot crowd others out of their turns.
	streamMessagesPerSecond = 10_000
	// Each control message takes a turn of the machine, which new blocks need too.
	// A peer has ownMessagesPerSecond, and the burst, to itself. Beyond that all
	// peers share surplusMessagesPerSecond, which is about a twentieth of a core.
	ownMessagesPerSecond     = 100
	ownMessageBurst          = 1000
	surplusMessagesPerSecond = 10_000
	// Small Tunnel messages draw on that surplus too. This rate is above that at which an
	// honest peer acknowledges datagrams.
	ownSmallTunnelsPerSecond = 200
	// maxUnknownBytes bounds a message of a later version, which is skipped.
	maxUnknownBytes = 4 << 20

	// quicPacketBytes is what RFC 9000 asks of every path. quic-go's own 1,280 do not fit an MTU of 1,280.
	quicPacketBytes = 1200

	// A window starts above a full block, so that none ever waits for credit.
	initialStreamWindow     = 1280 << 10
	initialConnectionWindow = 1536 << 10
	// maxWindow fills a gigabit at 100 ms, with room to double.
	maxWindow = 24 << 20
	// windowBudget bounds the growth of all windows together.
	windowBudget = 128 << 20

	// A connection is probed only after keepAlive without a packet, which is
	// within the 30 s for which home routers remember a UDP flow.
	keepAlive   = 14 * time.Second
	idleTimeout = 30 * time.Second
	// A peer that takes less than writePiece in writeTimeout (9 kbit/s) is not
	// reading.
	writePiece   = 64 << 10
	writeTimeout = time.Minute
	// maxTCPStall is the longest that a write to a TCP socket may wait. Buffers make room
	// in steps, so at a steady pace one piece leaves at once and the next takes twice its time.
	maxTCPStall = 2 * writeTimeout
	// maxCreditStall is the same for a stream, whose reader chooses how much credit to give at a time.
	// The slowest peer that is kept has this long for a full answer anyway.
	maxCreditStall = (1 << 20) / writePiece * writeTimeout
	// lingerTimeout is how long a goodbye has to arrive.
	lingerTimeout = time.Second
)

// maxQueuedBytes bounds what waits in each stream for a peer that reads slowly.
// Policies watch Env.Queued and stay well below it.
var maxQueuedBytes = [wire.Streams]int{wire.Control: 1 << 20, wire.Live: 8 << 20, wire.Bulk: 16 << 20}

// queueEntryBytes is charged for each waiting message on top of its encoding,
// so that the bounds above hold for memory when the messages are tiny.
const queueEntryBytes = 64
