package relay

import (
	"time"

	"github.com/tessel-network/tessel/coding"
)

// Few of these are sharp: journal/relay-tuning.md has what moving them does.

const never millis = 1e6

const mbit = 125 // a megabit a second, in bytes a millisecond

// What peers can make the relay hold or compute.
const (
	// Only the sequencer can fill maxBlocks, with at most 3 MiB each.
	maxBlocks = 16
	keepBlock = 6 * time.Second
	// Up to maxArriving more, of under 1 MiB, stay while their chunks still come.
	maxArriving  = 16
	keepArriving = 24 * time.Second
	// rememberedHeaders outlasts newsWithinMs at four times the usual block rate,
	// so except after a burst a replayed header is either remembered or too old.
	rememberedHeaders = 128
	newsWithinMs      = 60_000
	// With newsWithinMs, backlogLeadMs covers maxBacklog blocks at the usual rate.
	backlogLeadMs = 70_000
	// Unknown headers beyond this rate, from one peer, are dropped unchecked.
	headerBurst      = 64
	headersPerSecond = 32
	// One that is not news counts as this many, so 124 peers that replay old
	// headers cause 250 checks a second, and not 4,000.
	oldHeaderCost = 16
	// maxEarlyChunks from each peer, 200 KB, wait for a header that they overtook.
	maxEarlyChunks = 12
)

// Subscribing.
const (
	// wantedStripes has enough to spare that one lost packet on the way costs
	// nothing. Each spare stripe adds 0.017 copies.
	wantedStripes = coding.Needed + 7
	// A round makes at most movesPerRound moves, each gaining minGain. That is no
	// more than the spare stripes, so false offers alone cannot delay a block.
	movesPerRound        = 5
	minGain       millis = 12
	// Any number of stripes may leave a parent whose penalty has reached
	// failingPenalty, for a gain of urgentGain.
	failingPenalty millis = 60
	urgentGain     millis = 100
	// Each subscriber of a stripe, up to maxReaders, adds readerBonus to the gain
	// of getting it sooner, and readerLoyalty to the cost of giving it up.
	maxReaders           = 8
	readerBonus   millis = 4
	readerLoyalty millis = 8
	// A stripe has broken if it was due brokenAfter before the block was complete,
	// and never came.
	brokenAfter millis = 60
	// A node leaves its parents once the ledger has wanted none of so many blocks.
	unneededToLeave = 2
)

// The price of a subscription, on top of the time that is offered.
const (
	// windowBytes is what a stream carries in a round trip at 0.1% loss. Datagrams
	// are not held back by such losses, but a long path is still slower to repair.
	windowBytes      millis = 48_000
	sprayWindowBytes millis = 200_000
	// Most of a connection's first chunk leaves in one burst.
	firstChunkShare millis = 0.3
	// crowdingToll is the share of a chunk's time on the connection that each
	// further stripe from the same parent adds.
	crowdingToll millis = 0.6
	// A chunk waits for expectedQueueShare of all that its parent uploads. The
	// toll is higher, since it makes others wait too.
	expectedQueueShare millis = 0.15
	queueToll          millis = 0.3
)

// Applying a diff before its block is whole.
const (
	// The ledger is given what has come once so many chunks have.
	firstForesight = 44
	lastForesight  = 58
	// leastForesight, in bytes, is about 200 ordinary writes: a pass's fixed cost.
	leastForesight = 24 << 10
)

// Staggering.
const (
	// The downlink is timed over gaugeChunks, from every gaugeEvery-th. So short a
	// run errs towards a high rate, which only makes fewer appointments.
	gaugeChunks        = 8
	gaugeEvery         = 3
	gaugeNoise  millis = 0.2
	// wireOverhead is what a chunk's proof and packets add to it.
	wireOverhead millis = 1.07
	// Appointments leave staggerChunks and staggerAhead waiting at the downlink.
	staggerChunks  millis  = 2
	staggerAhead   millis  = 5
	doubtedStrikes float32 = 0.1
	// None is made to gain less than leastWait, or is kept beyond maxWait.
	leastWait millis = 5
	maxWait   millis = 2000
)

// Trust.
const (
	// A neighbour may hold at most provenGrowth more stripes than it has delivered.
	provenGrowth = 4
	// A struck neighbour is tried again in about one round of pardonEvery, once
	// its strikes have faded to pardonBelow. One strike takes four blocks for that.
	pardonEvery         = 8
	pardonBelow float32 = 0.9
	maxStrikes  float32 = 2
	// Nobody is struck for a block whose quickest chunks were this late.
	congestedLateness millis = 400
	// Silence is this much of a strike, and a block that is delivered in full
	// leaves atonement of the strikes.
	silentStrike float32 = 0.35
	atonement    float32 = 0.9
	// Honest parents revoke in the round after a block, well before the next.
	fairNotice = 400 * time.Millisecond
	// Each trial that succeeds costs one more chunk, once.
	trialsPerRound = 3
)

