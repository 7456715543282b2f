package relay

import (
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/backoff"
	"github.com/tessel-network/tessel/segment"
)

// journal/relay-rules.md says what happened when each rule was switched off.

// The mesh.
const (
	// slotCount is how many stripes a node takes at least. The spare ones let it skip its latest
	// parents, and cost a tenth more bytes.
	slotCount = segment.Needed + 3
	// tickEvery is how often offers may go out, and planEvery how often routes may move.
	tickEvery = 250 * time.Millisecond
	planEvery = 500 * time.Millisecond
	// A graft that has had no answer for grantTimeout and four round trips is refused.
	grantTimeout = time.Second
	// maxTrials slots may have a parent that has yet to deliver. That is fewer than the
	// spare ones, so liars cannot delay a segment.
	maxTrials = 2
	// A stripe that comes from below is passed up for leastReversal, in which the nodes above find other
	// routes, and at random for up to reversalSpread more. Spare stripes hide a few breaks, but not all at once.
	leastReversal  = 1500 * time.Millisecond
	reversalSpread = 4 * time.Second
	// movesPerPlan bounds how much is bet on claims at once.
	movesPerPlan = 10
	// A move must gain leastGain, plus leastGainShare of the downlink's time for a burst.
	leastGain      = 8 * time.Millisecond
	leastGainShare = 0.1
	// headerSuppliers peers announce every header, randomHeaderSuppliers of them from the
	// slots that only chance can win.
	headerSuppliers       = 6
	randomHeaderSuppliers = 2
	// A third as many are asked among peers that could not spare announceBytes of each block for
	// headerAskers peers. That is how many ask a listener where most nodes are behind NAT.
	announceBytes = chain.HeaderBytes + 100
	headerAskers  = 4 * headerSuppliers
	// The mean time between blocks is over about gapMemory of them.
	gapMemory = 16
)

// The budget for moves and pulls.
const (
	// A move and a pull take about so many bytes, with the messages that follow from them.
	graftBytes = 1200
	pullBytes  = 250
	// That of so long can be saved up, and that of maxOverdraft more be spent at once. When a third of the parents
	// are lost at the peak, new ones and pulls bring the same chunks for half a second, which savedRepairs outlasts.
	savedMessages = 2 * time.Second
	savedRepairs  = 8 * time.Second
	maxOverdraft  = time.Second

	// Links are strained if the stream takes strainedShare of the uplink, or chunks jitter by strainedJitter.
	strainedShare  = 1.0 / 3
	strainedJitter = 100 * time.Millisecond
	// A node then makes do with enoughPeers, of which enoughMates are on its side of any shared link.
	enoughPeers = 14
	enoughMates = 10
	// Behind a full link it does so for sitePatience even if it is not being supplied.
	sitePatience = 2 * time.Minute
)

// Spare stripes.
const (
	// A node takes sparesPerStraggler for each chunk that straggles in the mean segment, since
	// they straggle in groups. The mean is over stragglerMemory segments, of up to maxStragglers each.
	sparesPerStraggler = 8
	stragglerMemory    = 32
	maxStragglers      = 8
	// It takes at most maxSlots stripes, which leaves it some to choose from.
	maxSlots = 48
	// Those beyond slotCount may add spareTime to the downlink's longest queue, and may bring
	// the mean of the last blockMemory blocks up to cheapBlockBytes.
	spareTime       = 30 * time.Millisecond
	cheapBlockBytes = 120 << 10
	blockMemory     = 64
)

// Small segments.
const (
	// A node takes them whole once their chunks would take wholeShare of its link, either way.
	wholeShare = 0.15
	// A publisher deals them whole, to wholeRoots peers, once they are smallChainShare of
	// the chain and the roots' chunks would take dealtWholeShare of its uplink.
	wholeRoots      = 2
	smallChainShare = 0.75
	dealtWholeShare = 0.5
	// It does so for thinMemory, since so few bytes say little of an uplink, and its estimate wanders upwards.
	thinMemory = 10 * time.Minute
	// A child may have turnsPerStripe for each stripe that it has been granted.
	turnsPerStripe = 4
	// A node takes each from a second parent too, unless their chunks would take spareWholeShare of its downlink. That parent is
	// the first of spareChoices whose uplink could carry its load spareWholeRoom times.
	spareWholeShare = 0.25
	spareChoices    = turnsPerStripe - 1
	spareWholeRoom  = 4
)

