package datagram

// Sharing is a way to share a downlink among its senders. All but the first are
// here to be measured against it (BenchmarkSharing in lab/simnet).
type Sharing uint8

const (
	// StandingBuckets grants each parent its share of the rate and of the queue.
	StandingBuckets Sharing = iota
	// StandingRates grants only its share of the rate.
	StandingRates
	// GrantPerBurst lets the first chunk of a burst leave unasked, and holds the rest
	// until the receiver has answered it with a grant, as Homa and NDP do.
	GrantPerBurst
	// ConnectionsAlone ignores grants. Each sender slows down for its own losses.
	ConnectionsAlone
)

// Design is the Sharing in use. It must not change while any node runs.
var Design Sharing