// Judging parents.
const (
	latenessGain millis = 0.25
	// One chunk counts as at most maxExcess late or maxExcuse early.
	maxExcess millis = 300
	maxExcuse millis = 30
	// A chunk is withheld if it was expected this long before the block was
	// complete, and never came. Withholding most of a block is a strike.
	withheldAfter millis = 80
	strikePenalty millis = 100
	// forgiveness halves a strike in 23 blocks: behaving for a while does not buy
	// a parent a second betrayal cheaply.
	forgiveness = 0.97
	// sizeMemory is how much of the largest recent size is remembered each block.
	sizeMemory float32 = 0.99
)

// Punctuality.
const (
	// A chunk is tardy if it is tardyAfter and half a round trip later than the
	// downlink explains. A lost packet can do that, but seldom to all of a
	// neighbour's chunks.
	tardyAfter millis = 50
	// An honest neighbour's offers catch up with it in two blocks.
	tolerableTardyBlocks = 4
	// A run of downlinkRun chunks is longer than any burst that a busy machine
	// hands over at once. The downlink also gets the benefit of downlinkDoubt.
	downlinkRun          = 32
	downlinkDoubt millis = 40
	// A burst is believed up to burstDoubt times the rate of such a run.
	burstDoubt millis = 3
)

// The round between two blocks: settle, offer, plan, subscribe, grant.
const (
	settleAfter = 350 * time.Millisecond
	planAfter   = 350 * time.Millisecond
	replanAfter = 100 * time.Millisecond
	// A node that is still waiting for a block after lateOffer sends its
	// receipts anyway, or only liars would be left to tell of its peers' uplinks.
	lateOffer    = 1200 * time.Millisecond
	leastRound   = 700 * time.Millisecond
	grantTimeout = 1500 * time.Millisecond
	// A neighbour that neither gives nor takes gets its first eagerOffers at once,
	// and then one in idleOfferEvery.
	eagerOffers    = 4
	idleOfferEvery = 3
)

// Repair.
const (
	reviewEvery millis = 15
	newsEvery          = 15 * time.Millisecond
	// A chunk is overdue slack after it was expected, plus a grace that grows by
	// gracePerWaste for each pulled chunk beyond tolerableChunks in all.
	slack           millis = 30
	tolerableChunks        = coding.Needed + 10
	gracePerWaste   millis = 3
	maxGrace        millis = 200
	graceMemory     millis = 0.93
	// The downlink counts as busy while chunks come at least this often.
	flowingWithin millis = 15
	// A deficit beyond largeDeficit is too much to trust to claims.
	largeDeficit = 12
	// After impatientJilts, the grace is at most jiltedGrace.
	impatientJilts        = 2
	jiltedGrace    millis = 60
	// After manyJilts, only those who have delivered in this block are counted on.
	manyJilts  = 4
	pullMargin = 1
	// Full chunks that may be awaited from one neighbour before it delivers any.
	pullWindow                = 4
	maxPullWindow             = 12
	strangerPullWindow        = 2
	overduePenalty     millis = 60
	restAfterDecline   millis = 150
	nearRTT            millis = 50
	// Fetching by hash takes over after patience without a new chunk, or when
	// chunks have averaged less than one in patiencePerChunk.
	patience         millis = 1200
	patiencePerChunk millis = 40
)

// Uploading.
const (
	assumedUplink float32 = 50 * mbit
	minUplink     float32 = 5 * mbit
	maxUplink     float32 = 2000 * mbit
	// Chunks go to the transport paceGain times as fast as the estimate, which is
	// how the estimate can rise, and at most sendAhead early.
	paceGain  float32 = 1.5
	sendAhead         = 8 * time.Millisecond
	// Kept up for longer than probeFor, that would build a queue. Favours never
	// do, since the node's own acks and pulls would wait in it.
	probeFor           = 150 * time.Millisecond
	favourGain float32 = 0.7
	// Favours are pulls beyond a peer's share. All together get this much time.
	favourWindow millis = 250
	// uploadWindow bounds grants by the time that they would take. Prices keep the
	// load far lower, unless every uplink around is thin. So a thin one may grant
	// ampleGrants, twice what it takes, within longestUploadWindow.
	uploadWindow        millis = 400
	longestUploadWindow millis = 800
	ampleGrants                = 2 * wantedStripes
	// Strangers share one strangersPart of it. Struck peers get nothing once one
	// struckPart is in use.
	strangersPart = 3
	struckPart    = 6
	// A neighbour may take this part of the gap to the greediest of its standing.
	// With half, every newcomer would reshuffle what the others hold.
	levellingPart = 4
	// A subscriber may add grantsPerRound stripes in a round, or double them.
	grantsPerRound        = 4
	maxPullWait    millis = 100
)

