package datagram

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// Sizes.
const (
	// largeDatagram fills an MTU of 1500 under IPv6, and smallDatagram crosses any
	// path that QUIC does.
	largeDatagram = 1452
	smallDatagram = 1200
	// UDPBytes is what IPv4 and UDP add to a datagram.
	UDPBytes = 28
	// maxPieces leaves the sixteenth index for parity.
	maxPieces = 15
	// maxTipBytes fits in maxPieces small datagrams. A larger message takes the stream.
	maxTipBytes = maxPieces * (smallDatagram - pieceOverhead)
	// maxBundleBytes leaves room for the largest report in a small datagram.
	maxBundleBytes = smallDatagram - bundleOverhead - maxReportBytes
)

// What a peer can make a node hold or do.
const (
	// numberWindow is how many control and tip messages may be under way. That is 4 MB
	// of chunks, a round trip of a quarter of a gigabit on a long path.
	numberWindow = 512
	// maxPartial incomplete messages are kept, at most 2 MB. A full window at 2% loss
	// has half as many.
	maxPartial = 128
	// MaxAge is when a pushed message is given up, as its block has long been fetched.
	// An incomplete one is kept as long. Old ones are looked for every expireEvery.
	MaxAge      = 8 * time.Second
	expireEvery = time.Second
	// A backlog at the uplink adds up to maxGrace to that. The sum is the longest that the relay keeps an idle block.
	// It must be within maxGraceBytes, which holds all chunks of a full block, so a heavy chain pins no more memory.
	maxGrace      = 12 * time.Second
	maxGraceBytes = 4 << 20
	// maxBacklogBytes of pushed messages may wait for one peer, which is a reorg of 20
	// full blocks. Each is charged messageBytes more, for its place in the queue.
	maxBacklogBytes = 24 << 20
	messageBytes    = 128
	// A message is sent at most maxCopies times over, whatever a peer reports. What is
	// missing after that goes through the tunnel, once.
	maxCopies = 4
	// After urgentCopies a chunk waits behind all others.
	urgentCopies = 2
	// One number in skipEvery is skipped. The receiver takes it for a loss, so it is
	// rarer than chance losses are.
	skipEvery = 1024
	// replayWindow is how far a datagram may be overtaken. Message numbers cannot wrap within it.
	replayWindow = 1 << 14

	// A peer may have this many fragments of history under way: 24 MB, which fills a
	// gigabit at 100 ms with a round trip to spare for repair.
	maxFragments = 1152
)

var (
	// messageRate bounds the control and tip messages that a peer can begin. It is above
	// a third of a gigabit of chunks.
	messageRate = tokenbucket.Limit{Rate: 5000, Burst: 2 * numberWindow}
	// reportRate bounds the reports that a peer can cause. Twice as many are read as are
	// sent, since they can arrive in bunches.
	reportRate = tokenbucket.Limit{Rate: 150, Burst: 64}
	readRate   = reportRate.Scale(2)
	// Bundles go before all pieces, and a peer decides how often they are repeated. Beyond
	// bundleRate bytes, control messages take the stream. That is the headers of ten blocks a second.
	bundleRate = tokenbucket.Limit{Rate: 5000, Burst: 24_000}
	// Reports go before everything and are not paced, so they may take only as many bytes
	// as the peer's messages have brought, and unpaidReports more. That is 25 plain ones a second.
	unpaidReports = tokenbucket.Limit{Rate: 2000, Burst: 24_000}
)

