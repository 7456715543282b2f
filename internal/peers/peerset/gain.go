package peerset

import "time"

const (
	// A lead counts if it is one part in leadShare of the recent gain, which is 5 to 10 s of the chain.
	leadShare = 3
	// A smaller one counts if it lasts for lastingLead. Honest nodes are seldom so far apart.
	lastingLead = 2 * time.Second
)

// gainWatch measures another node's head against the weight that this one has lately
// gained. As a yardstick that needs neither a true clock nor a block's usual weight.
type gainWatch struct {
	tip     *tipWatch
	weights [2]uint64 // of the head, at the last two marks
	markAt  time.Time
	recent  []uint64 // of the head, at each tick of the last lastingLead
}

func (g *gainWatch) tick(now time.Time) {
	if g.markAt.IsZero() {
		g.weights[1] = g.tip.weight
	}
	if !now.Before(g.markAt) {
		g.weights, g.markAt = [2]uint64{g.weights[1], g.tip.weight}, now.Add(oldHead)
	}
	g.recent = appendRecent(g.recent, g.tip.weight, int(lastingLead/tickEvery)+1)
}

// gained covers the last oldHead or two.
func (g *gainWatch) gained() uint64 { return g.lag(g.weights[0]) }

func (g *gainWatch) lag(weight uint64) uint64 { return g.tip.weight - min(weight, g.tip.weight) }

// farAhead reports that a weight is more than a few seconds ahead of the head's.
func (g *gainWatch) farAhead(weight uint64) bool {
	// Defence: peers cannot keep a node ten seconds behind one that it dials.
	return weight > g.tip.weight && weight-g.tip.weight > g.gained()/leadShare
}

// farBehind reports that a weight is over oldHead behind the head's, and behind that it is a few seconds so.
func (g *gainWatch) farBehind(weight uint64) bool { return g.lag(weight) > g.gained() }

func (g *gainWatch) behind(weight uint64) bool {
	// Defence: peers cannot keep a publisher's bootstrap two blocks behind.
	return g.lag(weight) > g.gained()/leadShare || (len(g.recent) > 0 && weight < g.recent[0])
}
