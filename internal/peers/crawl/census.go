package crawl

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/wire"
)

// neighbours is how many visits before and after a node's give the height with which its own is compared. They take about a second.
const neighbours = 32

// Census is the result of a crawl. All that it says of a node but its id and address is that node's own claim.
type Census struct {
	Nodes []Node `json:"nodes"`
	// Unanswered counts the addresses that were named, and at which no node of this network answered.
	Unanswered int `json:"unanswered"`
	// Complete says that neither the timeout nor a limit on liars left an address untried.
	Complete   bool  `json:"complete"`
	TimeMs     int64 `json:"time"` // of the start
	DurationMs int64 `json:"durationMs"`
}

// Node is one that has answered.
type Node struct {
	ID wire.PeerID `json:"-"`
	// At is zero if it asks not to be named to others.
	At      netip.AddrPort `json:"-"`
	Version string         `json:"version"`
	Height  uint64         `json:"height"`
	// Estimated says that it gave only its head's weight, as release 28fb20fa does, and that Height is worked out from that.
	Estimated bool       `json:"heightEstimated,omitzero"`
	Weight    uint64     `json:"weight"`
	Rules     uint64     `json:"rules"` // the number of its record
	RulesHash chain.Hash `json:"rulesHash,omitzero"`
	// Behind is the blocks by which Height is below the upper quartile of the nodes that answered at about the same time.
	Behind uint64 `json:"behind"`
	// HeadAgeMs is the time since its head's date, by the crawler's clock. It is nil if Estimated.
	HeadAgeMs *int64 `json:"headAgeMs"`
}

func nodeOf(a wire.Address, m *wire.Hello, now time.Time) Node {
	n := Node{ID: a.ID, Version: wire.Printable(m.Version), Height: m.Height, Weight: m.Weight, Rules: m.Rules.Number, RulesHash: m.Rules.Hash}
	if m.ListenPort != 0 {
		n.At = a.At
	}
	if n.Estimated = len(m.Version) == 0 && m.Height == 0; !n.Estimated {
		n.HeadAgeMs = new(now.UnixMilli() - int64(min(m.HeadTimeMs, 1<<62)))
	}
	return n
}

// newCensus takes the nodes in the order in which they answered. It uses quantiles, which a few liars do not move.
func newCensus(nodes []Node, first *chain.Header) *Census {
	nodes = append([]Node{}, nodes...)
	// Most blocks add 1 to the weight, so it differs from the height by what it does at other nodes, or else at the first block.
	var surpluses []int64
	for _, n := range nodes {
		if !n.Estimated {
			surpluses = append(surpluses, int64(n.Weight-n.Height))
		}
	}
	surplus := int64(first.Weight - first.Height)
	if len(surpluses) > 0 {
		surplus = quantile(surpluses, 2)
	}
	heights := make([]uint64, len(nodes))
	for i := range nodes {
		if nodes[i].Estimated {
			nodes[i].Height = uint64(max(int64(nodes[i].Weight)-surplus, int64(first.Height)))
		}
		heights[i] = nodes[i].Height
	}
	for i := range nodes {
		usual := quantile(heights[max(i-neighbours, 0):min(i+neighbours+1, len(nodes))], 3)
		nodes[i].Behind = usual - min(usual, heights[i])
	}
	return &Census{Nodes: nodes}
}

// quantile is the value that is so many quarters of the way up a list that is not empty.
func quantile[T cmp.Ordered](list []T, quarters int) T {
	return slices.Sorted(slices.Values(list))[(quarters*(len(list)-1)+2)/4]
}