// The cost of a route.
const (
	// hopTime is what a node takes to pass a chunk on, and rebuildTime to decode a segment.
	hopTime     = 2 * time.Millisecond
	rebuildTime = 2 * time.Millisecond
	// Of the time that a parent's uplink takes for a burst, a chunk is expected to wait
	// queueWait. A child also pays queuePenalty, for making the other children wait.
	queueWait    = 0.15
	queuePenalty = 0.4
	// Beyond longQueue it pays overloadPenalty as well, since such a queue holds up every node below it. Otherwise
	// the small blocks between two runs would lead the trees through near, thin uplinks.
	longQueue       = 200 * time.Millisecond
	overloadPenalty = 1.6
	// That stops at hopelessQueue. Where all queues are longer, it would only magnify the errors in the estimates.
	hopelessQueue = time.Second
	// crowdingPenalty for each stripe from one parent spreads the risk over many.
	crowdingPenalty = 2 * time.Millisecond
	// worstScorePenalty is the penalty on a peer with the lowest score.
	worstScorePenalty = 400 * time.Millisecond
	// revocationPenalty is the lateness that a parent gets for each stripe that it takes back.
	revocationPenalty = 30 * time.Millisecond
	// childLoyalty is the penalty for giving up a stripe that has subscribers.
	childLoyalty = 20 * time.Millisecond
	// assumedUplink, in bytes a second, stands in until a peer has made an offer.
	assumedUplink = 20e6 / 8
)

// A site behind a shared link.
const (
	// A stripe from afar pays sitePenalty times the delay at that link, or downlinkPenalty of the
	// time that the stream queues for the node's downlink.
	sitePenalty     = 6
	downlinkPenalty = 0.7
	// One that nobody imports pays unroutedPenalty times as much.
	unroutedPenalty = 3
	// The relay keeps a late block from being fetched for fetchPenalty times the queue.
	fetchPenalty = 10
	// The delay counts up to maxSiteDelay, and is remembered with a half-life of siteHalfLife, or of
	// agreedHalfLife while near peers bear it out.
	maxSiteDelay   = 500 * time.Millisecond
	siteHalfLife   = time.Minute
	agreedHalfLife = 3 * time.Minute
	// Being late by halvingLag, with no queue to explain that, halves either.
	halvingLag = 100 * time.Millisecond
	// The queue fades with queueHalfLife, and grows by queueGrowth in each tick in which it keeps the node late.
	queueHalfLife = 4 * time.Second
	queueGrowth   = 1.3
	// Losing everything beyond chanceLoss counts as a queue of lossToll.
	lossToll   = time.Second
	chanceLoss = 0.1
	plainLoss  = 2 * chanceLoss
	heavyLoss  = 3 * chanceLoss
	// The link is judged by at least leastWitnesses far peers against the leastNear nearest.
	leastWitnesses = 2
	leastNear      = 3
	// A site is crowded from a delay of crowdedDelay, and full from fullDelay.
	crowdedDelay = 30 * time.Millisecond
	fullDelay    = 2 * crowdedDelay
	// A late node whose near peers say so assumes at least hearsayDelay, if it has no UDP or only far paths lose over plainLoss.
	hearsayDelay = 3 * fullDelay
	// A node and its mates, counted up to maxMates, then begin about importsPerPlan between them.
	importsPerPlan = 1.5
	maxMates       = 40
	// Waits are multiplied by the number of mates with wider uplinks, from firstRank up to lastRank.
	firstRank = 0.01
	lastRank  = 8
	// An importer gives way to another's child in mergeChance of its plans.
	mergeChance = 0.2
	// The upkeep that queues at thin uplinks adds up to mateRoundTrip.
	mateRoundTrip = 30 * time.Millisecond
	// Round trips within a site differ by a quarter, plus roundTripNoise.
	roundTripNoise = 2 * time.Millisecond
)