// Reports and polls.
const (
	// Deadlines are rounded up to a tick, so that many links share a wake-up.
	tick = 8 * time.Millisecond
	// A report waits for reportDelay, to cover what follows. It waits for heldDelay if
	// the sender says that more is coming slowly, and for lazyDelay if it covers only
	// control messages, so that it can mostly ride on one that goes the other way.
	reportDelay = 3 * tick
	heldDelay   = 12 * tick
	lazyDelay   = 100 * tick
	// After reportEvery datagrams it waits only for the next tick.
	reportEvery = 32
	// The rest of a run is lost once none of it has come for quietAfter, or on a thin
	// path for twice the delay that the last one met.
	quietAfter = 2 * tick
	// minReportGap lets one report cover the gaps that an overflow leaves.
	minReportGap = 2 * time.Millisecond
	// A gap is named in gapRepeats reports and for gapMemory, as a full uplink loses many
	// reports in a row. Each names at most maxGaps.
	gapMemory  = time.Second
	gapRepeats = 3
	maxGaps    = 48
	// On a path that has reordered datagrams within reorderMemory, a gap may be filled for
	// up to maxReorder. A repair would come as soon on most paths.
	maxReorder    = 5 * tick
	reorderMemory = time.Minute
	// maxOpenGaps may wait to be filled. A gigabit carries as many datagrams in 3 ms.
	maxOpenGaps = 256

	// A report is overdue pollSlack after it could have come. A poll queues behind the
	// data, so a hasty one costs only itself.
	pollSlack = 3 * tick
	// Each round of polls has one more than the last, up to maxPollsAtOnce.
	maxPollsAtOnce = 3
	// A peer is stalled once polls have gone unanswered for stalledTrips round trips.
	// After deadAfter more, which is longer than any queue, the link tries its tunnel.
	stalledTrips = 2
	deadAfter    = 3 * time.Second
	// It also falls back after deadRun pieces in a row are lost while reports still
	// come, which is what a path does whose MTU has shrunk.
	deadRun = 100

	// The wait between probes doubles from firstProbeGap to maxProbeGap.
	firstProbeGap = 250 * time.Millisecond
	maxProbeGap   = 5 * time.Minute
	// maxTunnelBacklog bytes may wait in the stream, where they cannot be recalled or overtaken.
	maxTunnelBacklog = 64 << 10
)

// Sharing the access link.
const (
	// Until they are measured, the links are taken to be those of an ordinary home.
	uplinkGuess   = 25e6 / 8
	downlinkGuess = 50e6 / 8
	// A node with only TCP is sure of tunnelledGuess, or of carriedFactor times the most that
	// it has delivered in a second. That fades by carriedFade with each second of sending.
	tunnelledGuess = 1.5e6 / 8
	carriedFactor  = 2
	carriedFade    = 0.97
	// A burst may queue for so long. The sender can keep its queue to itself, where it
	// is ordered by priority, but a downlink's is all that joins its senders' bursts.
	uplinkTargetDelay   = 5 * time.Millisecond
	downlinkTargetDelay = 100 * time.Millisecond
	// minShare of the downlink goes to any peer, so that a first chunk need not wait.
	minShare = 1.0 / 36
	// Parents with less than mostOfLink between them say little about it.
	mostOfLink = 0.5
	// A grant is sent unasked once it has changed by grantChange.
	grantChange = 1.2
	// While an urgent answer arrives over a full downlink, with pauses of up to urgentPause, the parents get besideUrgent of their shares.
	besideUrgent = 0.6
	urgentPause  = 500 * time.Millisecond
	// A datagram that comes after a silence of idleGap has not waited behind another.
	idleGap = 2 * time.Millisecond
	// A peer counts among those that send history for one to two answerersPeriods.
	answerersPeriod = time.Second
	// A peer counts as active for activeFor after its last piece, which spans two blocks.
	activeFor = 4 * time.Second
	// A peer that is sent chunks also gets a small datagram on an idle uplink in every
	// baseInterval, up to refreshTicks after a burst.
	baseInterval = 3 * time.Second
	refreshTicks = 128
	// What a peer loses is told to the policies as a mean over peerLossMemory datagrams.
	// That of a quiet peer fades in about peerLossTime, by up to quietLossFade with each datagram that follows no gap.
	peerLossMemory = 32
	peerLossTime   = 16 * time.Second
	quietLossFade  = 0.2
	// Its queue is a mean over peerQueueMemory runs, or over an outage.
	peerQueueMemory = 8
	// A peer that is silent for outage has not just been slow to repeat what was lost.
	outage = 500 * time.Millisecond
	// Once the tip has filled the uplink for longestBurst, history may take historyShare of it.
	longestBurst = time.Second
	historyShare = 0.2
	// History for senior peers may take seniorShare of it at any time.
	seniorShare = 0.5
	// The uplink is jammed once peers report delays of leastJam, and none has reported less
	// than clearQueue for as long. Pacing keeps its queue far below either.
	leastJam   = 400 * time.Millisecond
	clearQueue = 100 * time.Millisecond
	// paceTick is the shortest wait for the uplink. It is also that for a full socket.
	paceTick = time.Millisecond
)

// Parity.
const (
	// It is asked for where repairs would delay the average chunk by parityWorth
	// seconds. The piece itself takes a fifth of a millisecond at 50 Mbit/s, but
	// every chunk behind it waits too.
	parityWorth = 0.004
	// It never adds more than one part in minForParity.
	minForParity = 6
	// Losses are remembered for about so many messages.
	lossMemory = 400
)
