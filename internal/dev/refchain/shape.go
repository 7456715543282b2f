package refchain

import "github.com/tessel-network/tessel/chain"

// Shape is the size of a block.
type Shape struct {
	Writes    int  // fewer if they do not fit
	Bytes     int  // if set, transactions fill body and diff to exactly this (at least 40)
	BodyBytes int  // otherwise, how many bytes of transactions there are
	Bursty    bool // Writes and BodyBytes are means, around which runs of blocks vary
}

// The shapes of the reference chain.
var (
	// History is about 76 KB on average, and adds 33 KB of state.
	History = Shape{Writes: 400, BodyBytes: 25_000, Bursty: true}
	// Full is the largest block that the chain allows.
	Full = Shape{Writes: 4000, Bytes: chain.MaxPayloadBytes}
	// NearEmpty is the block of an idle chain.
	NearEmpty = Shape{Writes: 1}
)

// Sized is a block of exactly that many bytes, as dense in writes as a full one.
func Sized(bytes int) Shape {
	return Shape{Writes: max(1, int(int64(bytes)*int64(Full.Writes)/int64(Full.Bytes))), Bytes: bytes}
}

// burstBlocks is the length of a run of busy or of quiet blocks.
const burstBlocks = 16

// burstFactor makes one run in five six times as busy as the rest. Its mean is 1.
func burstFactor(seed, height uint64) float64 {
	if mix(mix(seed)^height/burstBlocks)%5 == 0 {
		return 3
	}
	return 0.5
}