// Measuring.
const (
	// Times are means over the bytes of about meanOver. An early sample counts earlyWeight times.
	meanOver    = 3000 * time.Millisecond
	earlyWeight = 2.0
	// Unless long queues or a backlog explain it, the second segment in a row that is leastShift off the mean counts for shiftWeight.
	leastShift  = 60 * time.Millisecond
	shiftWeight = 0.4
	// The forecast for a new route counts for forecastWeight of those bytes.
	forecastWeight = 0.3
	// A chunk that has not come judgeAfter after its segment was complete is missing, and
	// moves its route's time by at least leastMissGain, however small the segment.
	judgeAfter    = 300 * time.Millisecond
	leastMissGain = 0.1
	// Waits and thresholds grow with the jitter of chunks, which counts up to maxJitter.
	maxJitter = 500 * time.Millisecond
	// Offers lag behind a backlog, so overdueNoise of that is noise too.
	overdueNoise = 0.3
	// maxExcuse, on top of the downlink's time, is the most that all parents may be late together.
	maxExcuse = 30 * time.Millisecond
	// A parent that has improved keeps latenessKept of its lateness at each plan. One that
	// is not in use is forgiven by half in latenessHalfLife, and so is tried again.
	latenessKept     = 0.95
	latenessHalfLife = 10 * time.Second
	// By as much as a parent misses its offers beyond wildLateness, it is also distrusted.
	// Otherwise a lie would cost nothing, since it is only corrected for.
	wildLateness = time.Second
	// A parent that has pushed only a few of its chunks gets no more stripes for skimpingPause.
	// Otherwise each of many could win a second stripe, and withhold it, in every other block.
	skimpingPause = 30 * time.Second
	// clockStep is more than any route takes, so a change that large is a clock's.
	clockStep = 10 * time.Second

	// Segments whose times are within burstMs are one burst. The largest burst is
	// remembered with a half-life of burstHalfLife, so that a quiet spell does not lead the
	// trees through thin uplinks.
	burstMs       = 50
	burstHalfLife = 2 * time.Minute
	// A queue of more than maxQueueBlocks full blocks is a backlog, and not the chain's habit.
	maxQueueBlocks = 3
	// ratePeriod spans a clump of blocks and the gap after it.
	ratePeriod = 6 * time.Second
	// packetOverhead is what packet headers add to a chunk, which is at least packetHeaderBytes.
	packetHeaderBytes = 64
	packetOverhead    = 0.04
)

// The node's own processor.
const (
	// It is short if ticks come shortLateness late, as a mean over tickMemory of them. On an idle machine that is 1 to 2 ms.
	shortLateness = 10 * time.Millisecond
	tickMemory    = 8
	// One tick counts up to longestLateness, so a single pause is no shortage.
	longestLateness = 50 * time.Millisecond
)

// Offers.
const (
	// A stripe that is only rebuilt is offered rebuiltPenalty late. It is no spare for a neighbour
	// that takes the same stripes as this node: when that lacks a chunk, so does this.
	rebuiltPenalty = 40 * time.Millisecond
	// That is at least rebuiltNoises times the noise, or the two could not be told apart.
	rebuiltNoises = 3
	// No stripe is offered more than maxSpread before the whole segment.
	maxSpread      = 3 * time.Second
	heartbeatEvery = 5000 * time.Millisecond
	// offerBytes is about what one takes on a link, with its report.
	offerBytes = 220
	// An offer goes out sooner if its times have changed by offerChange, plus
	// offerChangeShare of the time from the first chunk to the last.
	offerChange      = 10 * time.Millisecond
	offerChangeShare = 0.125
)

// The uplink.
const (
	// maxUtilisation leaves room for repair and for errors in the estimate.
	maxUtilisation = 0.85
	// upkeepPerPeer bytes a second are set aside for offers, subscriptions and reports.
	upkeepPerPeer = 1500.0
	// A node grants no more than makes its queue goingQueueFactor times as long as its
	// own parents', plus leastLongestQueue.
	goingQueueFactor  = 2.0
	leastLongestQueue = 120 * time.Millisecond
	// maxBurstBytes bounds the processor time that relaying takes: it is 16 copies of a full block.
	maxBurstBytes = 18 << 20
	// The tiers up to lastNeededTier may be all that a child with two or three honest peers can
	// get. They are granted however long the queue is, up to maxNeededBytes.
	lastNeededTier = 8
	maxNeededBytes = 2 * maxBurstBytes
	// A child has earnedPerSupplied stripes in the first tier for each that it supplies,
	// and earnedByOutbound if this node chose it. Each later tier has stripesPerTier. One
	// that has failed this node, and supplies nothing, starts after lastNeededTier.
	earnedPerSupplied = 3
	earnedByOutbound  = 2
	stripesPerTier    = 2
	// On a strained uplink it gets nothing once its score is below shunnedScore.
	shunnedScore = -0.5
	// Senior children divide seniorShare of all stripes among them, also in the first tier.
	seniorShare = 1.0 / 3
	// An honest child asks only for what it was offered. One that is refused more than
	// maxRefused stripes at once gets nothing, until it asks for fewer.
	maxRefused = slotCount / 2

	// With each segment that passes, a peer saves pullCreditPerSegment chunks, and as many again
	// for each stripe that it has earned, up to a full block's worth. So a neighbour that has a
	// block can supply all of it, once. An outbound peer begins with that much.
	pullCreditPerSegment = 0.5
	maxPullCredit        = repairWindow * segment.Needed
	// Any peer may borrow maxPullDebt chunks, and all together maxLentChunks of one segment.
	maxPullDebt   = 16
	maxLentChunks = 96
	// No pull is answered while the uplink has a queue of longestPullQueue.
	longestPullQueue = 250 * time.Millisecond
	// A peer may have maxWaitingPulls that wait for chunks, each for keepPull.
	maxWaitingPulls = 16
	keepPull        = 3 * time.Second
)

