package fetch

import (
	"time"

	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

// Sizes of requests, and how many are open at once.
const (
	// requestTime is how long a peer should take to send one answer: long enough
	// to dwarf a request's overhead, short enough to be cheap to ask twice.
	requestTime     = 250 * time.Millisecond
	minRequestBytes = 64 << 10
	// pipelineTime, on top of two round trips, is the work that waits at a peer,
	// so that its connection never idles between answers.
	pipelineTime = 500 * time.Millisecond
	// maxRequests a peer covers 1 Gbit/s over a 250 ms path, and is within what
	// a server queues.
	maxRequests = 48
	// maxUnanswered is how many requests that are still of use are remembered for
	// a peer. Beyond a full pipeline it gets one for each minute of silence, so an
	// answer is used unless it is the better part of an hour late.
	maxUnanswered = 2 * maxRequests

	// budgetTime is how much of the node's own intake is asked for at once. More
	// would only queue in its downlink, in front of new blocks.
	budgetTime = 2 * time.Second
	// Whatever that budget, firstPeers may be at work, and up to maxSlowPeers as more
	// arrives. One lossy connection carries only a few Mbit/s.
	firstPeers   = 4
	maxSlowPeers = 12
	// A node that is losing ground may use up to maxPaths, while answers take under slowestPath. That is well within maxExcuse.
	maxPaths    = 32
	slowestPath = 20 * time.Second
	// They must also bring narrowestPath bytes a second on average, since many flows on a thin link starve one another.
	narrowestPath = 16 << 10
	// For a chain below leastToWiden, about 1 Mbit/s, firstPeers of 40 KB a second are enough.
	leastToWiden = 2 * thinnestLink
	// widening is above the overhead and the noise in a pace.
	widening = 1.25
	// maxBudgetBytes bounds the memory that answers can take before they are saved.
	maxBudgetBytes = 64 << 20

	// A link is full if the download takes fullShare of it, and idle if under one part in idleShare.
	fullShare = 0.7
	idleShare = 8
	// A peer that sends soleShare of all that is needed is as good as the only supplier.
	soleShare = 0.7

	// awaitedFactor allows for answers that are longer than was guessed.
	awaitedFactor = 2

	// strangerRate, in bytes a second, is assumed until a peer has delivered. It
	// is low so that a stream of new identities cannot win the urgent work.
	strangerRate = 256 << 10
	// A stranger is also expected to need slowStartTrips more round trips, and to share
	// its uplink among askersOfAPeer. Its claim can only put it behind other strangers.
	slowStartTrips = 3
	askersOfAPeer  = 4
)

// Timeouts.
const (
	// A request is overdue after overdueFactor times its expected duration,
	// within these bounds. That frees its work for others and loses nothing.
	overdueFactor = 3
	minOverdue    = time.Second
	maxOverdue    = 10 * time.Second
	// strangerOverdue allows a full block through a new, distant connection.
	strangerOverdue = 4 * time.Second
	// maxQuiet, on top of two round trips, is how long a peer may send nothing
	// at all. It covers a server's pause for a new block, and a lost packet.
	maxQuiet = 1200 * time.Millisecond
	// crowdedQuiet takes its place while chunks fill the node's link, and packets
	// are lost several times over.
	crowdedQuiet = 5 * time.Second
	// A slow answer is excused by the others that share the node's link, for up to maxExcuse.
	maxExcuse = time.Minute
	// thinnestLink, in bytes a second, is an eighth of what full blocks need. Less than
	// that is put down to the peers.
	thinnestLink = 64 << 10
	// The belief in the link's room doubles in beliefDoubling, which pays for one more
	// test. So a link that is thinner than its estimate wastes an answer in that time.
	beliefDoubling = 30 * time.Second
	// hedgeAfter lets a connection get up to speed before it is judged. It is also
	// the least that a second request must be expected to gain.
	hedgeAfter = time.Second
	// maxCopies bounds the peers that are asked for a block and not yet overdue.
	maxCopies = 2
	// After strangersDoubted timeouts at peers that never delivered, what is asked
	// of such a peer is also asked of the first proven one that is free.
	strangersDoubted = 4
	// maxTrials bounds the strangers that are then tried at once.
	maxTrials = 32
	// While an answer is crawlTime old, crawlTrials peers are tried in each trialGap.
	// None is tried twice in trialMemory, which bounds what a thin link loses by it.
	crawlTime   = 15 * time.Second
	crawlTrials = 4
	trialGap    = 3 * time.Second
	noticeable  = 1.1 // times the intake is more than noise
	trialMemory = 5 * time.Minute
	// Trials that add nothing cost a thin link about 4 s, so the next wait for failedTrialGap.
	failedTrialGap = time.Minute
	// maxFanout bounds the peers that are asked at once for the most urgent thing
	// after a run of timeouts. It finds one honest peer in 60 in a few rounds.
	maxFanout = 16
	// A download is late once a block has been lacking for backlogTime, which is before the node would refuse queries.
	backlogTime = 5 * time.Second
	// silence is how long an overdue request keeps further work from its peer.
	silence = time.Minute

	// A peer rests after each failure in a row, twice as long as the time before.
	// The longest rest is the most that past failures can delay a sole supplier.
	firstRest = 200 * time.Millisecond
	maxRest   = 8 * time.Second
	// Among thin uplinks, "busy" is no failure for busyExcuse after a peer has supplied a block.
	busyExcuse = 30 * time.Second
)

// Planning.
const (
	// planGap lets one plan cover many events, and is small beside pipelineTime.
	planGap = 20 * time.Millisecond
	// planTick is how often deadlines and rests are looked at while work is open.
	planTick = 200 * time.Millisecond
	// maxSkipped ends a plan among blocks that nobody can be asked for. Once in
	// surveyGap a plan goes on to the end, so that they cannot hide other work.
	maxSkipped = 256
	surveyGap  = time.Second
)

// Headers.
const (
	// firstProbeDepth finds the usual fork in one round trip, for 4 KB.
	firstProbeDepth = 16
	// verifyBatch signatures take about 15 ms, so all cores share one answer.
	verifyBatch = 256
)

// Status and certificates.
const (
	// statusGap bounds how often a peer is sent a status, however often it polls.
	// A thin link lengthens it, since one takes about statusBytes with its header.
	statusGap   = 400 * time.Millisecond
	statusBytes = 500
	// followerGap is the same for a peer at the tip, which has no use for news of
	// a catch-up unless this node is its only honest peer.
	followerGap = 8 * time.Second
	// verifyGap holds a peer that replays old signatures to 0.1% of a core.
	verifyGap = 100 * time.Millisecond
	// quietPoll is how long the best header may stand still before a few peers
	// are asked for theirs: a few blocks, and two small messages each.
	quietPoll  = 6 * time.Second
	quietPeers = 3
	// claimLife is for how long a peer's claim of old blocks is passed on to others without being renewed.
	claimLife = 15 * time.Second
	// followingSlack is how far behind its best header a node still follows.
	followingSlack = 3
	// blocksInFlight is how far below its highest block such a node may still be waiting for one.
	blocksInFlight = 64

	// A new certificate goes to certificateFanout peers, and then to one more in
	// each certificateGap until all have had one. That is about 1.5 KB a block.
	certificateFanout = 3
	certificateGap    = 500 * time.Millisecond
)

// claimRate, and as much again in equal shares, holds all peers' claims to 5% of a core.
var claimRate = tokenbucket.Limit{Rate: 200, Burst: 400}

// Archives and the search for holders.
const (
	// shareTimeout is how long other peers get to pass on what an archive has shared.
	shareTimeout = 4 * time.Second
	// starvingRate, in bytes a second, is the least that those peers must supply
	// to keep the node from insisting. It is above the chain's own growth.
	starvingRate = 768 << 10
	// searchGap and searchFanout cover 800 nodes' holdings a second.
	searchGap    = time.Second
	searchFanout = 16
	// maxDials of a search leave most of the history slots as they were.
	maxDials = 4
	// With fewer than enoughHolders, the data is rare and is searched for widely.
	enoughHolders = 6
	// nearFanout is enough when there are holders, but too few for the node's link.
	// That is worth a search only with longDownload blocks to go.
	nearFanout   = 4
	longDownload = 256
	// Searches grow rarer, down to one in maxSearchGap.
	maxSearchGap = 8 * time.Second
	// stuckAfter is how long the download may stand still before it says why.
	stuckAfter = 10 * time.Second
)
