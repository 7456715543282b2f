package relay

import (
	"time"

	"github.com/tessel-network/tessel/segment"
)

const ms = time.Millisecond

const (
	slotCount      = segment.MaxNeeded + 4
	packetOverhead = 0.04
	recentMs       = 60_000
	burstMs        = 50
	signatureGap   = 5 * ms
	signatureBurst = 256

	rememberedHeaders  = 512
	rememberedAttempts = 1024
	maxAttempts        = 256
	maxAttemptBytes    = 4 << 20
	maxWindowBytes     = 32 << 20
	keepFor            = 8 * time.Second
	ratePeriod         = 6 * time.Second
	maxGranted         = 512
	maxWaitingPulls    = 16
	keepPull           = 3 * time.Second
	grantTimeout       = time.Second
	assumedUplink      = 20e6 / 8
	streamWindowBytes  = 40 << 10
)

var (
	leastSpare     = ti("leastSpare", 2)
	neededPerSpare = ti("neededPerSpare", 16)

	tickEvery      = td("tickEvery", 250)
	planEvery      = td("planEvery", 500)
	heartbeatEvery = td("heartbeatEvery", 5000)
	offerChange    = td("offerChange", 10)
	burstHalfLife  = td("burstHalfLife", 120_000)

	headerSuppliers       = ti("headerSuppliers", 6)
	randomHeaderSuppliers = ti("randomHeaderSuppliers", 2)

	hopTime        = td("hopTime", 2)
	rebuildTime    = td("rebuildTime", 5)
	queueWait      = tf("queueWait", 0.15)
	queueToll      = tf("queueToll", 0.25)
	downloadWait   = tf("downloadWait", 0.2)
	rebuildWait    = tf("rebuildWait", 0.15)
	crowdingToll   = td("crowdingToll", 2)
	worstScoreToll = td("worstScoreToll", 400)
	childLoyalty   = td("childLoyalty", 20)
	leastGain      = td("leastGain", 8)
	leastGainShare = tf("leastGainShare", 0.04)
	movesPerPlan   = ti("movesPerPlan", 2)
	maxTrials      = ti("maxTrials", 2)

	judgeAfter       = td("judgeAfter", 300)
	baselineQuantile = tf("baselineQuantile", 0.33)
	latenessGain     = tf("latenessGain", 0.4)
	leastMissGain    = tf("leastMissGain", 0.1)
	maxLatenessStep  = td("maxLatenessStep", 400)
	latenessHalfLife = td("latenessHalfLife", 30_000)

	maxUtilisation     = tf("maxUtilisation", 0.85)
	leastStrangerShare = ti("leastStrangerShare", 4)
	maxPullBacklog     = td("maxPullBacklog", 300)
	pullsPerPeer       = [2]int{ti("pullsPerFavoured", 4), 1}
	pullCopies         = [2]int{2, 1}

	publishTime      = td("publishTime", 60)
	leastRoots       = ti("leastRoots", 40)
	maxRoots         = ti("maxRoots", 208)
	rootMovesPerTick = ti("rootMovesPerTick", 1)
	leastChosenRoots = 8
	rootGainShare    = tf("rootGainShare", 0.4)
	rootFanOut       = ti("rootFanOut", 6)
	believedUplink   = tf("believedUplink", 100) * 1e6 / 8
	rootDistanceToll = tf("rootDistanceToll", 0.1)
	rootCrowdingToll = td("rootCrowdingToll", 1)

	repairWindow     = ti("repairWindow", 4)
	leastMargin      = td("leastMargin", 20)
	maxMargin        = td("maxMargin", 600)
	marginDeviations = tf("marginDeviations", 3)
	longestWait      = td("longestWait", 1500)
	patience         = td("patience", 2000)
	firstPull        = ti("firstPull", 4)
	firstProbes      = ti("firstProbes", 8)
	pullGrowth       = ti("pullGrowth", 4)
	unprovenToll     = td("unprovenToll", 60)
)