// The publisher.
const (
	// It sends a burst to as many roots as its uplink serves in publishTime, and to leastRoots at least.
	// A spare stripe that leaves so late still comes before a lost chunk has been repeated on a long path.
	publishTime = 180 * time.Millisecond
	leastRoots  = 38
	// An upload limit that leaves it under leastPublishedCopies of the stream is worth a warning.
	leastPublishedCopies = 3
	// With its subscribers it sends publishedStripes, which is under 7 copies, or on a
	// light chain as many as make publishedRate bytes a second.
	publishedStripes = 200.0
	publishedRate    = 2.0e6
	// Subscribers wait behind the roots, so it grants no more than it serves in longestSubscriberWait.
	longestSubscriberWait = 700 * time.Millisecond
	// It takes as many inbound peers as a node with publisherSpareShare of its uplink.
	publisherSpareShare = 1.0 / 8
	// It announces a header to as many peers as its uplink serves in announceTime.
	announceTime = 2 * time.Millisecond
	// That is at least headerSuppliers, or down to half as many if they would take over announceShare of it.
	announceShare = 0.1
	// A header alone does not make it resign within publisherSilence of a segment, since it may be sending older blocks again.
	publisherSilence = 500 * time.Millisecond
	// With fewer than leastChosenRoots outbound peers, inbound ones are roots too.
	leastChosenRoots = 8
	// A root is expected to pass a stripe to rootFanOut children, on an uplink that is
	// believed up to believedUplink bytes a second. So false claims win few more roots.
	rootFanOut     = 6
	believedUplink = 100e6 / 8
	// A root's cost includes rootDistancePenalty of its round trip. Unless ampleRoots are served in ampleTime, every
	// node needs nearly every early stripe, so none may take a detour, and all of the round trip counts.
	rootDistancePenalty = 0.1
	ampleRoots          = 48
	ampleTime           = 60 * time.Millisecond
	// A root without datagrams pays tcpRootPenalty, since each loss on its stream holds up a whole tree.
	tcpRootPenalty = time.Second
	// One that seems to have swallowed a stripe pays swallowPenalty for swallowMemory.
	swallowPenalty = 2 * time.Second
	swallowMemory  = time.Minute
	// Peers are starved if too few stripes reach them, and most take over starvedAfter for a segment. Each swallowed
	// stripe is then a strike in each tick. At maxStrikes a root pays convictionPenalty for convictionMemory.
	starvedAfter      = time.Second
	maxStrikes        = 128
	convictionPenalty = time.Minute
	convictionMemory  = 10 * time.Minute
	// The records of rememberedRoots outlast their connections. Only a suspect has one.
	rememberedRoots = 1024
	// A root lets the publisher fill rootShare of its downlink, as each of those chunks has a tree waiting.
	rootShare = 0.25
	// One root moves in a tick, if another peer is better by rootGainShare.
	rootGainShare = 0.4
)

// An overloaded publisher.
const (
	// It stops dealing once its queue has grown in overloadGrowths periods in a row, and is over overloadQueue.
	// That is before the transport would give up a chunk, unless the uplink has under half of what dealing takes.
	overloadQueue   = 2 * time.Second
	overloadGrowths = 2
	growthPeriod    = 1500 * time.Millisecond
	// It also stops if dealing takes crowdingShare of its uplink, and its peers have waited for answers for lateTime.
	crowdingShare = 0.6
	lateTime      = 5 * time.Second
	// That does not hold for swappingTime after an overload.
	swappingTime = time.Minute
	// It announces each header to overloadedAnnounces peers. The others hear of it from those, or in offers.
	overloadedAnnounces = 1
	// Its upkeep shrinks as behind a queue of overloadedCrowding, which is to a fifth.
	overloadedCrowding = 200 * time.Millisecond
	// It deals again once that would take under resumeShare of its uplink, as a mean over demandTime.
	resumeShare = 0.9
	demandTime  = 10 * time.Second
	// Answers can make the uplink seem answersOverstate times as wide, or a little more.
	answersOverstate = 1.25
	// With ampleCopies times that room, as after a wrong estimate, its blocks are served like any others meanwhile.
	ampleCopies = 4
	// Its peers must by then have fetched all but the blocks of the last caughtUpTime, which is above their wait for the relay.
	caughtUpTime = 3 * stallTimeout / 2
)