// pullShares is how many chunks of a block a peer may pull, by its standing.
var pullShares = [standings]int{familiar: pullBurst, stranger: 6, struck: 1}

// Honest nodes pull much only when something has broken. One that does it for
// every block uses up its pullBurst, and is left with pullsForgiven a block.
const (
	pullBurst     = 24
	pullsForgiven = 2
)

// Measuring the uplink.
const (
	shortestRun        = 8
	timingNoise millis = 2
	// The best uplinkOutliers peers' floors are ignored, if there are many.
	uplinkOutliers         = 2
	uplinkRecovery float32 = 1.03
	// The estimate falls by this power of the shortfall, and only on the evidence
	// of leastToFall chunks, since a few may all have met slow paths.
	pressedBy   = float32(1.2)
	uplinkFall  = 0.25
	leastToFall = 10
	// Once one neighbour in witnessPart has lost some, and overflowShare is lost in
	// all, the pace is only waryGain times the estimate for waryBlocks.
	witnessPart           = 4
	overflowShare float32 = 0.03
	waryGain      float32 = 1.15
	waryBlocks            = 8
	// A loss of floodShare is more than peers can go on making up, so the estimate
	// then falls at once.
	floodShare float32 = 0.22
)

// The source. With roots, pulls and packet headers it stays under 8 copies,
// unless it is under attack.
const (
	// A source starts from assumedSourceUplink, and never believes in less than
	// minSourceUplink: a guess that is too low would hold up everyone.
	assumedSourceUplink float32 = 300 * mbit
	minSourceUplink     float32 = 40 * mbit
	sourceBudget                = 4 * coding.Needed
	// A source on a thin uplink grants only sourceWindow's worth: every chunk that
	// it adds delays all of them.
	sourceWindow        millis = 150
	sourceAllowance            = coding.Needed * 68 / 10
	sourceGenerousAfter millis = 300
	// Peers that dialled the source share this much of its budget. They are most of
	// its peers, and roots that are spread thin are soon reached and little missed.
	sourceCallersPercent = 60
	// One in sourceOutlierPart of its peers is ignored in measuring its uplink.
	sourceOutlierPart = 8
	// With fewer outbound peers than leastRoots, the inbound are roots too.
	leastRoots = 8
	// Roots go before subscribers if one copy of every stripe takes this long.
	rootsFirstAfter millis = 50
	// A root is taken to send each stripe to rootFanOut others.
	rootFanOut         millis  = 4
	believedRootUplink float32 = 100 * mbit
	// About half of a node's stripes are among any few, so moving this many roots,
	// each for rootGain, breaks fewer than it has to spare.
	rootMovesPerBlock        = 8
	rootGain          millis = 30
	// Beyond its grants and roots, a thin source has room for this many pulls.
	sourcePulls = coding.Needed / 2
)

// Backlogs.
const (
	// A block shares the links with any that follows within crowdedWithin, and if
	// it is full, for crowdedWithinFull more.
	crowdedWithin     millis = 100
	crowdedWithinFull millis = 250
	// Among other blocks, one is left alone while its chunks come this often.
	busyWithin millis = 80
	// The source waits while one in laggingPart of its peers is blocksAhead behind,
	// but only publishPatience times its usual pause, since hostile ones can lag.
	blocksAhead            = 3
	laggingPart            = 4
	publishPatience millis = 1.2
	// A neighbour that is done this soon after the header is taken for the source.
	sourceDoneWithin millis = 50
	// A backlog of up to maxBacklog blocks leaves at no more than publishRate.
	maxBacklog             = 64
	publishRate     millis = 38 * mbit
	leastPublishGap millis = 30
	// longestSecret is within the 10 s that a node should take over a reorg.
	longestSecret millis = 6500
)

// The source's boost.
const (
	// A peer is starved if it takes starvedAfter longer over a block than the links
	// explain, and starvedShape times as long as over half of it. On the reference
	// network those are at most 150 ms and 2.
	starvedAfter millis = 180
	starvedShape millis = 2.3
	// Callers count once one in famishedPart of all peers is callersFamine late.
	famishedPart         = 20
	callersFamine millis = 600
	starvingPeers        = 3
	// For each block the upload grows by boostGrowth, or eases by boostEasing. What
	// a network's first blocks cause is gone in under a minute.
	boostGrowth float32 = 1.25
	maxBoost    float32 = 4
	boostEasing float32 = 0.06
	// With a third of its peers honest, maxScatter gets about 100 different stripes
	// past the first hop. It is gone in 16 blocks.
	maxScatter    = 3 * coding.Total
	scatterEasing = 24
	// Starving again after so many blocks is a relapse, and slows the easing by
	// relapseWariness. Wariness halves in about 700 blocks.
	relapseAfter            = 5
	relapseWithin   float32 = 40
	relapseWariness float32 = 8
	maxWariness     float32 = 100
	warinessMemory  float32 = 0.999
)
