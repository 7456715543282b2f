package freshness

import (
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// A node makes a tree at most every leastGap, and the gap doubles with each treesPerDoubling
	// that go unanswered. So however fast peers change their digests, maxTrees last for over
	// three minutes, and then for over ten. A tree takes about 100 bytes for each peer that asks.
	leastGap         = 25 * time.Millisecond
	maxGap           = 128 * leastGap
	treesPerDoubling = 32
	maxTrees         = 255
	// Sending a tree takes about treeBytes of the link's upkeep, which slows only links under 2 Mbit/s.
	treeBytes = 300
	// maxShown bounds the challenges that a signer may yet use. They change with the tree and with finality.
	maxShown = 4 * maxTrees

	// maxHops is how far a nonce travels except back along the way that headers come, and so how long its echo lasts in a cycle.
	maxHops = 32
	// A path of up to shortPath hashes settles a request. It leaves room for 21 more hops
	// with 512 requests at each, or for maxHops with 64. A longer one is only passed on.
	shortPath = wire.MaxNoncePath / 4
	noPath    = wire.MaxNoncePath + 1

	// fastestPeers is how many of the first to announce the newest header are sent each tree.
	fastestPeers = 2
	// The other peers are asked in turn once a request has waited for two block intervals
	// and roundTrip, or for maxPatience. Their answers must fit the link's upkeep.
	roundTrip          = 500 * time.Millisecond
	maxPatience        = 5 * time.Second
	usualInterval      = 2 * time.Second
	maxInterval        = time.Minute
	othersPerSecond    = 10
	othersBurstSeconds = 3
	usualAnswerBytes   = 1000

	// These replace leastGap and othersPerSecond while blocks take nearly all of the links.
	frugalGap             = 400 * time.Millisecond
	frugalOthersPerSecond = 0.5

	// What one peer is sent in answers, at most. Those that ask share the link's upkeep.
	answerBytesPerSecond = 8 << 10
	answerBurstBytes     = 20 << 10

	// A node that still needs a proof draws again after leastRedraw, and ever more slowly up to maxRedraw.
	leastRedraw = 500 * time.Millisecond
	maxRedraw   = 10 * time.Second

	// The node looks for other peers once it has asked its own in vain for starvedAfter, and starvedHeaders
	// have passed a request by. The first of those may have been signed before the request arrived.
	starvedAfter   = 5 * time.Second
	starvedHeaders = 2
)
