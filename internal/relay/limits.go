package relay

import (
	"time"

	"github.com/tessel-network/tessel/coding"
)

const (
	maxBlocks         = 16
	rememberedHeaders = 128
	keepBlock         = 6 * time.Second
	newsWithinMs      = 60_000
	headerBurst       = 64
	headersPerSecond  = 32
	maxBacklog        = 64
	never             = millis(1e6)
	mbit              = 125 // in bytes a millisecond
	minUplink         = 2 * mbit
	maxUplink         = 2000 * mbit
)

var (
	wantedStripes               = coding.Needed + 5
	assumedUplink       float32 = 50 * mbit
	crowdedWithin       millis  = 350
	patience            millis  = 1200
	patiencePerChunk    millis  = 40
	firstChunkShare     millis  = 0.3
	expectedQueueShare  millis  = 0.15
	flowingWithin       millis  = 15
	maxExcuse           millis  = 30
	maxExcess           millis  = 300
	slack               millis  = 30
	pullMargin                  = 1
	reviewEvery         millis  = 15
	pullWindow                  = 4
	strangerPullWindow          = 2
	overduePenalty      millis  = 200
	nearRTT             millis  = 50
	newsEvery                   = 15 * time.Millisecond
	restAfterDecline    millis  = 150
	sendAhead                   = 8 * time.Millisecond
	paceGain            float32 = 1.5
	maxPullWait         millis  = 100
	sourceAllowance             = coding.Needed * 68 / 10
	sourceBudget                = 5 * coding.Needed
	sourceGenerousAfter millis  = 300
	shortestRun                 = 8
	timingNoise         millis  = 2
	uplinkFall                  = 0.25
	uploadWindow        millis  = 400
	strangerWeight              = 2
	windowBytes         millis  = 48_000
	strikePenalty       millis  = 100
	sizeMemory          float32 = 0.99
	leastRound                  = 700 * time.Millisecond
	settleAfter                 = 350 * time.Millisecond
	planAfter                   = 350 * time.Millisecond
	replanAfter                 = 100 * time.Millisecond
	grantTimeout                = 1500 * time.Millisecond
	withheldAfter       millis  = 80
	latenessGain        millis  = 0.25
	provenGrowth                = 3
	eagerOffers                 = 4
	idleOfferEvery              = 3
	queueToll           millis  = 0.3
	crowdingToll        millis  = 0.8
	unprovenStripes             = 2
	unprovenToll        millis  = 15
	movesPerRound               = 5
	minGain             millis  = 12
	urgentGain          millis  = 100
	readerBonus         millis  = 4
	readerLoyalty       millis  = 8
	leastToFall                 = 16
	gracePerWaste       millis  = 3
	maxGrace            millis  = 200
	graceMemory         millis  = 0.93
	failingPenalty      millis  = 60
	tolerableChunks             = coding.Needed + 8
	leastSeeds                  = 8
	leastPublishGap     millis  = 30
	publishRate         millis  = 30 * mbit
)

const forgiveness = 0.97