// overloadMemory is the least time for which it does not deal. Answers measure an uplink badly, so only dealing can tell.
var overloadMemory = backoff.Rule{First: 10 * time.Second, Longest: 10 * time.Minute, Soon: 30 * time.Second, Growth: 4}

// Repair.
const (
	// repairWindow segments, a full block's worth, are repaired at a time, or more on a faster chain.
	repairWindow = 4
	// With over longBacklog of them wanted, which no steady chain causes, stripes are spread over more parents.
	longBacklog = 6 * repairWindow
	// While needed chunks of it take saturatedShare of a busy downlink, the node keeps to saturatedSlots stripes.
	// It then pulls what is left, as much at a time as the downlink carries in sweepTime, which is a long round trip.
	saturatedShare = 0.5
	saturatedSlots = segment.Needed + 1
	sweepTime      = 300 * time.Millisecond
	// Parents send the oldest first, so a segment that overtakenBy later ones have passed is in nobody's queue.
	overtakenBy = 2 * repairWindow
	// A segment is overdue by a margin of marginDeviations deviations above the mean, plus
	// leastMargin, and at the latest longestWait after it was noticed.
	marginDeviations = 1.0
	leastMargin      = 20 * time.Millisecond
	maxMargin        = 600 * time.Millisecond
	longestWait      = 1500 * time.Millisecond
	// Its subscriptions have paused after pauseGaps of the mean time between its chunks, and pauseShare of all their time.
	pauseGaps  = 3
	pauseShare = 0.2
	// A block that has made no progress for stallTimeout is left to be fetched.
	stallTimeout = 2 * time.Second
	// It is fetched as well after tornSilence, if a later block has begun and ended meanwhile.
	tornSilence = 500 * time.Millisecond
	// One that is not whole deliveryTimeout after its header is fetched as well. That leaves
	// time to fetch it before the node would be three blocks behind.
	deliveryTimeout = 4 * time.Second
	// That is put off while chunks have come faster over intakeTime than blocks were signed over signingTime.
	intakeTime  = 2 * time.Second
	signingTime = 30 * time.Second
	// For a block that would take the uplink no more than cheapFetch, that falls to leastPatience while
	// the relay fails, and rises by patienceGain with each block that it delivers.
	cheapFetch    = 100 * time.Millisecond
	leastPatience = 2 * time.Second
	patienceGain  = 250 * time.Millisecond
	// For startTime after a node begins to follow, and while the relay fails, such a block is also fetched once none of it has come for startStall.
	startTime  = 10 * time.Second
	startStall = 150 * time.Millisecond
	// A peer is first asked for firstPull chunks, and then for pullGrowth times what it sent.
	firstPull  = 4
	pullGrowth = 8
	// All are first asked for maxFirstPulled. If more are lacking, the neighbours probably lack them
	// too, and will answer just as the parents push what they owe.
	maxFirstPulled = 8
	// firstProbes peers are asked for one chunk after the first round, and twice as many after each later one.
	firstProbes = 8
	// A peer that has declined, or has answered late, may be asked again askAgainAfter its answer was due.
	askAgainAfter = 300 * time.Millisecond
	// silencePenalty counts against asking a parent that still owes chunks of the segment.
	silencePenalty = 60 * time.Millisecond
)

// What peers can make a node hold or compute.
const (
	// A header that was signed more than recentMs before the tip is ignored.
	recentMs = 60_000
	// A peer may cause so many checks of signatures a second, which is about 1% of
	// a core, after a burst that covers a deep reorg.
	signaturesPerSecond = 200
	signatureBurst      = 256
	// All peers together may cause sharedSignaturesPerSecond, and as many again in
	// equal shares, so that a crowd cannot shut out an honest one. That is 12% of a core.
	sharedSignaturesPerSecond = 1000
	sharedSignatureBurst      = 1280
	// These cover recentMs at the quickest pace of blocks.
	rememberedHeaders  = 512
	rememberedAttempts = 1024
	// A claimed weight is looked for among the last claimDepth headers.
	claimDepth = 16
	// The window holds a block's segments for keepFor, and at most about 25 full blocks.
	// Up to spareWindowBytes, a reorg of 20, it holds them for longestKeep, for neighbours that are behind.
	keepFor          = 8 * time.Second
	longestKeep      = 20 * time.Second
	spareWindowBytes = 72 << 20
	maxAttempts      = 256
	maxWindowBytes   = 96 << 20
	// A child whose queue has not drained for longestUndrained loses the chunks of a block that leaves the window.
	// That is about the least time for which the window holds one.
	longestUndrained = 2 * time.Second
)
