package spray

import "time"

// Sizes.
const (
	// largeDatagram fills an MTU of 1500 under IPv6, and smallDatagram crosses any
	// path that QUIC does.
	largeDatagram = 1452
	smallDatagram = 1200
	// maxCount small pieces hold the largest chunk, and leave a bit for parity.
	maxCount = 15
	// A chunk under leastBytes keeps to the stream, where several share a packet.
	leastBytes = 1024
	// window is how many messages may be under way. A peer can so make a node hold
	// about a megabyte, which is less than its stream's window allows.
	window = 64
	// maxWaiting messages are two whole blocks. More go to the stream, whose bound
	// disconnects a peer that does not read.
	maxWaiting = 256
	// Messages beyond this rate, which is above any pace, are dropped unread. One
	// peer can so take only a tenth of the time of the reader that all share.
	messagesPerSecond = 2500
	messageBurst      = 4 * window
)

// Reports and polls.
const (
	tick = 8 * time.Millisecond
	// Good news waits for reportDelay, to cover what follows.
	reportDelay = 24 * time.Millisecond
	// That of a notice waits for lazyDelay, which covers a block's.
	lazyDelay = 800 * time.Millisecond
	lazyTick  = 128 * time.Millisecond
	// The rest of a batch is lost once none of it has come for quietAfter.
	quietAfter = 20 * time.Millisecond
	// leastReportGap holds what a peer's polls can cause to a trifle.
	leastReportGap = 2 * time.Millisecond
	// A report can be five times the size of the poll that causes it, and takes the
	// sender microseconds to read. Twice as many are read as are sent, for bunching.
	reportsPerSecond = 64
	reportBurst      = 64
	// A report is overdue pollSlack after it could have come. A poll queues behind
	// the pieces, so a hasty one costs only itself.
	pollSlack = 40 * time.Millisecond
	// A full queue takes whole batches, which the receiver cannot miss. So where
	// there has been one, a poll trails each burst by trailDelay.
	trailDelay = 12 * time.Millisecond
	// After maxPolls in a row, each waiting twice as long, the path is dead.
	maxPolls = 4
	// After doubtPolls new messages take the stream, which is also how a peer that
	// has restarted is found out.
	doubtPolls = 3
	// A part of a message is dropped after keepPart, when any repair is long over.
	keepPart = 8 * time.Second
	// A path on which a message has waited keepMessage is dead, whatever its reports
	// say. Each message keeps its whole block in memory.
	keepMessage = 2 * keepPart
)

// Repair and retreat.
const (
	// A message that maxRepairs have not completed goes by the stream.
	maxRepairs = 4
	// Each piece that is sent earns repairShare of a repair, up to maxRepairCredit.
	repairShare     = 0.2
	maxRepairCredit = 64
	// Small datagrams are tried only after largeProbes, so that chance seldom decides.
	largeProbes = 2
	// A path is tried again after firstRest, and then ever more rarely.
	firstRest   = time.Second
	retreatRest = 8 * time.Second
	longestRest = 10 * time.Minute
)

// The pace, in bytes a second. A burst is burstSeconds of it.
const (
	// A new connection may send one chunk at once, which is less than QUIC's first window.
	firstRate    = 1.2e6
	burstSeconds = 0.016
	// Slower than leastRate, chunks only come later for no fewer losses. A path that
	// cannot take that runs out of repairs, and is left to the stream.
	leastRate = 0.5e6
	maxRate   = 32e6
	// The pace grows for each message that it held up for nothing.
	eagerGrowth = 1.3
	waryGrowth  = 1.06
	// At 1% loss, chance takes overflowPieces of one chunk in 5,000.
	overflowPieces = 3
	waryFor        = time.Minute
	// hostRetry is the wait for room in the socket.
	hostRetry = time.Millisecond
)

// Parity.
const (
	// It is asked for where repairs would delay the average chunk by parityWorth
	// seconds. The piece itself takes a fifth of a millisecond at 50 Mbit/s, but
	// every chunk behind it waits too.
	parityWorth = 0.004
	// It never adds more than one part in leastForParity.
	leastForParity = 6
	// Losses are remembered for about so many messages.
	nodeLossMemory = 400
	linkLossMemory = 100
	// Only votesPerSecond of a link's messages count towards the node's losses, which
	// is about a tenth of what full blocks bring.
	votesPerSecond = 3
)
